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

// The clients fail to dial the depot's leader while it is down, and it gets its shard back after its restart.
func TestQueueReturnsToItsRestartedLeader(t *testing.T) {
	t.Parallel()
	const downtime, duration = 2 * time.Second, 7 * time.Second
	c, depot := startDepotClusterWith(t, loadedRoundTrip/4, 24, 64), formatDepotKey(0)
	for index := range totalDepotCount {
		c.createLinkedDepot(formatDepotKey(index))
	}
	shard := c.locateObject(depot).Shard
	reassignments := c.startStream("hot", 444, duration, func() func(*txn.Tx) error { return c.drawRegionalReassignment(depot) })
	c.advance(time.Second)
	leader := c.findLeader(shard).server
	c.killServer(leader, false, downtime)
	if c.advance(2 * downtime); c.findLeader(shard).server != leader {
		t.Fatalf("server %d does not lead shard %d again", leader.id, shard)
	}
	countOtherGrants := func() uint64 {
		return c.sumCounter("lock_grants") - leader.processes[0].node.GetStatus().Counters["lock_grants"]
	}
	earlierCount := countOtherGrants()
	c.advance(duration)
	if c.expectCommits(reassignments, time.Second); countOtherGrants() > earlierCount {
		t.Errorf("other servers than the leader granted %d locks, expected none", countOtherGrants()-earlierCount)
	}
}
