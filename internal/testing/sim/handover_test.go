package sim

import (
	"testing"
	"time"
)

// The shard serves nothing while its leader finishes its entries, and while the successor runs phase 1 and chooses its first entry.
func TestPlannedHandoverRefusesNothingAndTakesFewRoundTrips(t *testing.T) {
	t.Parallel()
	const roundTrip, shard, maxLatency = 2 * time.Millisecond, 1, 32 * time.Millisecond
	c := startDepotClusterWith(t, roundTrip, 7, 8)
	updates := c.startStream("updates", 1000, time.Second, c.drawRewrites(shard))
	c.advance(500 * time.Millisecond)
	formerLeader := c.findLeader(shard)
	formerLeader.handleInput(localSource, func() { formerLeader.node.SetDegraded(true) })
	if c.advance(7 * roundTrip); c.findLeader(shard) == nil || c.findLeader(shard) == formerLeader {
		t.Errorf("the shard has no new leader after %v", 7*roundTrip)
	}
	c.advance(time.Second)
	c.expectCommits(updates, maxLatency)
}
