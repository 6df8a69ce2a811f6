package sim

import (
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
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
