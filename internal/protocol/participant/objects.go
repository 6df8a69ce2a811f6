package participant

import (
	"bytes"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/affinity"
	"github.com/dalmoor-freight/qgraph/internal/protocol/participant/advisory"
	"github.com/dalmoor-freight/qgraph/internal/protocol/participant/locktable"
	"github.com/dalmoor-freight/qgraph/internal/protocol/participant/versions"
	"github.com/dalmoor-freight/qgraph/internal/storage"
)

// objectTable answers from the objects that requests and votes have open: their locks, versions, locations and usage.
type objectTable struct {
	term
	locks   locktable.Table[lockOwnerState, objectState]
	absence versions.Absence
	// ballotTag tells this leader's unchosen indexes from those of any other.
	ballotTag uint64
	// hasPlacedObjects is Shard.hasRelocated, or a relocation has been voted for.
	hasPlacedObjects bool
	hotKeys          advisory.HotKeys
	accesses         affinity.Meter
	accessCount      uint64
}

// object is a key that a request or vote is using, and lock owner is that request or vote.
type (
	object    = locktable.Entry[lockOwnerState, objectState]
	lockOwner = locktable.Owner[lockOwnerState, objectState]
	lockPool  = locktable.Pool[lockOwnerState, objectState]
	conflict  = locktable.Conflict[lockOwnerState, objectState]
)

// objectState shows decisions that are applied and not yet chosen, so it takes precedence over the
// partition for as long as anything refers to its object.
type objectState struct {
	body     Body
	counters []*wire.Counter
	// loggedCounters also has the adds of unchosen votes that are their own decision. Later entries build on it.
	loggedCounters   []*wire.Counter
	isBodyKnown      bool
	isHeaderKnown    bool // unless isBodyKnown, body then lacks only its content
	areCountersKnown bool
}

type lockOwnerState struct {
	vote        *vote
	waiters     []*request
	isContended bool
	// isNearBound is set once one of its adds has had to wait for undecided adds.
	isNearBound bool
}

// storedItem names the body of an object if counter is "". Otherwise all its counters are loaded with it.
type storedItem struct {
	object  *object
	counter string
}

func (i storedItem) countBytes() (byteCount int) {
	if i.counter == "" || i.counter == wire.WholeObject {
		byteCount = len(i.object.Data.body.Content)
	}
	if i.counter != "" && i.counter != wire.LocationOnly {
		for _, counter := range i.object.Data.counters {
			byteCount += len(counter.Name) + keyspace.CounterOverheadBytes
		}
	}
	return byteCount
}

func (s *objectState) setLoaded(family storage.ColumnFamily, value []byte) {
	switch {
	case family == storage.Bodies && !s.isBodyKnown:
		s.body, s.isBodyKnown = mustDecodeBody(value), true
	case family == storage.Counters && !s.areCountersKnown:
		var set wire.CounterSet
		wire.MustDecode(bytes.Clone(value), &set) // the names outlive the cache's copy
		s.counters, s.loggedCounters, s.areCountersKnown = set.Counters, set.Counters, true
	}
}
