package txn

import (
	"sync/atomic"

	"github.com/dalmoor-freight/qgraph/internal/prefetch"
)

// slotOverheadBytes covers a 56-byte slot and its tag in a table that has just grown, and is 5/16 full.
const slotOverheadBytes = 192

const (
	minSlotCount = 8
	// A smaller table keeps its tombstones, because it would purge them too soon to be of use.
	minPurgedSlotCount = 256
)

// slotArrays has a power of two of slots, of which at most 3/4 are used.
type slotArrays struct {
	tags  []uint32 // 0 for a free slot; a search for an unknown key reads nothing else
	slots []slot
}

// slotTable is a hash table with linear probing and CLOCK eviction. A lookup costs one or two
// processor cache misses, which can be prefetched; see journal/client-cache.md. The zero value is empty.
type slotTable struct {
	slotArrays
	published atomic.Pointer[slotArrays] // for prefetching without a lock
	_         [8]byte                    // the fields above rarely change, so they get a cache line of their own
	usedCount int
	hand      int
}

// getTag skips the low bits of hash, which select the shard.
func getTag(hash uint64) uint32 { return uint32(hash>>16) | 1<<31 }

func (a *slotArrays) findStart(tag uint32) int { return int(tag) & (len(a.tags) - 1) }

// prefetch starts loading the memory that an access to hash needs. It needs no lock.
func (t *slotTable) prefetch(hash uint64) {
	if arrays := t.published.Load(); arrays != nil {
		start := arrays.findStart(getTag(hash))
		prefetch.Struct(&arrays.tags[start])
		prefetch.Head(arrays.slots[start:], 192)
	}
}

// probe returns the index of the slot with hash, or else of the free slot where it belongs.
func (a *slotArrays) probe(hash uint64) int {
	tag := getTag(hash)
	index := a.findStart(tag)
	for a.tags[index] != 0 && (a.tags[index] != tag || a.slots[index].hash != hash) {
		index = (index + 1) & (len(a.tags) - 1)
	}
	return index
}

func (t *slotTable) find(hash uint64) *slot {
	if t.usedCount > 0 {
		if index := t.probe(hash); t.tags[index] != 0 {
			return &t.slots[index]
		}
	}
	return nil
}

// insert adds an empty slot for a hash that is not in the table. It may remove tombstones.
func (t *slotTable) insert(hash uint64) *slot {
	if t.usedCount++; 4*t.usedCount > 3*len(t.slots) {
		if t.purgeTombstones(); 8*t.usedCount > 5*len(t.slots) {
			t.grow()
		}
	}
	return t.add(slot{hash: hash})
}

func (a *slotArrays) add(added slot) *slot {
	index := a.probe(added.hash)
	a.tags[index], a.slots[index] = getTag(added.hash), added
	return &a.slots[index]
}

// purgeTombstones keeps the table as small as its copies and hot marks, although most copies of a
// busy client are invalidated.
func (t *slotTable) purgeTombstones() {
	if len(t.slots) < minPurgedSlotCount {
		return
	}
	// Starting at a free slot, each slot moves only to where the scan has already been.
	mask, start := len(t.slots)-1, 0
	for t.tags[start] != 0 {
		start++
	}
	for offset := range t.slots {
		if index := (start + offset) & mask; t.tags[index] != 0 {
			moved := t.slots[index]
			t.tags[index], t.slots[index].data = 0, nil
			if moved.data != nil || moved.hot {
				t.add(moved)
			} else {
				t.usedCount--
			}
		}
	}
}

func (t *slotTable) grow() {
	slotCount := max(minSlotCount, 2*len(t.slots))
	grown := &slotArrays{make([]uint32, slotCount), make([]slot, slotCount)}
	for index, tag := range t.tags {
		if tag != 0 {
			grown.add(t.slots[index])
		}
	}
	t.slotArrays = *grown
	t.published.Store(grown)
}

// evict removes and returns a slot that was not referenced since the hand last passed it. The hand
// takes large odd steps: evicting in table order would leave long runs of used slots ahead of it.
func (t *slotTable) evict() slot {
	for step := len(t.slots)*618/1000 | 1; ; t.slots[t.hand].referenced = false {
		t.hand = (t.hand + step) & (len(t.slots) - 1)
		if evicted := t.slots[t.hand]; t.tags[t.hand] != 0 && !evicted.referenced {
			t.remove(t.hand)
			return evicted
		}
	}
}

// remove frees the slot at gap, and moves back each later slot whose probe sequence crosses it.
func (t *slotTable) remove(gap int) {
	mask := len(t.slots) - 1
	for index := (gap + 1) & mask; t.tags[index] != 0; index = (index + 1) & mask {
		if (index-t.findStart(t.tags[index]))&mask >= (index-gap)&mask {
			t.tags[gap], t.slots[gap], gap = t.tags[index], t.slots[index], index
		}
	}
	t.tags[gap], t.slots[gap] = 0, slot{}
	t.usedCount--
}
