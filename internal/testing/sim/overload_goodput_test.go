package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// 64 new clients rewrite pairs of 600 objects. They start more transactions than the knee, which then conflict.
func TestFirstSecondAtFiveTimesTheCapacityKeeps85PercentOfIt(t *testing.T) {
	t.Parallel()
	const clientCount, accountCount, closedLoopCount = 64, 300, 32
	measureGoodput := func(start func(c *saturableCluster, transfer func(*task))) float64 {
		return runSaturable(t, 1, func(c *saturableCluster) {
			clients, probe := c.addClients(clientCount, nil), c.recorder.NewProbe("transfers")
			start(c, func(t *task) {
				t.deadline = c.now + 3*time.Second
				keys := []string{fmt.Sprint("a", c.random.IntN(accountCount)), fmt.Sprint("b", c.random.IntN(accountCount))}
				c.rewriteObjects(t, drawElement(c.random, clients...), probe, txn.Options{}, keys)
			})
		})["transfers"].PerSecond
	}
	capacity := measureGoodput(func(c *saturableCluster, transfer func(*task)) {
		for range closedLoopCount {
			c.startTask(func(t *task) {
				for c.now < c.start+time.Second && !t.isStopped {
					transfer(t)
				}
			})
		}
	})
	goodput := measureGoodput(func(c *saturableCluster, transfer func(*task)) { c.offerLoad(5, 0, time.Second, transfer) })
	var violation error
	if goodput < 0.85*capacity {
		violation = fmt.Errorf("the goodput is %.0f per second, expected 85%% of %.0f", goodput, capacity)
	}
	knownbug.ExpectFailure(t, violation)
}
