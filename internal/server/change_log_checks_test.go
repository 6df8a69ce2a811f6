package server_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/admin/bootstrap"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/status"
	"github.com/dalmoor-freight/qgraph/internal/server"
	"github.com/dalmoor-freight/qgraph/internal/storage"
	"github.com/dalmoor-freight/qgraph/internal/storage/pebblestore"
)

// deleteChangeLog leaves a stopped server with a gap for each change that its checkpoint covers.
func (s *testServer) deleteChangeLog(t *testing.T) {
	store, err := pebblestore.Open(pebblestore.Options{FS: s.disk, Directory: "/var/qgraph/data/store", MemoryBytes: s.config.MemoryBytes})
	requireSuccess(t, err)
	keys := storage.KeyRange{Start: []byte{storage.ChangeKeyPrefix}, End: []byte{storage.ChangeKeyPrefix + 1}}
	requireSuccess(t, errors.Join(store.Write(&storage.Batch{DeletedRanges: []storage.KeyRange{keys}}), store.Close()))
}

// No replica has the shard's changes, and their search lasts for as long as the fourth server is down.
func TestOperatorChecksWaitForTheChangeLog(t *testing.T) {
	servers, addresses := startServers(t, 4, server.Config{CheckpointInterval: 50 * time.Millisecond})
	_, _, err := bootstrap.Init(newTestContext(t), bootstrap.InitConfig{Addresses: addresses, ShardCount: 1, FaultTolerance: 1})
	requireSuccess(t, err)
	retention := &wire.ChangeRetention{MaxAgeMs: uint64(time.Hour.Milliseconds()), MaxBytes: 1 << 30}
	servers[0].setChangeRetention(t, retention)
	layout, err := status.Caller{}.FetchLayout(newTestContext(t), addresses[0])
	requireSuccess(t, err)
	index := slices.IndexFunc(layout.Servers, func(info *wire.ServerInfo) bool { return !slices.Contains(layout.Shards[0].Servers, info.Id) })
	outsiderName := layout.Servers[index].Name
	index = slices.IndexFunc(servers, func(next *testServer) bool { return next.config.Name == outsiderName })
	outsider, replicas := servers[index], slices.Delete(slices.Clone(servers), index, index+1)
	getStatus := func(next *testServer) *wire.NodeStatus {
		response, err := next.callAdmin(t, &wire.AdminRequest{GetStatus: true})
		requireSuccess(t, err)
		return response.Status
	}
	dataset{}.waitForWrite(t, addresses)
	for _, next := range replicas {
		waitUntil(t, func() error {
			if getStatus(next).Gauges["change_log_bytes"] == 0 {
				return fmt.Errorf("%s has applied no change", next.config.Name)
			}
			return nil
		})
		expectedCount := getStatus(next).Counters["checkpoints"] + 2 // the first may have been captured already
		waitUntil(t, func() error {
			dataset{}.waitForWrite(t, addresses)
			if count := getStatus(next).Counters["checkpoints"]; count < expectedCount {
				return fmt.Errorf("%s has written %d checkpoints, expected %d", next.config.Name, count, expectedCount)
			}
			return nil
		})
	}
	outsider.stop()
	for _, next := range replicas {
		next.stop()
		next.deleteChangeLog(t)
	}
	for _, next := range replicas {
		next.start(t)
	}

	dataset{}.waitForWrite(t, addresses)
	waitForPage(t, replicas[0].config.HTTPAddress, "/restartz",
		fmt.Sprintf("not safe to restart: without %s, 1 of 1 shards would have no complete change log", replicas[0].config.Name))
	_, err = replicas[0].callAdmin(t, &wire.AdminRequest{Forget: outsiderName})
	requireErrorContaining(t, err, "may have the last complete change log of shard 0")

	outsider.start(t)
	for _, next := range replicas {
		next.waitUntilReady(t)
	}
	waitUntil(t, func() error {
		report, err := status.Caller{}.Collect(newTestContext(t), addresses...)
		if err != nil {
			return err
		}
		return report.CheckCanStop(replicas[0].config.Name)
	})
}
