package txn

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// slab allocates the elements of many short lists of messages in two arrays.
type slab[T any] struct {
	values   []T
	pointers []*T

	inlinePointers [inlineCount]*T
	inlineValues   [inlineCount]T
}

// reset discards the lists, and makes room for capacity elements.
func (s *slab[T]) reset(capacity int) {
	if capacity > inlineCount {
		s.values, s.pointers = make([]T, capacity), make([]*T, 0, capacity)
		return
	}
	s.values, s.pointers = s.inlineValues[:capacity], s.inlinePointers[:0]
	clear(s.values)
}

// extend adds a zero element to list, which must be empty or the list that was last extended.
func (s *slab[T]) extend(list *[]*T) *T {
	value := &s.values[len(s.pointers)]
	s.pointers = append(s.pointers, value)
	end := len(s.pointers)
	*list = s.pointers[end-len(*list)-1 : end : end]
	return value
}

// buildParts groups the read set and, if withWrites, the write set by shard. The result is valid until
// the next call.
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
			order = append(order, uint64(e.getShard())<<32|uint64(i))
		}
	}
	slices.Sort(order)
	memory := &t.memory
	memory.parts.reset(min(len(order), int(t.sessionServer.ShardCount)))
	memory.reads.reset(readCount)
	memory.writes.reset(writeCount)
	var part *wire.Part
	for _, position := range order {
		e := &t.entries[uint32(position)]
		if part == nil || part.Shard != e.getShard() {
			part = memory.parts.extend(&parts)
			part.Shard = e.getShard()
		}
		e.addReads(part, &memory.reads)
		if withWrites {
			e.addWrites(part, &memory.writes)
		}
	}
	return addRanges(parts, t.ranges)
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

func addRanges(parts []*wire.Part, ranges []shardRange) []*wire.Part {
	for _, scanned := range ranges {
		part := wire.OpenPart(&parts, scanned.shard)
		part.Ranges = append(part.Ranges, scanned.read)
	}
	return parts
}
