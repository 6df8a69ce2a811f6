package sim

import (
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// Each turn of the four slow clients takes as long as 50 of the others.
func TestSlowClientsDoNotMakeTheOthersMiss(t *testing.T) {
	t.Parallel()
	const slowClientCount, duration = 4, 4 * time.Second
	c, depot := startDepotClusterWith(t, 3*time.Millisecond, 12, 64), formatDepotKey(0)
	c.createLinkedDepot(depot)
	slowClients, fastClients := c.loadClients[:slowClientCount], c.loadClients[slowClientCount:]
	for _, slow := range slowClients {
		slow.hostDelay = 60 * time.Millisecond
	}
	drawReassignment := func() func(*txn.Tx) error {
		trucks := c.random.Perm(trucksPerDepot)
		return func(tx *txn.Tx) error {
			return moveShipment(tx, depot, formatTruckKey(depot, trucks[0]), formatTruckKey(depot, trucks[1]))
		}
	}
	fast := c.startClientStream("fast", fastClients, 416, duration, drawReassignment)
	slow := c.startClientStream("slow", slowClients, 28, duration, drawReassignment)
	c.advance(duration + hotTimeout)
	c.expectCommits(fast, 1500*time.Millisecond)
	if median := findPercentile(fast.latencies, 50); median > 350*time.Millisecond {
		t.Errorf("the fast clients have a median of %v, expected at most 350ms", median)
	}
	if commitCount, errorCount := len(slow.latencies), len(slow.errorLatencies); commitCount < errorCount {
		t.Errorf("the slow clients have %d commits and %d errors, expected more commits than errors", commitCount, errorCount)
	}
}
