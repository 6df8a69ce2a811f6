package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// Unlike the limits on attempts, this one counts the run that precedes an advisory lock.
func TestUpdatesOfAHotObjectRunTheirFunctionOnce(t *testing.T) {
	t.Parallel()
	const duration, maxRunsPerCommit = time.Second, 1.1
	c := startDepotCluster(t)
	runCount := 0
	hot := c.startStream("hot", 250, duration, func() func(*txn.Tx) error {
		return func(tx *txn.Tx) error {
			runCount++
			return rewriteObjects([]string{"hot"})(tx)
		}
	})
	c.advance(duration + hotTimeout)
	c.expectCommits(hot, hotTimeout)
	runsPerCommit := float64(runCount) / float64(len(hot.latencies))
	if runsPerCommit > 1+maxRunsPerCommit {
		t.Errorf("got %.2f runs per commit, expected at most %v after the first", runsPerCommit, maxRunsPerCommit)
	}
	var violation error
	if runsPerCommit > maxRunsPerCommit {
		violation = fmt.Errorf("got %.2f runs per commit, expected at most %v", runsPerCommit, maxRunsPerCommit)
	}
	knownbug.ExpectFailure(t, violation)
}
