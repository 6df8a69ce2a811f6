package paxos

import (
	"slices"
	"sort"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/prefetch"
	"github.com/dalmoor-freight/qgraph/internal/protocol/nodestate"
)

// A follower applies its chosen entries after one to two applyDelay, or once it has more than maxUnappliedEntries.
const (
	applyDelay          = 2 * nodestate.BackgroundPeriod
	maxUnappliedEntries = 128
)

type unappliedReplica struct {
	replica *Replica
	applyAt time.Duration
}

// ApplyBacklogs lets the followers whose turn it is apply their chosen entries. Nobody waits for that, so it belongs after a
// flush. Many become due at once, so it takes only a share that grows with the time since the last call, unless more are overdue.
func (l *Executor) ApplyBacklogs() {
	elapsed := min(l.Process.Now-l.appliedAt, applyDelay)
	l.appliedAt = l.Process.Now
	quota := 1 + int(time.Duration(len(l.unapplied))*elapsed*3/2/applyDelay)
	for dueCount := l.CountDueBacklogs(); dueCount > 0; {
		window := l.unapplied[:min(dueCount, applyWindow, max(quota, 1))]
		l.unapplied, dueCount, quota = l.unapplied[len(window):], dueCount-len(window), quota-len(window)
		for _, due := range window {
			prefetch.Struct(due.replica)
		}
		for depth := range applyDepthCount {
			for _, due := range window {
				due.replica.prefetchApply(due.replica.chosenIndex, depth)
			}
		}
		for _, due := range window {
			if due.replica.isUnapplied = false; !due.replica.isApplyBlocked { // it may have been elected meanwhile
				due.replica.applyBacklog()
			}
		}
		if quota <= 0 && dueCount > 0 && l.Process.Now < l.unapplied[0].applyAt+applyDelay {
			return
		}
	}
}

// ApplyChosen lets the leaders apply the entries that the last inputs have made chosen. It must follow
// RunContinuations and HandleAccepted before any other input. Their memory is prefetched together.
func (l *Executor) ApplyChosen() {
	for window := range slices.Chunk(l.advanced, applyWindow) {
		for depth := range applyDepthCount {
			for _, r := range window {
				if r.isLeader() {
					r.prefetchApply(r.proposer.chosenIndex, depth)
				}
			}
		}
		for _, r := range window {
			if r.isLeader() && r.proposer.chosenIndex > r.appliedIndex {
				r.applyAsLeader()
			}
		}
	}
	l.advanced = l.advanced[:0]
}

// CountDueBacklogs returns the number of replicas that ApplyBacklogs would visit.
func (l *Executor) CountDueBacklogs() int {
	return sort.Search(len(l.unapplied), func(i int) bool { return l.unapplied[i].applyAt > l.Process.Now })
}

// applyBacklog applies the entries that a follower knows to be chosen. Doing that for many at once
// brings the shard's state into the processor's cache once.
func (r *Replica) applyBacklog() {
	r.applyChosen(r.chosenIndex)
	if !r.isAwaitingRepair() {
		r.log.dropPrefix(min(r.replicatedIndex, r.appliedIndex))
	}
}

// applyChosen applies the entries up to chosenIndex, or blocks the replica before one of them.
func (r *Replica) applyChosen(chosenIndex uint64) {
	r.isApplyBlocked = false
	for r.appliedIndex < chosenIndex {
		if r.appliedIndex >= r.prefetchedIndex {
			for depth := range applyDepthCount {
				r.prefetchApply(chosenIndex, depth)
			}
		}
		r.appliedIndex++
		data := r.log.getEntry(r.appliedIndex).data
		if data[0] == configurationEntry {
			r.applyConfiguration()
		}
		if data[0] < FirstCommandKind {
			data = nil
		}
		if !r.machine.Apply(r.appliedIndex, data) {
			r.appliedIndex--
			r.blockApplying(chosenIndex)
			break
		}
	}
}

func (r *Replica) applyConfiguration() {
	for r.log.configurations[0].index < r.appliedIndex {
		r.log.configurations = r.log.configurations[1:]
	}
}
