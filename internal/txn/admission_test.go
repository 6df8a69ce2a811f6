package txn

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// modelCluster completes modelCapacity calls per second, in order of arrival. It runs in virtual time.
type modelCluster struct {
	Runtime
	admission *admission
	start     time.Time

	mutex     sync.Mutex
	busyUntil time.Duration
	delay     time.Duration // added to each call, whatever the load

	transactions                 sync.WaitGroup
	completedCount, refusedCount atomic.Int64
	peakRunningCount             atomic.Int64
}

const modelCapacity = 4000

func runModel(t *testing.T, test func(*testing.T, *modelCluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := &modelCluster{admission: newAdmission(0), start: time.Now(), delay: time.Millisecond}
		test(t, c)
		c.transactions.Wait()
		if runningCount, queuedCount := c.admission.runningCount.Load(), c.admission.queuedCount.Load(); runningCount != 0 || queuedCount != 0 {
			t.Errorf("%d transactions run and %d are queued at the end, expected none", runningCount, queuedCount)
		}
	})
}

func (c *modelCluster) GetMonotonicTime() time.Duration { return time.Since(c.start) }

func (*modelCluster) Sleep(ctx context.Context, duration time.Duration, wake <-chan struct{}) error {
	select {
	case <-time.After(duration):
	case <-wake:
	case <-ctx.Done():
	}
	return ctx.Err()
}

func (c *modelCluster) change(function func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	function()
}

func (c *modelCluster) commit() {
	sentAt := c.GetMonotonicTime()
	var latency time.Duration
	c.change(func() {
		c.busyUntil = max(c.busyUntil, sentAt) + time.Second/modelCapacity
		latency = c.busyUntil + c.delay - sentAt
		c.peakRunningCount.Store(max(c.peakRunningCount.Load(), c.admission.runningCount.Load()))
	})
	time.Sleep(latency)
	c.admission.meter.recordCommit(latency, false)
	c.admission.updateIfDue(c.GetMonotonicTime())
	c.completedCount.Add(1)
}

func (c *modelCluster) runTransaction(t *testing.T, ctx context.Context, function func()) {
	arrivedAt := time.Now()
	switch err := c.admission.admit(ctx, c); {
	case err == nil:
		function()
		c.admission.release()
	case errors.Is(err, ErrOverloaded):
		if c.refusedCount.Add(1); time.Since(arrivedAt) > 0 {
			t.Errorf("a refusal took %v, expected no wait", time.Since(arrivedAt))
		}
		time.Sleep(time.Millisecond)
	}
}

// offer starts an open loop of load times the capacity, and returns the fraction of the capacity that completes.
func (c *modelCluster) offer(t *testing.T, load float64, duration, timeout time.Duration) float64 {
	random, initialCount := rand.New(rand.NewPCG(1, 2)), c.completedCount.Load()
	for end := time.Now().Add(duration); time.Now().Before(end); {
		time.Sleep(time.Duration(random.ExpFloat64() / (load * modelCapacity) * float64(time.Second)))
		c.transactions.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			c.runTransaction(t, ctx, c.commit)
		})
	}
	return float64(c.completedCount.Load()-initialCount) / (modelCapacity * duration.Seconds())
}

func (c *modelCluster) expectNoRefusal(t *testing.T) {
	t.Helper()
	if count := c.refusedCount.Load(); count > 0 {
		t.Errorf("%d transactions were refused, expected none", count)
	}
}

func (c *modelCluster) expectEmptyQueue(t *testing.T) {
	t.Helper()
	if count := c.admission.queuedCount.Load(); count > 0 {
		t.Errorf("%d transactions are queued, expected none", count)
	}
}

func TestLastingOverloadIsRefusedAtOnceAndKeepsGoodput(t *testing.T) {
	for name, setting := range map[string]struct {
		load    float64
		timeout time.Duration
	}{"slight": {1.2, time.Hour}, "triple": {3, time.Hour}, "short timeouts": {3, 100 * time.Millisecond}} {
		t.Run(name, func(t *testing.T) {
			runModel(t, func(t *testing.T, c *modelCluster) {
				c.offer(t, 0.2, time.Second, setting.timeout)
				if goodput := c.offer(t, setting.load, 5*time.Second, setting.timeout); goodput < 0.95 || c.refusedCount.Load() == 0 {
					t.Errorf("the goodput is %.2f of the capacity with %d refusals, expected all of it and some refusals", goodput, c.refusedCount.Load())
				}
				if peak, limit := c.peakRunningCount.Load(), int64(modelCapacity/8); peak > limit {
					t.Errorf("%d transactions ran at once, expected at most %d", peak, limit)
				}
				c.expectEmptyQueue(t)
				c.offer(t, 0.8, 100*time.Millisecond, setting.timeout)
				c.refusedCount.Store(0)
				c.offer(t, 0.8, time.Second, setting.timeout)
				c.expectNoRefusal(t)
			})
		})
	}
}

