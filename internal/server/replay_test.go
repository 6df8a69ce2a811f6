package server_test

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

// The store has the bases and the log has only deltas, more than a follower leaves unapplied.
func TestDeltasSurviveACrashOfAllServers(t *testing.T) {
	const writeCount = 300
	servers := clustertest.Start(t, devcluster.Config{ServerCount: 3, FaultTolerance: 1, ShardCount: 1, MemoryBytes: 64 << 20, CPUCount: 2})
	addresses, initial := servers.GetAddresses(), dataset{valueBytes: 1000}
	initial.waitForWrite(t, addresses)
	waitUntil(t, func() error { // fills the caches until each server has a checkpoint
		filler := func(tx *qgraph.Tx) (err error) {
			for index := range 8 {
				err = errors.Join(err, tx.Put(fmt.Sprint("filler/", index), dataset{valueBytes: 512 << 10}.buildValue(index)))
			}
			return err
		}
		err := runWithClient(t.Context(), addresses, func(client *qgraph.Client) error { return client.Update(t.Context(), filler) })
		return errors.Join(err, checkCounterIsPositive(t, servers, "checkpoints"))
	})
	buildValue := func(number int) []byte { return fmt.Append(initial.buildValue(number%objectCount), number) }
	requireSuccess(t, runWithClient(t.Context(), addresses, func(client *qgraph.Client) error {
		for number := range writeCount {
			waitUntil(t, func() error {
				return client.Update(t.Context(), func(tx *qgraph.Tx) error {
					_, err := tx.Get(formatKey(number % objectCount))
					return errors.Join(err, tx.Put(formatKey(number%objectCount), buildValue(number)))
				})
			})
		}
		return nil
	}))
	requireSuccess(t, errors.Join(servers.Kill(0), servers.Kill(1), servers.Kill(2)))
	requireSuccess(t, errors.Join(servers.Restart(0), servers.Restart(1), servers.Restart(2)))
	requireSuccess(t, servers.WaitUntilReady(newTestContext(t)))
	requireSuccess(t, checkCounterIsPositive(t, servers, "delta_base_loads"))
	requireSuccess(t, runWithClient(t.Context(), addresses, func(client *qgraph.Client) error {
		return client.View(newTestContext(t), func(tx *qgraph.Tx) error {
			for number := writeCount - objectCount; number < writeCount; number++ {
				if object, err := tx.Get(formatKey(number % objectCount)); err != nil || !bytes.Equal(object.Value, buildValue(number)) {
					return errors.Join(err, fmt.Errorf("%s does not have the value of write %d", object.Key, number))
				}
			}
			return nil
		})
	}))
}

func checkCounterIsPositive(t *testing.T, servers *devcluster.Cluster, name string) error {
	for _, server := range servers.GetServers() {
		metric := "qgraph_" + name + "_total "
		if err := checkPage(t, server.HTTPAddress, "/metrics", metric); err != nil {
			return err
		}
		if checkPage(t, server.HTTPAddress, "/metrics", metric+"0\n") == nil {
			return fmt.Errorf("counter %s of %s is zero", name, server.HTTPAddress)
		}
	}
	return nil
}
