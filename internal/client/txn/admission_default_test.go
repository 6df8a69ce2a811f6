package txn

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// The pool needs 1 s per turn. A refusal without a wait
// lets a worker that retries at once use a whole core, which the admitted transactions then lack.
func TestWorkerPoolThatRetriesAtOnceDoesNotSpin(t *testing.T) {
	const timeout, maxConsecutiveRefusals = 2 * time.Second, 100
	countSpinningWorkers := func(t *testing.T, c *modelCluster) int64 {
		var spinningCount atomic.Int64
		end := time.Now().Add(3 * time.Second)
		for range modelCapacity {
			c.transactions.Go(func() {
				for refusalCount := 0; time.Now().Before(end); {
					arrivedAt := time.Now()
					ctx, cancel := context.WithTimeout(t.Context(), timeout)
					slot, err := c.admission.admit(ctx, c, c.maxQueueDelay)
					cancel()
					if err == nil {
						c.commit()
						c.admission.release(c, slot)
					}
					refusalCount++
					if !errors.Is(err, ErrOverloaded) || time.Since(arrivedAt) > 0 {
						refusalCount = 0
					}
					if refusalCount > maxConsecutiveRefusals { // the fake clock cannot advance while a worker spins
						spinningCount.Add(1)
						return
					}
				}
			})
		}
		c.transactions.Wait()
		return spinningCount.Load()
	}
	for name, maxQueueDelay := range map[string]time.Duration{"default": 0, "sufficient": timeout, "insufficient": timeout / 20} {
		t.Run(name+" maximum", func(t *testing.T) {
			runModel(t, func(t *testing.T, c *modelCluster) {
				c.maxQueueDelay = maxQueueDelay
				if count := countSpinningWorkers(t, c); count > 0 {
					t.Errorf("%d workers were refused over %d times in a row without a wait, expected none", count, maxConsecutiveRefusals)
				}
			})
		})
	}
}

// The queue grows by 0.2 s of work per second. Up to its first refusal, that is also what a growing pool of workers does.
func TestLastingOverloadIsRefusedByDefaultFromHalfOfTheTimeout(t *testing.T) {
	const timeout = 3 * time.Second
	runModel(t, func(t *testing.T, c *modelCluster) {
		c.offer(t, 0.2, time.Second, timeout)
		c.offer(t, 1.2, 5*time.Second, timeout)
		c.expectNoRefusal(t)
		if goodput := c.offer(t, 1.2, 5*time.Second, timeout); goodput < 0.95 || c.refusedCount.Load() == 0 {
			t.Errorf("the goodput is %.2f of the capacity with %d refusals, expected at least 0.95 and some", goodput, c.refusedCount.Load())
		}
		if c.transactions.Wait(); c.lateFailureCount.Load() > 0 {
			t.Errorf("%d transactions failed after a wait, expected none", c.lateFailureCount.Load())
		}
	})
}

// measureOverload offers load times the capacity with a timeout of 3 s, and returns the sorted waits in the admission.
func (c *modelCluster) measureOverload(t *testing.T, load float64, duration time.Duration) (admitted, refused []time.Duration) {
	var transactions sync.WaitGroup
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(time.Duration(float64(time.Second) / (load * modelCapacity))) {
		transactions.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			defer cancel()
			arrivedAt, waits := time.Now(), &refused
			slot, err := c.admission.admit(ctx, c, 0)
			if err == nil {
				waits = &admitted
				defer c.admission.release(c, slot)
				defer c.commit()
			}
			c.change(func() { *waits = append(*waits, time.Since(arrivedAt)) })
		})
	}
	transactions.Wait()
	slices.Sort(admitted)
	slices.Sort(refused)
	return admitted, refused
}

