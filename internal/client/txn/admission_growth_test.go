package txn

import (
	"testing"
	"time"
)

// The pool is a closed loop without deadlines. A pool of this size that starts at once is not refused.
func TestGrowingWorkerPoolIsNotRefused(t *testing.T) {
	runModel(t, func(t *testing.T, c *modelCluster) {
		const workerCount, growthDuration = 2 * modelCapacity, 2 * time.Second
		end := time.Now().Add(growthDuration)
		for range workerCount {
			time.Sleep(growthDuration / workerCount)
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
