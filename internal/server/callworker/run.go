package callworker

import (
	"context"
	"sync/atomic"

	"github.com/dalmoor-freight/qgraph/internal/base/buffer"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/protocol/sequencer"
)

// run is the txn.Sequence of one run of a call.
type run struct {
	queue   *queue
	call    *call
	hasTurn atomic.Bool

	accesses []txn.Access
	fetched  []*wire.Item
	// fetch is nil unless the run has ended at a deferred read.
	fetch func(context.Context) bool
}

// execute runs the call, and passes the result to the sequencer. It returns the run that this goroutine does next, or nil.
func (r *run) execute(ctx context.Context) (next *run) {
	q, t := r.queue, &r.call.sequenced
	isTaken := q.worker.runTransaction(ctx, r.call, r)
	r.hasTurn.Store(false)
	isBlocked := q.worker.replicas.IsBlockedByOutage(r.accesses)
	now := q.lock()
	defer q.unlock()
	switch q.takesNextRun = true; {
	case !isTaken:
		q.sequencer.Remove(t, now)
	case r.fetch != nil:
		q.sequencer.DeferRun(t, now)
		q.worker.startTask(r.finishRead)
	case isBlocked:
		q.sequencer.Detach(t, now)
	default:
		t.ResultBytes, t.RunTime = len(r.call.result), min(r.call.longestRunTime, txn.MaxSequencedRunTime)
		q.sequencer.FinishRun(t, r.accesses, r.fetched, now)
	}
	next, q.nextRun, q.takesNextRun = q.nextRun, nil, false
	return next
}

// finishRead makes the read at which r has ended.
func (r *run) finishRead(ctx context.Context) {
	q, runtime := r.queue, r.queue.worker.runtime
	ctx, cancel := runtime.WithTimeout(ctx, r.call.sequenced.LatestStart-runtime.GetMonotonicTime())
	defer cancel()
	hasItems := r.fetch(ctx)
	r.call.runCount++
	now := q.lock()
	defer q.unlock()
	q.sequencer.FinishFetch(&r.call.sequenced, r.fetched, hasItems, now)
}

// FindBody implements txn.Sequence. It takes the newer of the overlay's body and the replica's.
func (r *run) FindBody(key string, keyHash uint64, memory *buffer.Arena, item *wire.Item) (found, isStale bool) {
	q, replicas := r.queue, r.queue.worker.replicas
	q.mutex.Lock()
	origin := q.sequencer.FindBody(&r.call.sequenced, key, keyHash, item)
	q.mutex.Unlock()
	switch origin {
	case sequencer.UncommittedWrite:
		return true, false
	case sequencer.NotFound:
		if !replicas.ReadConcurrently(q.shard, key, keyHash, 0, memory, item) {
			return false, false
		}
	case sequencer.RecentRead, sequencer.OtherCopy:
		minVersion := item.Version
		if item.Absent { // the versions of bodies and absences have no order
			minVersion = 0
		}
		replicas.ReadConcurrently(q.shard, key, keyHash, minVersion, memory, item)
	}
	// A read has waited for the votes before it, so the one that the replica still lists has probably aborted.
	return true, origin != sequencer.RecentRead && item.Version < replicas.FindVotedVersion(wire.DecodeLocation(item.Location, q.shard), keyHash)
}

// Yield implements txn.Sequence.
func (r *run) Yield() {
	if r.hasTurn.Swap(false) {
		now := r.queue.lock()
		defer r.queue.unlock()
		r.queue.sequencer.Yield(&r.call.sequenced, now)
	}
}

// DefersReads implements txn.Sequence.
func (r *run) DefersReads() bool {
	if !r.hasTurn.Load() {
		return false
	}
	r.queue.mutex.Lock()
	defer r.queue.mutex.Unlock()
	return r.queue.sequencer.DefersRead(&r.call.sequenced)
}

// TakeRead implements txn.Sequence.
func (r *run) TakeRead(fetch func(context.Context) bool) { r.fetch = fetch }

// TakeRun implements txn.Sequence.
func (r *run) TakeRun(accesses []txn.Access, result error) {
	r.accesses, r.call.functionError = accesses, result
}

// KeepItems implements txn.Sequence.
func (r *run) KeepItems(fetched []*wire.Item) { r.fetched = fetched }
