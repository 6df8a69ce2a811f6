package participant

import (
	"github.com/dalmoor-freight/qgraph/internal/base/prefetch"
	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// tickVotes acts on the chosen votes that lack a decision. It reports one to its coordinator if others have waited for
// a tick, and recovers it after timeouts.Stall and its timeout extension.
func (d *decider) tickVotes() {
	now := d.executor.Process.Now
	for _, v := range d.log.votes {
		if v != nil { // the compiler's own check would read v, and wait for it
			prefetch.Struct(&v.isDecideLogged)
		}
	}
	for _, v := range d.log.votes {
		if v.isDecideLogged {
			continue
		}
		if now >= v.recoverAt && !v.isRecovering {
			v.isRecovering = d.host.Recover(recoveringVote{d, v})
		}
		// The revocation of a dependent vote would not end the wait for its dependency.
		if v.lockOwner.Data.isContended && !v.isReported && v.undecidedDependencyCount == 0 && now-v.votedAt > timeouts.Tick {
			v.isReported = true
			batch := d.executor.Links.Send(v.Coordinator)
			batch.ContendedRuns = append(batch.ContendedRuns, v.Run)
		}
	}
}

// recoveringVote implements UndecidedVote.
type recoveringVote struct {
	decider *decider
	vote    *vote
}

func (r recoveringVote) GetVote() *wire.Vote { return &r.vote.Vote }

// NeedsDecision cannot look at the shard while its executor runs. The next tick asks again.
func (r recoveringVote) NeedsDecision() bool {
	return r.decider.host.ExecutorSet.IsForked() || r.decider.isCurrent() && !r.vote.isDecideLogged
}

// AbortExpired is safe even for a sealed vote: by S5 no participant has dropped a commit record
// while this vote is undecided in the chosen log, so the abort is right if it is ever chosen.
func (r recoveringVote) AbortExpired() {
	r.decider.host.ExecutorSet.RunExclusively(func() {
		if r.NeedsDecision() {
			r.decider.executor.Process.Counters.ExpiryAborts++
			r.decider.logAbort(r.vote, false)
			r.decider.replica.Expedite()
		}
	})
}
