package server_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dalmoor-freight/qgraph/internal/base/placement"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/status"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
	"github.com/dalmoor-freight/qgraph/internal/server"
)

func TestHealthCheckWaitsForAShardThatTheLayoutMovesAway(t *testing.T) {
	servers, addresses := startServers(t, 5, server.Config{})
	var infos []*wire.ServerInfo
	for index, next := range servers {
		infos = append(infos, &wire.ServerInfo{Id: uint32(index + 1), Name: next.config.Name, Address: addresses[index]})
	}
	layout, err := placement.NewLayout(7, infos, 2, 1)
	requireSuccess(t, err)
	layout.Shards = []*wire.ReplicaSet{{Servers: []uint32{1, 2, 3}}, {Servers: []uint32{2, 4, 5}}}
	sendRequest := func(request *wire.AdminRequest, receivers ...*testServer) {
		for _, next := range receivers {
			waitUntil(t, func() error { _, err := next.callAdmin(t, request); return err })
		}
	}
	sendRequest(&wire.AdminRequest{Init: layout}, servers...)
	sendRequest(&wire.AdminRequest{MergeLayout: layout}, servers...)
	for _, next := range servers[:3] {
		next.waitUntilReady(t)
	}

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
	sendRequest(&wire.AdminRequest{MergeLayout: moved}, servers[1:]...)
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
