// Package subscription records who caches which object, so that a write can invalidate the copies.
// It only saves aborts: validation alone carries safety.
package subscription

import (
	"math"

	"github.com/dalmoor-freight/qgraph/internal/base/hashtable"
)

const (
	// maxSlotsPerHash bounds the run of slots that the subscribers of one hash share, and that a lookup visits.
	maxSlotsPerHash = 16
	// sweepStepCount is the number of slots and overflowed subscriptions after which a call of Sweep returns.
	sweepStepCount = 2048
	// The slot with the subscriber overflowMarker stands for those in Table.overflows. Its version is math.MaxUint64.
	overflowMarker = 0
)

type cachedCopy struct{ hash, version uint64 }

// versionTable maps subscribers to the versions of their copies of one object.
type versionTable = hashtable.Table[uint32, uint64]

// Table maps key hashes to subscribers, which are positive. Its slots have no pointers, so the garbage collector skips them.
type Table struct {
	notify        func(subscriber uint32, hash, version uint64)
	capacity      int
	count         int                                 // of subscriptions
	copies        hashtable.Table[uint32, cachedCopy] // by the object's hash, with the subscriber as the key
	overflows     map[uint64]*versionTable            // by hash; the subscribers that followed the first maxSlotsPerHash
	evictionIndex uint32

	sweepIndex       int // the slots below it remain to be swept
	isSweepRequested bool
}

// NewTable returns a table of at most capacity subscriptions that passes invalidations to notify.
func NewTable(capacity int, notify func(subscriber uint32, hash, version uint64)) *Table {
	return &Table{notify: notify, capacity: max(capacity, 1), overflows: map[uint64]*versionTable{}}
}

// Prefetch loads the subscriptions of hash.
func (t *Table) Prefetch(hash uint64) { t.copies.Prefetch(hash) }

// findSlotHash returns the hash in the slot at index, unless that is empty.
func (t *Table) findSlotHash(index int) (hash uint64, isUsed bool) {
	subscriber, known := t.copies.GetSlot(index)
	return known.hash, subscriber != 0 || known.version != 0
}

// Subscribe records that subscriber caches the given version. A full table invalidates another key.
func (t *Table) Subscribe(subscriber uint32, hash, version uint64) {
	if subscriber == 0 {
		return
	}
	for t.count >= t.capacity {
		// An odd stride visits every slot, and spreads the evictions so that no part stays crowded.
		t.evictionIndex += 0x9e3779b1
		if evicted, isUsed := t.findSlotHash(int(t.evictionIndex % uint32(t.copies.CountSlots()))); isUsed {
			t.invalidate(evicted, math.MaxUint64, true)
		}
	}
	slotCount, hasOverflow := 0, false
	for index := t.copies.FindFirst(hash); index >= 0; index = t.copies.FindNext(index) {
		switch owner, known := t.copies.GetSlot(index); {
		case known.hash != hash:
		case owner == subscriber:
			known.version = max(known.version, version)
			return
		default:
			slotCount, hasOverflow = slotCount+1, hasOverflow || owner == overflowMarker
		}
	}
	if slotCount < maxSlotsPerHash && !hasOverflow {
		t.copies.Add(hash, subscriber, cachedCopy{hash, version})
		t.count++
		return
	}
	if !hasOverflow {
		t.copies.Add(hash, overflowMarker, cachedCopy{hash, math.MaxUint64})
		t.overflows[hash] = new(versionTable)
	}
	versions := t.overflows[hash]
	t.count -= versions.Len()
	versions.Set(uint64(subscriber), subscriber, max(versions.Get(uint64(subscriber), subscriber), version))
	t.count += versions.Len()
}

// Invalidate notifies and removes the subscribers whose copy is older than version.
func (t *Table) Invalidate(hash, version uint64) { t.invalidate(hash, version, false) }

func (t *Table) invalidate(hash, version uint64, removesAll bool) {
	t.removeSubscribers(hash, func(subscriber uint32, cachedVersion uint64) bool {
		isStale := cachedVersion < version || removesAll
		if isStale {
			t.notify(subscriber, hash, version)
		}
		return isStale
	})
}

// removeSubscribers removes those of hash for which isRemoved returns true.
func (t *Table) removeSubscribers(hash uint64, isRemoved func(subscriber uint32, version uint64) bool) {
	t.copies.DeleteFunc(hash, func(subscriber uint32, known cachedCopy) bool {
		switch {
		case known.hash != hash:
			return false
		case subscriber == overflowMarker:
			return t.removeOverflowed(hash, isRemoved)
		case isRemoved(subscriber, known.version):
			t.count--
			return true
		}
		return false
	})
}

// removeOverflowed is removeSubscribers for t.overflows[hash].
func (t *Table) removeOverflowed(hash uint64, isRemoved func(subscriber uint32, version uint64) bool) (isEmpty bool) {
	versions := t.overflows[hash]
	removed := make([]uint32, 0, versions.Len())
	for subscriber, version := range versions.All {
		if isRemoved(subscriber, version) {
			removed = append(removed, subscriber)
		}
	}
	if t.count -= len(removed); len(removed) == versions.Len() {
		delete(t.overflows, hash)
		return true
	}
	for _, subscriber := range removed {
		versions.Delete(uint64(subscriber), subscriber)
	}
	return false
}

// RequestSweep follows the end of a subscriber. A list of each subscriber's hashes would cost every subscription a second entry.
func (t *Table) RequestSweep() { t.isSweepRequested = true }

// Sweep continues to remove, without notification, the subscribers for which isClosed returns true. It repeats a pass over
// the table that has removed any, because a removal can move other slots past the sweep.
func (t *Table) Sweep(isClosed func(subscriber uint32) bool) {
	if t.sweepIndex == 0 && t.isSweepRequested {
		t.sweepIndex, t.isSweepRequested = t.copies.CountSlots(), false
	}
	previousCount := t.count
	for stepCount := 0; stepCount < sweepStepCount && t.sweepIndex > 0; stepCount++ {
		t.sweepIndex = min(t.sweepIndex, t.copies.CountSlots()) - 1
		hash, isUsed := t.findSlotHash(t.sweepIndex)
		if owner, _ := t.copies.GetSlot(t.sweepIndex); isUsed && (owner == overflowMarker || isClosed(owner)) {
			t.removeSubscribers(hash, func(subscriber uint32, _ uint64) bool {
				stepCount++
				return isClosed(subscriber)
			})
		}
	}
	t.isSweepRequested = t.isSweepRequested || t.count < previousCount
}
