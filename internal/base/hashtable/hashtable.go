// Package hashtable has a hash table whose lookups can be prefetched.
//
// A lookup in a built-in map follows three or four pointers, each a cache miss on a busy server. Here
// it reads one cache line, whose address the hash determines. Iteration is deterministic.
package hashtable

import "github.com/dalmoor-freight/qgraph/internal/base/prefetch"

const minSlotCount = 16

type slot[K comparable, V any] struct {
	tag   uint32 // 0 if the slot is empty
	key   K
	value V
}

// Table maps keys to values by linear probing. Every method takes the key's hash, which need not be
// uniform: a sequence number is its own hash. The zero value is an empty table.
type Table[K comparable, V any] struct {
	slots []slot[K, V] // none or a power of two of them, at most three quarters in use
	count int
}

// computeTag is Fibonacci hashing. The result is not 0, and its low bits choose the first slot.
func computeTag(hash uint64) uint32 { return uint32((hash^hash>>32)*0x9e3779b97f4a7c15>>33) | 1<<31 }

// Len returns the number of keys.
func (t *Table[K, V]) Len() int { return t.count }

// Prefetch loads the slot at which a lookup of hash starts.
func (t *Table[K, V]) Prefetch(hash uint64) {
	if len(t.slots) > 0 {
		prefetch.Struct(&t.slots[computeTag(hash)&uint32(len(t.slots)-1)])
	}
}

// findIndex returns the slot of key or, if it has none, the empty slot where it belongs.
func (t *Table[K, V]) findIndex(tag uint32, key K) uint32 {
	mask := uint32(len(t.slots) - 1)
	for index := tag & mask; ; index = (index + 1) & mask {
		if s := &t.slots[index]; s.tag == 0 || s.tag == tag && s.key == key {
			return index
		}
	}
}

// Get returns the value of key, or the zero value.
func (t *Table[K, V]) Get(hash uint64, key K) (value V) {
	if t.count == 0 {
		return value
	}
	return t.slots[t.findIndex(computeTag(hash), key)].value
}

// Find returns the address of the value of key, or nil. It is valid until the next Set or Delete.
func (t *Table[K, V]) Find(hash uint64, key K) *V {
	if t.count == 0 {
		return nil
	}
	if s := &t.slots[t.findIndex(computeTag(hash), key)]; s.tag != 0 {
		return &s.value
	}
	return nil
}

// FindFirst returns the index of the first slot whose key may have hash, or -1. With FindNext it serves values
// that contain a part of their key. An index is valid until the table changes.
func (t *Table[K, V]) FindFirst(hash uint64) int {
	if t.count == 0 {
		return -1
	}
	tag := computeTag(hash)
	return t.findTag(tag, tag)
}

// FindNext returns the next slot after the result of FindFirst or FindNext, or -1.
func (t *Table[K, V]) FindNext(index int) int { return t.findTag(t.slots[index].tag, uint32(index)+1) }

func (t *Table[K, V]) findTag(tag, start uint32) int {
	mask := uint32(len(t.slots) - 1)
	for index := start & mask; t.slots[index].tag != 0; index = (index + 1) & mask {
		if t.slots[index].tag == tag {
			return int(index)
		}
	}
	return -1
}

// CountSlots returns the limit of the indexes, which is 0 or a power of two.
func (t *Table[K, V]) CountSlots() int { return len(t.slots) }

// GetSlot returns the key and the value at index. Both are zero in an empty slot.
func (t *Table[K, V]) GetSlot(index int) (K, *V) { return t.slots[index].key, &t.slots[index].value }

// Peek returns the value that probably belongs to the key with hash, or the zero value. It is for prefetching.
func (t *Table[K, V]) Peek(hash uint64) (value V) {
	if index := t.FindFirst(hash); index >= 0 {
		return t.slots[index].value
	}
	return value
}

// Set adds key or replaces its value.
func (t *Table[K, V]) Set(hash uint64, key K, value V) {
	t.growIfFull()
	tag := computeTag(hash)
	s := &t.slots[t.findIndex(tag, key)]
	if s.tag == 0 {
		t.count++
	}
	s.tag, s.key, s.value = tag, key, value
}

// Add adds a slot even if another has the same key, and returns the address of its value.
func (t *Table[K, V]) Add(hash uint64, key K, value V) *V {
	t.growIfFull()
	t.count++
	return t.fillEmptySlot(slot[K, V]{computeTag(hash), key, value})
}

func (t *Table[K, V]) fillEmptySlot(added slot[K, V]) *V {
	mask := uint32(len(t.slots) - 1)
	index := added.tag & mask
	for t.slots[index].tag != 0 {
		index = (index + 1) & mask
	}
	t.slots[index] = added
	return &t.slots[index].value
}

// Delete removes key, if it is present.
func (t *Table[K, V]) Delete(hash uint64, key K) {
	if t.count == 0 {
		return
	}
	if index := t.findIndex(computeTag(hash), key); t.slots[index].tag != 0 {
		t.DeleteSlot(int(index))
	}
}

// DeleteSlot empties the slot at slotIndex, which is in use.
func (t *Table[K, V]) DeleteSlot(slotIndex int) {
	t.emptySlot(slotIndex)
	t.shrinkIfSparse()
}

func (t *Table[K, V]) emptySlot(slotIndex int) {
	index, mask := uint32(slotIndex), uint32(len(t.slots)-1)
	// Move back the keys that probing would no longer reach.
	for next := (index + 1) & mask; t.slots[next].tag != 0; next = (next + 1) & mask {
		if (next-t.slots[next].tag)&mask >= (next-index)&mask {
			t.slots[index], index = t.slots[next], next
		}
	}
	t.slots[index] = slot[K, V]{}
	t.count--
}

// DeleteFunc removes the slots that may have hash and for which shouldDelete returns true, in time linear in their
// number. shouldDelete must not use the table.
func (t *Table[K, V]) DeleteFunc(hash uint64, shouldDelete func(K, V) bool) {
	first := t.FindFirst(hash)
	if first < 0 {
		return
	}
	tag, mask, hasGap := computeTag(hash), len(t.slots)-1, false
	for index := first; t.slots[index].tag != 0; index = (index + 1) & mask {
		s := t.slots[index]
		isDeleted := s.tag == tag && shouldDelete(s.key, s.value)
		// After the first removal, the rest of the run is inserted again, which closes the gaps.
		if hasGap = hasGap || isDeleted; !hasGap {
			continue
		}
		if t.slots[index] = (slot[K, V]{}); isDeleted {
			t.count--
		} else {
			t.fillEmptySlot(s)
		}
	}
	t.shrinkIfSparse()
}

func (t *Table[K, V]) isFull() bool { return 4*t.count >= 3*len(t.slots) }

func (t *Table[K, V]) growIfFull() {
	if t.isFull() {
		t.resize(max(2*len(t.slots), minSlotCount))
	}
}

func (t *Table[K, V]) shrinkIfSparse() {
	if len(t.slots) > 4*minSlotCount && 16*t.count < len(t.slots) {
		t.resize(len(t.slots) / 4)
	}
}

func (t *Table[K, V]) resize(slotCount int) {
	old := t.slots
	t.slots = make([]slot[K, V], slotCount)
	for i := range old {
		if old[i].tag != 0 {
			t.fillEmptySlot(old[i])
		}
	}
}

// All iterates over the keys and values. The table must not change meanwhile.
func (t *Table[K, V]) All(yield func(K, V) bool) {
	for i := range t.slots {
		if s := &t.slots[i]; s.tag != 0 && !yield(s.key, s.value) {
			return
		}
	}
}
