package paxos

import (
	"os"
	"strconv"
	"time"
)

var spareCount, _ = strconv.Atoi(os.Getenv("SPARE"))

const (
	minHedgeDelay = 5 * time.Millisecond
	hedgeDuration = 200 * time.Millisecond
)

// hedge sends an entry to every acceptor if the first few have not chosen it by dueAt.
type hedge struct {
	replica *Replica
	index   uint64
	dueAt   time.Duration
}

// chooseEagerMembers returns the acceptors that get phase 2a now: a quorum and spareCount more, in
// the layout's order. The others get their entries once per deferralPeriod.
func (r *Replica) chooseEagerMembers(published encodedAccept) memberSet {
	p, h := r.proposer, r.host
	const all = ^memberSet(0)
	if p.isBroadcastDue || p.phase != phaseServing || !p.isSettled || h.process.Now < p.hedgeUntil {
		p.isBroadcastDue = false
		return all
	}
	eager, spares := memberSet(1), spareCount
	var roundTrip time.Duration
	for _, server := range r.getDesiredServers() {
		m, bit := p.findMember(server)
		if bit <= 1 || m.isProbing || !h.links.IsResponsive(server) {
			continue
		}
		if p.quorum.isMet(eager) {
			if spares--; spares < 0 {
				break
			}
		}
		eager, roundTrip = eager|bit, max(roundTrip, h.links.GetRoundTrip(server))
	}
	if !p.quorum.isMet(eager) {
		return all
	}
	if published.data != nil {
		h.hedges = append(h.hedges, hedge{r, published.through, h.process.Now + minHedgeDelay + 2*(roundTrip+h.syncLatency)})
	}
	return eager
}

func (h *Host) startHedges() {
	for ; len(h.hedges) > 0 && h.hedges[0].dueAt <= h.process.Now; h.hedges = h.hedges[1:] {
		if r := h.hedges[0].replica; r.appliedIndex < h.hedges[0].index && r.isLeader() {
			r.proposer.hedgeUntil = h.process.Now + hedgeDuration
			r.scheduleFlush()
		}
	}
}
