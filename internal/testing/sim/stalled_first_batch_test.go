package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// The client is short of CPU for 100 ms. After that its functions take no time, so all 600 updates could commit.
func TestStallOfTheFirstBatchCausesNoRefusal(t *testing.T) {
	t.Parallel()
	const rate, stallDuration, stalledRunTime = 6000, 100 * time.Millisecond, 19 * time.Millisecond
	c := startDepotClusterWith(t, hotRoundTrip/4, 5, 1)
	c.streamTimeout = 5 * time.Second
	stallEndsAt, rewrite := c.now+stallDuration, rewriteObjects([]string{"depot/0"}, nil)
	updates := c.startStream("updates", rate, stallDuration, func() func(*txn.Tx) error {
		return func(tx *txn.Tx) error {
			if c.now >= stallEndsAt {
				return rewrite(tx)
			}
			return errors.Join(rewrite(tx), c.runningTask.sleep(stalledRunTime))
		}
	})
	c.advance(stallDuration + c.streamTimeout)
	t.Logf("%d commits with a p99 of %v, and %d errors", len(updates.latencies), findPercentile(updates.latencies, 99), len(updates.errorLatencies))
	if updates.lastError != nil {
		t.Error(updates.lastError)
	}
}
