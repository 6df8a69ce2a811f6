package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// Both commits write as many objects as their cluster has shards, so they touch the same share of them.
func TestBytesOfACommitGrowLinearlyWithItsShards(t *testing.T) {
	t.Parallel()
	measureBytesPerObject := func(shardCount int) (byteCount int) {
		s := startShardedClusterWithCache(t, 4<<20, shardCount)
		s.waitForConvergence()
		s.editPeerBatch = func(_ *server, batch *wire.PeerBatch) { byteCount += batch.SizeVT() }
		s.mustCommit(t, applyToKeys(listNumberedKeys("wide/", shardCount), func(tx *txn.Tx, key string) error { return tx.Put(key, nil) }))
		return byteCount / shardCount
	}
	if narrowBytes, wideBytes := measureBytesPerObject(128), measureBytesPerObject(1024); wideBytes > 2*narrowBytes {
		t.Errorf("the servers sent %d bytes per object with 1,024 shards and %d with 128, expected at most twice as many", wideBytes, narrowBytes)
	}
}

// Every 10 ms, eight more shards get another preferred leader, as in a cluster that spreads its leaderships.
// An attempt aborts if any of its shards is between two leaders.
func TestCommitOnMostShardsIsNotRetriedThroughoutHandovers(t *testing.T) {
	t.Parallel()
	const shardCount, shardsPerLayout, commitCount, maxMeanRunCount = 1024, 8, 5, 2
	knownbug.ExpectFailure(t, checkAfterControl(t, func(isWide bool) error {
		c, objectCount, runCount := startPlacedCluster(t, 5, shardCount, hotRoundTrip), 8, 0
		if isWide {
			objectCount = 2 * shardCount
		}
		c.advance(2 * time.Second) // a new leader hands nothing over
		writer := c.addClient(0)
		commits := c.startTask(func(running *task) {
			err := running.sleep(100 * time.Millisecond)
			for number := 0; number < commitCount && err == nil; number++ {
				keys := listNumberedKeys(fmt.Sprint("wide/", number, "/"), objectCount)
				err = (&caller{writer, running, livenessTimeout}).Run(txn.Options{}, func(tx *txn.Tx) error {
					runCount++
					return applyToKeys(keys, func(tx *txn.Tx, key string) error { return tx.Put(key, nil) })(tx)
				})
			}
			if err != nil {
				t.Errorf("a commit of %d objects failed: %v", objectCount, err)
			}
		})
		for first := 0; !commits.isFinished; first += shardsPerLayout {
			if first < shardCount {
				c.changeLayout(func(layout *wire.Layout) {
					for _, set := range layout.Shards[first : first+shardsPerLayout] {
						set.Servers[0], set.Servers[1] = set.Servers[1], set.Servers[0]
					}
				})
			}
			c.advance(10 * time.Millisecond)
		}
		if runCount > commitCount*maxMeanRunCount {
			return fmt.Errorf("%d commits of %d objects took %d runs, expected at most %d each", commitCount, objectCount, runCount, maxMeanRunCount)
		}
		return nil
	}))
}
