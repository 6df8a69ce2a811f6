package txn

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// Tx is a transaction. Package qgraph documents its methods. It is not safe for concurrent use.
type Tx struct {
	engine       *Engine
	ctx          context.Context
	options      Options
	home         *Home
	id           uint64
	priority     uint64
	retries      retryState
	stats        Stats
	reservedKeys []string  // hot or held keys whose reservations have not ended
	skipsCache   bool      // adds no copy to the cache, and asks for no invalidation
	running      bool      // the function is executing
	memory       *txMemory // nil in a Tx that only retries requests

	run
}

// run is the state of one execution of the function.
type run struct {
	entries      []entry
	entryIndexes map[string]int // built once there are more than maxLinearEntries
	ranges       []shardRange
	prefetched   itemSet // fresh items that the function has not read yet
	refreshed    itemSet // fresh items for the next run
	startedAt    time.Duration
	direct       directRoute

	hasPrefetched    bool
	isPrefetchAtomic bool // prefetched is exactly the result of an atomic read

	readObjects    int // distinct bodies and counters
	readCount      int // all reads, repeated ones included
	nextValidation int // the readCount at which the read set is validated next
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
	shard           uint32
	source          source
	returned        bool // the function has seen body
	isStoreDeferred bool // the cache lacks body
	body            body
	counters        []*wire.Item // the counters that were read
	change          change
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
	if index, found := t.findEntry(key); found {
		return index
	}
	index := len(t.entries)
	t.entries = append(t.entries, entry{key: key, hash: keyspace.HashKey(key), shard: keyspace.FindShard(key, t.home.ShardCount)})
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

func (t *Tx) checkRunning() error {
	if !t.running {
		return ErrTxDone
	}
	return t.runError
}

// endRunOnError makes a non-nil err the result of the run.
func (t *Tx) endRunOnError(err error) error {
	if t.runError == nil {
		t.runError = err
	}
	return err
}

// beginRead validates the read set at doubling intervals, so that a loop over inconsistent copies
// ends (S8) and the total work stays linear.
func (t *Tx) beginRead() error {
	if err := t.checkRunning(); err != nil {
		return err
	}
	if err := t.ctx.Err(); err != nil {
		return t.endRunOnError(err)
	}
	if t.readCount++; t.readCount < t.nextValidation {
		return nil
	}
	t.nextValidation = 2 * t.readCount
	return t.endRunOnError(t.validate(0))
}

func (t *Tx) countReadObjects(count int) error {
	if t.readObjects += count; t.readObjects > keyspace.MaxReadObjects {
		return fmt.Errorf("%w: the transaction reads %d objects; the limit is %d", ErrTooLarge, t.readObjects, keyspace.MaxReadObjects)
	}
	return nil
}

// Nest runs function, and undoes its writes if it returns an error or panics.
func (t *Tx) Nest(function func(*Tx) error) (err error) {
	if err := t.checkRunning(); err != nil {
		return err
	}
	undoLength, outerWriteError := len(t.undoLog), t.writeError
	t.writeError = nil
	t.nestingDepth++
	succeeded := false
	defer func() {
		t.nestingDepth--
		t.writeError = outerWriteError
		if !succeeded {
			t.undoChanges(undoLength)
		}
	}()
	if err = function(t); err == nil {
		err = t.writeError
	}
	succeeded = err == nil
	return err
}

// Wait ends the run, and makes the transaction rerun once something that it read has changed.
func (t *Tx) Wait() error {
	if err := t.checkRunning(); err != nil {
		return err
	}
	if t.readObjects == 0 && len(t.ranges) == 0 {
		return t.endRunOnError(fmt.Errorf("%w: Wait in a transaction that has read nothing would never return", ErrInvalid))
	}
	return t.endRunOnError(errWait)
}

// waitForChange returns nil once the read set is stale. Invalidations are best effort and cover
// only bodies, so it also polls.
func (t *Tx) waitForChange() error {
	t.releaseReservations()
	runtime, cache := t.engine.runtime, t.home.Cache
	wake := make(chan struct{}, 1)
	for i := range t.entries {
		cache.addWaiter(t.entries[i].hash, wake)
	}
	defer func() {
		for i := range t.entries {
			cache.removeWaiter(t.entries[i].hash, wake)
		}
	}()
	if err := t.subscribeToReads(); err != nil && !errors.Is(err, errConflict) {
		return err
	}
	for pollCount := 0; ; pollCount++ {
		t.retries, t.priority = retryState{}, 0
		switch err := t.validate(0); err { //nolint:errorlint // validate does not wrap errConflict
		case nil:
		case errConflict:
			t.retries = retryState{}
			return nil
		default:
			return err
		}
		if err := runtime.Sleep(t.ctx, waitBackoff.drawDelay(runtime.DrawRandom(), pollCount), wake); err != nil {
			return err
		}
	}
}
