package txn

import (
	"sync/atomic"

	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// A copy costs the client and two servers a subscription and an invalidation, and causes a conflict
// while it is stale. That is wasted if other clients overwrite most copies before they are used. Then
// only a sample of the read-write transactions adds copies, which still admits the popular objects
// soon. See journal/client-cache.md.
const (
	// invalidationsPerHit is the number of invalidations that one hit pays for.
	invalidationsPerHit = 4
	// Sampling starts at a waste of samplingWaste invalidations, which is half of the most that is counted.
	samplingWaste = 1024
	// While sampling, one in samplingInterval read-write transactions adds copies.
	samplingInterval = 16
)

// cacheWaste counts the recent invalidations that hits have not paid for.
type cacheWaste struct{ count atomic.Int64 }

// add may lose concurrent updates.
func (w *cacheWaste) add(delta int) {
	previous := w.count.Load()
	if next := min(max(previous+int64(delta), 0), 2*samplingWaste); next != previous {
		w.count.Store(next)
	}
}

func (c *Cache) recordHits(count int) { c.waste.add(-invalidationsPerHit * count) }

// shouldAdmit reports whether the read-write transaction with a random ID should add copies.
func (c *Cache) shouldAdmit(transactionID uint64) bool {
	return c.stripeCapacity > 0 && (c.waste.count.Load() < samplingWaste || (transactionID>>1)%samplingInterval == 0)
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

// subscribeToReads asks for the invalidations that a run with skipsCache did not, so that it can wait
// for them.
func (t *Tx) subscribeToReads() error {
	if !t.skipsCache {
		return nil
	}
	t.skipsCache = false
	var names []itemName
	for i := range t.entries {
		if t.entries[i].source == sourceServer {
			names = append(names, itemName{key: t.entries[i].key})
		}
	}
	return t.fetchItems(names, readOptions{}, func(*wire.Item) {})
}

// keepBodiesForRerun replaces the cache for the rerun after a stale read: that need not fetch the
// other bodies again.
func (t *Tx) keepBodiesForRerun(failure *wire.Failure) {
	if failure.Code != wire.Code_CODE_STALE {
		return
	}
	items := make([]*wire.Item, 0, len(t.entries))
	for i := range t.entries {
		if e := &t.entries[i]; e.source == sourceServer && !e.body.hot && e.body.speculativeBallot == 0 {
			b := &e.body
			items = append(items, &wire.Item{Key: e.key, Version: b.version, Absent: b.absent, Content: b.content, Clock: b.clock, ReadIndex: b.readIndex})
		}
	}
	t.refreshed.addAll(items)
	for _, key := range failure.StaleKeys {
		delete(t.refreshed, itemName{key: key})
	}
}
