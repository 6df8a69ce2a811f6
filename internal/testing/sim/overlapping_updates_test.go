package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// Each update writes two of 32 objects, so at most 16 functions can run at once. 14 are offered.
func TestOverloadedUpdatesOfTwoObjectsKeepCommitting(t *testing.T) {
	t.Parallel()
	const objectCount, offeredConcurrency, minConcurrency, timeout = 32, 14, 6, 300 * time.Millisecond
	const settlingTime, measuredTime = 4 * timeout, 2 * timeout
	for _, runTime := range []time.Duration{4 * time.Millisecond, 10 * time.Millisecond} {
		for _, clientCount := range []int{1, 8} {
			t.Run(fmt.Sprintf("%v and %d clients", runTime, clientCount), func(t *testing.T) {
				t.Parallel()
				c := startDepotClusterWith(t, hotRoundTrip/4, 5, clientCount)
				c.streamTimeout = timeout
				updates := c.startStream("pairs", offeredConcurrency/runTime.Seconds(), settlingTime+measuredTime, c.newPairUpdates(objectCount, runTime))
				c.advance(settlingTime)
				earlierCount := len(updates.latencies)
				c.advance(measuredTime)
				concurrency := float64(len(updates.latencies)-earlierCount) * runTime.Seconds() / measuredTime.Seconds()
				c.advance(timeout)
				t.Logf("concurrency %.1f; %d errors after a median of %v",
					concurrency, len(updates.errorLatencies), findPercentile(updates.errorLatencies, 50))
				if concurrency < minConcurrency {
					t.Errorf("%.1f committed functions ran at once on average, expected at least %d", concurrency, minConcurrency)
				}
			})
		}
	}
}

// A worker's turn comes after about 100 runs of 2 ms, far before its timeout.
func TestWorkersOnTwoOfFourObjectsAreNotRefused(t *testing.T) {
	t.Parallel()
	if err := runWorkersOnTwoOfFourObjects(t, 100, 1); err != nil {
		t.Error(err)
	}
}

// A worker's turn comes after about 200 runs of 2 ms, and for some after half of their timeout.
func TestWorkersThatWaitHalfTheirTimeoutAreNotRefused(t *testing.T) {
	t.Parallel()
	if err := runWorkersOnTwoOfFourObjects(t, 200, 12); err != nil {
		t.Error(err)
	}
}

// Most turns come well within the timeout. But about one round in 25 has refusals, and the first such round ends the test.
func TestWorkersThatWaitTwoThirdsOfTheirTimeoutAreNotRefused(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, runWorkersOnTwoOfFourObjects(t, 230, 200))
}

// For two minutes every turn comes within the timeout, if the four queues are served in the order of age.
func TestOverlappingQueuesAreServedInTheOrderOfAge(t *testing.T) {
	t.Parallel()
	c := startDepotClusterWith(t, hotRoundTrip/4, 5, 8)
	c.streamTimeout = time.Second
	const workerCount, duration = 230, 2 * time.Minute
	workers := c.startWorkers(workerCount, duration, c.newPairUpdates(4, 2*time.Millisecond))
	c.advance(duration + c.streamTimeout)
	c.expectCommits(workers, c.streamTimeout)
}

// runWorkersOnTwoOfFourObjects returns the last error of an update, after the first of roundCount rounds that has one.
func runWorkersOnTwoOfFourObjects(t *testing.T, workerCount, roundCount int) (err error) {
	t.Helper()
	const objectCount, runTime, duration = 4, 2 * time.Millisecond, 10 * time.Second
	c := startDepotClusterWith(t, hotRoundTrip/4, 5, 8)
	c.streamTimeout = time.Second
	for round := 0; round < roundCount && err == nil; round++ {
		workers := c.startWorkers(workerCount, duration, c.newPairUpdates(objectCount, runTime))
		c.advance(duration + c.streamTimeout)
		t.Logf("%d commits with a p99 of %v, and %d errors", len(workers.latencies), findPercentile(workers.latencies, 99), len(workers.errorLatencies))
		err = workers.lastError
	}
	return err
}

// 1,500 updates a second are offered, about three times as many as can commit.
func TestLastingOverloadOfTwoOfEightObjectsIsRefusedEarly(t *testing.T) {
	t.Parallel()
	const objectCount, rate, runTime, settlingTime, measuredTime = 8, 1500, 4 * time.Millisecond, 3 * time.Second, 5 * time.Second
	c := startDepotClusterWith(t, hotRoundTrip/4, 5, 1)
	c.streamTimeout = time.Second
	updates := c.startStream("pairs", rate, settlingTime+measuredTime, c.newPairUpdates(objectCount, runTime))
	c.advance(settlingTime)
	earlierCount := len(updates.errorLatencies)
	c.advance(measuredTime)
	latency := findPercentile(slices.Clone(updates.errorLatencies[earlierCount:]), 90)
	c.advance(c.streamTimeout)
	if latency > c.streamTimeout/2 {
		t.Errorf("the p90 of the errors' latencies is %v, expected at most %v", latency, c.streamTimeout/2)
	}
}

// newPairUpdates returns a generator of updates that write two of objectCount objects, and compute for runTime.
func (c *depotCluster) newPairUpdates(objectCount int, runTime time.Duration) func() func(*txn.Tx) error {
	return func() func(*txn.Tx) error {
		indexes := c.random.Perm(objectCount)
		rewrite := rewriteObjects([]string{fmt.Sprint("depot/", indexes[0])}, []string{fmt.Sprint("depot/", indexes[1])})
		return func(tx *txn.Tx) error { return errors.Join(rewrite(tx), c.runningTask.sleep(runTime)) }
	}
}
