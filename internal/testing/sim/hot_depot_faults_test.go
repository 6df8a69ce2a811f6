package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// The connection to the leader stays open, as if the client's machine had failed.
func TestKilledClientWithQueuedUpdatesDoesNotStallOthers(t *testing.T) {
	t.Parallel()
	const queuedCount = 200
	c := startDepotCluster(t)
	drawUpdate := func() func(*txn.Tx) error { return rewriteObjects([]string{"hot"}) }
	others := c.startStream("others", 400, 600*time.Millisecond, drawUpdate)
	c.advance(200 * time.Millisecond)
	victim, runCount := c.addClient(64<<20), 0
	for range queuedCount {
		victim.startTask(func(running *task) {
			_ = victim.engine.Run(running, txn.Options{}, func(tx *txn.Tx) error {
				if runCount++; runCount == 2*queuedCount-queuedCount/2 { // in a rerun, with later batches waiting
					c.runAt(c.now, func() { c.killClient(victim) })
					_ = running.sleep(hotRoundTrip)
				}
				return drawUpdate()(tx)
			})
		})
	}
	c.advance(hotTimeout)
	if c.expectCommits(others, 35*hotRoundTrip); runCount <= queuedCount {
		t.Errorf("the client has made %d runs, and was not killed", runCount)
	}
}

func TestWritersOfTwoHotObjectsRecoverFromEachFault(t *testing.T) {
	t.Parallel()
	const faultCount, faultInterval = 8, 700 * time.Millisecond
	c := startDepotClusterWith(t, 2*hotRoundTrip, 5, 20)
	writers := c.startStream("writers", 400, faultCount*faultInterval, func() func(*txn.Tx) error {
		order := c.random.Perm(3)
		return rewriteObjects([]string{fmt.Sprintf("{%d}", order[0])}, []string{fmt.Sprintf("{%d}", order[1])})
	})
	for index := range faultCount {
		processFaults[index%len(processFaults)].inject(c.simulation, c.drawServer().processes[0], faultInterval/2)
		c.advance(faultInterval)
	}
	c.advance(hotTimeout)
	c.expectCommits(writers, 2*time.Second)
}
