package server_test

import (
	"errors"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/dalmoor-freight/qgraph/internal/admin/bootstrap"
	"github.com/dalmoor-freight/qgraph/internal/base/placement"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/server"
)

// restartFromSyncedData restarts the server as after a power cut.
func (s *testServer) restartFromSyncedData(t *testing.T) {
	disk := s.cloneDisk(vfs.CrashCloneCfg{})
	s.stop()
	s.disk = disk
	s.fault.Store(nil)
	s.start(t)
}

func sendAdmin(t *testing.T, servers []*testServer, request *wire.AdminRequest) {
	t.Helper()
	for _, next := range servers {
		waitUntil(t, func() error { // a server that a peer has dialled refuses connections while it starts
			_, err := next.callAdmin(t, request)
			return err
		})
	}
}

// startUninitialized returns three servers without a cluster, and a layout as `qgraph init` builds it.
func startUninitialized(t *testing.T) (servers []*testServer, addresses []string, layout *wire.Layout) {
	servers, addresses = startServers(t, 3, server.Config{})
	var infos []*wire.ServerInfo
	for index, next := range servers {
		infos = append(infos, &wire.ServerInfo{Id: uint32(index + 1), Name: next.config.Name, Address: addresses[index]})
	}
	layout, err := placement.NewLayout(7, infos, shardCount, 1)
	requireSuccess(t, err)
	return servers, addresses, layout
}

func runInit(t *testing.T, addresses []string) {
	t.Helper()
	_, _, err := bootstrap.Init(newTestContext(t), bootstrap.InitConfig{Addresses: addresses, ShardCount: shardCount, FaultTolerance: 1})
	requireSuccess(t, err)
}

func TestInitIsAcceptedOnlyByNewServer(t *testing.T) {
	servers, addresses := startServers(t, 1, server.Config{})
	only, layout := servers[0], newSingleServerLayout(7, "s1", addresses[0])
	sendInit := func(layout *wire.Layout) error {
		_, err := only.callAdmin(t, &wire.AdminRequest{Init: layout})
		return err
	}
	requireErrorContaining(t, sendInit(&wire.Layout{ClusterId: 7}), "no shards")
	requireErrorContaining(t, sendInit(&wire.Layout{ClusterId: 7, Shards: layout.Shards}), "unknown or repeated")
	requireErrorContaining(t, sendInit(newSingleServerLayout(7, "other", addresses[0])), `no server named "s1"`)
	requireSuccess(t, errors.Join(sendInit(layout), sendInit(layout)))
	requireErrorContaining(t, dataset{}.write(newTestContext(t), addresses), "no cluster yet")
	sendAdmin(t, servers, &wire.AdminRequest{MergeLayout: layout})
	dataset{}.waitForWrite(t, addresses)
	requireErrorContaining(t, sendInit(newSingleServerLayout(8, "s1", addresses[0])), "belongs to cluster 0000000000000007")
	only.stop()
	requireSuccess(t, <-only.exit)
	only.start(t)
	only.waitUntilReady(t)
	requireErrorContaining(t, sendInit(layout), "already belongs to cluster")
	dataset{}.waitForRead(t, addresses)
}

func TestInterruptedInitIsCompletedByAnother(t *testing.T) {
	for requestCount := 1; requestCount <= 6; requestCount++ {
		for _, losesPower := range []bool{false, true} {
			t.Run(fmt.Sprintf("%d requests, power cut %t", requestCount, losesPower), func(t *testing.T) {
				servers, addresses, layout := startUninitialized(t)
				sendAdmin(t, servers[:min(requestCount, 3)], &wire.AdminRequest{Init: layout})
				sendAdmin(t, servers[:max(requestCount-3, 0)], &wire.AdminRequest{MergeLayout: layout})
				for index := 0; losesPower && index < len(servers); index++ {
					servers[index].restartFromSyncedData(t)
				}
				runInit(t, addresses)
				for _, next := range servers {
					next.waitUntilReady(t)
				}
				dataset{}.waitForWrite(t, addresses)
			})
		}
	}
}

func TestServersThatCrashBeforeTheirFirstSyncBootstrapAgain(t *testing.T) {
	servers, addresses, layout := startUninitialized(t)
	sendAdmin(t, servers, &wire.AdminRequest{Init: layout})
	for _, next := range servers {
		next.failOperations(errorfs.OpFileSyncData, ".wal", syscall.EIO)
	}
	for _, next := range servers {
		_, _ = next.callAdmin(t, &wire.AdminRequest{MergeLayout: layout}) // the server may exit before it answers
		requireErrorContaining(t, <-next.exit, syscall.EIO.Error())
	}
	for _, next := range servers {
		next.restartFromSyncedData(t)
	}
	dataset{}.waitForWrite(t, addresses)
}

// With more than F disks lost a shard must stay unavailable, and not start again without its data.
func TestInitDoesNotRecreateLostReplicas(t *testing.T) {
	servers, addresses := startCluster(t, 3, server.Config{})
	dataset{}.waitForWrite(t, addresses)
	for _, next := range servers {
		next.stop()
	}
	servers[1].disk, servers[2].disk = vfs.NewCrashableMem(), vfs.NewCrashableMem()
	for _, next := range servers {
		next.start(t)
	}
	runInit(t, addresses)
	for _, next := range servers {
		waitForPage(t, next.config.HTTPAddress, "/metrics", "qgraph_sessions ") // only a running node has it
	}
	time.Sleep(time.Second) // several election timeouts
	requireErrorContaining(t, dataset{}.read(newTestContext(t), t, addresses), "shard")
}
