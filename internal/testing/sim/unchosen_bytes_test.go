package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// No disk syncs, so no entry is chosen. Each server has a replica of every shard, and its write-ahead log has yet to sync all entries.
func TestUnchosenEntriesOfAllShardsShareALimit(t *testing.T) {
	t.Parallel()
	const shardCount, writeCount, valueBytes, limitBytes = 12, 400, 8 << 10, 128 << 10
	s := newQuietSimulation(1, nil, shardCount)
	s.config.limits.UnchosenLogBytes = limitBytes
	t.Cleanup(s.stopTasks)
	s.startCluster()
	s.expectCommit(nil, 10*time.Second, s.listShards()...)
	for _, v := range s.servers {
		v.diskStalledUntil = s.now + 300*time.Millisecond
	}
	var results []func() (bool, error)
	for number := range writeCount {
		results = append(results, s.startTransaction(nil, 30*time.Second, func(tx *txn.Tx) error {
			return tx.Put(fmt.Sprint("key/", number), make([]byte, valueBytes))
		}))
	}
	s.runFor(250 * time.Millisecond)
	p, unchosenBytes := s.servers[0].processes[0], 0
	for _, batch := range slices.Concat(p.syncing, p.unwritten) {
		unchosenBytes += batch.SizeVT()
	}
	if maxBytes := len(s.servers)*2*limitBytes + shardCount*2*valueBytes; unchosenBytes > maxBytes {
		t.Errorf("the shards have %d bytes of unchosen entries, expected at most %d", unchosenBytes, maxBytes)
	}
	s.runFor(30 * time.Second)
	for number, getResult := range results {
		if isDone, err := getResult(); !isDone || err != nil {
			t.Fatalf("write %d: isDone=%t, error %v", number, isDone, err)
		}
	}
}
