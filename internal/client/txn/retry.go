package txn

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// backoff is an exponential schedule. Each delay is drawn between half and all of its step.
type backoff struct{ first, limit time.Duration }

var (
	lockedBackoff   = backoff{time.Millisecond, 32 * time.Millisecond}
	failoverBackoff = backoff{2 * time.Millisecond, 64 * time.Millisecond}
	// throttledBackoff replaces failoverBackoff while the retry budget is empty, and for an outcome that is in doubt.
	throttledBackoff = backoff{8 * time.Millisecond, 250 * time.Millisecond}
	// A full queue lasts for over a second, and each refusal costs its leader a pass over it.
	fullQueueBackoff = backoff{time.Second, time.Second}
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
	immediateGrantCount = 2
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
	conflictCount        int
	lockedCount          int
	failoverCount        int
	overloadCount        int
	changedSessionServer bool
	detour               string // see maxDetourCount
	detourCount          int
	forbidsDetour        bool
	redirectCount        int
	wrongEntryCount      int
	wasRefused           bool // see wire.Commit.KeepsAdvisoryLock
	forgottenShards      []uint32
	timestampOffset      time.Duration
	outage               outageState
}

// call sends a request that may be repeated, until it succeeds or fails for good.
func (t *Tx) call(request *wire.Request) (*wire.Response, error) {
	defer t.trace.setPhase(t.trace.enterPhase(phaseRead))
	runtime := t.engine.runtime
	for {
		if read := request.GetRead(); read.GetIsForUpdate() {
			read.TimeoutMs = t.getTimeoutMs()
		} else if scan := request.GetScan(); scan != nil {
			scan.TimeoutMs = t.getTimeoutMs()
		}
		if _, err := t.waitForSessionServer(); err != nil {
			return nil, err
		}
		if t.member != nil {
			t.engine.renewBatch(t.member.batch)
		}
		request.LeaderTimeoutMs = t.retries.outage.getLeaderTimeoutMs()
		var response *wire.Response
		sentAt := runtime.GetMonotonicTime()
		t.recordCallGap(sentAt)
		err := t.limitWait(func() (err error) {
			response, _, err = t.send(request, t.lock != nil)
			return err
		})
		t.lastCallTime = runtime.GetMonotonicTime() - sentAt
		t.callTime += t.lastCallTime
		t.stallTime += max(t.lastCallTime-maxStepTime, 0)
		switch t.recordResult(response, err, sentAt); {
		case errors.Is(err, ErrConnectionLost):
			err = t.backOffAfterFailover()
		case errors.Is(err, errOutageLimit) && t.retries.outage.total < outageLimit: // the time was spent on downloads
			err, t.retries.outage.isOngoing = nil, !t.engine.isDownloading()
			t.retries.failoverCount++ // the abandoned copy may still arrive
		case err != nil:
		case response.Failure == nil:
			return response, t.chargeResponse(response)
		default:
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
	defer t.trace.setPhase(t.trace.enterPhase(phaseRetry))
	retries := &t.retries
	if failure.IsConflict() {
		t.recordRefusal(failure)
	}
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
	}
	return t.handleServerFailure(failure, sentAt, t.forgetLocations)
}

// backOffAfterConflict does not wait if the queue of an advisory lock is expected to order the rerun.
func (t *Tx) backOffAfterConflict() error {
	if t.shouldLockAfterConflict() && !t.locking.wasDenied && t.locking.grantCount <= immediateGrantCount {
		return errConflict
	}
	return cmp.Or(t.backOffAfterLock(), errConflict)
}
