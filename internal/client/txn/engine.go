package txn

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/queuedelay"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// Options configures one transaction. The zero value is a read-write transaction.
type Options struct {
	ReadOnly bool
	// IsBackground makes the transaction use only spare capacity.
	IsBackground bool
	// MaxFetchedBytes, unless it is 0, fails a read with ErrFetchLimit if it has fetched more and still lacks objects.
	MaxFetchedBytes int
	// MaxQueueDelay bounds each wait in a queue, and 0 is the default. See package queuedelay.
	MaxQueueDelay time.Duration
	// Caller is the result of GetCaller. It grants no right.
	Caller string
	// Principal is the author of the writes in the change feed. Only a server's call worker may set it.
	Principal string
	// Annotation is shown with the writes in the change feed.
	Annotation string
	// AllowSystemKeys permits keys that start with keyspace.SystemPrefix.
	AllowSystemKeys bool
	// IdempotencyKey is used if HasIdempotencyKey is set.
	IdempotencyKey    string
	HasIdempotencyKey bool
	// RequestDigest, unless it is empty, identifies the request of IdempotencyKey. If the key was
	// committed with another digest, the transaction fails with ErrIdempotencyKeyReused.
	RequestDigest string
	// IdempotencyPrefix, unless it is empty, replaces Session server.IdempotencyPrefix.
	IdempotencyPrefix string
	// Result, unless it is nil, is set by the function and stored with IdempotencyKey. A replay restores it.
	Result *[]byte
	// Rights, unless it is nil, limits the keys that the function may use.
	Rights Rights
	// Sequence, unless it is nil, serves the reads of the first run, and may take that run.
	Sequence Sequence
	// Slot, unless it is nil, replaces the transaction's own admission.
	Slot Slot
	// WaitingMemory, unless it is nil, bounds what the transaction holds while it waits for a lock or a change.
	WaitingMemory WaitingMemory
	// Priority, unless it is 0, is the cluster time at which the transaction first started, on another server.
	Priority uint64
	// Tag identifies the transaction to the Runtime, in CallOptions.Members.
	Tag any
	// Stats, if not nil, is overwritten when the transaction ends.
	Stats *Stats
	// IsTraced adds Timing and Conflicts to Stats, at the cost of a few readings of the clock.
	IsTraced bool
	// Name identifies the transaction to the client's observers.
	Name string

	queuedFor time.Duration // in the client's admission; only measured with a MaxQueueDelay
}

// getMaxQueueDelay returns 0 for the default of a foreground transaction. Background work is meant to wait.
func (o *Options) getMaxQueueDelay() time.Duration {
	if o.IsBackground {
		return cmp.Or(o.MaxQueueDelay, queuedelay.Unlimited)
	}
	return o.MaxQueueDelay
}

func (o *Options) getMaxQueueDelayMs() uint32 { return convertQueueDelay(o.getMaxQueueDelay()) }

// convertQueueDelay rounds up to milliseconds, because 0 stands for the default.
func convertQueueDelay(delay time.Duration) uint32 {
	return uint32((min(max(delay, 0), queuedelay.Unlimited) + time.Millisecond - 1).Milliseconds())
}

// Option changes the Options of a transaction.
type Option func(*Options)

// AllowSystemKeys is the Option that sets Options.AllowSystemKeys.
func AllowSystemKeys(options *Options) { options.AllowSystemKeys = true }

// Stats describes how a transaction ran. Package qgraph declares the same fields, and documents them.
type Stats struct {
	Attempts, CacheHits, CacheMisses, ClockRefreshes, CommitsSaved int

	Replayed  bool
	Clock     Clock
	Timing    Timing
	Conflicts []Conflict
}

