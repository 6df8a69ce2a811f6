package paxos

import (
	"fmt"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// The first byte of a log entry is its kind.
const (
	emptyEntry         = 0
	configurationEntry = 1
	// FirstCommandKind is the lowest kind that a state machine may use for its entries.
	FirstCommandKind = 2
)

// entryOverheadBytes estimates the memory of an entry apart from its data.
const entryOverheadBytes = 64

// Ballot orders leaders. It includes an incarnation, so no ballot is ever reused (S1).
type Ballot struct{ Round, Incarnation uint64 }

// initialBallot is the ballot of a shard's first entry. No process owns it.
var initialBallot = Ballot{Round: 1}

// Less reports whether b is lower than other.
func (b Ballot) Less(other Ballot) bool {
	return b.Round < other.Round || b.Round == other.Round && b.Incarnation < other.Incarnation
}

// Encode returns b as a message.
func (b Ballot) Encode() *wire.Ballot {
	return &wire.Ballot{Round: b.Round, Incarnation: b.Incarnation}
}

// DecodeBallot is the inverse of Ballot.Encode.
func DecodeBallot(message *wire.Ballot) Ballot {
	return Ballot{message.GetRound(), message.GetIncarnation()}
}

// position identifies a log entry. Positions are ordered like the logs that end with them (S1).
type position struct {
	ballot Ballot
	index  uint64
}

func (p position) isBefore(other position) bool {
	return p.ballot.Less(other.ballot) || p.ballot == other.ballot && p.index < other.index
}

type entry struct {
	data      []byte
	ballot    Ballot // of the leader that created the entry
	endOffset int    // the bytes of all entries up to and including this one
}

type loggedConfiguration struct {
	*wire.Configuration
	index  uint64
	ballot Ballot
}

// shardLog is the part of a shard's log that is in memory: the entries after baseIndex.
type shardLog struct {
	baseIndex uint64
	base      entry // without data
	entries   []entry
	// These repeat the last entry's, which spares most messages a cache miss in entries.
	lastBallot Ballot
	endOffset  int
	// The entries up to detachedIndex are not in a logMemory. Those up to agingIndex are next.
	detachedIndex, agingIndex uint64
	// configurations has the last applied configuration, then those after it. It is empty only if
	// the log is.
	configurations []loggedConfiguration
}

func (l *shardLog) getLastIndex() uint64 { return l.baseIndex + uint64(len(l.entries)) }

func (l *shardLog) getEntry(index uint64) *entry {
	if index == l.baseIndex {
		return &l.base
	}
	return &l.entries[index-l.baseIndex-1]
}

func (l *shardLog) getLastBallot() Ballot { return l.lastBallot }

func (l *shardLog) getBallot(index uint64) Ballot {
	if index == l.getLastIndex() {
		return l.lastBallot
	}
	return l.getEntry(index).ballot
}

func (l *shardLog) getLastConfiguration() loggedConfiguration {
	if len(l.configurations) == 0 {
		return loggedConfiguration{}
	}
	return l.configurations[len(l.configurations)-1]
}

// countBytes returns the size of the entries in (after, through] that are still in memory.
func (l *shardLog) countBytes(after, through uint64) int {
	return l.getEntry(max(through, l.baseIndex)).endOffset - l.getEntry(max(after, l.baseIndex)).endOffset
}

// isBetterThan compares logs by (ballot of the last entry, length) (S1).
func (l *shardLog) isBetterThan(lastBallot Ballot, lastIndex uint64) bool {
	return position{lastBallot, lastIndex}.isBefore(l.getLastPosition())
}

func (l *shardLog) getLastPosition() position { return position{l.lastBallot, l.getLastIndex()} }

func (l *shardLog) append(data []byte, ballot Ballot) {
	l.lastBallot, l.endOffset = ballot, l.endOffset+len(data)+entryOverheadBytes
	l.entries = append(l.entries, entry{data, ballot, l.endOffset})
	l.recordConfiguration(l.getLastIndex())
}

// recordConfiguration appends the entry at index to configurations, if it is one.
func (l *shardLog) recordConfiguration(index uint64) {
	if e := l.getEntry(index); e.data[0] == configurationEntry {
		configuration := &wire.Configuration{}
		if err := wire.Decode(e.data[1:], configuration); err != nil {
			panic(fmt.Sprintf("configuration entry %d is malformed: %v", index, err))
		}
		l.configurations = append(l.configurations, loggedConfiguration{configuration, index, e.ballot})
	}
}

// dropSuffix removes the entries from index on.
func (l *shardLog) dropSuffix(index uint64) {
	l.entries = slices.Delete(l.entries, int(index-l.baseIndex-1), len(l.entries))
	l.lastBallot, l.endOffset = l.getEntry(index-1).ballot, l.getEntry(index-1).endOffset
	l.detachedIndex, l.agingIndex = min(l.detachedIndex, index-1), min(l.agingIndex, index-1)
	l.configurations = slices.DeleteFunc(l.configurations, func(c loggedConfiguration) bool { return c.index >= index })
}

// dropPrefix removes the entries up to and including index, which are applied.
func (l *shardLog) dropPrefix(index uint64) {
	if index <= l.baseIndex {
		return
	}
	count := int(index - l.baseIndex)
	l.base, l.baseIndex = l.entries[count-1], index
	l.base.data = nil
	if len(l.entries)-count <= 8*count && cap(l.entries) <= 64+8*len(l.entries) {
		l.entries = slices.Delete(l.entries, 0, count) // reuses the array
		return
	}
	clear(l.entries[:count])
	l.entries = l.entries[count:]
}

// fillAccept makes accept an Accept in ballot with the entries in (after, through], or the first of
// them that share a ballot and fit in about maxBytes.
func (l *shardLog) fillAccept(accept *wire.Accept, shard uint32, ballot Ballot, after, through uint64, maxBytes int) {
	*accept = wire.Accept{Shard: shard, Round: ballot.Round, Incarnation: ballot.Incarnation, PreviousIndex: after, Entries: accept.Entries[:0]}
	previous := l.getEntry(after)
	if previous.ballot != ballot {
		accept.PreviousBallot = previous.ballot.Encode()
	}
	if after == through {
		return
	}
	entries := l.entries[after-l.baseIndex : through-l.baseIndex]
	count := 1
	for count < len(entries) && entries[count].ballot == entries[0].ballot && entries[count].endOffset-previous.endOffset <= maxBytes {
		count++
	}
	if entries[0].ballot != ballot {
		accept.EntryBallot = entries[0].ballot.Encode()
	}
	for i := range count {
		accept.Entries = append(accept.Entries, entries[i].data)
	}
}
