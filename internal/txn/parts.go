package txn

import (
	"cmp"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// slab allocates the elements of many short lists of messages in two arrays.
type slab[T any] struct {
	values   []T
	pointers []*T
}

func newSlab[T any](capacity int) slab[T] {
	return slab[T]{make([]T, capacity), make([]*T, 0, capacity)}
}

// extend adds a zero element to list, which must be empty or the list that was last extended.
func (s *slab[T]) extend(list *[]*T) *T {
	value := &s.values[len(s.pointers)]
	s.pointers = append(s.pointers, value)
	end := len(s.pointers)
	*list = s.pointers[end-len(*list)-1 : end : end]
	return value
}

// buildParts groups the read set and, if withWrites, the write set by shard.
func (t *Tx) buildParts(withWrites bool) (parts []*wire.Part) {
	order := make([]uint64, 0, maxLinearEntries) // shard and entry index
	readCount, writeCount := 0, 0
	for i := range t.entries {
		e := &t.entries[i]
		entryReadCount := len(e.counters)
		if e.needsRead() {
			entryReadCount++
		}
		if withWrites && e.change.kind != changeNone {
			writeCount++
		}
		if readCount += entryReadCount; entryReadCount > 0 || (withWrites && !e.change.isEmpty()) {
			order = append(order, uint64(e.shard)<<32|uint64(i))
		}
	}
	slices.Sort(order)
	partSlab := newSlab[wire.Part](min(len(order), int(t.home.ShardCount)))
	reads, writes := newSlab[wire.Read](readCount), newSlab[wire.Write](writeCount)
	var part *wire.Part
	for _, position := range order {
		e := &t.entries[uint32(position)]
		if part == nil || part.Shard != e.shard {
			part = partSlab.extend(&parts)
			part.Shard = e.shard
		}
		e.addReads(part, &reads)
		if withWrites {
			e.addWrites(part, &writes)
		}
	}
	return t.addRanges(parts)
}

func (e *entry) addReads(part *wire.Part, reads *slab[wire.Read]) {
	if e.needsRead() {
		*reads.extend(&part.Reads) = wire.Read{Key: e.key, Version: e.body.version, Absent: e.body.absent, SpeculativeBallot: e.body.speculativeBallot}
	}
	for _, item := range e.counters {
		*reads.extend(&part.Reads) = wire.Read{Key: e.key, Counter: item.Counter, Version: item.Version, Absent: item.Absent, SpeculativeBallot: item.SpeculativeBallot}
	}
}

func (e *entry) addWrites(part *wire.Part, writes *slab[wire.Write]) {
	c := &e.change
	if c.kind != changeNone {
		*writes.extend(&part.Writes) = wire.Write{
			Key: e.key, Content: c.content, RefEdits: c.edits,
			Delete: c.kind == changeDelete, ClearCounters: c.clearsCounters && c.kind == changePut,
		}
	}
	part.Adds = append(part.Adds, c.adds...)
}

func findPart(parts []*wire.Part, shard uint32) (index int, found bool) {
	return slices.BinarySearchFunc(parts, shard, func(part *wire.Part, shard uint32) int { return cmp.Compare(part.Shard, shard) })
}

func (t *Tx) addRanges(parts []*wire.Part) []*wire.Part {
	for _, scanned := range t.ranges {
		index, found := findPart(parts, scanned.shard)
		if !found {
			parts = slices.Insert(parts, index, &wire.Part{Shard: scanned.shard})
		}
		parts[index].Ranges = append(parts[index].Ranges, scanned.read)
	}
	return parts
}
