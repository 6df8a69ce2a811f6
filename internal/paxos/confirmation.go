package paxos

import "time"

// confirmationDeferral is how much longer than a round trip a deferred confirmation waits for echoes
// before it pings. At 40,000 transactions a second on 120 servers, a link between replication peers
// has a batch each way about once a millisecond (journal/ballot-confirmation.md).
const confirmationDeferral = 5 * time.Millisecond

type confirmation struct {
	round  uint64
	pingAt time.Duration // 0 unless it is deferred
	done   func(isConfirmed bool)
}

// ConfirmBallot calls done(true) once a quorum is known to have held this leader's ballot at some
// time after this call (S8), or done(false) if the leader steps down first.
//
// It needs no message per shard. An acceptor that has acknowledged this ballot since its link's last
// reset reports any higher promise on that link, so the echo of any later batch confirms the ballot.
func (r *Replica) ConfirmBallot(done func(isConfirmed bool)) {
	r.addConfirmation(confirmation{round: r.pingMembers(), done: done})
}

// ConfirmBallotDeferred is ConfirmBallot that, while such calls are frequent, first waits for the
// echoes in the links' other traffic.
func (r *Replica) ConfirmBallotDeferred(done func(isConfirmed bool)) {
	h, p := r.lane, r.proposer
	now, round := h.Process.Now, h.Links.GetRound()
	if round != h.deferrableRound {
		h.deferrableInterval += (min(now-h.deferrableAt, 8*confirmationDeferral) - h.deferrableInterval) / 8
		h.deferrableRound, h.deferrableAt = round, now
	}
	if h.deferrableInterval > confirmationDeferral || len(p.members) == 1 {
		r.ConfirmBallot(done)
		return
	}
	r.addConfirmation(confirmation{round, now + confirmationDeferral + min(h.Links.GetRoundTrip(p.members[1].server), confirmationDeferral), done})
}

func (r *Replica) addConfirmation(c confirmation) {
	r.proposer.confirmations = append(r.proposer.confirmations, c)
	r.scheduleConfirmations()
	r.activatePeriodically()
}

func (r *Replica) pingMembers() (round uint64) {
	r.proposer.pingedAt, r.proposer.pingedRound = r.lane.Process.Now, r.lane.Links.GetRound()
	for _, m := range r.proposer.members {
		if r.lane.Links.IsAlive(m.server) {
			round = r.lane.Links.Ping(m.server)
		}
	}
	return round
}

func (r *Replica) scheduleConfirmations() {
	if !r.isConfirming {
		r.isConfirming = true
		r.lane.confirming = append(r.lane.confirming, r)
	}
}

func (r *Replica) runConfirmations() {
	for r.isLeader() && len(r.proposer.confirmations) > 0 {
		p := r.proposer
		next := p.confirmations[0]
		confirmed := memberSet(1)
		for i, m := range p.members[1:] {
			if m.isEstablished && r.lane.Links.GetEchoedRound(m.server) >= next.round {
				confirmed |= 2 << i
			}
		}
		if !p.quorum.isMet(confirmed) {
			if next.round > p.pingedRound && r.lane.Process.Now >= next.pingAt {
				r.pingMembers()
			}
			r.scheduleConfirmations()
			return
		}
		if p.confirmations[0] = (confirmation{}); len(p.confirmations) == 1 {
			p.confirmations = p.confirmations[:0] // keeps the array for the next one
		} else {
			p.confirmations = p.confirmations[1:]
		}
		next.done(true)
	}
}
