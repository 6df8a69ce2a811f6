package storage

import (
	"encoding/binary"

	"github.com/dalmoor-freight/qgraph/internal/base/hashtable"
)

// item is a key and its value in one allocation: the space, the key's length (2 bytes), the value's
// length (4 bytes; 0 if absent), the key and the value. The rest of the slice is room to grow.
type item []byte

const itemHeaderBytes = 7

func newItem(family ColumnFamily, key string, valueBytes int) item {
	it := append(item(nil), make([]byte, itemHeaderBytes+len(key)+valueBytes)...) // rounds up to the size class
	it[0] = byte(family)
	binary.LittleEndian.PutUint16(it[1:], uint16(len(key)))
	copy(it[itemHeaderBytes:], key)
	return it[:cap(it)]
}

func newItemWithValue(family ColumnFamily, key string, value []byte) item {
	it := newItem(family, key, len(value))
	copy(it.resizeValue(len(value)), value)
	return it
}

func (it item) getColumnFamily() ColumnFamily { return ColumnFamily(it[0]) }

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
	item         item
	epoch        uint32 // of the last change; 0 if there was none
	changeIndex  int32  // in Partition.dirty, if epoch is current
	isReferenced bool
}

// itemTable finds items by the keys that they contain. A lookup costs two cache misses, the slot and the item,
// where a map of pointers costs six, and cache misses are most of a follower's work.
type itemTable struct {
	hashtable.Table[ColumnFamily, slot]
}

// hashItem takes the result of keyspace.HashKey.
func hashItem(family ColumnFamily, keyHash uint64) uint64 { return keyHash + uint64(family) }

// findIndex returns the index of the slot of key, or -1.
func (t *itemTable) findIndex(family ColumnFamily, key string, keyHash uint64) int {
	for index := t.FindFirst(hashItem(family, keyHash)); index >= 0; index = t.FindNext(index) {
		if slotSpace, s := t.GetSlot(index); slotSpace == family && string(s.item.getKey()) == key {
			return index
		}
	}
	return -1
}

// find returns the slot of key, or nil.
func (t *itemTable) find(family ColumnFamily, key string, keyHash uint64) *slot {
	index := t.findIndex(family, key, keyHash)
	if index < 0 {
		return nil
	}
	_, s := t.GetSlot(index)
	return s
}

// insert adds an item whose key has no slot.
func (t *itemTable) insert(added item, keyHash uint64) *slot {
	return t.Add(hashItem(added.getColumnFamily(), keyHash), added.getColumnFamily(), slot{item: added})
}
