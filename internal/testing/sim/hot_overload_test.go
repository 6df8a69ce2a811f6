package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// Updates arrive at 1.5 times the rate at which their functions can run in turn.
func TestOverloadedHotObjectKeepsCommittingFunctionsOfAnyRunTime(t *testing.T) {
	t.Parallel()
	const settlingTime, measuredTime, minUtilization = 4 * hotTimeout, 2 * hotTimeout, 0.85
	for _, runTime := range []time.Duration{2, 6, 15, 25, 100} {
		for _, clientCount := range []int{1, 8} {
			runTime := runTime * time.Millisecond
			t.Run(fmt.Sprintf("%v and %d clients", runTime, clientCount), func(t *testing.T) {
				t.Parallel()
				c := startDepotClusterWith(t, hotRoundTrip, 5, clientCount)
				updates := c.startStream("hot", 1.5/runTime.Seconds(), settlingTime+measuredTime, func() func(*txn.Tx) error {
					return func(tx *txn.Tx) error {
						return errors.Join(rewriteObjects([]string{"hot"})(tx), c.runningTask.sleep(runTime))
					}
				})
				c.advance(settlingTime)
				earlierCount := len(updates.latencies)
				c.advance(measuredTime)
				utilization := float64(len(updates.latencies)-earlierCount) * runTime.Seconds() / measuredTime.Seconds()
				c.advance(hotTimeout)
				t.Logf("utilization %.2f; %d errors after a median of %v: %v",
					utilization, len(updates.errorLatencies), findPercentile(updates.errorLatencies, 50), updates.lastError)
				if utilization < minUtilization {
					t.Errorf("committed functions ran for %.2f of the time, expected at least %v", utilization, minUtilization)
				}
			})
		}
	}
}

// drawLogAppend returns an update that adds an entry with the version of the previous one, and then calls finishRun.
// Only the first member of a batch of these can commit.
func (c *depotCluster) drawLogAppend(finishRun func() error) func(*txn.Tx) error {
	name := fmt.Append(nil, c.random.Uint64())
	return func(tx *txn.Tx) error {
		heads, err := tx.GetMany("head")
		if err != nil {
			return err
		}
		previous, err := tx.GetMany("log/" + string(heads[0].Value))
		if err != nil {
			return err
		}
		return errors.Join(tx.Put("log/"+string(name), fmt.Append(nil, previous[0].Version())), tx.Put("head", name), finishRun())
	}
}

func TestOverloadOfUpdatesThatCannotShareABatchIsRefusedEarly(t *testing.T) {
	t.Parallel()
	const runTime, rate, duration = 5 * time.Millisecond, 200, 4 * hotTimeout
	c := startDepotClusterWith(t, hotRoundTrip, 5, 1)
	updates := c.startStream("appends", rate, duration, func() func(*txn.Tx) error {
		return c.drawLogAppend(func() error { return c.runningTask.sleep(runTime) })
	})
	c.advance(duration + hotTimeout)
	if refusalTime := findPercentile(updates.errorLatencies, 50); len(updates.errorLatencies) > 0 && refusalTime > hotTimeout/10 {
		t.Errorf("%d commits, and %d errors after a median of %v, expected at most %v",
			len(updates.latencies), len(updates.errorLatencies), refusalTime, hotTimeout/10)
	}
}

func TestUpdatesThatCannotShareABatchRunAFewTimes(t *testing.T) {
	t.Parallel()
	const workerCount, duration, maxRunsPerCommit = 64, 2 * time.Second, 3.5
	c := startDepotClusterWith(t, hotRoundTrip, 5, 1)
	runCount := 0
	workers := c.startWorkers(workerCount, duration, func() func(*txn.Tx) error {
		return c.drawLogAppend(func() error { runCount++; return nil })
	})
	c.advance(duration + hotTimeout)
	c.expectCommits(workers, time.Second)
	if float64(runCount) > maxRunsPerCommit*float64(len(workers.latencies)) {
		t.Errorf("got %d runs for %d commits, expected at most %v per commit", runCount, len(workers.latencies), maxRunsPerCommit)
	}
}

func TestFastUpdatesAreNotRefusedAfterSlowOnesHaveEnded(t *testing.T) {
	t.Parallel()
	const clientCount, slowRunTime = 200, 15 * time.Millisecond
	c := startDepotClusterWith(t, hotRoundTrip, 5, clientCount)
	clients, update := c.loadClients, rewriteObjects([]string{"hot"})
	c.loadClients = clients[:1]
	c.startWorkers(8, time.Second, func() func(*txn.Tx) error {
		return func(tx *txn.Tx) error { return errors.Join(update(tx), c.runningTask.sleep(slowRunTime)) }
	})
	c.advance(1200 * time.Millisecond)
	c.loadClients = clients
	c.startWorkers(16, 500*time.Millisecond, func() func(*txn.Tx) error { return update })
	c.advance(500 * time.Millisecond)
	workers := c.startWorkers(clientCount, time.Second, func() func(*txn.Tx) error { return update })
	c.advance(time.Second + hotTimeout)
	c.expectCommits(workers, time.Second)
}
