package paxos

type confirmation struct {
	round uint64
	done  func(isConfirmed bool)
}

// ConfirmBallot calls done(true) once a quorum is known to have held this leader's ballot at some
// time after this call (S8), or done(false) if the leader steps down first.
//
// It needs no message per shard. An acceptor that has acknowledged this ballot since its link's last
// reset reports any higher promise on that link, so the echo of any later batch confirms the ballot.
func (r *Replica) ConfirmBallot(done func(isConfirmed bool)) {
	r.proposer.confirmations = append(r.proposer.confirmations, confirmation{r.pingMembers(), done})
	r.scheduleConfirmations()
	r.activatePeriodically()
}

func (r *Replica) pingMembers() (round uint64) {
	r.proposer.pingedAt = r.lane.Process.Now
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
			r.scheduleConfirmations()
			return
		}
		p.confirmations[0] = confirmation{}
		p.confirmations = p.confirmations[1:]
		next.done(true)
	}
}