// Engine runs the transactions of one client. It is safe for concurrent use if its Runtime is.
type Engine struct {
	referents           referentPredictor
	hints               hintTable
	runtime             *admissionRuntime
	budget              retryBudget
	admission           *admission
	keyCounts           keyCounts
	batches             batchTable
	describesLocksUntil atomic.Int64 // see buildLockedWrite
	roundTrip           atomic.Int64 // smoothed, to the servers that grant advisory locks; 0: unknown
	roundTripSampledAt  atomic.Int64
	fastestCall         atomic.Int64 // the least duration of an answered function call; 0: unknown
	clientTimes         *clientTimeRuntime
	watches             watchTable
	indexedPrefixes     atomic.Pointer[wire.IndexedPrefixes]

	backgroundAdmission *admission
	backgroundLatency   atomic.Int64 // the highest of the recent large and background requests
}

// NewEngine returns an Engine that uses runtime.
func NewEngine(runtime Runtime) *Engine {
	now, clientTimes := runtime.GetMonotonicTime(), &clientTimeRuntime{Runtime: runtime}
	scheduling := &admissionRuntime{Runtime: clientTimes, admission: newAdmission(now)}
	return &Engine{
		runtime: scheduling, clientTimes: clientTimes,
		admission: scheduling.admission, backgroundAdmission: newAdmission(now),
	}
}

// Run runs function until it commits or fails. The result is nil if it committed, a *PendingError
// if the outcome is unknown, and any other error if it never will commit.
func (e *Engine) Run(ctx context.Context, options Options, function func(*Tx) error) error {
	if failure := wire.CheckAnnotation(options.Annotation); failure != nil { // a server would refuse the whole batch
		return ConvertFailure(failure)
	}
	trace := e.startTrace(&options, phaseQueue)
	slot, err := e.admitTransaction(ctx, &options)
	if err != nil {
		trace.writeStats(options.Stats, Stats{})
		return err
	}
	trace.setPhase(phaseFunction)
	t := e.newTx(ctx, &options)
	t.trace, t.id = trace, e.runtime.DrawRandom()|1
	t.externalSlot = options.Slot
	t.slot.Store(slot)
	defer t.finish()
	for {
		if err := t.beginRun(); err != nil {
			return err
		}
		switch err := t.runOnce(function); err { //nolint:errorlint // a wrapped signal belongs to another transaction
		case nil:
			e.budget.deposit()
			return nil
		case errGranted:
		case errReadDeferred:
			if !t.sequence.isRestarting {
				return t.detachDeferredRead()
			}
			t.prepareRestart()
		case errConflict:
			if err := t.prepareRerun(); err != nil {
				return err
			}
		case errWait:
			if err := t.waitForChange(); err != nil {
				return err
			}
		default:
			if errors.Is(err, ErrUnavailable) {
				t.copies.dropUnvalidatedCopies()
			}
			return err
		}
	}
}

// prepareRerun follows a conflict, and acquires an advisory lock if the next run needs one.
func (t *Tx) prepareRerun() error {
	t.releaseLock()
	if t.shouldLockAfterConflict() {
		if err := t.waitForLock(); err != nil && !errors.Is(err, errGranted) && !errors.Is(err, errConflict) {
			return err
		}
	}
	return nil
}

// runOnce runs function and ends the run with a commit or a validation.
func (t *Tx) runOnce(function func(*Tx) error) (err error) {
	t.stats.Attempts++
	isRepeated := t.isRepeatingRun
	t.isRepeatingRun = false
	if t.options.HasIdempotencyKey && !t.options.ReadOnly {
		if found, err := t.claimIdempotencyKey(); err != nil {
			return err
		} else if found {
			err = t.validateResult(nil)
			t.stats.Replayed = err == nil
			return err
		}
	}
	defer func() {
		if !t.running {
			return
		}
		// The function panicked. The panic resumes here, with its stack, if the reads are valid.
		t.stopRunning()
		if value := recover(); value != nil {
			if err = t.validateResult(nil); err == nil {
				panic(value)
			}
		}
	}()
	t.running = true
	result := function(t)
	t.stopRunning()
	if t.stats.Attempts == 1 && !t.hasTraversed {
		t.engine.referents.recordTransaction(t.id, t.entries)
	}
	t.recordCallGap(t.engine.runtime.GetMonotonicTime())
	t.locking.previousRun, t.locking.runDuration = t.locking.runDuration, runDuration{t.lastCallRunTime, t.longestCallGap}
	switch result { //nolint:errorlint // Run compares these by identity
	case nil:
		result = cmp.Or(t.writeError, t.storeResult())
	case errConflict, errWait, errLeftBatch:
		// Unless runError is set too, it came from an enclosing transaction, and must not rerun this one.
		result = fmt.Errorf("%w", result)
	}
	if t.getSequence() != nil {
		if err := t.offerRun(result); err != nil {
			return err
		}
	}
	if result != nil || t.runError != nil || t.writtenObjects == 0 {
		return t.validateResult(result)
	}
	if t.member != nil {
		return t.finishMember(nil, true)
	}
	if !isRepeated && (t.lock == nil || t.lock.Key == "") && hasContendedEntry(t.entries) {
		t.releaseLock()
		if err := t.waitForLock(); err != nil {
			return err
		}
	}
	return t.commit()
}

