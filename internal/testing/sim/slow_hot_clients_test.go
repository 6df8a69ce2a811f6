package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// drawLocalReassignment moves a shipment between two trucks of a linked depot.
func (c *depotCluster) drawLocalReassignment(depot string) func(*txn.Tx) error {
	trucks := c.random.Perm(trucksPerDepot)
	return func(tx *txn.Tx) error {
		return moveShipment(tx, depot, formatTruckKey(depot, trucks[0]), formatTruckKey(depot, trucks[1]))
	}
}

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
	drawReassignment := func() func(*txn.Tx) error { return c.drawLocalReassignment(depot) }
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

// Two clients have round trips of about 400 ms, so most of their updates cannot commit in time.
func TestStarvedClientsDoNotStopTheQueue(t *testing.T) {
	t.Parallel()
	const duration = 30 * time.Second
	c := startDepotClusterWith(t, 3*time.Millisecond, 5, 64)
	for _, starved := range c.loadClients[:2] {
		starved.hostDelay = 200 * time.Millisecond
	}
	drawUpdate := func() func(*txn.Tx) error { return rewriteObjects([]string{"busy"}) }
	c.startClientStream("starved", c.loadClients[:2], 10, duration, drawUpdate)
	fast := c.startClientStream("fast", c.loadClients[2:], 300, duration, drawUpdate)
	c.advance(duration + hotTimeout)
	c.expectCommits(fast, 2*time.Second)
}

// A delay makes the client overestimate its round trip, and only a grant gives it another sample.
func TestDelayedClientGetsItsTurnsBack(t *testing.T) {
	t.Parallel()
	const delay = 200 * time.Millisecond
	for name, test := range map[string]struct{ delayedTime, recoveryTime time.Duration }{
		"one pause": {0, delay + 50*time.Millisecond}, "slow link": {2 * time.Second, 1500 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			c := startDepotClusterWith(t, 2*time.Millisecond, 5, 13)
			delayed, recoveredAt := c.loadClients[0], time.Second+test.delayedTime+test.recoveryTime
			startUpdates := func(name string, clients []*client, duration time.Duration) *stream {
				updates := c.startClientStream(name, clients, float64(100*len(clients)), duration, func() func(*txn.Tx) error {
					return func(tx *txn.Tx) error {
						_, err := tx.GetMany("busy")
						return errors.Join(err, tx.Put("busy", nil))
					}
				})
				updates.options.MaxQueueDelay = 50 * time.Millisecond
				return updates
			}
			editResponseLinks := func(edit func(*link)) {
				for _, v := range c.servers {
					for _, opened := range v.findProcess(uint32(delayed.number)).connections {
						if opened != nil && opened.client == delayed {
							edit(&opened.responseLink)
						}
					}
				}
			}
			startUpdates("others", c.loadClients[1:], recoveredAt+2*time.Second)
			startUpdates("before", []*client{delayed}, recoveredAt)
			c.advance(time.Second)
			editResponseLinks(func(l *link) { l.lastArrival, l.distance = c.now+delay, delay })
			c.advance(test.delayedTime)
			editResponseLinks(func(l *link) { l.distance = 0 })
			c.advance(test.recoveryTime)
			after := startUpdates("after", []*client{delayed}, 2*time.Second)
			c.advance(2*time.Second + hotTimeout)
			c.expectCommits(after, 100*time.Millisecond)
		})
	}
}

// The hottest depot of the peak. A tenth of its clients are on slow hosts, and each of their turns takes 120 ms.
func TestHotDepotRefusesNoClientOnASlowHost(t *testing.T) {
	t.Parallel()
	const slowClientCount, duration = 6, 4 * time.Second
	knownbug.ExpectFailure(t, checkAfterControl(t, func(hasSlowHosts bool) error {
		c, depot := startDepotClusterWith(t, 3*time.Millisecond, 12, 64), formatDepotKey(0)
		c.createLinkedDepot(depot)
		for _, slow := range c.loadClients[:slowClientCount] {
			if hasSlowHosts {
				slow.hostDelay = 60 * time.Millisecond
			}
		}
		reassignments := c.startStream("reassignments", 444, duration, func() func(*txn.Tx) error { return c.drawLocalReassignment(depot) })
		c.advance(duration + hotTimeout)
		return c.checkCommits(reassignments, hotTimeout)
	}))
}
