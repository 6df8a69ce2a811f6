package storage

import (
	"github.com/cespare/xxhash/v2"

	"github.com/dalmoor-freight/qgraph/internal/base/hashtable"
)

// itemTable finds items by the keys that they contain. A lookup costs two cache misses, the slot and the item,
// where a map of pointers costs six, and cache misses are most of a follower's work. A slot has no pointer.
type itemTable struct {
	slots hashtable.Incremental[location]
	arena
}

// hashItem takes the result of keyspace.HashKey.
func hashItem(family ColumnFamily, keyHash uint64) uint64 { return keyHash + uint64(family) }

func (it item) computeHash() uint64 { return hashItem(it.getColumnFamily(), xxhash.Sum64(it.getKey())) }

// find returns the item of key and the index of its slot, or nil.
func (t *itemTable) find(family ColumnFamily, key string, keyHash uint64) (found item, slotIndex int) {
	for index := t.slots.FindFirst(hashItem(family, keyHash)); index >= 0; index = t.slots.FindNext(index) {
		if it := t.getItem(*t.getSlot(index)); it.getColumnFamily() == family && string(it.getKey()) == key {
			return it, index
		}
	}
	return nil, -1
}

// findSlot returns the index of the slot of it, which is at l and not removed.
func (t *itemTable) findSlot(it item, l location) (slotIndex int) {
	index := t.slots.FindFirst(it.computeHash())
	for *t.getSlot(index) != l {
		index = t.slots.FindNext(index)
	}
	return index
}

func (t *itemTable) getSlot(index int) *location { return t.slots.GetValue(index) }
