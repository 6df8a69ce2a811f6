// Package hashtable has a hash table whose lookups can be prefetched.
//
// A lookup in a built-in map follows three or four pointers, each a cache miss on a busy server. Here
// it reads one cache line, whose address the hash determines. Iteration is deterministic.
package hashtable

import "github.com/dalmoor-freight/qgraph/internal/prefetch"

const minSlotCount = 16

type slot[K comparable, V any] struct {
	tag   uint32 // 0 if the slot is empty
	key   K
	value V
}

// Table maps keys to values by linear probing. Every method takes the key's hash, which need not be
// uniform: a sequence number is its own hash. The zero value is an empty table.
type Table[K comparable, V any] struct {
	slots []slot[K, V] // none or a power of two of them, at most half in use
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

// Peek returns the value that probably belongs to the key with hash, or the zero value. It is for prefetching.
func (t *Table[K, V]) Peek(hash uint64) (value V) {
	tag, mask := computeTag(hash), uint32(len(t.slots)-1)
	for index := tag & mask; t.count > 0 && t.slots[index].tag != 0; index = (index + 1) & mask {
		if t.slots[index].tag == tag {
			return t.slots[index].value
		}
	}
	return value
}

// Set adds key or replaces its value.
func (t *Table[K, V]) Set(hash uint64, key K, value V) {
	if 2*t.count >= len(t.slots) {
		t.resize(max(2*len(t.slots), minSlotCount))
	}
	tag := computeTag(hash)
	s := &t.slots[t.findIndex(tag, key)]
	if s.tag == 0 {
		t.count++
	}
	s.tag, s.key, s.value = tag, key, value
}

// Delete removes key, if it is present.
func (t *Table[K, V]) Delete(hash uint64, key K) {
	if t.count == 0 {
		return
	}
	index, mask := t.findIndex(computeTag(hash), key), uint32(len(t.slots)-1)
	if t.slots[index].tag == 0 {
		return
	}
	// Move back the keys that probing would no longer reach.
	for next := (index + 1) & mask; t.slots[next].tag != 0; next = (next + 1) & mask {
		if (next-t.slots[next].tag)&mask >= (next-index)&mask {
			t.slots[index], index = t.slots[next], next
		}
	}
	t.slots[index] = slot[K, V]{}
	if t.count--; len(t.slots) > 4*minSlotCount && 16*t.count < len(t.slots) {
		t.resize(len(t.slots) / 4)
	}
}

func (t *Table[K, V]) resize(slotCount int) {
	old := t.slots
	t.slots = make([]slot[K, V], slotCount)
	for i := range old {
		if s := &old[i]; s.tag != 0 {
			t.slots[t.findIndex(s.tag, s.key)] = *s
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
