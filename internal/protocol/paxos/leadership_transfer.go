package paxos

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
)

// A returning server takes its shards back gradually, because each leadership transfer interrupts its shard.
const maxLeadershipTransfersPerTick = 1

// listPreferredServers returns the desired servers without the others that have failed repeatedly. With isExhaustive, those come last.
func (r *Replica) listPreferredServers(isExhaustive bool) []uint32 {
	desired := r.getDesiredServers()
	hasFailed := func(server uint32) bool {
		return server != r.executor.Process.Server && r.executor.Links.HasFailedRepeatedly(server)
	}
	if !slices.ContainsFunc(desired, hasFailed) {
		return desired
	}
	preferred := slices.DeleteFunc(slices.Clone(desired), hasFailed)
	for _, server := range desired {
		if isExhaustive && hasFailed(server) {
			preferred = append(preferred, server)
		}
	}
	return preferred
}

// considerLeadershipTransfer starts a leadership transfer if a better leader is ready, and reports whether one exists. Leadership
// returns to a preferred server after its probation, and no sooner than timeouts.Settling after the election, unless the next
// would wait for a slow disk.
func (r *Replica) considerLeadershipTransfer() (hasBetterLeader bool) {
	p := r.proposer
	voters := r.log.getLastConfiguration().Voters
	isUrgent := r.executor.Links.IsDegraded(r.executor.Process.Server) || findVoter(voters, r.executor.Process.Server) == nil && !r.isDesired()
	isUrgent = isUrgent || r.IsDamaged(r.executor.Process.Server)
	for _, server := range r.listPreferredServers(isUrgent) {
		if server == r.executor.Process.Server {
			if isUrgent {
				continue
			}
			break
		}
		m, _ := p.findMember(server) // nil until reconfigure has seen a new layout
		if m == nil || r.IsDamaged(server) {
			continue
		}
		if !r.executor.Links.IsAlive(server) || r.executor.Links.IsDegraded(server) || findVoter(voters, server).GetIncarnation() != m.incarnation {
			continue
		}
		hasBetterLeader = true
		isStable := r.executor.Process.Now-p.electedAt >= timeouts.Settling && !r.executor.Links.IsOnProbation(server) &&
			!r.executor.Links.IsCatchingUp(server)
		isDue := isUrgent || isStable && r.executor.leadershipTransferBudget > 0 && r.estimatePromiseLatency(server) < timeouts.Stall
		if r.isCaughtUp(m) && isDue {
			r.executor.leadershipTransferBudget--
			if r.executor.Process.Counters.LeadershipTransfers++; isUrgent {
				r.executor.Process.Counters.UrgentTransfers++
			}
			p.phase, p.successor = phaseTransferringLeadership, server
			p.leadershipTransferDeadline = r.executor.Process.Now + r.getTimeout(replyTimeout)
			r.Expedite()
			r.activate()
			break
		}
		if !isUrgent {
			break
		}
	}
	return hasBetterLeader
}

// continueLeadershipTransfer resigns once the successor has the whole log and every vote has been reported.
func (r *Replica) continueLeadershipTransfer() {
	p, lastIndex := r.proposer, r.log.getLastIndex()
	successor, _ := p.findMember(p.successor)
	if (r.appliedIndex < lastIndex || successor.matchIndex < lastIndex) && r.executor.Process.Now < p.leadershipTransferDeadline {
		return
	}
	r.stepDown(p.successor)
	r.postponeCampaign(3)
}
