package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/protocol/participant/advisory"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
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
			t.Run("commits", func(t *testing.T) { knownbug.ExpectFailure(t, long.lastError) })
		})
	}
}

func TestUpdateThatRenewsItsLeaseCommits(t *testing.T) {
	t.Parallel()
	c, long, _ := runLongUpdate(t, 2, advisory.MaxLease*3/4)
	c.expectCommits(long, c.streamTimeout)
}