// validateResult returns result if it was computed from current reads (S8).
func (t *Tx) validateResult(result error) error {
	defer t.trace.setPhase(t.trace.enterPhase(phaseCommit))
	if t.member != nil {
		return t.finishMember(result, false)
	}
	t.result = result
	if err := t.runError; err != nil {
		// Keep the context that the function added to the error of a failed read.
		if errors.Is(err, errConflict) || errors.Is(err, errWait) || !errors.Is(result, err) {
			result = err
		}
		if !t.hasRefusedRead() {
			return result
		}
	}
	if t.options.ReadOnly {
		return cmp.Or(t.validateView(true), result)
	}
	id, _ := t.getLockOwner()
	if err := t.validate(id); err != nil {
		return err
	}
	return result
}

// hasRefusedRead reports whether the arguments of a read have ended the run. The function may have taken them from a
// stale copy, or from a prepared value that never commits (C2).
func (t *Tx) hasRefusedRead() bool {
	err := t.runError
	return errors.Is(err, ErrPermissionDenied) || errors.Is(err, ErrTooLarge) || errors.Is(err, ErrInvalid) || errors.Is(err, ErrBound)
}

// beginRun resets the state of the previous run.
func (t *Tx) beginRun() error {
	runtime := t.engine.runtime
	t.copies.storeDeferredBodies()
	isFirst := t.sessionServer == nil
	if err := t.updateSessionServer(); err != nil {
		return err
	}
	t.locator.sessionServer, t.copies.cache = t.sessionServer, t.sessionServer.Cache
	if isFirst && !t.options.ReadOnly {
		t.copies.skipsCache = !t.copies.cache.shouldAdmit(t.id)
	}
	if t.priority == 0 {
		t.priority = cmp.Or(t.options.Priority, runtime.GetClusterTime())
		t.options.Priority = 0 // a rerun after Wait is a new transaction
	}
	nextValidation := firstValidationReadCount
	if t.options.ReadOnly { // so that each rerun gets further
		nextValidation = max(nextValidation, t.nextValidation)
	}
	clear(t.entries)
	t.run = run{accessSet: accessSet{entries: t.entries[:0]}, prefetched: t.refreshed, nextValidation: nextValidation, startedAt: runtime.GetMonotonicTime()}
	if t.member != nil {
		t.beginMemberRun()
	}
	if t.lock != nil {
		return t.beginLockedRun()
	}
	return nil
}

// NewClusterChangedError reports that a request for one cluster met a server of another.
func NewClusterChangedError(expected, actual uint64) error {
	return fmt.Errorf("%w: the server belongs to cluster %016x, expected cluster %016x", ErrUnavailable, actual, expected)
}

func (t *Tx) finish() {
	if t.sequence.isDetached {
		return
	}
	t.releaseLock()
	t.releaseLease()
	t.copies.storeDeferredBodies()
	t.leaveAdmission()
	if t.stats.CacheHits > 0 && t.stats.Attempts == 1 {
		t.sessionServer.Cache.recordHits(t.stats.CacheHits, t.stats.CacheMisses)
	}
	t.trace.writeStats(t.options.Stats, t.stats)
	t.releaseMemory()
}
