package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/protocol/participant/advisory"
)

// runLongUpdate runs an update of an object that gets five fast updates a second. Its function has stepCount steps
// of stepTime, and reads a new object between two steps. Its timeout suffices for four runs and a half.
func runLongUpdate(t *testing.T, stepCount int, stepTime time.Duration) (c *depotCluster, long, fast *stream) {
	c = startDepotClusterWith(t, hotRoundTrip, 5, 1)
	c.streamTimeout = time.Duration(stepCount) * stepTime * 9 / 2
	rewrite := rewriteObjects([]string{"busy"})
	fast = c.startStream("fast", 5, c.streamTimeout, func() func(*txn.Tx) error { return rewrite })
	long = c.startOnce("long", func(tx *txn.Tx) error {
		err := errors.Join(rewrite(tx), c.runningTask.sleep(stepTime))
		for range stepCount - 1 {
			_, readError := tx.GetMany(fmt.Sprint("cold/", c.random.Uint64()))
			err = errors.Join(err, readError, c.runningTask.sleep(stepTime))
		}
		return err
	})
	c.advance(c.streamTimeout + time.Second)
	return c, long, fast
}

func TestUpdateThatOutlastsItsLeaseDoesNotStallOthers(t *testing.T) {
	t.Parallel()
	for stepCount, stepTime := range map[int]time.Duration{1: advisory.MaxLease * 9 / 8, 5: advisory.MaxLease * 5 / 8} {
		t.Run(fmt.Sprintf("%d steps", stepCount), func(t *testing.T) {
			t.Parallel()
			c, long, fast := runLongUpdate(t, stepCount, stepTime)
			c.expectCommits(fast, 100*time.Millisecond)
			if !errors.Is(long.lastError, txn.ErrTooLarge) {
				t.Errorf("the long update has returned %v, expected ErrTooLarge", long.lastError)
			}
		})
	}
}

func TestUpdateThatRenewsItsLeaseCommits(t *testing.T) {
	t.Parallel()
	c, long, _ := runLongUpdate(t, 2, advisory.MaxLease*3/4)
	c.expectCommits(long, c.streamTimeout)
}

func TestUpdateWithOneFastRunInTwoCommits(t *testing.T) {
	t.Parallel()
	c, rewrite, runCount := startDepotClusterWith(t, hotRoundTrip, 5, 1), rewriteObjects([]string{"busy"}), 0
	c.streamTimeout = 6 * advisory.MaxLease
	c.startStream("fast", 20, c.streamTimeout, func() func(*txn.Tx) error { return rewrite })
	alternating := c.startOnce("alternating", func(tx *txn.Tx) error {
		runCount++
		runTime := []time.Duration{advisory.MaxLease * 9 / 8, 300 * time.Millisecond}[runCount%2]
		return errors.Join(rewrite(tx), c.runningTask.sleep(runTime))
	})
	c.advance(c.streamTimeout + time.Second)
	c.expectCommits(alternating, c.streamTimeout)
}
