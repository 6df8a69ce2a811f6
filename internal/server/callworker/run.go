package callworker

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// maxFetchedBytes bounds the copies that a call keeps between its runs.
const maxFetchedBytes = callOverheadBytes

// run is the txn.Sequence of one run of a call.
type run struct {
	queue   *queue
	call    *call
	hasTurn atomic.Bool
	// hasFetched is set if the run has waited for a request.
	hasFetched bool
	// fetch is nil unless the run has ended at a deferred read.
	fetch func(context.Context) bool
}

// FindBody implements txn.Sequence. It tries the overlay, the shard's replica and the call's earlier runs.
func (r *run) FindBody(key string, keyHash uint64, item *wire.Item) (found, isStale bool) {
	q := r.queue
	isCurrent := func(copied *wire.Item) bool {
		return copied.Version >= q.worker.replicas.FindVotedVersion(wire.DecodeLocation(copied.Location, q.shard), keyHash)
	}
	q.mutex.Lock()
	found = q.overlay.findBody(key, item)
	q.mutex.Unlock()
	if found = found || q.worker.replicas.ReadConcurrently(q.shard, key, keyHash, item); found && isCurrent(item) {
		return true, false
	}
	for _, fetched := range r.call.fetched {
		if fetched.Key == key && isCurrent(fetched) {
			*item = wire.Item{
				Key: key, Version: fetched.Version, Absent: fetched.Absent, Content: fetched.Content,
				Clock: fetched.Clock, Location: fetched.Location,
			}
			return true, false
		}
	}
	return found, found
}

// Yield implements txn.Sequence.
func (r *run) Yield() {
	if r.hasTurn.Swap(false) {
		r.queue.mutex.Lock()
		defer r.queue.mutex.Unlock()
		r.queue.releaseTurnLocked()
	}
}

// DefersReads implements txn.Sequence. In a busy queue, the other reads of a run would be stale after a request,
// and it would keep an instance of the sandbox meanwhile.
func (r *run) DefersReads() bool {
	q := r.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return r.hasTurn.Load() && r.call.deferredReadCount < maxDeferredReads && (q.open != nil || len(q.waiting) > 0)
}

// TakeRead implements txn.Sequence.
func (r *run) TakeRead(fetch func(context.Context) bool) { r.fetch = fetch }

// TakeRun implements txn.Sequence.
func (r *run) TakeRun(accesses []txn.Access, result error) {
	r.call.accesses, r.call.functionError = accesses, result
}

// KeepItems implements txn.Sequence.
func (r *run) KeepItems(fetched []*wire.Item) {
	c := r.call
	r.hasFetched = true
	byteCount := 0
	c.fetched = slices.DeleteFunc(append(fetched, c.fetched...), func(item *wire.Item) bool {
		byteCount += len(item.Key) + len(item.Content)
		return byteCount > maxFetchedBytes
	})
}

// hasMissedWrite reports whether the replica has a later write of a key that the run has read. A run that has waited
// may have lasted longer than the overlay has kept that write.
func (r *run) hasMissedWrite() bool {
	if !r.hasFetched {
		return false
	}
	replicas, item := r.queue.worker.replicas, new(wire.Item)
	return slices.ContainsFunc(r.call.accesses, func(a txn.Access) bool {
		if !a.IsRead || a.IsAbsent {
			return false
		}
		return replicas.FindVotedVersion(a.Shard, a.KeyHash) > a.Version ||
			replicas.ReadConcurrently(a.Shard, a.Key, a.KeyHash, item) && item.Version > a.Version
	})
}
