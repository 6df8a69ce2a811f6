package e2e

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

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

func TestShortScansOfManyNewObjectsDelayNothing(t *testing.T) {
	const objectCount, scanCount, scanInterval, timeout = 200_000, 150, 20 * time.Millisecond, 2 * time.Second
	client := startSmallCluster(t)
	requireNoError(t, updateInBatches(t, client, objectCount, 2000, func(tx *qgraph.Tx, index int) error {
		return tx.Put(fmt.Sprint("{due}/", index), make([]byte, 200))
	}))
	var calls sync.WaitGroup
	latencies := make([]time.Duration, scanCount)
	for index := range scanCount {
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			start := time.Now()
			err := client.View(ctx, scanFirstObject("{due}/"))
			if err == nil {
				err = client.Update(ctx, func(tx *qgraph.Tx) error { return tx.Put(fmt.Sprint("other/", index), nil) })
			}
			if latencies[index] = time.Since(start); err != nil && !t.Failed() {
				t.Errorf("scan and update %d: %v", index, err)
			}
		})
		time.Sleep(scanInterval)
	}
	calls.Wait()
	slices.Sort(latencies)
	t.Logf("a scan and an update took %v in the median, and %v at most", latencies[scanCount/2], latencies[scanCount-1])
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
