// Package interest records who caches which object, so that a write can invalidate the copies.
// It only saves aborts: validation alone carries safety.
package interest

import (
	"math"

	"github.com/dalmoor-freight/qgraph/internal/prefetch"
)

type subscription struct {
	hash       uint64
	version    uint64
	subscriber uint32 // 0 in an empty slot
}

const minSlotCount = 64

// Table maps key hashes to subscribers, which are positive. It is a hash table with linear probing
// and no pointers: a key's subscriptions are adjacent, and the garbage collector skips it.
type Table struct {
	notify        func(subscriber uint32, hash, version uint64)
	capacity      int
	count         int
	slots         []subscription // a power of two of them, at most half in use
	evictionIndex uint64
}

// NewTable returns a table of at most capacity subscriptions that passes invalidations to notify.
func NewTable(capacity int, notify func(subscriber uint32, hash, version uint64)) *Table {
	return &Table{notify: notify, capacity: max(capacity, 1), slots: make([]subscription, minSlotCount)}
}

// getFirstIndex uses the upper bits, because the lower ones choose the shard.
func (t *Table) getFirstIndex(hash uint64) uint64 { return hash >> 32 & t.getMask() }

func (t *Table) getMask() uint64 { return uint64(len(t.slots) - 1) }

// Prefetch loads the subscriptions of hash.
func (t *Table) Prefetch(hash uint64) { prefetch.Head(t.slots[t.getFirstIndex(hash):], 128) }

// Subscribe records that subscriber caches the given version. A full table invalidates another key.
func (t *Table) Subscribe(subscriber uint32, hash, version uint64) {
	for t.count >= t.capacity {
		// An odd stride visits every slot, and spreads the evictions so that no part stays crowded.
		t.evictionIndex += 0x9e3779b1
		if evicted := t.slots[t.evictionIndex&t.getMask()]; evicted.subscriber != 0 {
			t.invalidate(evicted.hash, math.MaxUint64, true)
		}
	}
	if 2*t.count >= len(t.slots) {
		old := t.slots
		t.slots, t.count = make([]subscription, 2*len(old)), 0
		for _, s := range old {
			t.insert(s)
		}
	}
	t.insert(subscription{hash, version, subscriber})
}

func (t *Table) insert(added subscription) {
	for index := t.getFirstIndex(added.hash); added.subscriber != 0; index = (index + 1) & t.getMask() {
		switch s := &t.slots[index]; {
		case s.subscriber == 0:
			*s = added
			t.count++
			return
		case s.hash == added.hash && s.subscriber == added.subscriber:
			s.version = max(s.version, added.version)
			return
		}
	}
}

// Invalidate notifies and removes the subscribers whose copy is older than version.
func (t *Table) Invalidate(hash, version uint64) { t.invalidate(hash, version, false) }

func (t *Table) invalidate(hash, version uint64, removesAll bool) {
	// After the first removal, the rest of the run is inserted again, which closes the gaps.
	hasGap := false
	for index := t.getFirstIndex(hash); t.slots[index].subscriber != 0; index = (index + 1) & t.getMask() {
		s := t.slots[index]
		isStale := s.hash == hash && (s.version < version || removesAll)
		if hasGap = hasGap || isStale; !hasGap {
			continue
		}
		t.slots[index] = subscription{}
		if t.count--; isStale {
			t.notify(s.subscriber, hash, version)
		} else {
			t.insert(s)
		}
	}
}
