package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// The hottest depots of the peak, from the first transaction after a load.
func TestHotDepotsMissNothingAfterALoad(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		isScattered         bool
		roundTrip, p99Limit time.Duration
	}{
		"imported":           {false, loadedRoundTrip / 2, 750 * time.Millisecond},
		"without references": {true, 2 * hotRoundTrip, 250 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, streams := runColdStart(t, test.isScattered, test.roundTrip)
			for _, result := range streams {
				c.expectCommits(result, test.p99Limit)
			}
		})
	}
}

func TestColdStartOnASlowNetworkRefusesNothing(t *testing.T) {
	t.Parallel()
	_, streams := runColdStart(t, true, 12*time.Millisecond)
	var violation error
	for _, result := range streams {
		violation = errors.Join(violation, result.lastError)
	}
	knownbug.ExpectFailure(t, violation)
}

// runColdStart returns the updates of each hot depot.
func runColdStart(t *testing.T, isScattered bool, roundTrip time.Duration) (*depotCluster, []*stream) {
	const duration, hottestRate = 3 * time.Second, 444.0
	c := startDepotClusterWith(t, roundTrip, 12, 64)
	for index := range totalDepotCount {
		if depot := formatDepotKey(index); isScattered {
			c.createLinkedDepotIn(depot, "")
		} else {
			c.createLinkedDepot(depot)
		}
	}
	c.noise.delaySpike = 0.01
	var streams []*stream
	for index := range hotDepotCount {
		depot := formatDepotKey(index)
		streams = append(streams, c.startStream(depot, hottestRate/float64(index+1), duration, func() func(*txn.Tx) error {
			return c.drawRegionalReassignment(depot)
		}))
		views := c.startStream("views", 0.3, duration, func() func(*txn.Tx) error { return viewDepot(depot) })
		views.options.ReadOnly = true
	}
	c.advance(duration + hotTimeout)
	return c, streams
}

// Each view runs as an update, so each rerun holds the depot's lock. The batch in flight passes its locks on other shards.
func TestViewOfAScatteredHotDepotStopsItsQueueOnce(t *testing.T) {
	t.Parallel()
	const duration = 3 * time.Second
	knownbug.ExpectFailure(t, checkAfterControl(t, func(isScattered bool) error {
		limits, depot := node.DefaultLimits(4<<30), formatDepotKey(0)
		limits.MovesPerSecond = 0
		c := startDepotClusterWithLimits(t, 2*hotRoundTrip, 5, 16, limits)
		if isScattered {
			c.createLinkedDepotIn(depot, "")
		} else {
			c.createLinkedDepot(depot)
		}
		c.noise.delaySpike = 0.01
		c.startStream("reassignments", 444, duration, func() func(*txn.Tx) error { return c.drawLocalReassignment(depot) })
		repeatedCount := 0
		views := c.startStream("views", 10, duration, func() func(*txn.Tx) error {
			runCount := 0
			return func(tx *txn.Tx) error {
				if runCount++; runCount == 3 { // the first run has no lock
					repeatedCount++
				}
				return viewDepot(depot)(tx)
			}
		})
		c.advance(duration + hotTimeout)
		if repeatedCount > len(views.latencies)/4 {
			return fmt.Errorf("%d of %d views ran under a lock more than once, expected at most a quarter", repeatedCount, len(views.latencies))
		}
		return nil
	}))
}
