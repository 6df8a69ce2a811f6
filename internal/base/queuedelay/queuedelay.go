// Package queuedelay has the rule by which the queues of clients and servers refuse work.
//
// Each waiter has a maximum queue delay. It expires at that age, and an arrival is refused at once if the oldest waiter is
// older than the arrival's maximum. journal/admission.md has the measurements.
package queuedelay

import (
	"cmp"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
)

// Unlimited is the highest maximum queue delay.
const Unlimited = time.Hour

// Choose returns the maximum queue delay of a caller that has requested one, or 0 for the default of a third of timeout.
// A quarter of timeout is always left for running. A timeout of 0 is none.
func Choose(requested, timeout time.Duration) time.Duration {
	if timeout == 0 {
		return min(cmp.Or(requested, Unlimited), Unlimited)
	}
	return min(cmp.Or(requested, timeout/3), timeout/4*3, Unlimited)
}

// Limiter applies the rule to one queue. In a lasting overload, expiries alone would make every refusal take the maximum
// delay. So an expiry caps the queue at its length, until nothing has been refused for timeouts.Settling. The cap does not
// apply to callers that accept a clearly longer delay. The zero value has no cap.
type Limiter struct {
	maxLength    float64
	expiredDelay time.Duration // the highest maximum delay that has expired under this cap
	capEndsAt    time.Duration
}

// Admit reports whether an arrival with maxDelay may join a queue of length waiters, whose oldest has oldestAge.
func (l *Limiter) Admit(now, maxDelay, oldestAge time.Duration, length int) bool {
	if now < l.capEndsAt && maxDelay <= l.expiredDelay/2*3 && float64(length) >= max(l.maxLength, 1) {
		l.capEndsAt = now + timeouts.Settling
		return false
	}
	return oldestAge <= maxDelay
}

// RecordExpiry follows the expiry of a waiter with maxDelay, which leaves length others.
func (l *Limiter) RecordExpiry(now, maxDelay time.Duration, length int) {
	if now >= l.capEndsAt {
		*l = Limiter{maxLength: float64(length)}
	}
	l.maxLength, l.expiredDelay, l.capEndsAt = min(l.maxLength, float64(length)), max(l.expiredDelay, maxDelay), now+timeouts.Settling
}

// RecordStart follows a waiter that has been served after delay. It moves the cap towards the length at which waiters
// take three quarters of their maximum, so a closed loop that fits its maximum recovers from a stall.
func (l *Limiter) RecordStart(now, delay time.Duration) {
	if now < l.capEndsAt {
		l.maxLength = max(l.maxLength+1-min(float64(delay)/float64(l.expiredDelay/4*3+1), 2), 0)
	}
}
