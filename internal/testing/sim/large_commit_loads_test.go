package sim

import (
	"bytes"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// startClusterWithCache returns three idle servers with one shard, whose caches hold cacheBytes.
func startClusterWithCache(t *testing.T, cacheBytes int) *simulation {
	return startShardedClusterWithCache(t, cacheBytes, 1)
}

func startShardedClusterWithCache(t *testing.T, cacheBytes, shardCount int) *simulation {
	s := newSimulation(1, nil)
	limits := node.DefaultLimits(1 << 30)
	limits.CacheBytes, limits.CheckpointInterval, limits.MovesPerSecond = cacheBytes, 100*time.Millisecond, 0
	s.config = config{
		serverCount: 3, faultTolerance: 1, shardCount: shardCount, limits: limits, segmentBytes: 1 << 20, latencySpread: 1,
		networkLatency: dataCenterHop, clientLatency: dataCenterHop, diskLatency: dataCenterSync, flushDelay: dataCenterHop / 20,
	}
	t.Cleanup(s.stopTasks)
	s.startCluster()
	return s
}

func listNumberedKeys(prefix string, count int) (keys []string) {
	for index := range count {
		keys = append(keys, fmt.Sprint(prefix, index))
	}
	return keys
}

// The leader loads the counters of 128 objects at a time, so the slow disk needs about 6 s for those of all objects.
// Each object needs two reads, of its header and of its counters.
func TestCommitLoadsItsObjectsOnce(t *testing.T) {
	t.Parallel()
	const objectCount, maxReadCount = 4000, 3 * 4000
	checkReadCount := func(t *testing.T, diskLatency time.Duration) error {
		s, keys := startClusterWithCache(t, 64<<10), listNumberedKeys("counted/", objectCount)
		add := func(tx *txn.Tx, key string) error { return tx.Add(key, "count", 1) }
		for chunk := range slices.Chunk(keys, 500) {
			s.mustCommit(t, applyToKeys(chunk, func(tx *txn.Tx, key string) error { return tx.Put(key, nil) }))
			s.mustCommit(t, applyToKeys(chunk, add))
		}
		start, initialCount := s.now, s.sumCounter("storage_reads")
		s.config.diskLatency = diskLatency
		if err := s.runTransaction(nil, 2*time.Minute, applyToKeys(keys, add)); err != nil {
			t.Fatal(err)
		}
		if readCount := s.sumCounter("storage_reads") - initialCount; readCount > maxReadCount {
			return fmt.Errorf("the commit took %v and %d reads, expected at most %d reads", s.now-start, readCount, maxReadCount)
		}
		return nil
	}
	t.Run("fast disk", func(t *testing.T) {
		if err := checkReadCount(t, dataCenterSync); err != nil {
			t.Error(err)
		}
	})
	t.Run("slow disk", func(t *testing.T) { knownbug.ExpectFailure(t, checkReadCount(t, 100*time.Millisecond)) })
}

func measureLiveHeapBytes() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

// The test measures the heap of its process, so it must not be parallel.
func TestDeletionOfLargeObjectsKeepsBoundedContent(t *testing.T) {
	const objectCount, objectBytes, maxGrowthBytes = 64, 1_000_000, 32 << 20
	checkHeapGrowth := func(t *testing.T, prefix string) error {
		s, keys := startClusterWithCache(t, 4<<20), listNumberedKeys(prefix, objectCount)
		definition := &wire.IndexDefinition{Name: "slot", Prefix: "indexed/", Fields: []string{"slot"}}
		(&indexAdministration{simulation: s, pageSize: 4}).runToCompletion("the build", &wire.IndexRequest{Create: definition})
		value := fmt.Appendf(nil, `{"slot":1,"padding":%q}`, strings.Repeat("x", objectBytes))
		for chunk := range slices.Chunk(keys, 2) {
			s.mustCommit(t, applyToKeys(chunk, func(tx *txn.Tx, key string) error { return tx.Put(key, value) }))
		}
		leader, initialBytes := s.waitForLeader(0), measureLiveHeapBytes()
		for _, v := range s.servers { // keeps the vote from being chosen
			if v != leader.server {
				v.diskStalledUntil = s.now + 300*time.Millisecond
			}
		}
		getResult := s.startTransaction([]*server{leader.server}, livenessTimeout, applyToKeys(keys, (*txn.Tx).Delete))
		s.runFor(250 * time.Millisecond)
		growthBytes := measureLiveHeapBytes() - initialBytes
		s.runFor(time.Second)
		if isDone, err := getResult(); !isDone || err != nil {
			t.Fatalf("the deletion has isDone=%t and the error %v, expected a commit", isDone, err)
		}
		if t.Logf("the heap grew by %d bytes", growthBytes); growthBytes > maxGrowthBytes {
			return fmt.Errorf("the heap grew by %d bytes for %d objects, expected at most %d", growthBytes, objectCount, maxGrowthBytes)
		}
		return nil
	}
	for name, prefix := range map[string]string{"not indexed": "plain/", "indexed": "indexed/"} {
		t.Run(name, func(t *testing.T) {
			if err := checkHeapGrowth(t, prefix); err != nil {
				t.Error(err)
			}
		})
	}
}

// The leader checks a blind write's entries also against a body that it has not kept.
func TestBlindWritesOfLargeObjectsChangeTheirEntries(t *testing.T) {
	t.Parallel()
	s, keys := startClusterWithCache(t, 1<<20), listNumberedKeys("indexed/", 6)
	definition := &wire.IndexDefinition{Name: "slot", Prefix: "indexed/", Fields: []string{"slot"}}
	(&indexAdministration{simulation: s, pageSize: 4}).runToCompletion("the build", &wire.IndexRequest{Create: definition})
	formatStart := func(key string, slot int) []byte { return fmt.Appendf(nil, `{"slot":%d,"key":%q,`, slot, key) }
	for changedCount := range 3 {
		for _, key := range keys {
			value := fmt.Appendf(formatStart(key, 1), `"padding":%q}`, strings.Repeat("x", 900_000))
			s.mustCommit(t, func(tx *txn.Tx) error { return tx.Put(key, value) })
		}
		s.runFor(time.Second)
		changedKeys, refusalCount := keys[len(keys)-changedCount:], s.sumCounter("index_entry_refusals")
		s.editPeerBatch = func(_ *server, batch *wire.PeerBatch) { // until a refusal, the front end reads that no entry changes
			for i := 0; i < changedCount && s.sumCounter("index_entry_refusals") == refusalCount; i++ {
				batch.Messages = bytes.ReplaceAll(batch.Messages, formatStart(changedKeys[i], 1), formatStart(changedKeys[i], 2))
			}
		}
		err := s.runTransaction(s.listOtherServers(s.waitForLeader(0).server)[:1], livenessTimeout, applyToKeys(keys, func(tx *txn.Tx, key string) error {
			if slices.Contains(changedKeys, key) {
				return putSlot(tx, key, 2)
			}
			return putSlot(tx, key, 1)
		}))
		s.editPeerBatch = nil
		if isRefused := s.sumCounter("index_entry_refusals") > refusalCount; err != nil || isRefused != (changedCount > 0) {
			t.Fatalf("with %d wrong bodies, the commit has isRefused=%t and the error %v", changedCount, isRefused, err)
		}
		s.mustCommit(t, func(tx *txn.Tx) error {
			count, err := tx.Count(txn.Query{Index: "slot", Equal: []any{1}})
			if expected := len(keys) - changedCount; err == nil && count != expected {
				t.Errorf("the index has %d entries of the old value, expected %d", count, expected)
			}
			return err
		})
	}
}
