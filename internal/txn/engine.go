package txn

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/keyspace"
)

// Options configures one transaction. The zero value is a read-write transaction.
type Options struct {
	ReadOnly bool
	// AllowSystemKeys permits keys that start with keyspace.SystemPrefix.
	AllowSystemKeys bool
	// IgnoreClocks skips the search for stale copies by vector clock; see journal/client-clocks.md.
	IgnoreClocks bool
	// IdempotencyKey is used if HasIdempotencyKey is set.
	IdempotencyKey    string
	HasIdempotencyKey bool
	// Stats, if not nil, is overwritten when the transaction ends.
	Stats *Stats
}

// Option changes the Options of a transaction.
type Option func(*Options)

// AllowSystemKeys is the Option that sets Options.AllowSystemKeys.
func AllowSystemKeys(options *Options) { options.AllowSystemKeys = true }

// Stats describes how a transaction ran. Counts are sums over all its runs.
type Stats struct {
	// Attempts is the number of runs of the function.
	Attempts int
	// CacheHits and CacheMisses count the object bodies that came from the cache and from servers.
	CacheHits, CacheMisses int
	// ClockRefreshes counts cached copies that were read again because of another read's clock.
	ClockRefreshes int
	// CommitsSaved counts the runs in which such a copy was stale, so that a commit would have failed.
	CommitsSaved int
	// Replayed reports that the idempotency key had been committed before.
	Replayed bool
	// Clock is the vector clock of the commit. It is nil if nothing was written, or if the outcome
	// was learned by resolving.
	Clock Clock
}

// Engine runs the transactions of one client. It is safe for concurrent use if its Runtime is.
type Engine struct {
	runtime   Runtime
	budget    retryBudget
	admission *admission
	hints     leaderHints
	watches   watchTable
}

// NewEngine returns an Engine that uses runtime.
func NewEngine(runtime Runtime) *Engine {
	limiter := newAdmission(runtime.GetMonotonicTime())
	return &Engine{runtime: &meteredRuntime{runtime, limiter}, admission: limiter}
}

// Run runs function until it commits or fails. The result is nil if it committed, a *PendingError
// if the outcome is unknown, and any other error if it never will commit.
func (e *Engine) Run(ctx context.Context, options Options, function func(*Tx) error) error {
	if err := e.admission.admit(ctx, e.runtime); err != nil {
		return err
	}
	defer e.admission.release()
	t := &Tx{engine: e, ctx: ctx, options: options, id: e.runtime.DrawRandom() | 1}
	t.acquireMemory()
	defer t.finish()
	for {
		if err := t.beginRun(); err != nil {
			return err
		}
		switch err := t.runOnce(function); err { //nolint:errorlint // a wrapped signal belongs to another transaction
		case nil:
			e.budget.deposit()
			return nil
		case errConflict:
			if e.admission.isFarAboveLimit() { // so many reruns would keep conflicting
				t.releaseReservations()
				if err := e.admission.yield(ctx, e.runtime); err != nil {
					return err
				}
			}
		case errWait:
			if err := t.waitForChange(); err != nil {
				return err
			}
		default:
			return err
		}
	}
}

// runOnce runs function and ends the run with a commit or a validation.
func (t *Tx) runOnce(function func(*Tx) error) (err error) {
	t.stats.Attempts++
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
		t.running = false
		if value := recover(); value != nil {
			if err = t.validateResult(nil); err == nil {
				panic(value)
			}
		}
	}()
	t.running = true
	result := function(t)
	t.running = false
	switch result { //nolint:errorlint // Run compares these by identity
	case nil:
		result = t.writeError
	case errConflict, errWait:
		// Unless runError is set too, it came from an enclosing transaction, and must not rerun this one.
		result = fmt.Errorf("%w", result)
	}
	if result != nil || t.runError != nil || t.writtenObjects == 0 {
		return t.validateResult(result)
	}
	return t.commit()
}

// validateResult returns result if it was computed from current reads (S8).
func (t *Tx) validateResult(result error) error {
	if err := t.runError; err != nil {
		// Keep the context that the function added to the error of a failed read.
		if !errors.Is(err, errConflict) && !errors.Is(err, errWait) && errors.Is(result, err) {
			return result
		}
		return err
	}
	if t.isReadSetAtomic() {
		return result
	}
	if err := t.validate(t.id); err != nil {
		return err
	}
	return result
}

// beginRun resets the state of the previous run, and holds its read set if the transaction starves.
func (t *Tx) beginRun() error {
	runtime := t.engine.runtime
	t.storeDeferredBodies()
	if err := t.ctx.Err(); err != nil {
		return err
	}
	home, err := t.waitForHome()
	if err != nil {
		return err
	}
	if t.home != nil && t.home.ClusterID != home.ClusterID {
		return NewClusterChangedError(t.home.ClusterID, home.ClusterID)
	}
	if t.home == nil && !t.options.ReadOnly {
		t.skipsCache = !home.Cache.shouldAdmit(t.id)
	}
	t.home = home
	if t.priority == 0 {
		t.priority = runtime.GetClusterTime()
	}
	hold := t.planHold()
	clear(t.entries)
	t.run = run{entries: t.entries[:0], prefetched: t.refreshed, nextValidation: firstValidationReadCount, startedAt: runtime.GetMonotonicTime()}
	if hold == nil {
		return nil
	}
	// A refused hold costs only its benefit.
	if err := t.holdReads(hold); !errors.Is(err, errConflict) {
		return err
	}
	return nil
}

// NewClusterChangedError reports that a request for one cluster met a server of another.
func NewClusterChangedError(expected, actual uint64) error {
	return fmt.Errorf("%w: the server belongs to cluster %016x, expected cluster %016x", ErrUnavailable, actual, expected)
}

func (t *Tx) finish() {
	t.releaseReservations()
	t.storeDeferredBodies()
	t.releaseMemory()
	if t.stats.CacheHits > 0 && t.stats.Attempts == 1 { // a rerun would have its bodies without the cache too
		t.home.Cache.recordHits(t.stats.CacheHits)
	}
	if t.options.Stats != nil {
		*t.options.Stats = t.stats
	}
}

// IdempotencyPrefix starts the key of each object that records an idempotency key.
const IdempotencyPrefix = keyspace.SystemPrefix + "idempotency/"

// IdempotencyRetention is how long a committed idempotency key is remembered, at least.
const IdempotencyRetention = 24 * time.Hour
