package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// These are the chaos runs of a lost majority, in which no transaction on healthy shards may fail.
func TestNoHealthyTransactionFailsWhileAShardLosesItsMajority(t *testing.T) {
	t.Parallel()
	const duration, depotCount = 4 * time.Second, 50
	for name, test := range map[string]struct {
		burstCount   int
		sharesDepots bool
	}{
		"burst":      {burstCount: 2000},
		"hot depots": {sharesDepots: true},
	} {
		for _, isKilled := range []bool{false, true} {
			checkHealthyShard := func(t *testing.T, clientCount int) error {
				c := startClusterWithSeparateShards(t)
				c.addLoadClients(clientCount)
				for index, client := range c.loadClients {
					client.sessionServers = []*server{c.servers[[]int{0, 1, 2, 6}[index%4]]}
				}
				drawUpdates := func(shard uint32) func() func(*txn.Tx) error {
					return func() func(*txn.Tx) error {
						depot := c.random.Uint64()
						if test.sharesDepots {
							depot %= depotCount
						}
						return rewriteObjects([]string{
							c.findKeyWithPrefix(fmt.Sprint("shipment", c.random.Uint64()), shard), c.findKeyWithPrefix(fmt.Sprint("depot", depot), 0),
						})
					}
				}
				healthy := c.startStream("healthy", 400, duration, drawUpdates(0))
				lost := c.startStream("lost", 100, duration, drawUpdates(1))
				c.advance(time.Second)
				c.pauseMajority(time.Hour)
				for range test.burstCount {
					c.startOnce("burst", drawUpdates(1)())
				}
				if c.advance(10 * time.Millisecond); isKilled {
					c.killServer(c.servers[4], false, time.Hour)
					c.killServer(c.servers[5], false, time.Hour)
				}
				c.advance(duration + hotTimeout)
				if len(healthy.latencies) == 0 || len(lost.errorLatencies) == 0 {
					t.Fatal("expected commits on the healthy shard, and errors on the lost one")
				}
				if healthy.lastError != nil {
					return fmt.Errorf("%d transactions of %d clients failed on the healthy shard, expected none: %w",
						len(healthy.errorLatencies), clientCount, healthy.lastError)
				}
				return nil
			}
			t.Run(fmt.Sprint(name, ", killed ", isKilled), func(t *testing.T) {
				t.Parallel()
				violation := checkHealthyShard(t, 40)
				if test.burstCount > 0 && !isKilled { // with fewer clients, each has more of the burst in its queue
					violation = errors.Join(violation, checkHealthyShard(t, 4), checkHealthyShard(t, 2))
				}
				if violation != nil {
					t.Error(violation)
				}
			})
		}
	}
}
