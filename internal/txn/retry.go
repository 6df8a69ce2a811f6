package txn

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// backoff is an exponential schedule. Each delay is drawn between half and all of its step.
type backoff struct{ first, limit time.Duration }

var (
	lockedBackoff   = backoff{time.Millisecond, 32 * time.Millisecond}
	overloadBackoff = backoff{2 * time.Millisecond, 4 * time.Millisecond}
	failoverBackoff = backoff{2 * time.Millisecond, 64 * time.Millisecond}
	// throttledBackoff replaces failoverBackoff while the retry budget is empty.
	throttledBackoff = backoff{8 * time.Millisecond, 250 * time.Millisecond}
	// A full queue lasts for over a second, and each refusal costs its leader a pass over it.
	fullQueueBackoff = backoff{time.Second, time.Second}
	resolveBackoff   = backoff{4 * time.Millisecond, 500 * time.Millisecond}
	waitBackoff      = backoff{20 * time.Millisecond, time.Second}
)

func (b backoff) drawDelay(random uint64, retryCount int) time.Duration {
	step := min(b.first<<min(retryCount, 20), b.limit)
	return step/2 + time.Duration(random%uint64(step/2+1))
}

func (e *Engine) backOff(ctx context.Context, schedule backoff, retryCount int) error {
	return e.runtime.Sleep(ctx, schedule.drawDelay(e.runtime.DrawRandom(), retryCount), nil)
}

const (
	// A client may retry budgetBurst times, and once more for each successesPerRetry transactions
	// that succeed, so retries add at most 10% to an overload.
	budgetBurst       = 100
	successesPerRetry = 10

	maxOverloadRetries = 2
	// immediateRerunCount is how many stale reads a transaction reruns without a backoff.
	immediateRerunCount = 6
	firstAttemptLead    = 250 * time.Millisecond
)

// retryBudget limits the retries that a client adds to a failing cluster. The zero value is full.
type retryBudget struct{ debt atomic.Int32 }

func (b *retryBudget) deposit() {
	if b.debt.Load() > 0 {
		b.debt.Add(-1)
	}
}

func (b *retryBudget) withdraw() bool {
	if b.debt.Load() >= budgetBurst*successesPerRetry {
		return false
	}
	b.debt.Add(successesPerRetry)
	return true
}

// retryState counts the failures of a transaction, by cause.
type retryState struct {
	conflictCount int
	lockedCount   int
	holdCount     int
	failoverCount int
	overloadCount int
	changedHome   bool
	attemptLead   time.Duration
	outage        outageState
}

// call sends a request that may be repeated, until it succeeds or fails for good.
func (t *Tx) call(request *wire.Request) (*wire.Response, error) { return t.callVia(request, false) }

// callVia is call that uses the run's direct route if isDirect.
func (t *Tx) callVia(request *wire.Request, isDirect bool) (*wire.Response, error) {
	runtime := t.engine.runtime
	for {
		if deadline, hasDeadline := t.ctx.Deadline(); hasDeadline && request.Read.GetMode() == wire.ReadMode_READ_MODE_RESERVE {
			// The package's only use of a real clock. Simulated contexts have no deadline.
			request.Read.TimeoutMs = uint32(min(max(time.Until(deadline), time.Millisecond), time.Hour).Milliseconds())
		}
		if _, err := t.waitForHome(); err != nil {
			return nil, err
		}
		var response *wire.Response
		sentAt := runtime.GetMonotonicTime()
		err := t.limitWait(func() (err error) {
			response, _, err = t.send(request, isDirect)
			return err
		})
		switch t.recordResult(response, err, sentAt); {
		case errors.Is(err, ErrConnectionLost):
			err = t.backOffAfterFailover()
		case err != nil:
		case response.Failure == nil:
			return response, nil
		default:
			if response.Failure.IsQueueFull { // other keys may have been granted, and must not be held during the wait
				t.reservedKeys = append(t.reservedKeys, request.Read.GetKeys()...)
				t.releaseReservations()
			}
			err = t.handleFailure(response.Failure, sentAt)
		}
		if err != nil {
			return nil, err
		}
	}
}

// handleFailure returns nil, after any backoff, if the request should be sent again, and
// errConflict if the function must be rerun first.
func (t *Tx) handleFailure(failure *wire.Failure, sentAt time.Duration) error {
	engine, retries := t.engine, &t.retries
	switch failure.Code {
	case wire.Code_CODE_STALE:
		t.refreshed.addAll(failure.Items)
		if retries.conflictCount++; retries.conflictCount <= immediateRerunCount {
			return errConflict
		}
		return t.backOffAfterConflict()
	case wire.Code_CODE_LOCKED:
		retries.conflictCount++
		return t.backOffAfterConflict()
	case wire.Code_CODE_RETRY, wire.Code_CODE_NOT_LEADER:
		return t.backOffAfterFailover()
	case wire.Code_CODE_ATTEMPT_TIME:
		retries.attemptLead = min(max(2*retries.attemptLead, firstAttemptLead), wire.MaxAttemptLead/2)
		return t.backOffAfterFailover()
	case wire.Code_CODE_OVERLOADED:
		if failure.IsQueueFull && !engine.admission.isRefusing.Load() {
			return engine.backOff(t.ctx, fullQueueBackoff, 0)
		}
		if retries.overloadCount++; retries.overloadCount <= maxOverloadRetries && !failure.IsSaturated && !engine.admission.isRefusing.Load() && engine.budget.withdraw() {
			return engine.backOff(t.ctx, overloadBackoff, retries.overloadCount-1)
		}
	case wire.Code_CODE_UNAVAILABLE:
		// The home server may be the one that is cut off.
		if !retries.changedHome {
			_ = t.limitWait(func() error { // at the limit, failure is the better explanation
				retries.changedHome = engine.runtime.ChangeHome(t.ctx, sentAt)
				return nil
			})
			if retries.changedHome {
				return nil
			}
		}
	}
	return ConvertFailure(failure)
}

func (t *Tx) backOffAfterConflict() error {
	t.retries.lockedCount++
	if err := t.engine.backOff(t.ctx, lockedBackoff, t.retries.lockedCount-1); err != nil {
		return err
	}
	return errConflict
}

func (t *Tx) backOffAfterFailover() error {
	schedule := failoverBackoff
	if !t.engine.budget.withdraw() {
		schedule = throttledBackoff
	}
	t.retries.failoverCount++
	return t.limitWait(func() error { return t.engine.backOff(t.ctx, schedule, t.retries.failoverCount-1) })
}
