package txn

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/hashtable"
)

// slotOverheadBytes covers a 64-byte slot in a slice that has just grown, and its index entry.
const slotOverheadBytes = 160

// minPurgedSlotCount keeps a small table from purging its tombstones too soon for them to be of use.
const minPurgedSlotCount = 256

// slotTable finds slots by key hash, and evicts them by the CLOCK algorithm. The zero value is empty.
type slotTable struct {
	indexes    hashtable.Table[uint64, int32] // into slots
	slots      []slot
	hand       int
	purgeCount int // the length of slots at which tombstones are purged next
}

// find returns nil for an unknown hash. The result is valid until the next insert or evict.
func (t *slotTable) find(hash uint64) *slot {
	if index := t.indexes.Find(hash, hash); index != nil {
		return &t.slots[*index]
	}
	return nil
}

// insert adds an empty slot for a hash that is not in the table. It may remove tombstones.
func (t *slotTable) insert(hash uint64) *slot {
	if len(t.slots) >= t.purgeCount {
		t.purgeTombstones()
	}
	t.indexes.Set(hash, hash, int32(len(t.slots)))
	t.slots = append(t.slots, slot{hash: hash})
	return &t.slots[len(t.slots)-1]
}

// purgeTombstones keeps the table within twice its copies and hot marks, although most copies of a
// busy client are invalidated.
func (t *slotTable) purgeTombstones() {
	t.slots = slices.DeleteFunc(t.slots, func(s slot) bool { return s.data == nil && !s.hot })
	t.purgeCount = max(2*len(t.slots), minPurgedSlotCount)
	t.indexes = hashtable.Table[uint64, int32]{}
	for index := range t.slots {
		t.recordIndex(index)
	}
}

func (t *slotTable) recordIndex(index int) {
	hash := t.slots[index].hash
	t.indexes.Set(hash, hash, int32(index))
}

// evict removes and returns a slot that was not referenced since the hand last passed it.
func (t *slotTable) evict() slot {
	candidateCount := max(len(t.slots)-1, 1) // all but the newest
	for t.hand %= candidateCount; t.slots[t.hand].referenced; t.hand = (t.hand + 1) % candidateCount {
		t.slots[t.hand].referenced = false
	}
	evicted, lastIndex := t.slots[t.hand], len(t.slots)-1
	t.slots[t.hand] = t.slots[lastIndex]
	t.recordIndex(t.hand)
	t.slots = slices.Delete(t.slots, lastIndex, lastIndex+1)
	t.indexes.Delete(evicted.hash, evicted.hash)
	t.hand++ // past the newest slot, which has filled the gap
	return evicted
}
