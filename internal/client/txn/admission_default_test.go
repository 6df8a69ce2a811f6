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

// The pool needs 1 s per turn, which fits its timeout but not the default maximum queue delay. A refusal without a wait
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
	t.Run("sufficient maximum", func(t *testing.T) {
		runModel(t, func(t *testing.T, c *modelCluster) {
			c.maxQueueDelay = timeout
			if count := countSpinningWorkers(t, c); count > 0 {
				t.Errorf("%d workers retried without a wait, expected none", count)
			}
		})
	})
	t.Run("default maximum", func(t *testing.T) {
		runModel(t, func(t *testing.T, c *modelCluster) {
			var violation error
			if count := countSpinningWorkers(t, c); count > 0 {
				violation = fmt.Errorf("%d workers were refused over %d times in a row without a wait, expected none", count, maxConsecutiveRefusals)
			}
			knownbug.ExpectFailure(t, violation)
		})
	})
}

// The default maximum queue delay of these transactions is 20 minutes.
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
