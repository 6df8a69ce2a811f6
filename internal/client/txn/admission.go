package txn

import (
	"container/list"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/queuedelay"
	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
	"github.com/dalmoor-freight/qgraph/internal/base/workcost"
)

// journal/admission.md explains the constants.
const (
	// The lowest limit that is granted applies for limitLifetime. The limit may then double.
	limitLifetime = 25 * time.Millisecond
	// firstLimit applies until the first grant. Many clients may start at once, each with a backlog.
	firstLimit = 16
	// The limit rises if no server has granted one for silenceTimeout.
	silenceTimeout = 2 * timeouts.Poll
	// For recoveryDuration after a saturation, the silence of slow servers raises it only to workcost.InitialLimit, and the
	// duration of a lease depends on the responses.
	recoveryDuration      = 2 * timeouts.Backstop
	maxQueuedTransactions = 1 << 16
	// Past a burst of refusalBurstCount, refusals return refusalInterval apart. Workers that retry at once would otherwise
	// spend every core on them.
	refusalInterval   = 10 * time.Microsecond
	refusalBurstCount = 64
)

var errNotAdmitted = fmt.Errorf("%w: the servers are saturated, and the transaction cannot start within its maximum queue delay", ErrOverloaded)

// admission runs as many transactions at once as the servers grant. The others wait in a queue, before their first
// read, where they cause no conflict. Package queuedelay limits that wait.
type admission struct {
	limit, limitSetAt atomic.Int64 // written under mutex
	// outage is read without the mutex, for which thousands of retrying workers would queue.
	outage atomic.Pointer[totalOutage]

	mutex          sync.Mutex
	slots          slotLeases
	queue          list.List // of *admissionWaiter
	limiter        queuedelay.Limiter
	overload       lastingOverload
	saturatedUntil time.Duration
	limitRaisedAt  time.Duration // by a grant
	startCount     int           // of the waiters
	nextRefusalAt  time.Duration
}

type totalOutage struct {
	err       error
	expiresAt time.Duration
}

type admissionWaiter struct {
	arrivedAt, expiresAt time.Duration
	defaultTimeout       time.Duration // 0 with a MaxQueueDelay, or without a deadline
	earlierStartCount    int           // the admission's startCount at arrivedAt
	wake                 chan struct{}
	// One of these is set when it leaves the queue.
	slot slotID
	err  error
}

func newAdmission(now time.Duration) *admission {
	a := new(admission)
	a.setLimitLocked(now-limitLifetime, firstLimit)
	return a
}

func (a *admission) setLimitLocked(now time.Duration, limit int64) {
	a.limit.Store(limit)
	a.limitSetAt.Store(int64(now))
}

