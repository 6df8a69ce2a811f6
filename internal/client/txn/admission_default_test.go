package txn

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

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
