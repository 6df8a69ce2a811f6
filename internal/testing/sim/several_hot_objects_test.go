package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// No object is common to these updates. In one queue per client and object, their batches serve under 1,000 a second.
func TestUpdatesOfSeveralHotObjectsShareBatches(t *testing.T) {
	t.Parallel()
	const roundTrip, duration = 3 * time.Millisecond, 4 * time.Second
	for _, test := range []struct {
		writeCount, objectCount, clientCount int
		rate                                 float64
		p99Limit                             time.Duration
	}{
		{3, 10, 64, 1000, 2500 * time.Millisecond},
		{3, 50, 8, 1500, time.Second},
		{5, 20, 16, 1000, time.Second},
	} {
		t.Run(fmt.Sprintf("%d of %d objects", test.writeCount, test.objectCount), func(t *testing.T) {
			t.Parallel()
			c := startDepotClusterWith(t, roundTrip, 5, test.clientCount)
			updates := c.startStream("updates", test.rate, duration, func() func(*txn.Tx) error {
				var keys []string
				for _, index := range c.random.Perm(test.objectCount)[:test.writeCount] {
					keys = append(keys, fmt.Sprint("hot/", index))
				}
				return rewriteObjects(keys)
			})
			c.advance(duration + hotTimeout)
			c.expectCommits(updates, test.p99Limit)
		})
	}
}
