package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// Three servers keep committing while those that store the retention are down.
func TestChangeLogsFillNoDiskWithoutTheMetadataShard(t *testing.T) {
	t.Parallel()
	const retainedBytes, capacityBytes, commitCount = 8 << 10, 32 << 10, 100
	s := newQuietSimulation(1, nil, 2)
	configureSize(6, 1, 2)(&s.config)
	s.config.feed.retention, s.config.changeCapacityBytes = nil, capacityBytes
	t.Cleanup(s.stopTasks)
	s.startCluster()
	s.setRetention(newRetention(time.Hour, retainedBytes))
	metadataShard, script := keyspace.FindShard(wire.RetentionKey, 2), &feedScript{simulation: s}
	s.changeLayout(func(layout *wire.Layout) {
		layout.Shards[metadataShard].Servers, layout.Shards[1-metadataShard].Servers = []uint32{1, 2, 3}, []uint32{4, 5, 6}
	})
	s.waitForConvergence()
	s.runFor(5 * time.Second)
	cursor := script.getLatestCursor()
	for _, v := range s.servers[:3] {
		s.killServer(v, false, 2*time.Minute)
	}
	for number := range commitCount {
		script.commitNamedKey(s.servers[3], s.findKeyWithPrefix(fmt.Sprint("key/", number), 1-metadataShard))
		s.runFor(time.Second)
		for _, v := range s.servers[3:] {
			if logBytes := getGauge(v, "change_log_bytes"); logBytes > capacityBytes+retainedBytes {
				t.Fatalf("server %d has %d bytes of changes, and its disk is nearly full at %d", v.id, logBytes, capacityBytes)
			}
		}
	}
	s.runFor(time.Minute)
	if _, err := script.readFeedPage(cursor); !errors.Is(err, txn.ErrCursorExpired) {
		t.Errorf("a read from before the outage returned %v, expected %v", err, txn.ErrCursorExpired)
	}
}
