// Package subscription records who caches which object, so that a write can invalidate the copies.
// It only saves aborts: validation alone carries safety.
package subscription

import (
	"math"

	"github.com/dalmoor-freight/qgraph/internal/base/hashtable"
)

type cachedCopy struct{ hash, version uint64 }

// Table maps key hashes to subscribers, which are positive. It has no pointers, so the garbage collector skips it.
type Table struct {
	notify        func(subscriber uint32, hash, version uint64)
	capacity      int
	copies        hashtable.Table[uint32, cachedCopy] // by the object's hash, with the subscriber as the key
	evictionIndex uint32
}

// NewTable returns a table of at most capacity subscriptions that passes invalidations to notify.
func NewTable(capacity int, notify func(subscriber uint32, hash, version uint64)) *Table {
	return &Table{notify: notify, capacity: max(capacity, 1)}
}

// Prefetch loads the subscriptions of hash.
func (t *Table) Prefetch(hash uint64) { t.copies.Prefetch(hash) }

// Subscribe records that subscriber caches the given version. A full table invalidates another key.
func (t *Table) Subscribe(subscriber uint32, hash, version uint64) {
	if subscriber == 0 {
		return
	}
	for t.copies.Len() >= t.capacity {
		// An odd stride visits every slot, and spreads the evictions so that no part stays crowded.
		t.evictionIndex += 0x9e3779b1
		if owner, evicted := t.copies.GetSlot(int(t.evictionIndex % uint32(t.copies.CountSlots()))); owner != 0 {
			t.invalidate(evicted.hash, math.MaxUint64, true)
		}
	}
	for index := t.copies.FindFirst(hash); index >= 0; index = t.copies.FindNext(index) {
		if owner, known := t.copies.GetSlot(index); owner == subscriber && known.hash == hash {
			known.version = max(known.version, version)
			return
		}
	}
	t.copies.Add(hash, subscriber, cachedCopy{hash, version})
}

// Invalidate notifies and removes the subscribers whose copy is older than version.
func (t *Table) Invalidate(hash, version uint64) { t.invalidate(hash, version, false) }

func (t *Table) invalidate(hash, version uint64, removesAll bool) {
	t.copies.DeleteFunc(hash, func(subscriber uint32, known cachedCopy) bool {
		isStale := known.hash == hash && (known.version < version || removesAll)
		if isStale {
			t.notify(subscriber, hash, version)
		}
		return isStale
	})
}
