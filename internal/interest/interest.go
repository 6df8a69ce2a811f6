// Package interest records who caches which object, so that a write can invalidate the copies.
// It only saves aborts: validation alone carries safety.
package interest

import "math"

const none = -1

type subscription struct {
	hash       uint64
	version    uint64
	subscriber uint32
	next       int32
}

// Table maps key hashes to subscribers. It holds no pointers, so the garbage collector skips it.
type Table struct {
	notify        func(subscriber uint32, hash, version uint64)
	capacity      int
	heads         map[uint64]int32
	subscriptions []subscription
	freeList      int32
	evictionIndex int
}

// NewTable returns a table of at most capacity subscriptions that passes invalidations to notify.
func NewTable(capacity int, notify func(subscriber uint32, hash, version uint64)) *Table {
	return &Table{notify: notify, capacity: max(capacity, 1), heads: map[uint64]int32{}, freeList: none}
}

// Subscribe records that subscriber caches the given version. A full table invalidates another key.
func (t *Table) Subscribe(subscriber uint32, hash, version uint64) {
	if t.freeList == none && len(t.subscriptions) >= t.capacity {
		t.evictionIndex = (t.evictionIndex + 1) % len(t.subscriptions)
		t.Invalidate(t.subscriptions[t.evictionIndex].hash, math.MaxUint64)
	}
	head, found := t.heads[hash]
	if !found {
		head = none
	}
	for index := head; index != none; index = t.subscriptions[index].next {
		if s := &t.subscriptions[index]; s.subscriber == subscriber {
			s.version = max(s.version, version)
			return
		}
	}
	index := t.freeList
	if index == none {
		index = int32(len(t.subscriptions))
		t.subscriptions = append(t.subscriptions, subscription{})
	} else {
		t.freeList = t.subscriptions[index].next
	}
	t.subscriptions[index] = subscription{hash: hash, version: version, subscriber: subscriber, next: head}
	t.heads[hash] = index
}

// Invalidate notifies and removes the subscribers whose copy is older than version.
func (t *Table) Invalidate(hash, version uint64) {
	index, found := t.heads[hash]
	if !found {
		return
	}
	head := int32(none)
	for index != none {
		s := &t.subscriptions[index]
		next := s.next
		if s.version >= version {
			s.next, head = head, index
		} else {
			t.notify(s.subscriber, hash, version)
			s.next, t.freeList = t.freeList, index
		}
		index = next
	}
	if head == none {
		delete(t.heads, hash)
	} else {
		t.heads[hash] = head
	}
}
