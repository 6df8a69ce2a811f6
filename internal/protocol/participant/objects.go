package participant

import (
	"bytes"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/participant/locktable"
	"github.com/dalmoor-freight/qgraph/internal/storage"
)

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

// load makes o's body or counters known, now or before r runs again.
func (l *leader) load(r *request, o *object, family storage.ColumnFamily) {
	if family == storage.Bodies && o.Data.isBodyKnown || family == storage.Counters && o.Data.areCountersKnown {
		return
	}
	l.loadValue(r, o, family, false)
}

func (r *request) takeValue(o *object, family storage.ColumnFamily, value []byte, needsOnlyHeader bool) {
	if needsOnlyHeader {
		o.Data.setLoadedHeader(r, value)
	} else {
		o.Data.setLoaded(family, value)
	}
}

func (l *leader) loadValue(r *request, o *object, family storage.ColumnFamily, needsOnlyHeader bool) {
	if value, isCached := l.partition.GetHashed(family, o.Key, o.KeyHash); isCached || family == storage.Counters && !l.mayHaveCounters {
		r.takeValue(o, family, value, needsOnlyHeader)
		return
	}
	l.readStorage(r, family, o.Key, func(value []byte) { r.takeValue(o, family, value, needsOnlyHeader) })
}

// readStorage passes a value that is not cached to take before r runs again, or refuses r.
func (l *leader) readStorage(r *request, family storage.ColumnFamily, key string, take func(value []byte)) {
	l.executor.Process.Counters.StorageReads++
	r.loadCount++
	r.isReferenced = true
	l.partition.Load(family, key, func(value []byte, err error) {
		if !l.isCurrent() || r.isFinished {
			return
		}
		if err == nil {
			take(value)
		} else {
			l.refuse(r, l.buildDamageFailure())
		}
		l.finishLoad(r)
	})
}

// finishLoad evaluates r again once it waits for no more work of the storage.
func (l *leader) finishLoad(r *request) {
	r.loadCount--
	if !l.isCurrent() {
		return
	}
	if r.loadCount == 0 {
		l.wake(r)
	}
	l.runRequests()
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

// maxParallelLoads bounds the memory that a request uses beyond the size of its response.
const maxParallelLoads = 128

// loadItems loads r's itemCount items in order until they exceed maxBytes, and counts them in
// r.loadedCount and r.loadedBytes. It returns false if r has to wait for storage.
func (l *leader) loadItems(r *request, itemCount, maxBytes int, getItem func(index int) storedItem) bool {
	for r.loadedCount < itemCount && r.loadedBytes <= maxBytes {
		end := min(r.loadedCount+maxParallelLoads, itemCount)
		for index := r.loadedCount; index < end; index++ {
			item := getItem(index)
			l.loadItem(r, item.object, item.counter)
		}
		if r.loadCount > 0 {
			return false
		}
		for ; r.loadedCount < end && r.loadedBytes <= maxBytes; r.loadedCount++ {
			r.loadedBytes += getItem(r.loadedCount).countBytes()
		}
	}
	return true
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
