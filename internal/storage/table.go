package storage

import (
	"encoding/binary"

	"github.com/dalmoor-freight/qgraph/internal/keyspace"
)

// item is a key and its value in one allocation: the space, the key's length (2 bytes), the value's
// length (4 bytes; 0 if absent), the key and the value. The rest of the slice is room to grow.
type item []byte

const itemHeaderBytes = 7

func newItem(space Space, key string, valueBytes int) item {
	it := append(item(nil), make([]byte, itemHeaderBytes+len(key)+valueBytes)...) // rounds up to the size class
	it[0] = byte(space)
	binary.LittleEndian.PutUint16(it[1:], uint16(len(key)))
	copy(it[itemHeaderBytes:], key)
	return it[:cap(it)]
}

func (it item) getSpace() Space { return Space(it[0]) }

func (it item) getKey() []byte {
	return it[itemHeaderBytes : itemHeaderBytes+int(binary.LittleEndian.Uint16(it[1:]))]
}

// getValue returns nil if the item is absent.
func (it item) getValue() []byte {
	start, length := itemHeaderBytes+len(it.getKey()), int(binary.LittleEndian.Uint32(it[3:]))
	if length == 0 {
		return nil
	}
	return it[start : start+length : start+length]
}

// resizeValue returns the space for a value of length bytes, which must fit.
func (it item) resizeValue(length int) []byte {
	binary.LittleEndian.PutUint32(it[3:], uint32(length))
	return it.getValue()
}

type slot struct {
	item         item // nil if the slot is empty
	hash         uint32
	epoch        uint32 // of the last change; 0 if there was none
	changeIndex  int32  // in Partition.dirty, if epoch is current
	isReferenced bool
}

// table is a hash table with linear probing. A lookup costs two cache misses, the slot and the item,
// where a map of pointers costs six, and cache misses are most of a follower's work.
type table struct {
	slots []slot // a power of two of them
	count int
}

func hashKey(space Space, key string) uint32 { return reduceHash(space, keyspace.HashKey(key)) }

// reduceHash uses the upper bits, because the lower ones choose the shard.
func reduceHash(space Space, keyHash uint64) uint32 { return uint32(keyHash>>32) + uint32(space) }

// find returns the slot of key or, if it has none, the empty slot where it belongs.
func (t *table) find(space Space, key string, hash uint32) *slot {
	mask := uint32(len(t.slots) - 1)
	for index := hash & mask; ; index = (index + 1) & mask {
		if s := &t.slots[index]; s.item == nil || s.hash == hash && s.item.getSpace() == space && string(s.item.getKey()) == key {
			return s
		}
	}
}

// insert adds an item whose key has no slot.
func (t *table) insert(added slot) *slot {
	if t.count++; 4*t.count > 3*len(t.slots) {
		t.resize(2 * len(t.slots))
	}
	return t.place(added)
}

func (t *table) resize(slotCount int) {
	old := t.slots
	t.slots = make([]slot, slotCount)
	for i := range old {
		if old[i].item != nil {
			t.place(old[i])
		}
	}
}

func (t *table) place(added slot) *slot {
	mask := uint32(len(t.slots) - 1)
	index := added.hash & mask
	for t.slots[index].item != nil {
		index = (index + 1) & mask
	}
	t.slots[index] = added
	return &t.slots[index]
}

// remove empties the slot at index, and moves back the items that probing would no longer reach.
func (t *table) remove(index uint32) {
	mask := uint32(len(t.slots) - 1)
	for next := (index + 1) & mask; t.slots[next].item != nil; next = (next + 1) & mask {
		if (next-t.slots[next].hash)&mask >= (next-index)&mask {
			t.slots[index], index = t.slots[next], next
		}
	}
	t.slots[index] = slot{}
	t.count--
}
