package txn

import (
	"fmt"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/vclock"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// maxLinearEntries is the number of entries up to which a search compares every key.
const maxLinearEntries = 16

// accessSet is the read set and the write set of a run. It sends no request, and knows no cache.
type accessSet struct {
	entries      []entry
	entryIndexes map[string]int // built once there are more than maxLinearEntries
	ranges       []shardRange
	undoLog      []undoRecord

	readObjects    int // distinct bodies and counters
	writtenObjects int
	writtenBytes   int
	nearbyLocation uint32 // of the last object read that has a group
}

// entry is all that a run knows about one key.
type entry struct {
	key             string
	hash            uint64
	directory       uint32
	location        uint32 // as wire.Item.Location
	source          source
	returned        bool // the function has seen body
	isStoreDeferred bool // the cache lacks body
	body            body
	counters        []*wire.Item // the counters that were read
	change          change
	inherited       *inheritedChange // nil unless an earlier member of the batch has changed the key
	readNumber      int              // run.readCount when the entry was added
}

// source tells where an entry's body came from.
type source uint8

const (
	sourceNone source = iota
	sourceRequested
	sourceCache
	sourceServer
	sourceScan // validated by its range
)

func (e *entry) hasBody() bool   { return e.source >= sourceCache }
func (e *entry) needsRead() bool { return e.source == sourceCache || e.source == sourceServer }

type shardRange struct {
	shard uint32
	read  *wire.RangeRead
}

// getShard returns the shard on which the object of e is expected.
func (e *entry) getShard() uint32 { return wire.DecodeLocation(e.location, e.directory) }

type undoRecord struct {
	index    int
	previous change
}

func (s *accessSet) findEntry(key string) (index int, found bool) {
	if s.entryIndexes != nil {
		index, found = s.entryIndexes[key]
		return index, found
	}
	for i := range s.entries {
		if s.entries[i].key == key {
			return i, true
		}
	}
	return 0, false
}

func (s *accessSet) addEntry(key string, shardCount uint32, readNumber int) int {
	index := len(s.entries)
	s.entries = append(s.entries, entry{})
	e := &s.entries[index]
	e.key, e.hash, e.directory, e.readNumber = key, keyspace.HashKey(key), keyspace.FindShard(key, shardCount), readNumber
	if index == maxLinearEntries {
		s.entryIndexes = make(map[string]int, max(4*maxLinearEntries, cap(s.entries)))
		for i := range index {
			s.entryIndexes[s.entries[i].key] = i
		}
	}
	if s.entryIndexes != nil {
		s.entryIndexes[key] = index
	}
	return index
}

// countReadObjects must precede the addition of count objects to the read set, so that a run that has exceeded the
// limit can still be validated.
func (s *accessSet) countReadObjects(count int) error {
	if total := s.readObjects + count; total > keyspace.MaxReadObjects {
		return fmt.Errorf("%w: the transaction reads %d objects; the limit is %d", ErrTooLarge, total, keyspace.MaxReadObjects)
	}
	s.readObjects += count
	return nil
}

func (s *accessSet) hasSpeculativeRead() bool {
	for i := range s.entries {
		if s.entries[i].body.speculativeBallot != 0 {
			return true
		}
	}
	return false
}

// setLocation takes the wire.Item.Location of a read of e. The next read tries the same shard.
func (s *accessSet) setLocation(e *entry, location uint32) {
	if e.location = location; location != 0 {
		s.nearbyLocation = location
	}
}

func (s *accessSet) listGroupChanges() (changes []*wire.GroupChange) {
	for i := range s.entries {
		if change := s.entries[i].change.groupChange; change != nil {
			changes = append(changes, change)
		}
	}
	return changes
}

func (s *accessSet) swapChange(index int, next change) (previous change) {
	e := &s.entries[index]
	previous, e.change = e.change, next
	previousObjects, previousBytes := previous.measure(e.key)
	objects, bytes := next.measure(e.key)
	s.writtenObjects += objects - previousObjects
	s.writtenBytes += bytes - previousBytes
	return previous
}

func (s *accessSet) undoChanges(undoLength int) {
	for _, record := range slices.Backward(s.undoLog[undoLength:]) {
		s.swapChange(record.index, record.previous)
	}
	s.undoLog = s.undoLog[:undoLength]
}

// findHighestIndex returns the highest log index of shard in the clocks of the bodies, or 0.
func (s *accessSet) findHighestIndex(shard uint32) (highest uint64) {
	for i := range s.entries {
		highest = max(highest, vclock.Clock(s.entries[i].body.clock).FindIndex(shard))
	}
	return highest
}
