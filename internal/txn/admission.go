package txn

import (
	"container/list"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

// The constants come from journal/overload.md.
const (
	// Without congestion, the limit is twice the running transactions and at least idleConcurrencyLimit.
	idleConcurrencyLimit = 64
	minConcurrencyLimit  = 2
	// Each window corrects this fraction of the limit's error.
	limitGain = 0.4
	// The regulation of the limit, and separately the refusals, end this long after they last affected
	// a transaction.
	regulationLifetime = time.Second
	// Below lowCongestion the limit doubles.
	lowCongestion = 0.25

	maxQueuedTransactions = 1 << 16
	// A queue this short is no overload however it grows: a pool of workers that is starting looks the same.
	toleratedQueueLength = 256
	// For outageLifetime after a server or shard has failed a call, that holds up to
	// outageQueueLength: the transactions that wait for the failed part occupy the limit, and the others must go on.
	outageLifetime    = 3 * time.Second
	outageQueueLength = 4096
	// A queued transaction checks the limit after this time at the latest, in case no call ends.
	maxPollInterval = time.Second
)

var errNotAdmitted = fmt.Errorf("%w: this client starts transactions faster than the cluster completes them", ErrOverloaded)

// admission keeps the number of running transactions near the knee of the cluster's throughput
// curve. Those above the limit wait in a queue, before their first read. While that queue would only
// keep growing, they are refused instead.
type admission struct {
	meter        congestionMeter
	arrivalCount atomic.Int64 // in the meter's window
	runningCount atomic.Int64
	outageUntil  atomic.Int64 // a monotonic time
	// These are written under mutex.
	queuedCount  atomic.Int64
	roundedLimit atomic.Int64
	isRefusing   atomic.Bool

	mutex                sync.Mutex
	limit                float64
	queue                list.List // of chan struct{}, which is closed to admit its transaction
	growth               growthDetector
	usualRate            float64       // of arrivals while the limit is not regulated, per second
	limitedAt, refusedAt time.Duration // when a transaction last met the limit, and was last refused; 0: not recently
}

func newAdmission(now time.Duration) *admission {
	a := &admission{}
	a.meter.startedAt.Store(int64(now))
	a.setLimit(idleConcurrencyLimit)
	return a
}

func (a *admission) setLimit(limit float64) {
	a.limit = max(limit, minConcurrencyLimit)
	a.roundedLimit.Store(int64(a.limit))
}

// admit returns nil once a transaction may start. The caller must then call release.
func (a *admission) admit(ctx context.Context, runtime Runtime) error {
	if a.arrivalCount.Add(1); a.queuedCount.Load() == 0 && a.acquireSlot() {
		return nil
	}
	now := runtime.GetMonotonicTime()
	a.updateIfDue(now)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.limitedAt = now; a.isRefusing.Load() || a.queue.Len() >= maxQueuedTransactions {
		a.refusedAt = now
		return errNotAdmitted
	}
	return a.waitInQueue(ctx, runtime, a.queue.PushBack)
}

func (a *admission) recordOutage(now time.Duration) { a.outageUntil.Store(int64(now + outageLifetime)) }

// isFarAboveLimit reports whether the limit has fallen faster than the running transactions end.
func (a *admission) isFarAboveLimit() bool { return a.runningCount.Load() > a.roundedLimit.Load()*3/2 }

// yield moves a running transaction to the front of the queue, and waits for its turn. The caller
// must call release whatever the result.
func (a *admission) yield(ctx context.Context, runtime Runtime) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.runningCount.Add(-1)
	err := a.waitInQueue(ctx, runtime, a.queue.PushFront)
	if err != nil {
		a.runningCount.Add(1)
	}
	return err
}

func (a *admission) acquireSlot() bool {
	for count := a.runningCount.Load(); count < a.roundedLimit.Load(); count = a.runningCount.Load() {
		if a.runningCount.CompareAndSwap(count, count+1) {
			return true
		}
	}
	return false
}

// waitInQueue is called with the mutex locked, and unlocks it while it sleeps.
func (a *admission) waitInQueue(ctx context.Context, runtime Runtime, push func(any) *list.Element) (err error) {
	admitted := make(chan struct{})
	element := push(admitted)
	a.queuedCount.Add(1)
	a.admitQueued() // a release may have preceded the increment
	for {
		select {
		case <-admitted:
			return nil // the first run notices a context that has ended
		default:
		}
		if err != nil {
			a.queue.Remove(element)
			a.queuedCount.Add(-1)
			a.growth.abandonedCount++
			return err
		}
		pollInterval := min(maxWindow+time.Duration(a.queue.Len())*time.Millisecond, maxPollInterval)
		a.mutex.Unlock()
		err = runtime.Sleep(ctx, pollInterval, admitted)
		a.updateIfDue(runtime.GetMonotonicTime())
		a.mutex.Lock()
	}
}

func (a *admission) release() {
	if a.runningCount.Add(-1); a.queuedCount.Load() > 0 {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.growth.completedCount++
		a.admitQueued()
	}
}

func (a *admission) admitQueued() {
	for a.queue.Len() > 0 && a.acquireSlot() {
		a.queuedCount.Add(-1)
		close(a.queue.Remove(a.queue.Front()).(chan struct{}))
	}
}

// updateIfDue adjusts the limit, and starts or ends the refusals, at the end of each window.
func (a *admission) updateIfDue(now time.Duration) {
	if !a.meter.isDue(now) {
		return
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if !a.meter.isDue(now) {
		return
	}
	window, runningCount := a.meter.endWindow(now), float64(a.runningCount.Load())
	arrivalRate := float64(a.arrivalCount.Swap(0)) / window.duration.Seconds()
	if a.queue.Len() > 0 {
		a.limitedAt = now
	} else if now-a.limitedAt > regulationLifetime {
		a.limitedAt = 0
	}
	if a.limitedAt == 0 {
		a.usualRate += (arrivalRate - a.usualRate) * min(window.duration, maxWindow).Seconds()
	}
	a.adjustLimit(window, runningCount, now)

	stepWeight := weighGrowth(window.congestion, arrivalRate, a.usualRate)
	if length := a.queue.Len(); length <= toleratedQueueLength || length <= outageQueueLength && int64(now) < a.outageUntil.Load() {
		stepWeight = 0
	}
	if a.growth.update(now, a.queue.Len(), int(runningCount), stepWeight) {
		a.isRefusing.Store(true)
		a.refusedAt = now
	} else if now-a.refusedAt > regulationLifetime {
		a.isRefusing.Store(false)
	}
	a.admitQueued()
}

// adjustLimit changes the limit in proportion to the calls in progress, so that transactions that
// wait for something else neither count against the others nor make the steps too large.
func (a *admission) adjustLimit(window measurement, runningCount float64, now time.Duration) {
	switch {
	case window.congestion > 1:
		target := window.concurrency / window.congestion
		a.setLimit(min(a.limit, max(min(a.limit, runningCount)-limitGain*(window.concurrency-target), target)))
	case a.limitedAt == 0:
		a.setLimit(max(2*runningCount, idleConcurrencyLimit))
	case now-a.limitedAt > window.duration: // the limit was not reached
	case window.latency == 0:
		// The running transactions wait for a failover or for each other, or the cluster has stalled.
		a.setLimit(a.limit*5/4 + 1)
	case window.congestion < lowCongestion:
		a.setLimit(2 * max(a.limit, runningCount))
	default:
		// The constant term makes the limits of all clients converge.
		a.setLimit(max(a.limit, runningCount) + limitGain*window.concurrency*min(1/window.congestion-1, 1) + 1)
	}
}
