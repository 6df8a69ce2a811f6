package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// Functions of 4 ms arrive at four times the rate at which they can run in turn.
func TestHotObjectRefusesWithinTheCallersQueueDelay(t *testing.T) {
	t.Parallel()
	const runTime, rate, duration, maxQueueDelay = 4 * time.Millisecond, 1000, time.Second, 100 * time.Millisecond
	for _, kind := range []string{"updates", "calls", "calls with a counter"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			c := startDepotClusterWith(t, hotRoundTrip, 5, 4)
			rewrite := func(tx *txn.Tx) error {
				err := errors.Join(rewriteObjects([]string{"hot"})(tx), c.runningTask.sleep(runTime))
				if kind == "calls with a counter" { // the sequencer takes no such run
					err = errors.Join(err, tx.Add("hot", "count", 1))
				}
				return err
			}
			var result *stream
			if kind != "updates" {
				result = &c.startCalls(kind, rate, duration, func() (string, func(*txn.Tx) error) { return "hot", rewrite }).stream
			} else {
				result = c.startStream(kind, rate, duration, func() func(*txn.Tx) error { return rewrite })
			}
			result.options.MaxQueueDelay = maxQueueDelay
			c.advance(duration + hotTimeout)
			slowest := max(findPercentile(result.latencies, 100), findPercentile(result.errorLatencies, 100))
			if len(result.latencies) < 200 || !errors.Is(result.lastError, txn.ErrOverloaded) || slowest > 2*maxQueueDelay {
				t.Errorf("got %d commits, the error %v and outcomes within %v, expected at least 200, ErrOverloaded and at most %v",
					len(result.latencies), result.lastError, slowest, 2*maxQueueDelay)
			}
		})
	}
}
