package participant

import (
	"slices"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/prefetch"
	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/participant/locktable"
)

// tickVotes acts on the chosen votes that lack a decision. It reports one to its coordinator if others have waited for
// a tick, and recovers it after timeouts.Stall and its timeout extension. It is then overdue.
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
		if now-v.votedAt > timeouts.Stall+v.timeoutExtension {
			d.markOverdue(v)
			if len(v.lockOwner.Data.waiters) > 0 && d.requests.checkPending(v.lockOwner) != nil {
				d.requests.wakeWaiters(v.lockOwner) // they fail now, and not at their own deadlines
			}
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

// markOverdue ends the use of the prepared writes of v and of its dependents. Each batch that ran on them would hold its other
// objects until its own timeout, and then abort.
func (d *decider) markOverdue(v *vote) {
	if v.lockOwner.IsOverdue || v.isDecideLogged {
		return
	}
	v.lockOwner.IsOverdue = true
	d.requests.wakeWaiters(v.lockOwner)
	for _, dependent := range v.dependents {
		d.markOverdue(dependent)
	}
}

// listOverdueKeys returns the keys of reads, whose objects are the first of objects, and of the further objects, which are
// to be written, that an overdue vote locks. A client drops its copies of them. Its next transactions then wait in their
// reads, where they hold no lock and delay no batch.
func listOverdueKeys(objects []*object, reads []*wire.Read) (keys []string) {
	for i, o := range objects {
		access := locktable.Access{Mode: locktable.WriteBody}
		if i < len(reads) {
			access = locktable.NewReadAccess(reads[i].Counter)
		}
		if o.HasOverdueLock(access) {
			keys = append(keys, strings.Clone(o.Key))
		}
	}
	return keys
}

// listOverdueKeys returns the keys that the Prepare r reads or writes, and that an overdue vote locks. It omits index entries,
// which its client has not named.
func (r *request) listOverdueKeys() []string {
	part := r.prepare.Part
	return slices.DeleteFunc(listOverdueKeys(r.lockOwner.Entries[:len(part.Reads)+len(part.Writes)], part.Reads), index.IsEntryKey)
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
