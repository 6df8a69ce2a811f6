package txn

// slotOverheadBytes covers a 56-byte slot in a table that has just grown, and is 3/8 full.
const slotOverheadBytes = 150

const minSlotCount = 8

// slotTable is a hash table with linear probing and CLOCK eviction. A lookup costs one processor
// cache miss, where a map of indexes costs three; see journal/client-cache.md. The zero value is empty.
type slotTable struct {
	slots     []slot // a power of two of them, at most 3/4 used
	usedCount int
	hand      int
}

// findStart skips the low bits of hash, which select the shard.
func (t *slotTable) findStart(hash uint64) int { return int(hash>>16) & (len(t.slots) - 1) }

// probe returns the slot with hash, or else the free slot where it belongs.
func (t *slotTable) probe(hash uint64) *slot {
	index := t.findStart(hash)
	for t.slots[index].isUsed && t.slots[index].hash != hash {
		index = (index + 1) & (len(t.slots) - 1)
	}
	return &t.slots[index]
}

func (t *slotTable) find(hash uint64) *slot {
	if t.usedCount > 0 {
		if found := t.probe(hash); found.isUsed {
			return found
		}
	}
	return nil
}

// insert adds a slot whose hash is not in the table.
func (t *slotTable) insert(added slot) {
	if t.usedCount++; 4*t.usedCount > 3*len(t.slots) {
		previous := t.slots
		t.slots = make([]slot, max(minSlotCount, 2*len(previous)))
		for _, moved := range previous {
			if moved.isUsed {
				*t.probe(moved.hash) = moved
			}
		}
	}
	*t.probe(added.hash) = added
}

// evict removes and returns a slot that was not referenced since the hand last passed it. The hand
// takes large odd steps: evicting in table order would leave long runs of used slots ahead of it.
func (t *slotTable) evict() slot {
	for step := len(t.slots)*618/1000 | 1; ; t.slots[t.hand].referenced = false {
		t.hand = (t.hand + step) & (len(t.slots) - 1)
		if evicted := t.slots[t.hand]; evicted.isUsed && !evicted.referenced {
			t.remove(t.hand)
			return evicted
		}
	}
}

// remove frees the slot at gap, and moves back each later slot whose probe sequence crosses it.
func (t *slotTable) remove(gap int) {
	mask := len(t.slots) - 1
	for index := (gap + 1) & mask; t.slots[index].isUsed; index = (index + 1) & mask {
		if (index-t.findStart(t.slots[index].hash))&mask >= (index-gap)&mask {
			t.slots[gap], gap = t.slots[index], index
		}
	}
	t.slots[gap] = slot{}
	t.usedCount--
}
