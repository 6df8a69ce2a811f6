package txn

import (
	"cmp"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// Tx is a transaction. Package qgraph documents its methods. It is not safe for concurrent use.
//
// The application may keep a Tx after its transaction has ended, and so may a timer. So a Tx is never reused, and has only
// what they can reach: the methods start with beginCall, which fails before it uses the transaction.
type Tx struct {
	*transaction // nil once it has ended
	admissionTicket
	guard   usageGuard
	running bool // the function is executing
	// yielded is Options.Sequence, for YieldSequence.
	yielded Sequence
}

// transaction is the state of a Tx. A later transaction reuses it.
type transaction struct {
	transactionState
	memory txMemory
}

// transactionState is the part of a transaction that starts as the zero value.
type transactionState struct {
	requester
	locator  locator
	copies   cacheUpdater
	options  Options
	id       uint64
	priority uint64
	stats    Stats

	view           viewState
	locking        lockState
	lock           *heldLock // that the run has, or nil
	member         *member   // set during the transaction's turn in a batch
	committedBatch *batch    // set while the transaction commits a batch
	lastCallTime   time.Duration
	sequence       sequenceState
	// isRepeatingRun is set if the last run would have been committed after its lock request, had it not been discarded.
	isRepeatingRun bool

	run
}

// run is the state of one execution of the function.
type run struct {
	accessSet
	scans         []*wire.ScanRequest // see recordScan
	prefetched    itemSet             // fresh items that the function has not read yet
	referents     []referent          // that the reads have brought along
	refreshed     itemSet             // fresh items for the next run
	startedAt     time.Duration
	callTime      time.Duration // spent in requests
	leaderAddress string        // see CallOptions
	lockLocation  uint32        // the CallOptions.LeaderLocation of the advisory lock
	bulkLocation  uint32        // see SendCommitToLeader
	result        error         // of the function, while it is validated

	// The run time, which excludes callTime, until the last request, and the longest between two requests.
	lastCallRunTime, longestCallGap time.Duration
	stallTime                       time.Duration // by which its requests, and the gaps before them, have exceeded maxStepTime

	overlay
	viewRun

	readCount      int // all reads, repeated ones included
	nextValidation int // the result of weighReads at which the read set is validated next
	savedCommit    bool
	hasTraversed   bool
	nestingDepth   int

	// runError ends the run, whatever the function returns: a read failed, or a rerun is due.
	runError error
	// writeError is the first refused write. It prevents the commit of the other writes.
	writeError error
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

const firstValidationReadCount = 500

// findOrAddEntry returns an index, because adding an entry moves the others.
func (t *Tx) findOrAddEntry(key string) int {
	index, found := t.findEntry(key)
	if !found {
		index = t.addEntry(key, t.sessionServer.ShardCount, t.readCount)
	}
	if t.member != nil {
		t.touchedIndexes = append(t.touchedIndexes, index)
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
