package txn

import (
	"cmp"
	"container/list"
	"context"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/workcost"
)

// journal/scheduler.md explains the constants.
const (
	// The lowest limit that any server grants applies for limitLifetime. The limit may then double.
	limitLifetime = 25 * time.Millisecond
	// Arrivals and completions are compared after admissionWindow and minWindowEventCount.
	admissionWindow     = 100 * time.Millisecond
	minWindowEventCount = 4
	// Refusals begin when arrivals have exceeded completions for overloadDuration while servers were saturated, and
	// the queue takes that long to drain. They end that long after the last one.
	overloadDuration = 700 * time.Millisecond
	// A queue this short is no overload however it grows: a pool of workers that is starting looks the same.
	toleratedQueueLength  = 256
	maxQueuedTransactions = 1 << 16
)

var errNotAdmitted = fmt.Errorf("%w: this client starts transactions faster than the cluster completes them", ErrOverloaded)

// admission runs as many transactions at once as the servers grant. The others wait in a queue, before their first
// read, where they cause no conflict. That suits a burst and a closed loop. In a lasting overload they are refused.
type admission struct {
	// Only the transactions of these two cohorts hold slots. Older ones wait for something other than capacity,
	// such as a lost shard or their own function.
	current, previous             atomic.Pointer[cohort]
	queuedCount                   atomic.Int64
	arrivalCount, completionCount atomic.Int64 // in the current window
	limit                         atomic.Int64
	// These are monotonic times.
	limitSetAt, saturatedUntil, outageUntil atomic.Int64
	breaker                                 circuitBreaker

	mutex          sync.Mutex
	queue          list.List // of chan struct{}, which receives when its transaction is admitted
	completionRate float64   // per second, smoothed
	arrivalRate    float64   // per second, in the last window without a refusal
	// excessTime rises while there are more arrivals than completions, and falls otherwise.
	excessTime                       time.Duration
	cohortStartedAt, windowStartedAt time.Duration
	queuedSince, refusedAt           time.Duration
	// Each refusal by the client extends refusingUntil, but only one by a server extends serverRefusesUntil.
	refusingUntil, serverRefusesUntil time.Duration
}

// cohort counts the slots that were taken within one overloadDuration and are still held.
type cohort struct{ atomic.Int64 }

func newAdmission(now time.Duration) *admission {
	a := &admission{cohortStartedAt: now, windowStartedAt: now}
	a.current.Store(new(cohort))
	a.previous.Store(new(cohort))
	a.setLimit(now, workcost.InitialLimit)
	return a
}

func (a *admission) setLimit(now time.Duration, limit int64) {
	a.limit.Store(limit)
	a.limitSetAt.Store(int64(now))
}