func TestBurstAndClosedLoopAreQueuedAndNotRefused(t *testing.T) {
	runModel(t, func(t *testing.T, c *modelCluster) {
		const workerCount, transactionsPerWorker = 2 * modelCapacity, 2
		for range workerCount {
			c.transactions.Go(func() {
				for range transactionsPerWorker {
					c.runTransaction(t, t.Context(), c.commit)
				}
			})
		}
		c.transactions.Wait()
		c.expectNoRefusal(t)
		if elapsed, limit := c.GetMonotonicTime(), 4200*time.Millisecond; elapsed > limit || c.peakRunningCount.Load() > modelCapacity/8 {
			t.Errorf("took %v with up to %d running, expected at most %v and %d", elapsed, c.peakRunningCount.Load(), limit, modelCapacity/8)
		}
	})
}

func TestWorkerPoolThatStartsSlowlyIsNotRefused(t *testing.T) {
	runModel(t, func(t *testing.T, c *modelCluster) {
		const workerCount = 250
		end := time.Now().Add(4 * time.Second)
		for range workerCount {
			time.Sleep(4 * time.Millisecond)
			c.transactions.Go(func() {
				for time.Now().Before(end) {
					c.runTransaction(t, t.Context(), func() {
						const latency = 20 * time.Millisecond
						time.Sleep(latency)
						c.admission.meter.recordRead(time.Millisecond)
						c.admission.meter.recordCommit(latency, true) // conflicts keep the limit low
						c.admission.updateIfDue(c.GetMonotonicTime())
					})
				}
			})
		}
		c.transactions.Wait()
		c.expectNoRefusal(t)
	})
}

func TestOutageCausesRefusalsOnlyWithALongQueue(t *testing.T) {
	runModel(t, func(t *testing.T, c *modelCluster) {
		offerDuringOutage := func(load float64) {
			for range 3 {
				c.admission.recordOutage(c.GetMonotonicTime())
				c.offer(t, load, time.Second, time.Hour)
			}
		}
		c.offer(t, 0.2, time.Second, time.Hour)
		offerDuringOutage(1.3)
		c.expectNoRefusal(t)
		if offerDuringOutage(3); c.refusedCount.Load() == 0 {
			t.Error("nothing was refused at three times the capacity")
		}
	})
}

func TestStallCausesNoRefusal(t *testing.T) {
	runModel(t, func(t *testing.T, c *modelCluster) {
		c.offer(t, 0.8, 2*time.Second, time.Hour)
		c.change(func() { c.busyUntil = c.GetMonotonicTime() + time.Second })
		c.offer(t, 0.8, 6*time.Second, time.Hour)
		c.expectNoRefusal(t)
		c.expectEmptyQueue(t)
	})
}

// These wait for a lost shard or a hot object, or for a transaction that their function has started.
func TestBlockedTransactionsDoNotExcludeOthers(t *testing.T) {
	runModel(t, func(t *testing.T, c *modelCluster) {
		for range 1000 {
			c.transactions.Go(func() { c.runTransaction(t, t.Context(), func() { time.Sleep(time.Minute) }) })
			c.transactions.Go(func() { c.runTransaction(t, t.Context(), func() { c.runTransaction(t, t.Context(), c.commit) }) })
		}
		c.offer(t, 0.25, 4*time.Second, time.Hour)
		c.expectNoRefusal(t)
		c.expectEmptyQueue(t)
	})
}

func TestLatencyThatTheLoadDoesNotCauseIsNoOverload(t *testing.T) {
	runModel(t, func(t *testing.T, c *modelCluster) {
		c.offer(t, 0.5, 2*time.Second, time.Hour)
		c.change(func() { c.delay = 100 * time.Millisecond })
		c.offer(t, 0.5, 8*time.Second, time.Hour)
		c.expectNoRefusal(t)
		c.expectEmptyQueue(t)
	})
}

func TestConflictsAreCongestionOnlyWithQueueing(t *testing.T) {
	const latency = 30 * time.Millisecond
	for baseline, isExpected := range map[time.Duration]bool{latency: false, latency / 10: true} {
		var meter congestionMeter
		meter.recordRead(baseline)
		meter.recordCommit(baseline, false)
		for index := range 10_000 {
			meter.recordCommit(latency, index%3 == 0)
		}
		if window := meter.endWindow(maxWindow); window.congestion > 1 != isExpected {
			t.Errorf("with a baseline of %v the congestion is %.2f, expected above 1: %t", baseline, window.congestion, isExpected)
		}
	}
}
