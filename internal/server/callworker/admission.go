package callworker

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/fifo"
	"github.com/dalmoor-freight/qgraph/internal/base/queuedelay"
	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

const (
	// A call that joins a queue of maxSlotsPerQueue gives up its slot, so that a hot object cannot use up all of them.
	// Shorter queues keep their slots: in an overload every queue would otherwise grow, and each call run several times.
	maxSlotsPerQueue = 8
	// No run starts in the last 1/commitTimeDivisor of a call's timeout, because its client might not learn the outcome.
	commitTimeDivisor = 3
)

// notAdmitted is built once, because an overloaded server refuses more calls than it runs.
var notAdmitted = &wire.Failure{
	Code: wire.Code_CODE_OVERLOADED, IsSaturated: true, Message: "the server receives more calls than the cluster completes",
}

// admission runs as many calls at once as its concurrencyLimit allows. The others wait in a queue, under the rule of package
// queuedelay. The grants to clients do not apply: all calls would share one, and bear the reduction that others cause.
type admission struct {
	worker *Worker

	mutex     sync.Mutex
	limit     concurrencyLimit
	slots     slotCounts
	waiters   []admissionWaiter
	limiter   queuedelay.Limiter
	progress  queueProgress
	hasTicker bool
}

type admissionWaiter struct {
	call                *call
	arrivedAt, maxDelay time.Duration
	progress            queueProgress // of the admission, at arrivedAt
}

// queueProgress measures the rate at which waiters start.
type queueProgress struct {
	startCount int
	// servingTime sums the intervals between the starts, without stalls.
	servingTime, lastStartAt time.Duration
}

// admitCall adds c to its queue, now or once the server has capacity, or refuses it.
func (a *admission) admitCall(c *call, now time.Duration) {
	c.slot.admission = a
	a.mutex.Lock()
	switch {
	case len(a.waiters) == 0 && a.hasFreeSlotLocked(now):
		a.startCallLocked(c, now)
		a.mutex.Unlock()
		a.worker.queues[c.request.Shard].addCall(c)
	case a.enqueueLocked(c, now):
		a.mutex.Unlock()
	default:
		a.mutex.Unlock()
		c.reply(&wire.Response{Failure: notAdmitted})
	}
}

func (a *admission) hasFreeSlotLocked(now time.Duration) bool {
	heldCount := a.slots.countHeld(now)
	return heldCount < int(a.limit.count) && a.limit.hasCommitMemory(heldCount+1)
}

// recordCommit takes a commit that is about to be sent. A batch writes an object once, however many of its calls have changed it.
func (a *admission) recordCommit(commit *wire.Commit) {
	callCount, writtenBytes := 0, 0
	for _, part := range commit.Parts {
		callCount += len(part.Calls)
		for _, write := range part.Writes {
			writtenBytes += len(write.Key) + len(write.Content)
		}
	}
	a.recordWrites(callCount, writtenBytes)
}

// recordWrites takes the sum of the writtenBytes of callCount calls.
func (a *admission) recordWrites(callCount, writtenBytes int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.limit.recordWrites(callCount, writtenBytes, a.worker.replicas.GetCallLoad())
}

func (a *admission) startCallLocked(c *call, now time.Duration) {
	c.slot.startedAt, c.slot.period = now, a.slots.acquire(now)
}

// enqueueLocked reports whether c may wait. Half of its timeout is left for the sequencer's queue and the commit.
func (a *admission) enqueueLocked(c *call, now time.Duration) bool {
	maxDelay, oldestAge := c.request.GetTimeout()/2, time.Duration(0)
	if c.request.MaxQueueDelayMs != 0 {
		maxDelay = min(c.request.GetMaxQueueDelay(), maxDelay)
	} else if a.exceedsExpectedWaitLocked(now, maxDelay/2) {
		return false
	}
	if len(a.waiters) == 0 {
		a.progress.lastStartAt = now
	} else {
		oldestAge = now - a.waiters[0].arrivedAt
	}
	if !a.limiter.Admit(now, maxDelay, oldestAge, len(a.waiters)) {
		return false
	}
	if a.waiters = append(a.waiters, admissionWaiter{c, now, maxDelay, a.progress}); !a.hasTicker {
		a.hasTicker = true
		a.worker.startTask(a.runTicker)
	}
	return true
}

// exceedsExpectedWaitLocked reports whether an arrival would wait for over maxWait, at the rate that the queue has had during
// the wait of its oldest call. That rate is the capacity only while the calls cause congestion.
func (a *admission) exceedsExpectedWaitLocked(now, maxWait time.Duration) bool {
	const measuredWaitDivisor = 3
	if len(a.waiters) == 0 || !a.limit.isCongested(now) {
		return false
	}
	earlier := a.waiters[0].progress
	servingTime, startCount := a.progress.servingTime-earlier.servingTime, a.progress.startCount-earlier.startCount
	return servingTime > maxWait/measuredWaitDivisor && servingTime*time.Duration(len(a.waiters)) > maxWait*time.Duration(startCount)
}

// startWaitersLocked uses tasks, because its caller may hold the mutex of a queue.
func (a *admission) startWaitersLocked(now time.Duration) {
	for len(a.waiters) > 0 && a.hasFreeSlotLocked(now) {
		waiter, progress := a.waiters[0], &a.progress
		a.waiters = fifo.RemoveAt(a.waiters, 0)
		*progress = queueProgress{progress.startCount + 1, progress.servingTime + min(now-progress.lastStartAt, timeouts.Poll), now}
		a.limiter.RecordStart(now, now-waiter.arrivedAt)
		a.startCallLocked(waiter.call, now)
		a.worker.startTask(func(context.Context) { a.worker.queues[waiter.call.request.Shard].addCall(waiter.call) })
	}
}

func (a *admission) runTicker(ctx context.Context) {
	for hasWaiters := true; hasWaiters && a.worker.runtime.Sleep(ctx, tickInterval, nil) == nil; {
		var expired []*call
		expired, hasWaiters = a.advance(a.worker.runtime.GetMonotonicTime())
		for _, c := range expired {
			c.reply(&wire.Response{Failure: notAdmitted})
		}
	}
}

// advance runs the timers.
func (a *admission) advance(now time.Duration) (expired []*call, hasWaiters bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.waiters) > 0 {
		a.limit.recordWait(now, a.worker.replicas.GetCallLoad())
	}
	a.startWaitersLocked(now)
	length := len(a.waiters)
	a.waiters = slices.DeleteFunc(a.waiters, func(waiter admissionWaiter) bool {
		isExpired := now-waiter.arrivedAt >= waiter.maxDelay
		if isExpired {
			expired = append(expired, waiter.call)
			a.limiter.RecordExpiry(now, waiter.maxDelay, length-len(expired))
		}
		return isExpired
	})
	a.hasTicker = len(a.waiters) > 0
	return expired, a.hasTicker
}
