// Package vclock implements vector clocks that map shards to log indexes.
package vclock

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"
)

// MaxStoredEntries is the most entries that a clock stored with an object has.
const MaxStoredEntries = 16

// Entry is one element of a vector clock.
type Entry struct {
	Shard uint32
	Index uint64
}

// Clock is an encoded vector clock: a varint pair per entry, newest first, one entry per shard.
type Clock []byte

// Append returns c with entry added as its oldest. The entry's shard must not be in c.
func (c Clock) Append(entry Entry) Clock {
	return binary.AppendUvarint(binary.AppendUvarint(c, uint64(entry.Shard)), entry.Index)
}

// All iterates over the entries, and stops at the first malformed one.
func (c Clock) All() iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for rest := c; len(rest) > 0; {
			shard, shardLength := binary.Uvarint(rest)
			if shardLength <= 0 {
				return
			}
			index, indexLength := binary.Uvarint(rest[shardLength:])
			if indexLength <= 0 || !yield(Entry{uint32(shard), index}) {
				return
			}
			rest = rest[shardLength+indexLength:]
		}
	}
}

// Merger computes the entrywise maximum of clocks. Its zero value is ready, and it is reusable.
type Merger struct {
	entries []rankedEntry
}

// rankedEntry has the position that the entry had in its clock, which estimates its age: indexes
// of different shards are not comparable.
type rankedEntry struct {
	Entry
	rank int
}

// maxMergedEntries bounds the quadratic search in Add. Inherited entries are only hints.
const maxMergedEntries = 4 * MaxStoredEntries

// Add merges entry with the given rank; a lower rank is newer.
func (m *Merger) Add(entry Entry, rank int) {
	for i := range m.entries {
		if known := &m.entries[i]; known.Shard == entry.Shard {
			if entry.Index > known.Index {
				*known = rankedEntry{entry, rank}
			}
			return
		}
	}
	if len(m.entries) < maxMergedEntries {
		m.entries = append(m.entries, rankedEntry{entry, rank})
	}
}

// Inherit merges the entries of c that are above their shard's watermark.
func (m *Merger) Inherit(c Clock, watermarks []uint64) {
	rank := 0
	for entry := range c.All() {
		rank++
		if int(entry.Shard) < len(watermarks) && entry.Index > watermarks[entry.Shard] {
			m.Add(entry, rank)
		}
	}
}

// Finish returns the MaxStoredEntries newest entries and resets m.
func (m *Merger) Finish() Clock {
	if len(m.entries) == 0 {
		return nil
	}
	return m.FinishInto(make(Clock, 0, 5*min(len(m.entries), MaxStoredEntries)))
}

// FinishInto is Finish that appends to clock, which is empty.
func (m *Merger) FinishInto(clock Clock) Clock {
	slices.SortStableFunc(m.entries, func(a, b rankedEntry) int { return cmp.Compare(a.rank, b.rank) })
	kept := m.entries[:min(len(m.entries), MaxStoredEntries)]
	for _, entry := range kept {
		clock = clock.Append(entry.Entry)
	}
	m.entries = m.entries[:0]
	return clock
}

// FindIndex returns the clock's index for shard, or 0.
func (c Clock) FindIndex(shard uint32) uint64 {
	for entry := range c.All() {
		if entry.Shard == shard {
			return entry.Index
		}
	}
	return 0
}
