package server_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/base/placement"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/status"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
	"github.com/dalmoor-freight/qgraph/internal/server"
)

func sendAdminRequest(t *testing.T, request *wire.AdminRequest, receivers ...*testServer) {
	for _, next := range receivers {
		waitUntil(t, func() error { _, err := next.callAdmin(t, request); return err })
	}
}

// startTwoShardCluster puts shard 0 on s1, s2 and s3, and shard 1 on s2, s4 and s5.
func startTwoShardCluster(t *testing.T) []*testServer {
	servers, addresses := startServers(t, 5, server.Config{})
	var infos []*wire.ServerInfo
	for index, next := range servers {
		infos = append(infos, &wire.ServerInfo{Id: uint32(index + 1), Name: next.config.Name, Address: addresses[index]})
	}
	layout, err := placement.NewLayout(7, infos, 2, 1)
	requireSuccess(t, err)
	layout.Shards = []*wire.ReplicaSet{{Servers: []uint32{1, 2, 3}}, {Servers: []uint32{2, 4, 5}}}
	sendAdminRequest(t, &wire.AdminRequest{Init: layout}, servers...)
	sendAdminRequest(t, &wire.AdminRequest{MergeLayout: layout}, servers...)
	for _, next := range servers[:3] {
		next.waitUntilReady(t)
	}
	return servers
}

func TestHealthCheckWaitsForTheLeaderOfAForeignShard(t *testing.T) {
	servers := startTwoShardCluster(t)
	emptied := servers[2]
	for _, next := range []*testServer{servers[3], servers[4], emptied} {
		next.waitUntilReady(t)
	}
	for _, next := range []*testServer{servers[3], servers[4], emptied} {
		next.stop()
	}
	emptied.disk = vfs.NewCrashableMem()
	emptied.start(t)
	waitForPage(t, emptied.config.HTTPAddress, "/healthz", "not ready: the server has not reached the leaders of 1 shards")
	servers[3].start(t)
	servers[4].start(t)
	emptied.waitUntilReady(t)
}

func TestHealthCheckWaitsForAShardThatTheLayoutMovesAway(t *testing.T) {
	servers := startTwoShardCluster(t)

	// Without s1, shard 0 has no quorum, so it can neither move nor give the emptied s3 a replica.
	first, departing := servers[0], servers[2]
	first.stop()
	departing.stop()
	response, err := servers[1].callAdmin(t, &wire.AdminRequest{GetLayout: true})
	requireSuccess(t, err)
	moved := response.Layout
	moved.Version += 100
	moved.Shards = []*wire.ReplicaSet{{Servers: []uint32{1, 2, 4}}, {Servers: []uint32{2, 4, 5}}}
	departing.disk = vfs.NewCrashableMem()
	departing.start(t)
	sendAdminRequest(t, &wire.AdminRequest{MergeLayout: moved}, servers[1:]...)
	waitForPage(t, departing.config.HTTPAddress, "/readyz", "ready")
	waitForPage(t, departing.config.HTTPAddress, "/healthz", "not ready: the server does not vote yet in shard 0")
	first.start(t)
	departing.waitUntilReady(t)
}

func TestServerAtItsConnectionLimitAnswersOperators(t *testing.T) {
	const maxConnections = 16
	servers, addresses := startCluster(t, 3, server.Config{MaxConnections: maxConnections})
	for range maxConnections {
		if conn, _, err := transport.Dial(newTestContext(t), addresses[0], "", transport.Options{}); err == nil {
			t.Cleanup(conn.Close)
		}
	}
	report, err := status.Caller{}.Collect(newTestContext(t), addresses[0])
	requireSuccess(t, err)
	if state := report.Servers[0].State; state == status.ServerUnreachable {
		t.Errorf("s1 is %s: %s", state, report.Servers[0].Error)
	}
	_, err = servers[1].callAdmin(t, &wire.AdminRequest{Forget: "s1"})
	requireErrorContaining(t, err, "server s1 is running")
}

func TestHealthCheckFailsWhileTheAdvertisedAddressIsUnreachable(t *testing.T) {
	servers, addresses := startCluster(t, 3, server.Config{})
	moved := servers[2]
	unusedPort, reservation, err := devcluster.ReservePorts(1)
	requireSuccess(t, err)
	t.Cleanup(func() { _ = reservation.Close() })
	moved.stop()
	moved.config.AdvertisedAddress = fmt.Sprint("127.0.0.1:", unusedPort)
	moved.start(t)
	waitForPage(t, moved.config.HTTPAddress, "/healthz", "not ready: the layout lacks the address")
	request := &wire.AdminRequest{
		Join: &wire.ServerInfo{Id: 3, Name: "s3", Address: moved.config.AdvertisedAddress}, BinaryVersion: wire.BinaryVersion,
	}
	waitUntil(t, func() error {
		if _, err := servers[0].callAdmin(t, request); err == nil || !strings.Contains(err.Error(), "cannot reach s3") {
			return fmt.Errorf("recording the address has the result %w, expected a failure to reach it", err)
		}
		return nil
	})
	layout, err := status.Caller{}.FetchLayout(newTestContext(t), addresses[0])
	requireSuccess(t, err)
	if address := layout.FindServer(3).Address; address != addresses[2] {
		t.Errorf("the layout has the address %s, expected %s", address, addresses[2])
	}
}

func TestJoinRefusesTheNameAndAddressOfARunningServer(t *testing.T) {
	servers, addresses := startCluster(t, 3, server.Config{})
	config := servers[0].config
	config.FS, config.ListenAddress, config.HTTPAddress = vfs.NewMem(), "127.0.0.1:0", ""
	config.AdvertisedAddress, config.JoinAddresses = addresses[0], addresses[1:2]
	requireErrorContaining(t, server.Run(newTestContext(t), config), "server s1 is running at")
	servers[0].waitUntilReady(t)
}
