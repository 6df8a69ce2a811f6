package sim

import (
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

func TestFinishedSlowUpdateCausesNoRefusals(t *testing.T) {
	t.Parallel()
	c := startDepotClusterWith(t, hotRoundTrip, 5, 8)
	slowClient := c.addClient(64 << 20)
	c.streamTimeout = time.Minute
	c.startRewrites("busy", 20, 2500*time.Millisecond)
	c.advance(500 * time.Millisecond)
	c.startUpdateBurst(slowClient, "busy", 10, 12*time.Millisecond) // small, full batches, which also make the object hot
	c.advance(100 * time.Millisecond)
	c.startUpdateBurst(slowClient, "busy", 1, time.Second)
	c.advance(1100 * time.Millisecond)            // its second run has the lock
	c.startUpdateBurst(slowClient, "busy", 10, 0) // one large batch
	c.advance(time.Second)
	c.streamTimeout = time.Second
	workers := c.startWorkers(40, time.Second, func() func(*txn.Tx) error { return rewriteObjects([]string{"busy"}) })
	c.advance(3 * time.Second)
	c.expectCommits(workers, 200*time.Millisecond)
}
