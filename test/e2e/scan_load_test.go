package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

func scanFirstObject(prefix string) func(*qgraph.Tx) error {
	return func(tx *qgraph.Tx) error {
		_, err := tx.Scan(prefix, qgraph.ScanOptions{Limit: 1})
		return err
	}
}

// A leader remembers the keys that are written after a scan. They once took 8 MiB for each shard.
func TestMemoryStaysWithinItsLimitAfterScans(t *testing.T) {
	const shardCount, objectsPerShard, roundCount, memoryBytes = 32, 256, 128, 256 << 20
	local := clustertest.Start(t, devcluster.Config{
		ServerCount: 1, FaultTolerance: devcluster.NoFaultTolerance, ShardCount: shardCount, MemoryBytes: memoryBytes,
	})
	client, padding := connectTo(t, local, 0), strings.Repeat("x", 190)
	for shard, tag := uint32(0), 0; shard < shardCount; tag++ {
		prefix := fmt.Sprintf("{%d}/", tag)
		if keyspace.FindShard(prefix, shardCount) != shard {
			continue
		}
		shard++
		requireNoError(t, client.View(newStepContext(t), scanFirstObject(prefix)))
		requireNoError(t, updateInBatches(t, client, objectsPerShard*roundCount, objectsPerShard, func(tx *qgraph.Tx, index int) error {
			return tx.Put(fmt.Sprint(prefix, padding, index%objectsPerShard), nil)
		}))
	}
	response, err := transport.CallAdmin(newStepContext(t), local.GetAddresses()[0], "", transport.Options{}, &wire.AdminRequest{GetStatus: true})
	requireNoError(t, err)
	residentBytes := response.Status.Gauges["resident_bytes"]
	if t.Logf("resident memory is %d MiB", residentBytes>>20); residentBytes > memoryBytes {
		t.Errorf("expected at most --memory (%d MiB)", memoryBytes>>20)
	}
}
