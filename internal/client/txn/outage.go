package txn

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

const (
	// outageLimit bounds the sum of a transaction's waits for a connection, another session server or a
	// shard's leader. Each ends after timeouts.Outage, but successive failures would add them up.
	outageLimit = 2 * timeouts.Outage
	// A shorter wait for a connection has found an open connection.
	minReconnectionTime = time.Millisecond
	// MaxDownloadGap is the longest time between two batches of one download.
	MaxDownloadGap = timeouts.Stall
)

var errOutageLimit = fmt.Errorf("%w: the transaction has waited %v for servers or leaders", ErrUnavailable, outageLimit)

// outageState is the time that a transaction has lost to unavailability.
type outageState struct {
	isOngoing    bool // no request has been served since the last failure
	total        time.Duration
	countedUntil time.Duration
}

// recordOutage counts the time from start until now, unless it has been counted. Downloads do not count,
// because the response may have waited behind them.
func (r *requester) recordOutage(start time.Duration) {
	outage, now := &r.retries.outage, r.engine.runtime.GetMonotonicTime()
	start = max(start, outage.countedUntil)
	outage.total += max(now-start-r.engine.measureDownloadTime(start), 0)
	outage.isOngoing, outage.countedUntil = true, now
}

func (e *Engine) measureDownloadTime(start time.Duration) time.Duration {
	if downloads, isKnown := e.clientTimes.Runtime.(DownloadClock); isKnown {
		return downloads.MeasureDownloadTime(start)
	}
	return 0
}

// isDownloading reports whether a response that is sent now would wait behind others.
func (e *Engine) isDownloading() bool {
	return e.measureDownloadTime(e.runtime.GetMonotonicTime()-MaxDownloadGap) > 0
}

// recordPendingTime is recordOutage for a wait that an answer has ended, such as that for a commit's outcome, which has no
// limit. The answer ends the outage: the many transactions that go on may make the next request slow. They keep
// timeouts.Settling of outageLimit.
func (r *requester) recordPendingTime(start time.Duration) {
	limit := max(r.retries.outage.total, outageLimit-timeouts.Settling)
	r.recordOutage(start)
	r.retries.outage.total, r.retries.outage.isOngoing = min(r.retries.outage.total, limit), false
}

// getLeaderTimeoutMs returns the rest of outageLimit, or 0 if none has been used. Between outages only the server applies
// it, because the client cannot tell a wait for a leader from one in a queue.
func (o *outageState) getLeaderTimeoutMs() uint32 {
	if o.total == 0 {
		return 0
	}
	return uint32(max(outageLimit-o.total, time.Millisecond).Milliseconds())
}

// limitWait calls wait, which must be safe to abandon. During an outage, r.ctx ends at outageLimit.
func (r *requester) limitWait(wait func() error) error {
	outage, runtime, parent := &r.retries.outage, r.engine.runtime, r.ctx
	if !outage.isOngoing {
		return wait()
	}
	if outage.total >= outageLimit {
		return errOutageLimit
	}
	start := runtime.GetMonotonicTime()
	limited, cancel := runtime.WithTimeout(parent, outageLimit-outage.total)
	r.ctx = limited
	err := wait()
	cancel()
	r.ctx = parent
	if r.recordOutage(start); errors.Is(err, context.DeadlineExceeded) && parent.Err() == nil {
		return errOutageLimit
	}
	return err
}

// waitForSessionServer is Runtime.GetSessionServer within outageLimit.
func (r *requester) waitForSessionServer() (sessionServer *SessionServer, err error) {
	runtime := r.engine.runtime
	start := runtime.GetMonotonicTime()
	err = r.limitWait(func() (err error) {
		if sessionServer, err = runtime.GetSessionServer(r.ctx); errors.Is(err, ErrUnavailable) {
			r.engine.admission.failWaiters(runtime.GetMonotonicTime(), err)
		}
		return err
	})
	elapsed := runtime.GetMonotonicTime() - start
	if elapsed >= minReconnectionTime {
		r.trace.reassignToRetry(elapsed)
	}
	if elapsed >= timeouts.Stall {
		r.recordOutage(start)
	}
	return sessionServer, err
}

// isOutage reports whether a call has failed because of a server or a shard.
func isOutage(response *wire.Response, err error) bool {
	code := response.GetFailure().GetCode()
	return errors.Is(err, ErrConnectionLost) || code == wire.Code_CODE_UNAVAILABLE || code == wire.Code_CODE_NOT_LEADER ||
		response.GetFailure().GetLacksLeader()
}

// recordResult starts or ends an outage, by the result of a request that was sent at sentAt.
func (r *requester) recordResult(response *wire.Response, err error, sentAt time.Duration) {
	switch {
	case isOutage(response, err):
		r.recordOutage(sentAt)
	case response.GetLeaderWaitMs() != 0:
		r.recordPendingTime(max(r.engine.runtime.GetMonotonicTime()-time.Duration(response.LeaderWaitMs)*time.Millisecond, sentAt))
	case err == nil:
		r.retries.outage.isOngoing = false
	}
}
