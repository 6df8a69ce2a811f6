package shard

import (
	"bytes"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/freelist"
	"github.com/dalmoor-freight/qgraph/internal/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/storage"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

type lockMode uint8

const (
	readBody lockMode = iota
	writeBody
	deleteObject // excludes every other claim
	readCounter
	addToCounter // compatible with other adds, within their bounds (S10)
)

// object is a key that a request or vote is using. It shows decisions that are applied and not yet
// chosen, so it takes precedence over the partition for as long as anything refers to it.
type object struct {
	key            string
	keyHash        uint64
	referenceCount int
	claims         []claim // in order of arrival

	body             Body
	counters         []*wire.Counter
	isBodyKnown      bool
	areCountersKnown bool
	hasStartedLoad   bool // a callback may refer to the object, so it is not reused
	adds             addSummary

	reservedBy       *holder
	reservationQueue []*request

	inlineClaims [1]claim
}

// claim is a lock if its holder has a vote. Otherwise it is a queued Prepare's place in line, or an
// advisory hold.
type claim struct {
	holder  *holder
	mode    lockMode
	counter string
	add     *wire.Add
}

func (c *claim) conflictsWith(mode lockMode, counter string) bool {
	first, second := min(c.mode, mode), max(c.mode, mode)
	switch {
	case first == deleteObject || second == deleteObject:
		return true
	case second == writeBody:
		return true
	default:
		return first == readCounter && second == addToCounter && c.counter == counter
	}
}

// holder is a request, a vote or a transaction's reservations.
type holder struct {
	sequence    uint64 // order of arrival
	priority    uint64 // lower is older
	transaction uint64
	objects     []*object // one reference each; may repeat
	vote        *vote
	hasRanges   bool
	waiters     []*request
	isContended bool

	// For reservations:
	isAdvisory bool
	grantedAt  time.Duration // of an exclusive reservation; otherwise 0
	expiresAt  time.Duration

	inlineObjects [2]*object
}

// isOlderThan orders transactions for wait-die.
func (h *holder) isOlderThan(other *holder) bool {
	return h.priority < other.priority || h.priority == other.priority && h.transaction < other.transaction
}

type rangeClaim struct {
	holder     *holder
	start, end string
}

func containsKey(start, end, key string) bool { return key >= start && (end == "" || key < end) }

// lockTable has the claims of one shard.
type lockTable struct {
	objects       keyTable[*object]
	unusedObjects *freelist.List[object]
	ranges        []rangeClaim
	lastSequence  uint64
}

func (t *lockTable) newHolder(priority, transaction uint64) *holder {
	return t.initializeHolder(new(holder), priority, transaction)
}

func (t *lockTable) initializeHolder(h *holder, priority, transaction uint64) *holder {
	t.lastSequence++
	h.sequence, h.priority, h.transaction, h.objects = t.lastSequence, priority, transaction, h.inlineObjects[:0]
	return h
}

// openObject keeps the object of key in the table until h is closed.
func (t *lockTable) openObject(h *holder, key string) *object {
	hash := keyspace.HashKey(key)
	o := t.objects.Get(hash, key)
	if o == nil {
		o = t.unusedObjects.Take()
		o.key, o.keyHash, o.claims = key, hash, o.inlineClaims[:0]
		t.objects.Set(hash, key, o)
	}
	o.referenceCount++
	h.objects = append(h.objects, o)
	return o
}

func (t *lockTable) closeHolder(h *holder) {
	for _, o := range h.objects {
		if o.referenceCount--; o.referenceCount > 0 {
			continue
		}
		if t.objects.Delete(o.keyHash, o.key); !o.hasStartedLoad {
			t.unusedObjects.Release(o)
		}
	}
	h.objects = nil
}

// claimPart adds the claims of part. h.objects then has the objects of its reads, writes and adds,
// in that order.
func (t *lockTable) claimPart(h *holder, part *wire.Part) {
	for _, read := range part.Reads {
		t.openObject(h, read.Key).claimRead(h, read.Counter)
	}
	for _, write := range part.Writes {
		o, mode := t.openObject(h, write.Key), writeBody
		if write.Delete || write.ClearCounters {
			mode = deleteObject
		}
		if last := len(o.claims) - 1; last >= 0 && o.claims[last].holder == h && o.claims[last].mode == readBody {
			o.claims[last].mode = mode
		} else {
			o.claims = append(o.claims, claim{holder: h, mode: mode})
		}
	}
	for _, add := range part.Adds {
		o := t.openObject(h, add.Key)
		o.claims = append(o.claims, claim{holder: h, mode: addToCounter, counter: add.Counter, add: add})
		o.adds.include(add)
	}
	for _, scanned := range part.Ranges {
		t.ranges, h.hasRanges = append(t.ranges, rangeClaim{h, scanned.Start, scanned.End}), true
	}
}

func getReadMode(counter string) lockMode {
	if counter == "" {
		return readBody
	}
	return readCounter
}

func (o *object) claimRead(h *holder, counter string) {
	o.claims = append(o.claims, claim{holder: h, mode: getReadMode(counter), counter: counter})
}

// releaseClaims drops h's claims and reservations, and wakes those who wait for them.
func (l *leader) releaseClaims(h *holder) {
	for _, o := range h.objects {
		o.removeClaim(h) // h has at most one claim per reference
		if o.reservedBy == h {
			o.reservedBy = nil
		}
	}
	if h.hasRanges {
		l.ranges, h.hasRanges = slices.DeleteFunc(l.ranges, func(c rangeClaim) bool { return c.holder == h }), false
	}
	l.wakeWaiters(h)
}

// removeClaim drops the first claim of h, if it has one.
func (o *object) removeClaim(h *holder) {
	for i := range o.claims {
		if c := &o.claims[i]; c.holder == h {
			if c.add != nil {
				o.adds.exclude(c.add)
			}
			o.claims = removeAt(o.claims, i)
			return
		}
	}
}

// listWriters yields the undecided votes that write o's body, by ascending index. Each has read
// the write of the one before it.
func (o *object) listWriters(yield func(*vote) bool) {
	for i := range o.claims {
		if c := &o.claims[i]; c.holder.vote != nil && (c.mode == writeBody || c.mode == deleteObject) && !yield(c.holder.vote) {
			return
		}
	}
}

// findWriter returns the first undecided vote that writes o's body, or nil.
func (o *object) findWriter() *vote {
	for writer := range o.listWriters {
		return writer
	}
	return nil
}

// findLastWriter returns the last undecided vote that writes o's body, or nil, and their number.
func (o *object) findLastWriter() (last *vote, writerCount int) {
	for last = range o.listWriters {
		writerCount++
	}
	return last, writerCount
}

// findWriterAt returns the undecided vote at index if it writes o's body, or nil.
func (o *object) findWriterAt(index uint64) *vote {
	for writer := range o.listWriters {
		if writer.index == index {
			return writer
		}
	}
	return nil
}

// findRangeWriter returns the first holder to arrive that is accepted by isBlocking and has a claim
// to write a key in [start, end), or nil.
func (t *lockTable) findRangeWriter(start, end string, isBlocking func(*holder) bool) (first *holder) {
	for key, o := range t.objects.All {
		if len(o.claims) == 0 || !containsKey(start, end, key) {
			continue
		}
		for i := range o.claims {
			if c := &o.claims[i]; c.conflictsWith(readBody, "") && isBlocking(c.holder) && (first == nil || c.holder.sequence < first.sequence) {
				first = c.holder
			}
		}
	}
	return first
}

// load makes o's body or counters known, now or before r runs again.
func (l *leader) load(r *request, o *object, space storage.Space) {
	if space == storage.Bodies && o.isBodyKnown || space == storage.Counters && o.areCountersKnown {
		return
	}
	if value, isCached := l.partition.Get(space, o.key); isCached {
		o.setLoaded(space, value)
		return
	}
	l.lane.Process.Counters.StorageReads++
	r.loadCount++
	o.hasStartedLoad = true
	l.partition.Load(space, o.key, func(value []byte) {
		if !l.isCurrent() {
			return
		}
		o.setLoaded(space, value)
		if r.loadCount--; r.loadCount == 0 {
			l.wake(r)
			l.runRequests()
		}
	})
}

func (o *object) setLoaded(space storage.Space, value []byte) {
	switch {
	case space == storage.Bodies && !o.isBodyKnown:
		o.body, o.isBodyKnown = mustDecodeBody(value), true
	case space == storage.Counters && !o.areCountersKnown:
		var set wire.CounterSet
		mustUnmarshal(bytes.Clone(value), &set) // the names outlive the cache's copy
		o.counters, o.areCountersKnown = set.Counters, true
	}
}

func getSpace(counter string) storage.Space {
	if counter == "" {
		return storage.Bodies
	}
	return storage.Counters
}
