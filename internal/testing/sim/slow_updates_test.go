package sim

import (
	"cmp"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// startWorkers starts workerCount tasks, of which each runs one transaction after another for duration.
func (c *depotCluster) startWorkers(workerCount int, duration time.Duration, draw func() func(*txn.Tx) error) *stream {
	result, end := &stream{name: "workers"}, c.now+duration
	for range workerCount {
		c.startTask(func(running *task) {
			for start := c.now; start < end; start = c.now {
				err := (&caller{drawElement(c.random, c.loadClients...), running, cmp.Or(c.streamTimeout, hotTimeout)}).Run(txn.Options{}, draw())
				if err == nil {
					result.latencies = append(result.latencies, c.now-start)
				} else {
					result.errorLatencies, result.lastError = append(result.errorLatencies, c.now-start), err
				}
			}
		})
	}
	return result
}

// Each worker updates two random objects, and computes for runTime inside its function.
func TestWorkersThatComputeInTheirUpdatesDoNotStall(t *testing.T) {
	t.Parallel()
	const workerCount, objectCount, duration, maxP99 = 32, 32, 5 * time.Second, 600 * time.Millisecond
	for _, test := range []struct {
		name           string
		runTime        time.Duration
		fastRate       float64
		minCommitCount int
	}{
		{"slow", 21 * time.Millisecond, 0, 1600},
		{"slow beside fast updates", 21 * time.Millisecond, 50, 800},
		{"batched", 19 * time.Millisecond, 0, 1300},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			c := startDepotClusterWith(t, hotRoundTrip, 5, 1)
			drawUpdate := func() func(*txn.Tx) error {
				indexes := c.random.Perm(objectCount)
				return rewriteObjects([]string{fmt.Sprint("account/", indexes[0]), fmt.Sprint("account/", indexes[1])})
			}
			workers := c.startWorkers(workerCount, duration, func() func(*txn.Tx) error {
				update := drawUpdate()
				return func(tx *txn.Tx) error { return errors.Join(update(tx), c.runningTask.sleep(test.runTime)) }
			})
			streams := []*stream{workers}
			if test.fastRate > 0 {
				streams = append(streams, c.startStream("fast", test.fastRate, duration, drawUpdate))
			}
			c.advance(duration + hotTimeout)
			for _, result := range streams {
				c.expectCommits(result, maxP99)
			}
			if len(workers.latencies) < test.minCommitCount {
				t.Errorf("got %d commits in %v, expected at least %d", len(workers.latencies), duration, test.minCommitCount)
			}
		})
	}
}
