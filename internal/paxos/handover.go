package paxos

import (
	"time"
)

const (
	// Leadership returns to a preferred server once both have been stable for this long.
	handoverDelay       = time.Second
	handoverTimeout     = 100 * time.Millisecond
	maxHandoversPerTick = 8
	// A leader with a stalled disk waits this long for the successors to report that theirs have stalled too.
	stallReportDelay = 50 * time.Millisecond
)

// considerHandover starts a handover if a better leader is ready, and reports whether one exists.
func (r *Replica) considerHandover() (hasBetterLeader bool) {
	p := r.proposer
	voters := r.log.getLastConfiguration().Voters
	if r.lane.Links.IsDegraded(r.lane.Process.Server) && r.host.getSyncDelayAt(r.lane.Process.Now) > stallReportDelay && r.lane.Links.GetStableDuration(r.lane.Process.Server) < stallReportDelay {
		return true
	}
	isUrgent := r.lane.Links.IsDegraded(r.lane.Process.Server) || findVoter(voters, r.lane.Process.Server) == nil && !r.isDesired()
	for _, server := range r.getDesiredServers() {
		if server == r.lane.Process.Server {
			if isUrgent {
				continue
			}
			break
		}
		m, _ := p.findMember(server)
		if !r.lane.Links.IsAlive(server) || r.lane.Links.IsDegraded(server) || findVoter(voters, server).GetIncarnation() != m.incarnation {
			continue
		}
		hasBetterLeader = true
		isStable := min(r.lane.Links.GetStableDuration(server), r.lane.Process.Now-p.electedAt) >= handoverDelay
		if r.isCaughtUp(m) && (isUrgent || isStable && r.lane.handoverBudget > 0) {
			r.lane.handoverBudget--
			r.lane.Process.Counters.Handovers++
			p.phase, p.successor, p.handoverDeadline = phaseHandingOver, server, r.lane.Process.Now+handoverTimeout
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

// continueHandover resigns once the successor has the whole log and every vote has been reported.
func (r *Replica) continueHandover() {
	p, lastIndex := r.proposer, r.log.getLastIndex()
	successor, _ := p.findMember(p.successor)
	if (r.appliedIndex < lastIndex || successor.matchIndex < lastIndex) && r.lane.Process.Now < p.handoverDeadline {
		return
	}
	r.stepDown(p.successor)
	r.postponeCampaign(3)
}
