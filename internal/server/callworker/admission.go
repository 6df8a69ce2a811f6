package callworker

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/fifo"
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

// admission runs as many calls at once as its concurrencyLimit allows. The others wait in a queue per function, under the rule
// of package queuedelay, and the queues take turns. The grants to clients do not apply: all calls would share one, and bear the reduction that others cause.
type admission struct {
	worker *Worker

	mutex     sync.Mutex
	limit     concurrencyLimit
	slots     slotCounts
	functions functionTable
	// waiting has the functions with waiters, in the order of their next turns.
	waiting   []*functionQueue
	hasTicker bool
}

type admissionWaiter struct {
	call                *call
	arrivedAt, maxDelay time.Duration
	progress            queueProgress // of its function, at arrivedAt
}

// queueProgress measures the rate at which waiters start.
type queueProgress struct {
	startCount int
	// servingTime sums the intervals between the starts, without stalls.
	servingTime, lastStartAt time.Duration
}

// admitCall adds c to its queue, now or once the server has capacity, or refuses it.
func (a *admission) admitCall(c *call, now time.Duration) {
	a.mutex.Lock()
	f := a.functions.openQueue(c.request.Name, now)
	switch c.slot.admission, c.slot.function = a, f; {
	case len(f.waiters) == 0 && a.hasFreeSlotLocked(f, now):
		c.slot.startLocked(now)
		a.mutex.Unlock()
		a.worker.queues[c.request.Shard].addCall(c)
	case a.enqueueLocked(c, now):
		a.mutex.Unlock()
	default:
		a.mutex.Unlock()
		c.reply(&wire.Response{Failure: notAdmitted})
	}
}

func (a *admission) hasFreeSlotLocked(f *functionQueue, now time.Duration) bool {
	return a.slots.countHeld(now) < int(a.limit.count) && a.functions.hasCommitMemory(f, f.slots.countHeld(now)+1, now)
}

// recordCommit takes a commit that is about to be sent. findWriter returns each of its memberCount members, or nil for one without
// writes. A batch writes an object once, however many of its calls have changed it.
func (a *admission) recordCommit(commit *wire.Commit, memberCount int, findWriter func(index int) *call) {
	callCount, writtenBytes := 0, 0
	for _, part := range commit.Parts {
		callCount += len(part.Calls)
		for _, write := range part.Writes {
			writtenBytes += len(write.Key) + len(write.Content)
		}
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.functions.maxWrittenBytes = float64(a.worker.replicas.GetCallLoad().MaxWrittenBytes)
	for index := range memberCount {
		if c := findWriter(index); c != nil {
			c.slot.function.recordWrites(float64(writtenBytes)/float64(callCount), a.limit.count)
		}
	}
}

// recordReadOnlyCall takes a call that has completed without a commit.
func (a *admission) recordReadOnlyCall(c *call) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	c.slot.function.recordWrites(0, a.limit.count)
}

// enqueueLocked reports whether c may wait. Half of its timeout is left for the sequencer's queue and the commit.
func (a *admission) enqueueLocked(c *call, now time.Duration) bool {
	f, maxDelay, oldestAge := c.slot.function, c.request.GetTimeout()/2, time.Duration(0)
	if c.request.MaxQueueDelayMs != 0 {
		maxDelay = min(c.request.GetMaxQueueDelay(), maxDelay)
	} else if a.exceedsExpectedWaitLocked(f, now, maxDelay/2) {
		return false
	}
	if len(f.waiters) == 0 {
		f.progress.lastStartAt = now
	} else {
		oldestAge = now - f.waiters[0].arrivedAt
	}
	if !f.limiter.Admit(now, maxDelay, oldestAge, len(f.waiters)) {
		return false
	}
	if f.waiters = append(f.waiters, admissionWaiter{c, now, maxDelay, f.progress}); len(f.waiters) == 1 {
		a.waiting = append(a.waiting, f)
	}
	if !a.hasTicker {
		a.hasTicker = true
		a.worker.startTask(a.runTicker)
	}
	return true
}

// exceedsExpectedWaitLocked reports whether an arrival would wait for over maxWait, at the rate that f has had during
// the wait of its oldest call. That rate is the capacity only while the calls cause congestion.
func (a *admission) exceedsExpectedWaitLocked(f *functionQueue, now, maxWait time.Duration) bool {
	const measuredWaitDivisor = 3
	if len(f.waiters) == 0 || !a.limit.isCongested(now) {
		return false
	}
	earlier := f.waiters[0].progress
	servingTime, startCount := f.progress.servingTime-earlier.servingTime, f.progress.startCount-earlier.startCount
	return servingTime > maxWait/measuredWaitDivisor && servingTime*time.Duration(len(f.waiters)) > maxWait*time.Duration(startCount)
}

// startWaitersLocked uses tasks, because its caller may hold the mutex of a queue.
func (a *admission) startWaitersLocked(now time.Duration) {
	for len(a.waiting) > 0 {
		index := slices.IndexFunc(a.waiting, func(f *functionQueue) bool { return a.hasFreeSlotLocked(f, now) })
		if index < 0 {
			return
		}
		f := a.waiting[index]
		waiter, progress := f.waiters[0], &f.progress
		if f.waiters, a.waiting = fifo.RemoveAt(f.waiters, 0), slices.Delete(a.waiting, index, index+1); len(f.waiters) > 0 {
			a.waiting = append(a.waiting, f)
		}
		*progress = queueProgress{progress.startCount + 1, progress.servingTime + min(now-progress.lastStartAt, timeouts.Poll), now}
		f.limiter.RecordStart(now, now-waiter.arrivedAt)
		waiter.call.slot.startLocked(now)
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
	if len(a.waiting) > 0 {
		needsSlots := func(f *functionQueue) bool { return a.functions.hasCommitMemory(f, int(a.limit.count), now) }
		a.limit.recordWait(now, a.worker.replicas.GetCallLoad(), slices.ContainsFunc(a.waiting, needsSlots))
	}
	a.startWaitersLocked(now)
	a.waiting = slices.DeleteFunc(a.waiting, func(f *functionQueue) bool {
		length := len(f.waiters)
		f.waiters = slices.DeleteFunc(f.waiters, func(waiter admissionWaiter) bool {
			isExpired := now-waiter.arrivedAt >= waiter.maxDelay
			if isExpired {
				expired, length = append(expired, waiter.call), length-1
				f.limiter.RecordExpiry(now, waiter.maxDelay, length)
			}
			return isExpired
		})
		return length == 0
	})
	a.hasTicker = len(a.waiting) > 0
	return expired, a.hasTicker
}
