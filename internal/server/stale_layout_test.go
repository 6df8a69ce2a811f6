package server_test

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/server"
)

func TestForgetRefusesAServerAtAnAddressThatTheLayoutLacks(t *testing.T) {
	servers := startTwoShardCluster(t)
	moved := servers[3]
	moved.waitUntilReady(t)
	for _, next := range []*testServer{servers[0], servers[2], moved} { // shard 0 loses its quorum
		next.stop()
	}
	port, reservation, err := devcluster.ReservePorts(1)
	requireSuccess(t, err)
	t.Cleanup(func() { _ = reservation.Close() })
	moved.port, moved.config.ListenAddress, moved.config.HTTPAddress = port, fmt.Sprint("127.0.0.1:", port), ""
	moved.config.JoinAddresses = []string{servers[1].config.ListenAddress}
	moved.start(t)
	expected := "server s4 is running at " + moved.config.ListenAddress
	waitUntil(t, func() error { // until s2 has heard s4, the request is only deferred
		if _, err := servers[1].callAdmin(t, &wire.AdminRequest{Forget: "s4"}); err == nil || !strings.Contains(err.Error(), expected) {
			return errors.Join(fmt.Errorf("forget has not failed with %q", expected), err)
		}
		return nil
	})
}

// s1 has missed the removal of s2, and dials it. s3 knows of the removal, but has no quorum to admit a server.
func TestEmptiedServerDoesNotAdoptARemovedID(t *testing.T) {
	servers, addresses := startServers(t, 3, server.Config{})
	stale, emptied, current := servers[0], servers[1], servers[2]
	emptied.stop()
	var infos []*wire.ServerInfo
	for index, next := range servers {
		infos = append(infos, &wire.ServerInfo{Id: uint32(index + 1), Name: next.config.Name, Address: addresses[index]})
	}
	staleLayout := &wire.Layout{ClusterId: 7, Version: 1, Servers: infos[:2], LastServerId: 2}
	staleLayout.Shards = []*wire.ReplicaSet{{Servers: []uint32{1}}}
	currentLayout := &wire.Layout{ClusterId: 7, Version: 2, Servers: infos[2:], LastServerId: 3, Forgotten: []uint32{2}}
	currentLayout.Shards = []*wire.ReplicaSet{{Servers: []uint32{3}}}
	sendAdminRequest(t, &wire.AdminRequest{MergeLayout: currentLayout}, current)
	sendAdminRequest(t, &wire.AdminRequest{MergeLayout: staleLayout}, stale)

	log := new(lockedBuffer)
	emptied.config.JoinAddresses, emptied.config.Logger = addresses[2:], slog.New(slog.NewTextHandler(log, nil))
	emptied.start(t)
	waitUntil(t, func() error {
		isRefused := strings.Contains(log.String(), "was removed")
		response, err := emptied.callAdmin(t, &wire.AdminRequest{GetLayout: true})
		if err == nil && response.Layout == nil && isRefused {
			return nil
		}
		if response.GetLayout() != nil || len(emptied.exit) > 0 { // s3 may have answered too late
			emptied.stop()
			emptied.disk = vfs.NewCrashableMem()
			emptied.start(t)
		}
		return errors.New("s2 has not refused s1, or has adopted its layout")
	})
}

type lockedBuffer struct {
	mutex sync.Mutex
	text  strings.Builder
}

func (b *lockedBuffer) Write(data []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.text.Write(data)
}

func (b *lockedBuffer) String() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.text.String()
}