func TestOverloadHasQuickRefusalsAndThenShortWaitsByDefault(t *testing.T) {
	const duration, maxRefusalDelay, maxMedianWait = 10 * time.Second, 700 * time.Millisecond, 250 * time.Millisecond
	runModel(t, func(t *testing.T, c *modelCluster) {
		admitted, refused := c.measureOverload(t, 5, duration)
		if slowest := refused[len(refused)-1]; slowest > maxRefusalDelay {
			t.Errorf("the slowest refusal took %v, expected at most %v", slowest, maxRefusalDelay)
		}
		if median := admitted[len(admitted)/2]; median > maxMedianWait || len(admitted) < modelCapacity*int(duration.Seconds()) {
			t.Errorf("%d transactions started, after a median of %v; expected the whole capacity and at most %v", len(admitted), median, maxMedianWait)
		}
		time.Sleep(timeouts.Settling)
		if _, refused = c.measureOverload(t, 5, 300*time.Millisecond); len(refused) > 0 {
			t.Errorf("%d transactions of a later burst that fits were refused, expected none", len(refused))
		}
	})
}

func TestWorkerPoolRecoversFromALastingOverloadByDefault(t *testing.T) {
	if err := checkWorkerPoolRecovery(t, shortQueueDuration); err != nil {
		t.Error(err)
	}
}

func TestWorkerPoolIsNotRefusedSoonAfterAnOverload(t *testing.T) {
	knownbug.ExpectFailure(t, checkWorkerPoolRecovery(t, 3*timeouts.Settling))
}

// checkWorkerPoolRecovery returns an error if a worker is refused from recoveryTime after an overload on. The workers wait
// for a third of their timeout, which is more than a lasting overload allows.
func checkWorkerPoolRecovery(t *testing.T, recoveryTime time.Duration) (violation error) {
	runModel(t, func(t *testing.T, c *modelCluster) {
		const timeout, overloadDuration = 3 * time.Second, 3 * time.Second
		end := time.Now().Add(overloadDuration + recoveryTime + 2*time.Second)
		for range modelCapacity {
			c.transactions.Go(func() {
				for time.Now().Before(end) {
					ctx, cancel := context.WithTimeout(t.Context(), timeout)
					isRefused := true
					c.runTransaction(t, ctx, func() { isRefused = false; c.commit() })
					if cancel(); isRefused {
						time.Sleep(100 * time.Millisecond)
					}
				}
			})
		}
		c.offer(t, 2, overloadDuration, timeout)
		time.Sleep(recoveryTime)
		c.refusedCount.Store(0)
		if c.transactions.Wait(); c.refusedCount.Load() > 0 {
			violation = fmt.Errorf("%d transactions were refused over %v after the overload, expected none", c.refusedCount.Load(), recoveryTime)
		}
	})
	return violation
}

// By default, these transactions are refused only once they would wait for 30 minutes (docs/guarantees.md, "Overload").
func TestLastingOverloadWithLongTimeoutsIsRefusedByDefault(t *testing.T) {
	runModel(t, func(t *testing.T, c *modelCluster) {
		c.offer(t, 0.2, time.Second, time.Hour)
		if goodput := c.offer(t, 1.2, 5*time.Second, time.Hour); goodput < 0.95 {
			t.Errorf("the goodput is %.2f of the capacity, expected at least 0.95", goodput)
		}
		var violation error
		if c.refusedCount.Load() == 0 {
			violation = fmt.Errorf("%d transactions are queued and none was refused, expected refusals", c.countQueued())
		}
		knownbug.ExpectFailure(t, violation)
	})
}

// The workers wait for 2 s of their 10 s.
func TestRefusalsOfShortTimeoutsDoNotShortenTheQueueOfLongOnes(t *testing.T) {
	runModel(t, func(t *testing.T, c *modelCluster) {
		end := time.Now().Add(5 * time.Second)
		for range 2 * modelCapacity {
			c.transactions.Go(func() {
				for time.Now().Before(end) {
					ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
					c.runTransaction(t, ctx, c.commit)
					cancel()
				}
			})
		}
		for time.Sleep(time.Second); time.Now().Before(end); time.Sleep(200 * time.Millisecond) {
			ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
			slot, _ := c.admission.admit(ctx, c, 0) // it is refused
			c.admission.release(c, slot)
			cancel()
		}
		c.transactions.Wait()
		c.expectNoRefusal(t)
	})
}
