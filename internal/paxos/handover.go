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
	h, p := r.host, r.proposer
	voters := r.log.getLastConfiguration().Voters
	if h.links.IsDegraded(h.process.Server) && h.GetSyncDelay() > stallReportDelay && h.links.GetStableDuration(h.process.Server) < stallReportDelay {
		return true
	}
	isUrgent := h.links.IsDegraded(h.process.Server) || findVoter(voters, h.process.Server) == nil && !r.isDesired()
	for _, server := range r.getDesiredServers() {
		if server == h.process.Server {
			if isUrgent {
				continue
			}
			break
		}
		m, _ := p.findMember(server)
		if !h.links.IsAlive(server) || h.links.IsDegraded(server) || findVoter(voters, server).GetIncarnation() != m.incarnation {
			continue
		}
		hasBetterLeader = true
		isStable := min(h.links.GetStableDuration(server), h.process.Now-p.electedAt) >= handoverDelay
		if r.isCaughtUp(m) && (isUrgent || isStable && h.handoverBudget > 0) {
			h.handoverBudget--
			h.process.Counters.Handovers++
			p.phase, p.successor, p.handoverDeadline = phaseHandingOver, server, h.process.Now+handoverTimeout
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
	if (r.appliedIndex < lastIndex || successor.matchIndex < lastIndex) && r.host.process.Now < p.handoverDeadline {
		return
	}
	r.stepDown(p.successor)
	r.postponeCampaign(3)
}
