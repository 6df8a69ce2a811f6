package hashtable

const (
	// minIncrementalSlotCount is the size from which growing at once would take over about 30 us.
	minIncrementalSlotCount = 4096
	// migrationStepCount steps per Add empty the previous table long before the current one is full.
	migrationStepCount = 32
)

// Incremental is a Table of values that contain their keys. It grows a few slots at a time, so that no Add takes time
// in proportion to its size. The methods are those of Table.
type Incremental[V any] struct {
	// The indexes of previous follow those of current. Its slots below migratedCount are empty.
	current, previous Table[struct{}, V]
	migratedCount     int
}

// Len returns the number of values.
func (t *Incremental[V]) Len() int { return t.current.count + t.previous.count }

// CountSlots returns the limit of the indexes.
func (t *Incremental[V]) CountSlots() int { return len(t.current.slots) + len(t.previous.slots) }

// Prefetch loads the slots at which a lookup of hash starts.
func (t *Incremental[V]) Prefetch(hash uint64) {
	if t.current.Prefetch(hash); t.previous.count > 0 {
		t.previous.Prefetch(hash)
	}
}

// FindFirst returns the index of the first slot whose value may have hash, or -1.
func (t *Incremental[V]) FindFirst(hash uint64) int {
	if index := t.current.FindFirst(hash); index >= 0 || t.previous.count == 0 {
		return index
	}
	return t.offsetIndex(t.previous.FindFirst(hash))
}

// FindNext returns the next slot after the result of FindFirst or FindNext, or -1.
func (t *Incremental[V]) FindNext(index int) int {
	if index >= len(t.current.slots) {
		return t.offsetIndex(t.previous.FindNext(index - len(t.current.slots)))
	}
	if next := t.current.FindNext(index); next >= 0 || t.previous.count == 0 {
		return next
	}
	tag := t.current.slots[index].tag
	return t.offsetIndex(t.previous.findTag(tag, tag))
}

func (t *Incremental[V]) offsetIndex(previousIndex int) int {
	if previousIndex < 0 {
		return -1
	}
	return len(t.current.slots) + previousIndex
}

// GetValue returns the address of the value at index.
func (t *Incremental[V]) GetValue(index int) *V {
	if index >= len(t.current.slots) {
		return &t.previous.slots[index-len(t.current.slots)].value
	}
	return &t.current.slots[index].value
}

// Add adds a slot.
func (t *Incremental[V]) Add(hash uint64, value V) {
	if slotCount := len(t.current.slots); t.current.isFull() && slotCount >= minIncrementalSlotCount {
		t.previous, t.current, t.migratedCount = t.current, Table[struct{}, V]{slots: make([]slot[struct{}, V], 2*slotCount)}, 0
	}
	t.current.Add(hash, struct{}{}, value)
	t.migrateSlots()
}

// DeleteSlot empties the slot at index, which is in use.
func (t *Incremental[V]) DeleteSlot(index int) {
	switch {
	case t.previous.slots == nil:
		t.current.DeleteSlot(index)
	case index < len(t.current.slots):
		t.current.emptySlot(index)
	default:
		t.previous.emptySlot(index - len(t.current.slots))
	}
	t.migrateSlots()
}

func (t *Incremental[V]) migrateSlots() {
	for step := 0; step < migrationStepCount && t.previous.count > 0; step++ {
		if next := t.previous.slots[t.migratedCount]; next.tag == 0 {
			t.migratedCount++
		} else {
			t.current.count++
			t.current.fillEmptySlot(next)
			t.previous.emptySlot(t.migratedCount)
		}
	}
	if t.previous.count == 0 {
		t.previous.slots = nil
	}
}
