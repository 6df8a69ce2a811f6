package txn

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/queuedelay"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/base/workcost"
	"github.com/dalmoor-freight/qgraph/internal/protocol/scheduler"
	"github.com/dalmoor-freight/qgraph/internal/testing/bubble"
)

// modelCluster completes modelCapacity calls per second, in order of arrival, and grants limits with a real
// scheduler. It runs in virtual time.
type modelCluster struct {
	Runtime
	admission *admission
	client    *admissionRuntime
	start     time.Time

	mutex     sync.Mutex
	scheduler *scheduler.Scheduler
	session   *scheduler.Client
	busyUntil time.Duration
	delay     time.Duration // added to each call, whatever the load

	maxQueueDelay time.Duration // of every transaction

	transactions                 sync.WaitGroup
	completedCount, refusedCount atomic.Int64
	peakRunningCount             atomic.Int64
	lateFailureCount             atomic.Int64 // after a wait in the queue, whatever the error
}

const (
	modelCapacity   = 4000
	recoveryTimeout = 700 * time.Millisecond
)

func runModel(t *testing.T, test func(*testing.T, *modelCluster)) {
	bubble.Run(t, func(t *testing.T) {
		c := &modelCluster{admission: newAdmission(0), start: time.Now(), delay: time.Millisecond}
		c.client, c.scheduler = &admissionRuntime{Runtime: c, admission: c.admission}, scheduler.New()
		c.session = c.scheduler.NewClient("", "")
		go c.runEventLoop(t.Context())
		test(t, c)
		c.transactions.Wait()
		if runningCount, queuedCount := c.admission.slots.count.Load(), c.countQueued(); runningCount != 0 || queuedCount != 0 {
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

func (*modelCluster) GetRemainingTime(ctx context.Context) (remaining time.Duration, hasDeadline bool) {
	deadline, hasDeadline := ctx.Deadline()
	return time.Until(deadline), hasDeadline
}

// runEventLoop takes four iterations for the backlog, as a commit does.
func (c *modelCluster) runEventLoop(ctx context.Context) {
	for duration := time.Millisecond; c.Sleep(ctx, duration, nil) == nil; {
		c.change(func() {
			now := c.GetMonotonicTime()
			c.scheduler.Run(now, 0)
			c.scheduler.Tick(0)
			duration = max((c.busyUntil-now)/4, time.Millisecond)
		})
	}
}

func (c *modelCluster) Call(_ context.Context, request *wire.Request, _ CallOptions) (*wire.Response, bool, error) {
	sentAt, response := c.GetMonotonicTime(), &wire.Response{}
	var latency time.Duration
	c.change(func() {
		c.scheduler.CountInput()
		c.session.RecordRequest(request, 0)
		c.busyUntil = max(c.busyUntil, sentAt) + time.Second/modelCapacity
		latency = c.busyUntil + c.delay - sentAt
		c.peakRunningCount.Store(max(c.peakRunningCount.Load(), c.admission.slots.count.Load()))
	})
	time.Sleep(latency)
	c.change(func() {
		c.scheduler.CountInput()
		c.scheduler.RecordCommit(latency, nil)
		c.session.WriteLimit(response)
	})
	return response, true, nil
}

func (c *modelCluster) countQueued() int {
	c.admission.mutex.Lock()
	defer c.admission.mutex.Unlock()
	return c.admission.queue.Len()
}

func (c *modelCluster) commit() {
	_, _, _ = c.client.Call(context.Background(), &wire.Request{}, CallOptions{})
	c.completedCount.Add(1)
}

func (c *modelCluster) runTransaction(t *testing.T, ctx context.Context, function func()) {
	arrivedAt, maxDelay := time.Now(), chooseMaxQueueDelay(ctx, c, c.maxQueueDelay)
	slot, err := c.admission.admit(ctx, c, c.maxQueueDelay)
	if err != nil && time.Since(arrivedAt) > 0 {
		c.lateFailureCount.Add(1)
	}
	switch {
	case err == nil:
		function()
		c.admission.release(c, slot)
	case errors.Is(err, ErrOverloaded):
		if c.refusedCount.Add(1); time.Since(arrivedAt) > maxDelay {
			t.Errorf("a refusal took %v, expected at most %v", time.Since(arrivedAt), maxDelay)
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
	if count := c.countQueued(); count > 0 {
		t.Errorf("%d transactions are queued, expected none", count)
	}
}

func TestLastingOverloadIsRefusedAtOnceAndKeepsGoodput(t *testing.T) {
	const maxLateFailureCount = 4571 // as many reached their deadlines in the queue of release 141b739
	for name, setting := range map[string]struct {
		load                   float64
		timeout, maxQueueDelay time.Duration
	}{
		"slight": {1.2, time.Hour, 100 * time.Millisecond}, "triple": {3, time.Hour, 100 * time.Millisecond},
		"short timeouts": {3, 100 * time.Millisecond, 100 * time.Millisecond},
		// TestLastingOverloadWithLongTimeoutsIsRefusedByDefault has the default with a timeout of an hour.
		"triple by default": {3, 3 * time.Second, 0}, "short timeouts by default": {3, 100 * time.Millisecond, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runModel(t, func(t *testing.T, c *modelCluster) {
				c.maxQueueDelay = setting.maxQueueDelay
				c.offer(t, 0.2, time.Second, setting.timeout)
				if goodput := c.offer(t, setting.load, 5*time.Second, setting.timeout); goodput < 0.95 || c.refusedCount.Load() == 0 {
					t.Errorf("the goodput is %.2f of the capacity with %d refusals, expected all of it and some refusals", goodput, c.refusedCount.Load())
				}
				if peak, limit := c.peakRunningCount.Load(), int64(modelCapacity/8); peak > limit {
					t.Errorf("%d transactions ran at once, expected at most %d", peak, limit)
				}
				if count := c.lateFailureCount.Load(); count > maxLateFailureCount {
					t.Errorf("%d transactions failed after a wait in the queue, expected at most %d", count, maxLateFailureCount)
				}
				c.offer(t, 0.8, 100*time.Millisecond, setting.timeout)
				c.refusedCount.Store(0)
				c.offer(t, 0.8, time.Second, setting.timeout)
				c.expectEmptyQueue(t)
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

func TestClosedLoopRecoversFromARefusalByAServer(t *testing.T) {
	runModel(t, func(t *testing.T, c *modelCluster) {
		end := time.Now().Add(2500 * time.Millisecond)
		for range modelCapacity / 8 {
			c.transactions.Go(func() {
				for time.Now().Before(end) {
					c.runTransaction(t, t.Context(), c.commit)
				}
			})
		}
		time.Sleep(time.Second)
		c.admission.recordServerRefusal(c.GetMonotonicTime(), queuedelay.Unlimited)
		if time.Sleep(recoveryTimeout + time.Millisecond); c.refusedCount.Swap(0) == 0 {
			t.Error("the client refused nothing after the server had")
		}
		c.transactions.Wait()
		c.expectNoRefusal(t)
	})
}

func TestRefusalsEndWhenAnOutageFollowsAnOverload(t *testing.T) {
	for _, setting := range []struct{ timeout, maxQueueDelay time.Duration }{{time.Hour, 700 * time.Millisecond}, {3 * time.Second, 0}} {
		runModel(t, func(t *testing.T, c *modelCluster) {
			c.maxQueueDelay = setting.maxQueueDelay
			if c.offer(t, 2, 3*time.Second, setting.timeout); c.refusedCount.Load() == 0 {
				t.Errorf("with %+v, nothing was refused at twice the capacity", setting)
			}
			for index := range 2000 {
				if time.Sleep(time.Millisecond); index == 1500 {
					c.refusedCount.Store(0)
				}
				c.transactions.Go(func() { c.runTransaction(t, t.Context(), func() { time.Sleep(5 * time.Second) }) })
			}
			c.expectNoRefusal(t)
		})
	}
}

func TestWorkerPoolThatGrowsToTheCapacityIsNotRefused(t *testing.T) {
	runModel(t, func(t *testing.T, c *modelCluster) {
		end := time.Now().Add(4 * time.Second)
		for range modelCapacity {
			time.Sleep(time.Second / modelCapacity)
			c.transactions.Go(func() {
				for time.Now().Before(end) {
					c.runTransaction(t, t.Context(), c.commit)
				}
			})
		}
		c.transactions.Wait()
		c.expectNoRefusal(t)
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
						c.admission.obeyLimit(c.GetMonotonicTime(), 2, true) // conflicts keep the limit low
					})
				}
			})
		}
		c.transactions.Wait()
		c.expectNoRefusal(t)
	})
}

// The workers wait for 0.6 s of their 1 s, until a stall makes some of them expire.
func TestClosedLoopRecoversFromItsOwnRefusals(t *testing.T) {
	runModel(t, func(t *testing.T, c *modelCluster) {
		c.maxQueueDelay = time.Second
		end := time.Now().Add(8 * time.Second)
		for range modelCapacity * 6 / 10 {
			c.transactions.Go(func() {
				for time.Now().Before(end) {
					c.runTransaction(t, t.Context(), c.commit)
				}
			})
		}
		time.Sleep(2 * time.Second)
		c.change(func() { c.busyUntil += 600 * time.Millisecond })
		if time.Sleep(3 * time.Second); c.refusedCount.Swap(0) == 0 {
			t.Error("the client refused nothing after the stall")
		}
		c.transactions.Wait()
		c.expectNoRefusal(t)
	})
}

func TestInteractiveCallersAreRefusedBesideAWorkerPoolThatIsNot(t *testing.T) {
	runModel(t, func(t *testing.T, c *modelCluster) {
		const interactiveDelay = 100 * time.Millisecond
		end, refusedCount := time.Now().Add(2*time.Second), 0
		for range modelCapacity {
			c.transactions.Go(func() {
				for time.Now().Before(end) {
					c.runTransaction(t, t.Context(), c.commit)
				}
			})
		}
		for arrivedAt := time.Now(); arrivedAt.Before(end); arrivedAt = time.Now() {
			slot, err := c.admission.admit(t.Context(), c, interactiveDelay)
			if c.admission.release(c, slot); time.Since(arrivedAt) > interactiveDelay {
				t.Errorf("got %v after %v, expected a wait of at most %v", err, time.Since(arrivedAt), interactiveDelay)
			}
			if time.Sleep(10 * time.Millisecond); errors.Is(err, ErrOverloaded) {
				refusedCount++
			}
		}
		if c.expectNoRefusal(t); refusedCount < 100 {
			t.Errorf("%d interactive transactions were refused, expected at least 100", refusedCount)
		}
	})
}

// The server refuses once, while it grants the least limit. The workers then find no slot, and retry at once.
func TestSmallClosedLoopRecoversFromTheLeastLimit(t *testing.T) {
	runModel(t, func(t *testing.T, c *modelCluster) {
		end := time.Now().Add(4 * time.Second)
		for range 96 {
			c.transactions.Go(func() {
				for time.Now().Before(end) {
					c.runTransaction(t, t.Context(), func() {
						time.Sleep(10 * time.Millisecond)
						c.admission.obeyLimit(c.GetMonotonicTime(), workcost.MinLimit, true)
					})
				}
			})
		}
		time.Sleep(time.Second)
		c.admission.recordServerRefusal(c.GetMonotonicTime(), queuedelay.Unlimited)
		time.Sleep(2 * recoveryTimeout)
		c.refusedCount.Store(0)
		c.transactions.Wait()
		c.expectNoRefusal(t)
	})
}

func TestTotalOutageFailsOnlyTheTransactionsWithoutASlot(t *testing.T) {
	runModel(t, func(t *testing.T, c *modelCluster) {
		var slots []slotID
		for range workcost.InitialLimit {
			slots = append(slots, c.admission.tryAdmit(c.GetMonotonicTime()))
		}
		c.transactions.Go(func() {
			if _, err := c.admission.admit(t.Context(), c, 0); !errors.Is(err, ErrUnavailable) || c.GetMonotonicTime() > time.Millisecond {
				t.Errorf("got %v after %v, expected the outage's error at once", err, c.GetMonotonicTime())
			}
		})
		time.Sleep(time.Millisecond)
		c.admission.failWaiters(c.GetMonotonicTime(), ErrUnavailable)
		if _, err := c.admission.admit(t.Context(), c, 0); !errors.Is(err, ErrUnavailable) {
			t.Errorf("an arrival without a free slot got %v, expected the outage's error", err)
		}
		for _, slot := range slots {
			c.admission.release(c, slot)
		}
		if c.runTransaction(t, t.Context(), c.commit); c.completedCount.Load() != 1 {
			t.Error("the next transaction did not run")
		}
	})
}

func TestWaiterStartsAtItsMaxQueueDelayUnlessServersAreSaturated(t *testing.T) {
	runModel(t, func(t *testing.T, c *modelCluster) {
		c.maxQueueDelay = 50 * time.Millisecond
		for range 1000 {
			c.transactions.Go(func() { c.runTransaction(t, t.Context(), func() { time.Sleep(time.Second) }) })
		}
		c.transactions.Wait()
		if c.expectNoRefusal(t); c.GetMonotonicTime() > time.Second+c.maxQueueDelay {
			t.Errorf("took %v, expected at most %v", c.GetMonotonicTime(), time.Second+c.maxQueueDelay)
		}
	})
}

func TestOverloadThatFitsTheMaxQueueDelayIsQueued(t *testing.T) {
	runModel(t, func(t *testing.T, c *modelCluster) {
		c.maxQueueDelay = time.Second
		c.offer(t, 0.2, time.Second, time.Hour)
		c.offer(t, 1.3, 3*time.Second, time.Hour)
		c.expectNoRefusal(t)
		if c.offer(t, 3, 2*time.Second, time.Hour); c.refusedCount.Load() == 0 {
			t.Error("nothing was refused at three times the capacity")
		}
	})
}

func TestOverloadThatEndsWithinTwoSecondsIsQueued(t *testing.T) {
	const timeout = 3 * time.Second
	runModel(t, func(t *testing.T, c *modelCluster) {
		c.offer(t, 0.2, time.Second, timeout)
		c.offer(t, 1.3, 2*time.Second, timeout)
		c.expectNoRefusal(t)
		if c.offer(t, 3, 2*time.Second, timeout); c.refusedCount.Load() == 0 {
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

func BenchmarkAdmissionWithAFreeSlot(b *testing.B) {
	c := &modelCluster{admission: newAdmission(0), start: time.Now()}
	for b.Loop() {
		slot, _ := c.admission.admit(b.Context(), c, 0)
		c.admission.release(c, slot)
	}
}

func TestOnlyRefusalsByMostServersCapTheQueue(t *testing.T) {
	const serverCount, maxDelay = 5, time.Second
	for saturatedCount, isCapExpected := range map[int]bool{1: false, 2: false, 3: true, 5: true} {
		_, scripted := newScriptedEngine(t)
		runtime := &admissionRuntime{Runtime: scripted, admission: newAdmission(0)}
		for index := range 200 * serverCount {
			response := &wire.Response{}
			if index%serverCount >= serverCount-saturatedCount {
				response.Failure = &wire.Failure{Code: wire.Code_CODE_OVERLOADED, IsSaturated: true}
			}
			runtime.observeResponse(Destination{}, response, uint32(maxDelay.Milliseconds()))
		}
		if isCapped := !runtime.admission.limiter.Admit(scripted.GetMonotonicTime(), maxDelay, 0, 100); isCapped != isCapExpected {
			t.Errorf("with %d of %d servers saturated, isCapped = %t", saturatedCount, serverCount, isCapped)
		}
	}
}
