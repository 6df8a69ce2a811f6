package paxos

import "github.com/dalmoor-freight/qgraph/internal/wire"

// Faster Paxos Commit: acceptors send phase 2b for a vote to its coordinator as well as to the leader.
// The coordinator only counts these reports, so the replicas make sure that each one counts: the
// configuration is final and chosen, and the sender is an incarnation that it names (S11, S13).

// reports lists coordinators that wait for acceptances.
type reports struct {
	runs         []uint64
	coordinators []uint32
}

func (r *Replica) hasStableConfiguration() bool {
	return len(r.log.configurations) == 1 && len(r.log.configurations[0].Outgoing) == 0
}

// RequestReports asks the voters to report to coordinator that they have accepted the leader's last
// entry. It returns how many reports make the entry chosen, or 0 if there will be none.
func (r *Replica) RequestReports(coordinator uint32, run uint64) (quorumSize int) {
	if !r.hasStableConfiguration() {
		return 0
	}
	requested := &r.proposer.reports
	requested.runs, requested.coordinators = append(requested.runs, run), append(requested.coordinators, coordinator)
	return len(r.log.configurations[0].Voters)/2 + 1
}

// filterReports returns requested if this process is a voter of its log's last configuration.
func (r *Replica) filterReports(requested reports) reports {
	if len(requested.runs) > 0 && len(requested.runs) == len(requested.coordinators) {
		last, state := r.log.getLastConfiguration(), r.host.process
		if len(last.Outgoing) == 0 && findVoter(last.Voters, state.Server).GetIncarnation() == state.Incarnation {
			return requested
		}
	}
	return reports{}
}

func (r *Replica) sendReports(accepted reports) {
	for i, run := range accepted.runs {
		r.host.links.SendVoteReply(accepted.coordinators[i], &wire.VoteReply{Run: run, Shard: r.shard, IsAcceptance: true})
	}
}
