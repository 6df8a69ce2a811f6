package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// startSlowRewrites starts a stream of updates of key, whose functions take runTime.
func (c *depotCluster) startSlowRewrites(key string, rate float64, duration, runTime time.Duration) *stream {
	rewrite := rewriteObjects([]string{key})
	return c.startStream(key, rate, duration, func() func(*txn.Tx) error {
		return func(tx *txn.Tx) error { return errors.Join(rewrite(tx), c.runningTask.sleep(runTime)) }
	})
}

// The connection to the leader opens late, so lock requests wait for it or queue at the session server.
// Functions of 8 ms share a queue (isClientSilent), and those of 30 ms have one each.
func TestLateDirectConnectionDelaysNoLocks(t *testing.T) {
	t.Parallel()
	const keyCount = 6 // so that some leader is not the session server
	for _, runTime := range []time.Duration{8 * time.Millisecond, 30 * time.Millisecond} {
		for _, updateCount := range []int{20, 60} {
			t.Run(fmt.Sprintf("%d of %v", updateCount, runTime), func(t *testing.T) {
				t.Parallel()
				c := startDepotClusterWith(t, hotRoundTrip, 5, 1)
				c.streamTimeout = time.Minute
				for keyIndex := range keyCount {
					key := fmt.Sprint("busy/", keyIndex)
					c.loadClients[0] = c.addClient(64 << 20)
					c.startOnce("creation", rewriteObjects([]string{key}))
					c.advance(100 * time.Millisecond)
					c.loadClients[0].dialDelay = 5 * runTime
					updates := c.startSlowRewrites(key, float64(1000*updateCount), time.Millisecond, runTime)
					c.advance(20 * time.Second)
					serialTime := time.Duration(len(updates.latencies)) * runTime
					c.expectCommits(updates, 2*serialTime+300*time.Millisecond)
				}
				if sharesQueue := runTime < 20*time.Millisecond; sharesQueue && c.sumCounter("lock_redirects") == 0 {
					t.Error("lock_redirects is 0, expected a redirect from a session server")
				}
			})
		}
	}
}

// The second burst is queued at the former leader when that changes.
func TestLeaderChangeWithoutRedirectsDelaysNoLocks(t *testing.T) {
	t.Parallel()
	const runTime = 8 * time.Millisecond
	c := startDepotClusterWith(t, hotRoundTrip, 5, 1)
	c.streamTimeout = time.Minute
	for keyIndex := range 3 {
		key := fmt.Sprint("busy/", keyIndex)
		shard := keyspace.FindShard(key, uint32(c.config.shardCount))
		c.loadClients[0] = c.addClient(64 << 20)
		c.startOnce("creation", rewriteObjects([]string{key}))
		c.advance(100 * time.Millisecond)
		c.loadClients[0].dialDelay = 5 * runTime
		c.startSlowRewrites(key, 20_000, time.Millisecond, runTime)
		c.advance(time.Second)
		updates, formerLeader := c.startSlowRewrites(key, 200_000, time.Millisecond, runTime), c.findLeader(shard)
		c.advance(100 * time.Millisecond)
		c.changeLayout(func(layout *wire.Layout) { slices.Reverse(layout.Shards[shard].Servers) })
		if c.advance(time.Minute); c.findLeader(shard) == formerLeader {
			t.Fatalf("the leader of shard %d has not changed", shard)
		}
		c.expectCommits(updates, 4*time.Second)
	}
}