// obeyLimit takes the limit of a response. Slow servers see the effect of a higher limit late, and the transactions that it
// has started cannot be recalled. So the limit doubles at most once per latency.
func (a *admission) obeyLimit(now time.Duration, granted int64, isSaturated bool) {
	limit, age := a.limit.Load(), now-time.Duration(a.limitSetAt.Load())
	if granted > limit && age < limitLifetime || granted == limit && age < limitLifetime/2 {
		return
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if granted > limit && now < a.limitRaisedAt+a.getOverloadLatencyLocked(now) {
		granted = limit
	} else if granted > limit {
		a.limitRaisedAt = now
	}
	if a.setLimitLocked(now, min(granted, 2*limit)); isSaturated {
		a.saturatedUntil = now + timeouts.Settling
	}
	a.admitQueuedLocked(now)
}

// recordServerRefusal follows a request with maxDelay that a server's queue has refused. A transaction that waits here
// first would get the same refusal, but later.
func (a *admission) recordServerRefusal(now, maxDelay time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.saturatedUntil = now + timeouts.Settling
	a.limiter.RecordExpiry(now, maxDelay, 0)
}

// failWaiters follows a transaction that has failed with err because no shard is reachable. Each waiter would get err too,
// and so would the excess that arrives within timeouts.Stall.
func (a *admission) failWaiters(now time.Duration, err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.outage.Store(&totalOutage{err, now + timeouts.Stall})
	for a.queue.Len() > 0 {
		a.failWaiterLocked(a.queue.Front(), err)
	}
}

func (a *admission) failWaiterLocked(element *list.Element, err error) {
	waiter := a.queue.Remove(element).(*admissionWaiter)
	waiter.err = err
	signalWake(waiter.wake)
}

// tryAdmit returns a slot, or 0 if the transaction would have to wait.
func (a *admission) tryAdmit(now time.Duration) slotID {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.admitQueuedLocked(now); a.slots.count.Load() >= a.limit.Load() {
		return 0
	}
	return a.slots.acquire(now)
}

// admit returns a slot once a transaction may start. requestedDelay is Options.MaxQueueDelay. By default, a transaction
// that has joined the queue stays for as long as it can commit in time, so a burst that fits its timeout is served.
func (a *admission) admit(ctx context.Context, runtime Runtime, requestedDelay time.Duration) (slotID, error) {
	now := runtime.GetMonotonicTime()
	if outage := a.outage.Load(); outage != nil && now < outage.expiresAt && a.slots.count.Load() >= min(a.limit.Load(), workcost.InitialLimit) {
		return 0, outage.err
	}
	if slot := a.tryAdmit(now); slot != 0 {
		return slot, nil
	}
	var defaultTimeout time.Duration
	if requestedDelay <= 0 {
		if remaining, hasDeadline := runtime.GetRemainingTime(ctx); hasDeadline {
			defaultTimeout = remaining
		}
		requestedDelay = queuedelay.Unlimited
	}
	maxDelay := chooseMaxQueueDelay(ctx, runtime, requestedDelay)
	a.mutex.Lock()
	if a.queue.Len() < maxQueuedTransactions && (a.isBlockedLocked(now, maxDelay) || a.mayJoinQueueLocked(now, maxDelay, defaultTimeout)) {
		defer a.mutex.Unlock()
		return a.waitInQueueLocked(ctx, runtime, now, maxDelay, defaultTimeout)
	}
	a.refuseLateWaitersLocked(now)
	a.nextRefusalAt = min(max(a.nextRefusalAt, now-refusalBurstCount*refusalInterval)+refusalInterval, now+min(maxDelay, timeouts.Stall))
	pause := a.nextRefusalAt - now
	if a.mutex.Unlock(); pause > 0 {
		_ = runtime.Sleep(ctx, pause, nil) // the refusal is the better explanation
	}
	return 0, errNotAdmitted
}

func (a *admission) mayJoinQueueLocked(now, maxDelay, defaultTimeout time.Duration) bool {
	oldestAge := time.Duration(0)
	if oldest := a.queue.Front(); oldest != nil {
		oldestAge = now - oldest.Value.(*admissionWaiter).arrivedAt
	}
	return (defaultTimeout <= 0 || a.admitByDefaultLocked(now, defaultTimeout, oldestAge)) && a.limiter.Admit(now, maxDelay, oldestAge, a.queue.Len())
}

// isBlockedLocked reports whether the slots are held by transactions that wait for something other than capacity. A waiter
// with maxDelay then starts at that age, instead of expiring. Servers take up to saturationDelay to report saturation.
func (a *admission) isBlockedLocked(now, maxDelay time.Duration) bool {
	const saturationDelay = 2 * timeouts.Stall
	return now >= a.saturatedUntil && (maxDelay >= saturationDelay || a.slots.getOldestAge(now) >= maxDelay)
}

func chooseMaxQueueDelay(ctx context.Context, runtime Runtime, requested time.Duration) time.Duration {
	var timeout time.Duration
	if remaining, hasDeadline := runtime.GetRemainingTime(ctx); hasDeadline {
		timeout = max(remaining, time.Millisecond)
	}
	return queuedelay.Choose(max(requested, 0), timeout)
}

// waitInQueueLocked unlocks the mutex while it sleeps.
func (a *admission) waitInQueueLocked(ctx context.Context, runtime Runtime, now, maxDelay, defaultTimeout time.Duration) (_ slotID, err error) {
	waiter := &admissionWaiter{
		arrivedAt: now, expiresAt: now + maxDelay, defaultTimeout: defaultTimeout,
		earlierStartCount: a.startCount, wake: make(chan struct{}, 1),
	}
	element := a.queue.PushBack(waiter)
	defer a.queue.Remove(element)
	for {
		a.raiseLimitIfSilentLocked(now)
		a.admitQueuedLocked(now)
		remaining := waiter.expiresAt - now
		switch {
		case waiter.slot != 0 || waiter.err != nil:
			return waiter.slot, waiter.err // the first run notices a context that has ended
		case err != nil:
			return 0, err
		case remaining <= 0 && a.isBlockedLocked(now, maxDelay):
			return a.slots.acquire(now), nil
		case remaining <= 0:
			a.limiter.RecordExpiry(now, maxDelay, a.queue.Len()-1)
			return 0, errNotAdmitted
		}
		pollInterval := min(silenceTimeout+time.Duration(a.queue.Len())*time.Millisecond, timeouts.Settling, remaining)
		a.mutex.Unlock()
		err = runtime.Sleep(ctx, pollInterval, waiter.wake)
		a.mutex.Lock()
		now = runtime.GetMonotonicTime()
	}
}

// raiseLimitIfSilentLocked lets more transactions start if no response has come, because the running ones wait for a
// failover or for each other. Saturated servers may just be slow, and the backlog of an overload would keep them silent.
// They are not slow if they were prompt until the silence, or if most of the running transactions have no request.
func (a *admission) raiseLimitIfSilentLocked(now time.Duration) {
	oldest := a.queue.Front()
	if oldest == nil || now < a.saturatedUntil {
		return
	}
	if now-max(time.Duration(a.limitSetAt.Load()), oldest.Value.(*admissionWaiter).arrivedAt) >= silenceTimeout {
		limit, maxLimit := a.limit.Load(), int64(maxQueuedTransactions)
		if a.wasRecentlySaturatedLocked(now) && !a.slots.wasServedPromptly() && 2*a.slots.requestCount.Load() >= a.slots.count.Load() {
			maxLimit = max(limit, workcost.InitialLimit)
		}
		a.setLimitLocked(now, min(limit*3/2, maxLimit))
	}
}

func (a *admission) wasRecentlySaturatedLocked(now time.Duration) bool {
	return a.saturatedUntil != 0 && now < a.saturatedUntil+recoveryDuration
}

// getOverloadLatencyLocked returns the mean latency if it is above what recently saturated servers aim for, and otherwise 0.
func (a *admission) getOverloadLatencyLocked(now time.Duration) time.Duration {
	if latency := time.Duration(a.slots.meanLatency.Load()); latency > timeouts.Stall && a.wasRecentlySaturatedLocked(now) {
		return latency
	}
	return 0
}

func (a *admission) admitQueuedLocked(now time.Duration) {
	overloadLatency := a.getOverloadLatencyLocked(now)
	if a.queue.Len() > 0 && overloadLatency == 0 && a.wasRecentlySaturatedLocked(now) { // without a saturation, silence raises the limit
		a.slots.expireOvertaken(now)
	}
	a.slots.expire(now, overloadLatency)
	for a.queue.Len() > 0 && a.slots.count.Load() < a.limit.Load() {
		waiter := a.queue.Remove(a.queue.Front()).(*admissionWaiter)
		a.startCount++
		a.limiter.RecordStart(now, now-waiter.arrivedAt)
		a.overload.limiter.RecordStart(now, now-waiter.arrivedAt)
		waiter.slot = a.slots.acquire(now)
		signalWake(waiter.wake)
	}
}

// resume returns a slot without waiting.
func (a *admission) resume(now time.Duration) slotID {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.slots.acquire(now)
}

// release frees slot, which may be 0.
func (a *admission) release(runtime Runtime, slot slotID) {
	if slot == 0 {
		return
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.slots.release(slot); a.queue.Len() > 0 {
		a.admitQueuedLocked(runtime.GetMonotonicTime())
	}
}
