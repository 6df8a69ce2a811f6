package txn

import (
	"sync/atomic"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// A copy costs the client and two servers a subscription and an invalidation, and causes a conflict
// while it is stale. That is wasted if most copies are overwritten by other clients, or evicted, before they are used. Then
// only a sample of the read-write transactions and traversals adds copies, which still admits the popular objects
// soon. See journal/client-cache.md.
const (
	// These weigh a lost copy, a hit of a transaction that misses nothing, and any other hit. That rarely saves a request,
	// because a request for the other keys would have brought the object too.
	lostCopyCost, completeHitGain, partialHitGain = 4, 16, 1
	// Sampling starts at a waste of samplingScore, which is half of the most that is counted.
	samplingScore = 128 * lostCopyCost
	// While sampling, one in samplingInterval transactions adds copies.
	samplingInterval = 64
)

// wasteScore is the cost of the recent invalidations and evictions that hits have not paid for.
type wasteScore struct{ count atomic.Int64 }

// add may lose concurrent updates.
func (w *wasteScore) add(delta int) {
	previous := w.count.Load()
	if next := min(max(previous+int64(delta), 0), 2*samplingScore); next != previous {
		w.count.Store(next)
	}
}

// recordHits takes the counts of a transaction that has run once. A rerun would have its bodies without the cache too.
func (c *Cache) recordHits(hitCount, missCount int) {
	if missCount == 0 {
		c.waste.add(-completeHitGain * hitCount)
	} else {
		c.waste.add(-partialHitGain * hitCount)
	}
}

// shouldAdmit reports whether the transaction with a random ID should add copies.
func (c *Cache) shouldAdmit(transactionID uint64) bool {
	return c.stripeCapacity > 0 && (c.waste.count.Load() < samplingScore || (transactionID>>1)%samplingInterval == 0)
}

// storeHotMark drops any copy of hash, and records whether the object is hot.
func (c *Cache) storeHotMark(hash uint64, isHot bool) {
	s := c.lockStripe(hash)
	if known := s.find(hash); known != nil {
		s.clearLocked(known)
		known.hot = isHot
	} else if isHot {
		s.insert(hash).hot = true
	}
	c.evictAndUnlock(s)
}

// keepBodiesForRerun lets the next run use the bodies that this one has fetched, except those of staleKeys.
func (t *Tx) keepBodiesForRerun(staleKeys []string) {
	items := make([]*wire.Item, 0, len(t.entries))
	for i := range t.entries {
		if e := &t.entries[i]; e.source == sourceServer && !e.body.hot && e.body.speculativeBallot == 0 {
			items = append(items, e.buildItem())
		}
	}
	t.refreshed.addAll(items)
	for _, key := range staleKeys {
		delete(t.refreshed, itemName{key: key})
	}
}
