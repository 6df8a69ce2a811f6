package callworker

import (
	"context"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// A batch takes no advisory lock. If it is refused, its calls run again. One that may have caused
// maxRefusals falls back to an ordinary transaction of the txn.Engine, which locks, backs off and reports errors (M3).
// So does one whose first refusal asks for an advisory lock, because clients would hold it during the next attempt too.
// Later calls on its keys wait for it, so that the queue returns to batches afterwards.
const maxRefusals = 2

// After maxFallbackTime, the remaining calls of a fallback presumably wait for something other than a lock.
const maxFallbackTime = 2 * time.Second

// listRefusedKeys returns the keys that failure, which may be nil, reports as stale, locked or moved.
func listRefusedKeys(failure *wire.Failure) []string {
	keys := slices.Clone(failure.GetStaleKeys())
	for _, item := range failure.GetItems() {
		keys = append(keys, item.Key)
	}
	for _, redirect := range failure.GetRedirects() {
		keys = append(keys, redirect.Read.Key)
	}
	slices.Sort(keys)
	return keys
}

// findCauses returns the narrowest test that finds a member of b that may have caused a refusal of sortedKeys.
func (q *queue) findCauses(b *batch, sortedKeys []string) (isCause func(*call) bool) {
	isNamed := func(c *call) bool {
		return c.isRefused.Load() || slices.ContainsFunc(c.accesses, func(a txn.Access) bool {
			_, found := slices.BinarySearch(sortedKeys, a.Key)
			return found
		})
	}
	usesOtherShards := func(c *call) bool {
		return slices.ContainsFunc(c.accesses, func(a txn.Access) bool {
			return a.Shard != q.shard || a.GroupChange != nil || a.IsDelete
		})
	}
	for _, isCause := range []func(*call) bool{isNamed, usesOtherShards} {
		if slices.ContainsFunc(b.members, isCause) {
			return isCause
		}
	}
	return func(*call) bool { return true }
}

// handleRefusal follows an attempt of b that has not committed. failure and cache are nil if it was not sent.
func (q *queue) handleRefusal(b *batch, failure *wire.Failure, cache *txn.Cache) {
	keys := listRefusedKeys(failure)
	for _, key := range keys {
		cache.DropCopy(key)
	}
	for _, c := range b.members {
		c.recordRefusal(failure)
	}
	isCause := q.findCauses(b, keys)

	q.mutex.Lock()
	defer q.mutex.Unlock()
	var requeued, fallbacks []*call
	for _, c := range slices.Concat(b.members, q.finishBatchLocked(b, false)) {
		needsLock := false
		if isCause(c) {
			c.refusalCount, c.fetched, needsLock = c.refusalCount+1, nil, failure.GetNeedsLock()
		}
		if c.refusalCount < maxRefusals && !needsLock {
			requeued = append(requeued, c)
		} else {
			fallbacks = append(fallbacks, c)
		}
	}
	for _, key := range keys {
		if o := q.overlay.writes[key]; o != nil && o.committedVersion != 0 {
			q.overlay.removeWrite(o)
		}
	}
	q.startFallbackLocked(fallbacks...)
	q.requeueLocked(requeued...)
}

// startFallbackLocked runs calls as ordinary transactions.
func (q *queue) startFallbackLocked(calls ...*call) {
	for _, c := range calls {
		b, now := q.overlay.fallback, q.worker.runtime.GetMonotonicTime()
		if b == nil || b.isOverdue && now-b.startedAt > maxFallbackTime {
			b = &batch{state: batchSealed, fallbackKeys: map[string]bool{}, startedAt: now}
		}
		q.overlay.fallback, b.isOverdue = b, false
		b.fallbackCount++
		for i := range c.accesses {
			if c.accesses[i].HasChange() {
				b.fallbackKeys[c.accesses[i].Key] = true
			}
		}
		q.worker.startTask(func(ctx context.Context) { q.runFallback(ctx, b, c) })
	}
}

func (q *queue) runFallback(ctx context.Context, b *batch, c *call) {
	q.worker.runTransaction(ctx, c, nil)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	b.progressAt = q.worker.runtime.GetMonotonicTime()
	if b.fallbackCount--; b.fallbackCount == 0 {
		if q.overlay.fallback == b {
			q.overlay.fallback = nil
		}
		q.finishBatchLocked(b, true)
	}
}
