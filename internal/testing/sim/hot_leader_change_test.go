package sim

import (
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// The depot's leader stalls, loses its shard and gets it back.
func TestQueueFollowsTheLeaderOfItsHotObject(t *testing.T) {
	t.Parallel()
	const duration, stall = 3 * time.Second, 200 * time.Millisecond
	c, depot := startDepotClusterWith(t, loadedRoundTrip/3, 24, 64), formatDepotKey(0)
	for index := range totalDepotCount {
		c.createLinkedDepot(formatDepotKey(index))
	}
	shard := c.locateObject(depot).Shard
	reassignments := c.startStream("hot", 444, duration, func() func(*txn.Tx) error { return c.drawRegionalReassignment(depot) })
	c.advance(duration / 3)
	formerLeader := c.findLeader(shard)
	formerLeader.pause(stall)
	if c.advance(stall); c.findLeader(shard) == formerLeader {
		t.Fatalf("the leader of shard %d has not changed", shard)
	}
	c.advance(duration + hotTimeout)
	c.expectCommits(reassignments, 500*time.Millisecond)
}
