package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// admissionOutcomes counts the results of transfers with a timeout of 3 s.
type admissionOutcomes struct {
	committedCount, unavailableCount, unknownCount int
	refusalLatencies                               []time.Duration
}

func (o *admissionOutcomes) runTransfer(c *saturableCluster, t *task, client *client) {
	const accountCount = 10_000
	start := c.now
	t.deadline = start + 3*time.Second
	keys := []string{fmt.Sprint("a", c.random.IntN(accountCount)), fmt.Sprint("b", c.random.IntN(accountCount))}
	err := client.engine.Run(t, txn.Options{MaxQueueDelay: c.maxQueueDelay}, rewriteObjects(keys))
	switch _, isPending := errors.AsType[*txn.PendingError](err); {
	case err == nil:
		o.committedCount++
	case isPending:
		o.unknownCount++
	case errors.Is(err, txn.ErrOverloaded):
		o.refusalLatencies = append(o.refusalLatencies, c.now-start)
	default:
		o.unavailableCount++
	}
}

func TestFourTimesTheCapacityIsRefusedWithinTheCallersQueueDelay(t *testing.T) {
	t.Parallel()
	const seconds, maxQueueDelay = 2, 100 * time.Millisecond
	var outcomes admissionOutcomes
	runSaturable(t, seconds, func(c *saturableCluster) {
		c.maxQueueDelay = maxQueueDelay
		clients := c.addClients(30, nil)
		c.offerLoad(4, 0, seconds*time.Second, func(t *task) { outcomes.runTransfer(c, t, drawElement(c.random, clients...)) })
	})
	median, p99 := findPercentile(outcomes.refusalLatencies, 50), findPercentile(outcomes.refusalLatencies, 99)
	t.Logf("%d commits, and %d refusals with a median of %v and a p99 of %v", outcomes.committedCount, len(outcomes.refusalLatencies), median, p99)
	if outcomes.committedCount < 0.85*seconds*saturableCapacity || median > 0 || p99 > maxQueueDelay {
		t.Errorf("expected 85%% of %d commits a second, a median of 0 and a p99 of at most %v", saturableCapacity, maxQueueDelay)
	}
	if outcomes.unknownCount+outcomes.unavailableCount > 0 {
		t.Errorf("got %d unknown outcomes and %d other errors, expected none", outcomes.unknownCount, outcomes.unavailableCount)
	}
}

// Only a transaction that was running when the majority died can have an unknown outcome.
func TestBurstDuringTheLossOfServersCommitsOrIsRefusedWithinItsQueueDelay(t *testing.T) {
	t.Parallel()
	const burstCount, maxQueueDelay = 20_000, 300 * time.Millisecond
	for name, lostCount := range map[string]int{"one server": 1, "a majority": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var outcomes admissionOutcomes
			runSaturable(t, 3, func(c *saturableCluster) {
				c.maxQueueDelay = maxQueueDelay
				clients := c.addClients(12, nil)
				for index := range burstCount {
					clients[index%len(clients)].sessionServers = c.servers
					c.startTask(func(t *task) { outcomes.runTransfer(c, t, clients[index%len(clients)]) })
				}
				for _, lost := range c.servers[:lostCount] {
					c.runAfter(200*time.Millisecond, func() { c.killProcess(lost.findProcess(0), false, time.Hour) })
				}
			})
			refusedCount, p99 := len(outcomes.refusalLatencies), findPercentile(outcomes.refusalLatencies, 99)
			t.Logf("%d commits, %d refusals with a p99 of %v, %d unknown outcomes and %d other errors",
				outcomes.committedCount, refusedCount, p99, outcomes.unknownCount, outcomes.unavailableCount)
			if p99 > maxQueueDelay || outcomes.committedCount+refusedCount+outcomes.unknownCount+outcomes.unavailableCount != burstCount {
				t.Errorf("expected %d results, and refusals within %v", burstCount, maxQueueDelay)
			}
			if failedCount := outcomes.unknownCount + outcomes.unavailableCount; failedCount > (lostCount-1)*burstCount/10 {
				t.Errorf("%d transactions were neither committed nor refused, expected at most %d", failedCount, (lostCount-1)*burstCount/10)
			}
		})
	}
}
