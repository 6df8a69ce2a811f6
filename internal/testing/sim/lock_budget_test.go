package sim

import (
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
)

func TestBacklogOfOneObjectLeavesLockRequestsForOthers(t *testing.T) {
	t.Parallel()
	const duration, maxLatency = 2 * time.Second, 400 * time.Millisecond
	limits := node.DefaultLimits(4 << 30)
	limits.Requests = 256
	c := startDepotClusterWithLimits(t, hotRoundTrip, 5, 2, limits)
	c.startUpdateBurst(c.addClient(64<<20), "{depot}backlog", 4*limits.Requests, 8*time.Millisecond)
	c.advance(time.Second)
	c.streamTimeout = duration
	workers := c.startWorkers(20, duration, func() func(*txn.Tx) error { return rewriteObjects([]string{"{depot}other"}) })
	c.advance(2*duration + time.Millisecond)
	if latency := findPercentile(workers.latencies, 100); workers.lastError != nil || latency > maxLatency {
		t.Errorf("the updates of another object got the error %v and took up to %v, expected none and at most %v", workers.lastError, latency, maxLatency)
	}
}
