package server_test

// These tests flip bytes in the tables of real server processes.

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

// startCheckpointedCluster returns servers that each hold every shard, and have data in their tables.
func startCheckpointedCluster(t *testing.T, serverCount int) (*devcluster.Cluster, dataset) {
	t.Parallel()
	config := devcluster.Config{ServerCount: serverCount, FaultTolerance: serverCount / 2, ShardCount: shardCount, MemoryBytes: 64 << 20, CPUCount: 2}
	if serverCount == 1 {
		config.FaultTolerance = devcluster.NoFaultTolerance
	}
	servers, data := clustertest.Start(t, config), dataset{valueBytes: 20 << 10}
	data.waitForWrite(t, servers.GetAddresses())
	// Every replica must have applied the write. Otherwise the values are in its checkpoint record and in the copy of
	// that, and damageValue would destroy both.
	waitUntil(t, func() error { return verifyReplicas(t, servers) })
	writeRandomObjects(t, servers.GetAddresses(), 120, 100<<10) // forces a checkpoint
	for _, server := range servers.GetServers() {
		waitForCounter(t, server, "checkpoints")
	}
	return servers, data
}

// waitForCounter waits until the server's counter with the given name is positive.
func waitForCounter(t *testing.T, server devcluster.Server, name string) {
	t.Helper()
	waitUntil(t, func() error {
		if fetchStatus(t, server).GetCounters()[name] == 0 {
			return fmt.Errorf("counter %s of server %s is 0", name, server.ID)
		}
		return nil
	})
}

// damageValue inverts one byte of value, in place, in each table of the server that contains it.
func damageValue(t *testing.T, server devcluster.Server, value []byte) {
	paths, err := filepath.Glob(filepath.Join(server.DataDirectory, "data/store/*.sst"))
	requireSuccess(t, err)
	pattern, isFound := value[len(value)-64:], false
	for _, path := range paths {
		content, _ := os.ReadFile(path) // a compaction may have deleted it
		if offset := bytes.Index(content, pattern); offset >= 0 {
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			requireSuccess(t, err)
			_, err = file.WriteAt([]byte{^pattern[0]}, int64(offset))
			requireSuccess(t, errors.Join(err, file.Close()))
			isFound = true
		}
	}
	if !isFound {
		t.Fatalf("no table of server %s has the value", server.ID)
	}
}

// restartWithDamage damages object objectIndexes[i] on server i while these servers are down.
func restartWithDamage(t *testing.T, servers *devcluster.Cluster, data dataset, objectIndexes []int) {
	for index, objectIndex := range objectIndexes {
		requireSuccess(t, servers.Kill(index))
		damageValue(t, servers.GetServers()[index], data.buildValue(objectIndex))
	}
	for index := range objectIndexes {
		requireSuccess(t, servers.Restart(index))
	}
}

// findObjectIndex returns the index of a dataset's first object in shard.
func findObjectIndex(shard uint32) (index int) {
	for keyspace.FindShard(formatKey(index), shardCount) != shard {
		index++
	}
	return index
}

func TestDamageOnThreeOfFiveServersLosesNothing(t *testing.T) {
	for name, objectIndexes := range map[string][]int{
		"different shards": {findObjectIndex(1), findObjectIndex(3), findObjectIndex(5)},
		"one object":       {findObjectIndex(3), findObjectIndex(3), findObjectIndex(3)},
	} {
		t.Run(name, func(t *testing.T) {
			servers, data := startCheckpointedCluster(t, 5)
			restartWithDamage(t, servers, data, objectIndexes)
			requireSuccess(t, servers.WaitUntilReady(newTestContext(t)))
			requireSuccess(t, verifyReplicas(t, servers))
			data.waitForRead(t, servers.GetAddresses())
			for _, server := range servers.GetServers()[:len(objectIndexes)] {
				waitForCounter(t, server, "replicas_repaired")
				// A damaged block may border on two other shards.
				if counters := fetchStatus(t, server).GetCounters(); counters["corruption_rebuilds"] > 0 || counters["replicas_repaired"] > 3 {
					t.Errorf("server %s has corruption_rebuilds %d and replicas_repaired %d, expected 0 and at most 3",
						server.ID, counters["corruption_rebuilds"], counters["replicas_repaired"])
				}
			}
			requireSuccess(t, errors.Join(servers.Kill(3), servers.Kill(4)))
			data.waitForRead(t, servers.GetAddresses())
		})
	}
}

func TestScrubRepairsDamageThatNobodyReads(t *testing.T) {
	servers, data := startCheckpointedCluster(t, 3)
	restartWithDamage(t, servers, data, []int{findObjectIndex(3)})
	waitForCounter(t, servers.GetServers()[0], "replicas_repaired")
	waitForPage(t, servers.GetServers()[0].HTTPAddress, "/metrics", "qgraph_damaged_replicas 0")
	requireRepair(t, servers, data)
}

func TestOnlyReplicaServesAllButTheDamagedObjects(t *testing.T) {
	servers, data := startCheckpointedCluster(t, 1)
	damagedIndex, intactIndex := findObjectIndex(3), findObjectIndex(6)
	restartWithDamage(t, servers, data, []int{damagedIndex})
	readObject := func(index int) (object qgraph.Object, err error) {
		ctx := newTestContext(t)
		err = runWithClient(ctx, servers.GetAddresses(), func(client *qgraph.Client) error {
			return client.View(ctx, func(tx *qgraph.Tx) (err error) {
				object, err = tx.Get(formatKey(index))
				return err
			})
		})
		return object, err
	}
	for range 2 { // the second process knows the damage only from its disk
		waitForPage(t, servers.GetServers()[0].HTTPAddress, "/metrics", fmt.Sprint("qgraph_led_shards ", shardCount))
		_, err := readObject(damagedIndex)
		if requireErrorContaining(t, err, "damaged"); !errors.Is(err, qgraph.ErrUnavailable) {
			t.Errorf("the error is %v, expected %v", err, qgraph.ErrUnavailable)
		}
		if object, err := readObject(intactIndex); err != nil || !bytes.Equal(object.Value, data.buildValue(intactIndex)) {
			t.Errorf("an intact object has a value of %d bytes; error %v", len(object.Value), err)
		}
		requireErrorContaining(t, verifyReplicas(t, servers), "damaged")
		requireSuccess(t, errors.Join(servers.Kill(0), servers.Restart(0)))
	}
}
