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
)

var errOutageLimit = fmt.Errorf("%w: the transaction has waited %v for servers or leaders", ErrUnavailable, outageLimit)

// outageState is the time that a transaction has lost to unavailability.
type outageState struct {
	isOngoing    bool // no request has been served since the last failure
	total        time.Duration
	countedUntil time.Duration
}

// recordOutage counts the time from start until now, unless it has been counted. The time until the end of a download
// does not count, because the response may have waited behind that.
func (t *Tx) recordOutage(start time.Duration) {
	outage, now := &t.retries.outage, t.engine.runtime.GetMonotonicTime()
	if downloads, isKnown := t.engine.clientTimes.Runtime.(DownloadClock); isKnown {
		start = max(start, min(downloads.GetLastDownloadTime(), now))
	}
	outage.total += now - max(start, outage.countedUntil)
	outage.isOngoing, outage.countedUntil = true, now
	t.engine.admission.recordOutage(now)
}

// recordPendingTime is recordOutage for the wait for a commit's outcome, which has no limit. The outcome
// ends the outage: the reruns of many such commits may make the next request slow. They keep timeouts.Settling of
// outageLimit.
func (t *Tx) recordPendingTime(start time.Duration) {
	limit := max(t.retries.outage.total, outageLimit-timeouts.Settling)
	t.recordOutage(start)
	t.retries.outage.total, t.retries.outage.isOngoing = min(t.retries.outage.total, limit), false
}

// limitWait calls wait, which must be safe to abandon. During an outage, t.ctx ends at outageLimit.
func (t *Tx) limitWait(wait func() error) error {
	outage, runtime, parent := &t.retries.outage, t.engine.runtime, t.ctx
	if !outage.isOngoing {
		return wait()
	}
	if outage.total >= outageLimit {
		return errOutageLimit
	}
	start := runtime.GetMonotonicTime()
	limited, cancel := runtime.WithTimeout(parent, outageLimit-outage.total)
	t.ctx = limited
	err := wait()
	cancel()
	t.ctx = parent
	if t.recordOutage(start); errors.Is(err, context.DeadlineExceeded) && parent.Err() == nil {
		return errOutageLimit
	}
	return err
}

// waitForSessionServer is Runtime.GetSessionServer within outageLimit.
func (t *Tx) waitForSessionServer() (sessionServer *SessionServer, err error) {
	runtime := t.engine.runtime
	start := runtime.GetMonotonicTime()
	err = t.limitWait(func() (err error) {
		if sessionServer, err = runtime.GetSessionServer(t.ctx); errors.Is(err, ErrUnavailable) {
			t.engine.admission.breaker.open(runtime.GetMonotonicTime(), err)
		}
		return err
	})
	elapsed := runtime.GetMonotonicTime() - start
	if elapsed >= minReconnectionTime {
		t.trace.reassignToRetry(elapsed)
	}
	if elapsed >= timeouts.Stall {
		t.recordOutage(start)
	}
	return sessionServer, err
}

// isOutage reports whether a call has failed because of a server or a shard.
func isOutage(response *wire.Response, err error) bool {
	code := response.GetFailure().GetCode()
	return errors.Is(err, ErrConnectionLost) || code == wire.Code_CODE_UNAVAILABLE || code == wire.Code_CODE_NOT_LEADER
}

// recordResult starts or ends an outage, by the result of a request that was sent at sentAt.
func (t *Tx) recordResult(response *wire.Response, err error, sentAt time.Duration) {
	switch {
	case isOutage(response, err):
		t.recordOutage(sentAt)
	case err == nil:
		t.retries.outage.isOngoing = false
	}
}
