package paxos

import (
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/committime"
)

// confirmationDeferral is how much longer than a round trip a deferred confirmation waits for echoes
// before it pings. At 40,000 transactions a second on 120 servers, a link between replication peers
// has a batch each way about once a millisecond (journal/ballot-confirmation.md).
const confirmationDeferral = 5 * time.Millisecond

type confirmation struct {
	round      uint64
	closedTime committime.Time // that the confirmation must close
	pingAt     time.Duration   // when to ping all members
	done       func(isConfirmed bool)
}

// ConfirmBallot calls done(true) once a quorum is known to have held this leader's ballot at some
// time after this call (S8), or done(false) if the leader steps down first. It also closes the highest
// commit time that this server knows, which covers the caller's time and all that it has read (H3).
//
// It needs no message per shard. An acceptor that has acknowledged this ballot since its link's last
// reset reports any higher promise on that link, so the echo of any later batch confirms the ballot.
func (r *Replica) ConfirmBallot(done func(isConfirmed bool)) {
	r.startConfirmation(r.executor.Process.CommitClock.GetHighestCommitTime(), false, done)
}

// ConfirmBallotDeferred is ConfirmBallot that, while such calls are frequent, first waits for the
// echoes in the links' other traffic.
func (r *Replica) ConfirmBallotDeferred(done func(isConfirmed bool)) {
	r.startConfirmation(r.executor.Process.CommitClock.GetHighestCommitTime(), true, done)
}

// recordDeferrableConfirmation reports whether such confirmations are frequent enough to be deferred.
func (l *Executor) recordDeferrableConfirmation() (isFrequent bool) {
	now, round := l.Process.Now, l.Links.GetRound()
	if round != l.deferrableRound {
		l.deferrableInterval += (min(now-l.deferrableAt, 8*confirmationDeferral) - l.deferrableInterval) / 8
		l.deferrableRound, l.deferrableAt = round, now
	}
	return l.deferrableInterval <= confirmationDeferral
}

func (r *Replica) startConfirmation(closedTime committime.Time, mayDefer bool, done func(isConfirmed bool)) {
	c := confirmation{round: r.executor.Links.GetRound(), closedTime: closedTime, done: done}
	if members := r.proposer.members; mayDefer && r.executor.recordDeferrableConfirmation() && len(members) > 1 {
		roundTrip := r.executor.Links.GetRoundTrip(members[1].server)
		c.pingAt = r.executor.Process.Now + confirmationDeferral + min(roundTrip, confirmationDeferral)
	} else {
		recipients, timeout := r.chooseRecipients()
		c.pingAt = r.executor.Process.Now + timeout
		r.pingMembers(recipients)
	}
	r.proposer.confirmations = append(r.proposer.confirmations, c)
	r.scheduleConfirmations()
	r.activatePeriodically()
}

func (r *Replica) pingMembers(recipients memberSet) {
	p := r.proposer
	p.pingedAt = r.executor.Process.Now
	if recipients == allMembers {
		p.pingedRound = r.executor.Links.GetRound()
	}
	for i, m := range p.members {
		if recipients&(1<<i) != 0 && r.executor.Links.IsAlive(m.server) {
			r.executor.Links.Ping(m.server)
		}
	}
}

func (r *Replica) scheduleConfirmations() {
	if !r.isConfirming {
		r.isConfirming = true
		r.executor.confirming = append(r.executor.confirming, r)
	}
}

func (r *Replica) runConfirmations() {
	for r.isLeader() && len(r.proposer.confirmations) > 0 {
		p := r.proposer
		next := p.confirmations[0]
		confirmed := r.findEchoingMembers(next.round, next.closedTime)
		if !p.quorum.isMet(confirmed) {
			if next.round > p.pingedRound && r.executor.Process.Now >= next.pingAt {
				r.pingMembers(allMembers)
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
