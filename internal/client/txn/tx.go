package txn

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// Tx is a transaction. Package qgraph documents its methods. It is not safe for concurrent use.
type Tx struct {
	slot atomic.Pointer[cohort] // nil while it holds none

	engine        *Engine
	ctx           context.Context
	options       Options
	sessionServer *SessionServer
	id            uint64
	priority      uint64
	retries       retryState
	stats         Stats
	trace         trace
	skipsCache    bool      // adds no copy to the cache, and asks for no invalidation
	running       bool      // the function is executing
	memory        *txMemory // nil in a Tx that only retries requests
	guard         usageGuard

	view           viewState
	locking        lockState
	lock           *heldLock // that the run has, or nil
	member         *member   // set during the transaction's turn in a batch
	committedBatch *batch    // set while the transaction commits a batch
	lastCallTime   time.Duration
	sequence       sequenceState

	run
}

// run is the state of one execution of the function.
type run struct {
	entries      []entry
	entryIndexes map[string]int // built once there are more than maxLinearEntries
	ranges       []shardRange
	scans        []*wire.ScanRequest // see recordScan
	prefetched   itemSet             // fresh items that the function has not read yet
	referents    []referent          // that the reads have brought along
	refreshed    itemSet             // fresh items for the next run
	startedAt    time.Duration
	callTime     time.Duration // spent in requests
	lockLocation uint32        // the CallOptions.LeaderLocation of the advisory lock
	result       error         // of the function, while it is validated

	// The run time, which excludes callTime, until the last request, and the longest between two requests.
	lastCallRunTime, longestCallGap time.Duration

	overlay
	viewRun

	nearbyLocation uint32 // of the last object read that has a group

	readObjects    int // distinct bodies and counters
	readCount      int // all reads, repeated ones included
	nextValidation int // the result of weighReads at which the read set is validated next
	savedCommit    bool

	writtenObjects int
	writtenBytes   int
	nestingDepth   int
	undoLog        []undoRecord

	// runError ends the run, whatever the function returns: a read failed, or a rerun is due.
	runError error
	// writeError is the first refused write. It prevents the commit of the other writes.
	writeError error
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

type itemName struct{ key, counter string }

// itemSet holds items by name. The zero value is empty.
type itemSet map[itemName]*wire.Item

func (s *itemSet) addAll(items []*wire.Item) {
	if *s == nil && len(items) > 0 {
		*s = make(itemSet, len(items))
	}
	for _, item := range items {
		(*s)[itemName{item.Key, item.Counter}] = item
	}
}

const (
	maxLinearEntries         = 16
	firstValidationReadCount = 500
)

func (t *Tx) findEntry(key string) (index int, found bool) {
	if t.entryIndexes != nil {
		index, found = t.entryIndexes[key]
		return index, found
	}
	for i := range t.entries {
		if t.entries[i].key == key {
			return i, true
		}
	}
	return 0, false
}

// findOrAddEntry returns an index, because adding an entry moves the others.
func (t *Tx) findOrAddEntry(key string) int {
	index, found := t.findEntry(key)
	if !found {
		index = t.addEntry(key)
	}
	if t.member != nil {
		t.touchedIndexes = append(t.touchedIndexes, index)
	}
	return index
}

func (t *Tx) addEntry(key string) int {
	index := len(t.entries)
	t.entries = append(t.entries, entry{
		key: key, hash: keyspace.HashKey(key), directory: keyspace.FindShard(key, t.sessionServer.ShardCount), readNumber: t.readCount,
	})
	if index == maxLinearEntries {
		t.entryIndexes = make(map[string]int, max(4*maxLinearEntries, cap(t.entries)))
		for i := range index {
			t.entryIndexes[t.entries[i].key] = i
		}
	}
	if t.entryIndexes != nil {
		t.entryIndexes[key] = index
	}
	return index
}

func (t *Tx) checkKey(key string) error { return CheckKey(key, t.options.AllowSystemKeys) }

// endRunOnError makes a non-nil err the result of the run.
func (t *Tx) endRunOnError(err error) error {
	if t.runError == nil {
		t.runError = err
	}
	return err
}

// RefuseRead records that a read failed with cause, which ends the run, and returns the error.
func (t *Tx) RefuseRead(cause error) error {
	if err := t.beginCall(); err != nil {
		return err
	}
	defer t.endCall()
	return t.endRunOnError(cause)
}

// beginRead is beginCall for a read. It validates the read set at doubling intervals, so that a loop
// over inconsistent copies ends (S8) and the total work stays linear.
func (t *Tx) beginRead() (err error) {
	if err := t.beginCall(); err != nil {
		return err
	}
	defer func() {
		if err != nil {
			t.endCall()
		}
	}()
	if err := t.ctx.Err(); err != nil {
		return t.endRunOnError(err)
	}
	t.readCount++
	t.callCount++
	if t.weighReads() < t.nextValidation {
		return nil
	}
	t.nextValidation = 2 * t.weighReads()
	if t.options.ReadOnly {
		return t.endRunOnError(t.validateView(false))
	}
	return t.endRunOnError(t.validate(0))
}

// weighReads measures the run's reads. A failed validation ends a run before its read set is known, so the distinct
// objects of a view's wide reads count little.
func (t *Tx) weighReads() int {
	const objectsPerUnit = keyspace.MaxReadObjects / (2 * firstValidationReadCount)
	if !t.options.ReadOnly {
		return t.readCount
	}
	return max(t.callCount, t.readCount-t.readObjects, t.readObjects/objectsPerUnit)
}

// countReadObjects must precede the addition of count objects to the read set, so that a run that has exceeded the
// limit can still be validated.
func (t *Tx) countReadObjects(count int) error {
	if total := t.readObjects + count; total > keyspace.MaxReadObjects {
		return fmt.Errorf("%w: the transaction reads %d objects; the limit is %d", ErrTooLarge, total, keyspace.MaxReadObjects)
	}
	t.readObjects += count
	return nil
}

// savepoint is the state of a run at the start of a nested transaction.
type savepoint struct {
	undoLength   int
	nestingDepth int
	writeError   error
}

// Nest runs function, and undoes its writes if it returns an error or panics.
func (t *Tx) Nest(function func(*Tx) error) (err error) {
	start, err := t.beginNest()
	if err != nil {
		return err
	}
	succeeded := false
	defer func() { err = cmp.Or(err, t.endNest(start, succeeded)) }()
	err = function(t)
	succeeded = err == nil
	return err
}

func (t *Tx) beginNest() (savepoint, error) {
	if err := t.beginCall(); err != nil {
		return savepoint{}, err
	}
	defer t.endCall()
	start := savepoint{len(t.undoLog), t.nestingDepth, t.writeError}
	t.writeError = nil
	t.nestingDepth++
	return start, nil
}

// endNest returns the first refused write since start. It undoes the writes since start if there is
// one, or if succeeded is false.
func (t *Tx) endNest(start savepoint, succeeded bool) error {
	if err := t.beginCall(); err != nil {
		return err // the run cannot commit
	}
	defer t.endCall()
	if t.nestingDepth--; t.nestingDepth != start.nestingDepth { // another goroutine is inside Nest
		return t.endRunOnError(errConcurrentUse)
	}
	writeError := t.writeError
	t.writeError = start.writeError
	if !succeeded || writeError != nil {
		t.undoChanges(start.undoLength)
	}
	return writeError
}
