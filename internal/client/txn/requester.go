package txn

import (
	"cmp"
	"context"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// requester is what a transaction, a function call and a watch's load have in common: the waits for a server, and the
// reaction to a server's failure. It knows no keys.
type requester struct {
	engine        *Engine
	ctx           context.Context
	sessionServer *SessionServer // of the current run or attempt; nil before the first
	retries       retryState
	trace         trace
}

// updateSessionServer waits for a connection, which must lead to the same cluster as the previous one.
func (r *requester) updateSessionServer() error {
	if err := r.ctx.Err(); err != nil {
		return err
	}
	sessionServer, err := r.waitForSessionServer()
	if err != nil {
		return err
	}
	if r.sessionServer != nil && r.sessionServer.ClusterID != sessionServer.ClusterID {
		return NewClusterChangedError(r.sessionServer.ClusterID, sessionServer.ClusterID)
	}
	r.sessionServer = sessionServer
	return nil
}

// handleServerFailure takes a failure other than a conflict. It returns nil, after any backoff, if the request should be
// sent again. It returns errConflict if forgetLocations reports that a hint has led to the unavailable shard.
func (r *requester) handleServerFailure(failure *wire.Failure, sentAt time.Duration, forgetLocations func(shard uint32) bool) error {
	retries := &r.retries
	switch failure.Code {
	case wire.Code_CODE_RETRY, wire.Code_CODE_NOT_LEADER:
		return r.backOffAfterFailover()
	case wire.Code_CODE_ATTEMPT_TIME:
		retries.timestampOffset = min(max(2*retries.timestampOffset, timeouts.Stall), wire.MaxTimestampOffset/2)
		return r.backOffAfterFailover()
	case wire.Code_CODE_OVERLOADED:
		if retries.overloadCount++; retries.overloadCount <= maxOverloadRetries && !failure.IsSaturated && r.engine.budget.withdraw() {
			return r.engine.backOff(r.ctx, failoverBackoff, retries.overloadCount-1)
		}
	case wire.Code_CODE_UNAVAILABLE:
		return r.handleUnavailable(failure, sentAt, forgetLocations)
	}
	return ConvertFailure(failure)
}

// backOffAfterLock waits for another transaction to release an object.
func (r *requester) backOffAfterLock() error {
	r.retries.lockedCount++
	return r.engine.backOff(r.ctx, lockedBackoff, r.retries.lockedCount-1)
}

// getTimeoutMs returns the milliseconds until the transaction's deadline, or 0 if it has none.
func (r *requester) getTimeoutMs() uint32 {
	remaining, hasDeadline := r.engine.runtime.GetRemainingTime(r.ctx)
	if !hasDeadline {
		return 0
	}
	return uint32(min(max(remaining, time.Millisecond), time.Hour).Milliseconds())
}

func (r *requester) backOffAfterFailover() error {
	defer r.trace.setPhase(r.trace.enterPhase(phaseRetry))
	schedule := failoverBackoff
	if !r.engine.budget.withdraw() {
		schedule = throttledBackoff
	}
	r.retries.failoverCount++
	return r.limitWait(func() error { return r.engine.backOff(r.ctx, schedule, r.retries.failoverCount-1) })
}

// resolveAttempt learns the outcome of an attempt whose response was lost or in doubt.
func (r *requester) resolveAttempt(attempt Attempt, sentAt time.Duration) error {
	_, err := r.waitForOutcome(attempt, sentAt)
	return err
}

// waitForOutcome is resolveAttempt, and also returns the response that reports a commit.
func (r *requester) waitForOutcome(attempt Attempt, sentAt time.Duration) (response *wire.Response, err error) {
	if err = r.ctx.Err(); err == nil {
		response, err = r.engine.fetchOutcome(r.ctx, attempt)
	}
	switch {
	case err != nil:
		return nil, &PendingError{Attempt: attempt, Cause: err}
	case response.Committed:
		return response, nil
	}
	r.recordPendingTime(sentAt)
	return nil, cmp.Or(r.backOffAfterFailover(), errConflict)
}
