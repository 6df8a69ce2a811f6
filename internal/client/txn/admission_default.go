package txn

import (
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/queuedelay"
	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
)

// This file has the refusals of transactions without Options.MaxQueueDelay. journal/slow-first-refusals.md explains the
// constants.
//
// A burst and an overload begin alike, so the queue first takes all that it can serve in time. Once it has refused the
// excess for timeouts.Settling, the load is no burst, and a long queue only delays the transactions that it admits.
const (
	// A lasting overload's waits are limited to the timeout divided by lastingDelayDivisor.
	lastingDelayDivisor = 12
	// After shortQueueDuration the queue may grow again, because a refused pool of workers looks like an overload too.
	shortQueueDuration = 10 * time.Second
)

// lastingOverload caps a queue while its refusals continue. The zero value has seen none. Callers with clearly
// different timeouts do not affect each other: a wait that is too long for one is normal for the other.
type lastingOverload struct {
	timeout                       time.Duration // of the first refusal
	firstRefusalAt, lastRefusalAt time.Duration
	limiter                       queuedelay.Limiter
	limiterEndsAt                 time.Duration
}

// isRefusing reports whether arrivals with about timeout or more have just been refused.
func (o *lastingOverload) isRefusing(now, timeout time.Duration) bool {
	return now-o.lastRefusalAt <= timeouts.Settling && timeout <= o.timeout/2*3
}

// extend counts a refusal, unless its timeout is clearly shorter than that of o.
func (o *lastingOverload) extend(now, timeout time.Duration) (isCounted bool) {
	if isCounted = timeout >= o.timeout/2; isCounted {
		o.lastRefusalAt = now
	}
	return isCounted
}

// admit reports whether an arrival with timeout may join a queue of length waiters, whose oldest has oldestAge.
func (o *lastingOverload) admit(now, timeout, oldestAge time.Duration, length int) bool {
	if now >= o.limiterEndsAt || !o.isRefusing(now, timeout) || o.limiter.Admit(now, timeout/lastingDelayDivisor, oldestAge, length) {
		return true
	}
	o.extend(now, timeout)
	return false
}

// recordRefusal follows an arrival with timeout that a queue with startInterval could not have served in time.
func (o *lastingOverload) recordRefusal(now, timeout, startInterval time.Duration) {
	if !o.isRefusing(now, timeout) {
		o.timeout, o.firstRefusalAt, o.limiterEndsAt = timeout, now, 0
	}
	if o.extend(now, timeout) && now-o.firstRefusalAt >= timeouts.Settling && now >= o.limiterEndsAt {
		maxDelay := timeout / lastingDelayDivisor
		o.limiter, o.limiterEndsAt = queuedelay.Limiter{}, now+shortQueueDuration
		o.limiter.RecordExpiry(now, maxDelay, int(maxDelay/startInterval))
	}
}

// measureStartIntervalLocked returns the mean time between two starts during the wait of the oldest waiter. It returns 0
// until that is too long, for timeout, to be only a stall or a change of the limit.
func (a *admission) measureStartIntervalLocked(now, timeout time.Duration) time.Duration {
	if a.queue.Len() == 0 {
		return 0
	}
	oldest := a.queue.Front().Value.(*admissionWaiter)
	if age, startCount := now-oldest.arrivedAt, a.startCount-oldest.earlierStartCount; age > timeout/4 && startCount > 0 {
		return age / time.Duration(startCount)
	}
	return 0
}

// admitByDefaultLocked reports whether an arrival with timeout may join the queue.
func (a *admission) admitByDefaultLocked(now, timeout, oldestAge time.Duration) bool {
	if startInterval := a.measureStartIntervalLocked(now, timeout); startInterval*time.Duration(a.queue.Len()) > timeout/2 {
		a.overload.recordRefusal(now, timeout, startInterval)
		return false
	}
	return a.overload.admit(now, timeout, oldestAge, a.queue.Len())
}

// refuseLateWaitersLocked refuses the newest waiters that would expire at 7/8 of the measured rate. They have joined before
// it was known. Only a refused arrival ends a few, so a burst that has ended keeps its chance of a higher rate.
func (a *admission) refuseLateWaitersLocked(now time.Duration) {
	const waitersPerArrival = 4
	for range min(waitersPerArrival, a.queue.Len()) {
		newest := a.queue.Back().Value.(*admissionWaiter)
		expectedWait := a.measureStartIntervalLocked(now, newest.defaultTimeout) * time.Duration(a.queue.Len())
		if newest.defaultTimeout <= 0 || expectedWait <= max(newest.expiresAt-now, 0)/8*7 {
			return
		}
		a.failWaiterLocked(a.queue.Back(), errNotAdmitted)
	}
}
