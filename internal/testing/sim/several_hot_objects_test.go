package sim

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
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

// The object with the lowest hash, whose queue the updates share, is on the shard that is lost after their last use of it.
func TestSharedQueueOnALostShardDoesNotBlockOtherObjects(t *testing.T) {
	t.Parallel()
	const rate, duration = 1500, 2 * time.Second
	c := startClusterWithThreeSeparateShards(t)
	c.addLoadClients(4)
	var keys []string
	for index := range 6 {
		keys = append(keys, c.findKeyWithPrefix(fmt.Sprint("depot", index), uint32(2*(index%2))))
	}
	lostKey := c.findKeyWithPrefix("lost", 1)
	for index := 0; keyspace.HashKey(lostKey) > math.MaxUint64/1000; index++ {
		lostKey = c.findKeyWithPrefix(fmt.Sprint("lost", index), 1)
	}
	startUpdates := func(keys []string, duration time.Duration) *stream {
		return c.startStream("updates", rate, duration, func() func(*txn.Tx) error {
			indexes := c.random.Perm(len(keys))
			return rewriteObjects([]string{keys[indexes[0]], keys[indexes[1]]})
		})
	}
	startUpdates(append(keys, lostKey), time.Second)
	c.advance(time.Second)
	startUpdates(keys, 2*duration)
	c.advance(time.Second)
	c.pauseMajority(time.Hour)
	c.advance(2*duration - time.Second)
	updates := startUpdates(keys, duration)
	c.advance(duration + hotTimeout)
	c.expectCommits(updates, time.Second)
}