// obeyLimit takes the limit of a response.
func (a *admission) obeyLimit(now time.Duration, granted int64, isSaturated bool) {
	limit, age := a.limit.Load(), now-time.Duration(a.limitSetAt.Load())
	if granted > limit && age < limitLifetime || granted == limit && age < limitLifetime/2 {
		return
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.setLimit(now, min(granted, 2*limit)); isSaturated {
		a.saturatedUntil.Store(int64(now + overloadDuration/2))
	}
	a.endWindowIfDue(now)
	a.admitQueued()
}

// startRefusing follows a server's refusal. A queued transaction would probably get one too, but later.
func (a *admission) startRefusing(now time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.serverRefusesUntil = now + overloadDuration
	if a.limit.Load() <= workcost.MinLimit { // no lower limit can end this overload
		a.refusingUntil = a.serverRefusesUntil
	}
}

// recordOutage lets the queue grow twice as long for a while, because the capacity returns after a failover.
func (a *admission) recordOutage(now time.Duration) {
	a.outageUntil.Store(int64(now + 2*overloadDuration))
}

// admit returns a slot once a transaction may start. See Options for minQueueLength.
func (a *admission) admit(ctx context.Context, runtime Runtime, minQueueLength int) (slot *cohort, err error) {
	if err := a.checkBreaker(runtime); err != nil {
		return nil, err
	}
	if a.arrivalCount.Add(1); a.queuedCount.Load() == 0 {
		if slot = a.acquireSlot(); slot != nil {
			return slot, nil
		}
	}
	now, maxWait := runtime.GetMonotonicTime(), time.Duration(math.MaxInt64/2)
	if remaining, hasDeadline := runtime.GetRemainingTime(ctx); hasDeadline {
		maxWait = min(maxWait, remaining/8*7) // the rest is for running
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.endWindowIfDue(now); a.queue.Len() == 0 {
		a.queuedSince = now
	}
	if a.queue.Len() >= minQueueLength && a.shouldRefuse(now, maxWait) {
		a.refusedAt = now
		return nil, errNotAdmitted
	}
	return a.waitInQueue(ctx, runtime, now+maxWait)
}

// shouldRefuse decides about a transaction that finds no free slot, and can wait for maxWait.
func (a *admission) shouldRefuse(now, maxWait time.Duration) bool {
	if now < a.serverRefusesUntil && now >= a.refusingUntil {
		a.arrivalCount.Add(-1) // or a closed loop's retries would look like a lasting overload
		return true
	}
	toleratedWait := overloadDuration
	if int64(now) < a.outageUntil.Load() {
		toleratedWait *= 2
	}
	isLong := a.isQueueLongerThan(maxWait/3) ||
		a.queue.Len() > toleratedQueueLength && a.isQueueLongerThan(toleratedWait)
	if now < a.refusingUntil || a.excessTime == overloadDuration && isLong {
		if a.isSaturated(now) { // otherwise the slots are held by transactions that wait for a failover
			a.refusingUntil = now + overloadDuration
		}
		return true
	}
	isRateKnown := a.isSaturated(now) && now-a.queuedSince >= overloadDuration/2
	predictableWait := maxWait / 4 * 3
	if a.excessTime >= overloadDuration/2 { // the rate falls as an overload begins
		predictableWait = maxWait / 3
	}
	return a.queue.Len() >= maxQueuedTransactions || isRateKnown && a.isQueueLongerThan(predictableWait)
}

func (a *admission) isSaturated(now time.Duration) bool { return int64(now) < a.saturatedUntil.Load() }

func (a *admission) isQueueLongerThan(duration time.Duration) bool {
	return a.completionRate > 0 && float64(a.queue.Len()) > a.completionRate*duration.Seconds()
}

func (a *admission) countRunning() int64 { return a.current.Load().Load() + a.previous.Load().Load() }

// acquireSlot returns nil if none is free.
func (a *admission) acquireSlot() *cohort {
	for {
		slot := a.current.Load()
		count := slot.Load()
		if count+a.previous.Load().Load() >= a.limit.Load() {
			return nil
		}
		if slot.CompareAndSwap(count, count+1) {
			return slot
		}
	}
}

// waitInQueue is called with the mutex locked, and unlocks it while it sleeps. While servers are saturated, it
// gives up at latestStart, so that they do no work that would miss its deadline.
func (a *admission) waitInQueue(
	ctx context.Context, runtime Runtime, latestStart time.Duration,
) (_ *cohort, err error) {
	admitted := make(chan struct{}, 1)
	element := a.queue.PushBack(admitted)
	a.queuedCount.Add(1)
	for {
		now := runtime.GetMonotonicTime()
		a.raiseLimitIfSilent(now)
		a.endWindowIfDue(now)
		a.admitQueued()
		if slot, isAdmitted := element.Value.(*cohort); isAdmitted {
			return slot, nil // the first run notices a context that has ended
		}
		if err == nil && now >= latestStart && a.isSaturated(now) {
			err = errNotAdmitted
		}
		err = cmp.Or(err, a.checkBreaker(runtime))
		if err != nil {
			a.queue.Remove(element)
			a.queuedCount.Add(-1)
			return nil, err
		}
		pollInterval := min(admissionWindow+time.Duration(a.queue.Len())*time.Millisecond, overloadDuration)
		if now < latestStart {
			pollInterval = min(pollInterval, latestStart-now)
		}
		a.mutex.Unlock()
		err = runtime.Sleep(ctx, pollInterval, admitted)
		a.mutex.Lock()
	}
}

// raiseLimitIfSilent lets more transactions start if no response has come, because the running ones wait for a
// failover or for each other. A low limit comes from slow servers, whose responses are given more time.
func (a *admission) raiseLimitIfSilent(now time.Duration) {
	limit, timeout := a.limit.Load(), admissionWindow
	if limit < workcost.InitialLimit {
		timeout = overloadDuration
	}
	if now-time.Duration(a.limitSetAt.Load()) >= timeout && now-a.queuedSince >= admissionWindow {
		a.setLimit(now, min(limit*3/2, maxQueuedTransactions))
	}
}

// release frees slot, which may be nil.
func (a *admission) release(slot *cohort) {
	if slot == nil {
		return
	}
	if slot.Add(-1); a.queuedCount.Load() > 0 {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.admitQueued()
	}
}

// admitQueued replaces the value of each admitted element by its slot.
func (a *admission) admitQueued() {
	for a.queue.Len() > 0 {
		element, slot := a.queue.Front(), a.acquireSlot()
		if slot == nil {
			return
		}
		a.queuedCount.Add(-1)
		a.queue.Remove(element).(chan struct{}) <- struct{}{}
		element.Value = slot
	}
}

// endWindowIfDue compares the arrivals with the completions. A closed loop has as many of each.
func (a *admission) endWindowIfDue(now time.Duration) {
	if now-a.cohortStartedAt >= overloadDuration {
		a.cohortStartedAt = now
		a.previous.Store(a.current.Load())
		a.current.Store(new(cohort))
	}
	duration := now - a.windowStartedAt
	if duration < admissionWindow || a.arrivalCount.Load()+a.completionCount.Load() < minWindowEventCount {
		return
	}
	a.windowStartedAt = now
	arrivalCount, completionCount := a.arrivalCount.Swap(0), a.completionCount.Swap(0)
	change := float64(completionCount)/duration.Seconds() - a.completionRate
	a.completionRate += max(change/2, change/8) // a stall must not make the queue look endless
	if rate := float64(arrivalCount) / duration.Seconds(); now-a.refusedAt > duration {
		a.arrivalRate = rate
	} else if rate > 2*a.arrivalRate && now < a.refusingUntil && now >= a.serverRefusesUntil {
		a.refusingUntil, a.excessTime = 0, 0 // the refusals cause the arrivals, so this is a closed loop after all
		return
	}
	step := min(duration, overloadDuration/2)
	if arrivalCount <= completionCount+completionCount/16+1 {
		step = -duration
	}
	if a.excessTime = min(max(a.excessTime+step, 0), overloadDuration); !a.isSaturated(now) {
		a.excessTime = min(a.excessTime, overloadDuration/2) // the servers have stalled, or the limit is still rising
	}
}
