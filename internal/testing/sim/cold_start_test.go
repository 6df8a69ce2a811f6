package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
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
