package e2e

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/placement"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/status"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
)

const (
	version1ClusterID   = 7
	version1UpgradeStep = "first upgrade every server to release b69ded6"
)

// startVersion1Server answers each handshake at address as a server at cluster version 1 does.
func startVersion1Server(t *testing.T, address string) (stop func()) {
	listener, err := transport.Listen(t.Context(), address)
	requireNoError(t, err)
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			if conn, _, err := transport.Accept(t.Context(), socket, transport.Options{}); err == nil {
				_ = conn.SendWelcome(&wire.Welcome{ClusterId: version1ClusterID, ShardCount: 1}) // the peer may have left
				conn.FlushAndClose()
			}
		}
	}()
	stop = func() { _ = listener.Close() } // a second call fails
	t.Cleanup(stop)
	return stop
}

func TestServerAtClusterVersion1IsRefusedWithTheUpgradeStep(t *testing.T) {
	addresses := reserveAddresses(t, 3)
	startVersion1Server(t, addresses[0])
	for _, command := range [][]string{{"get", "key"}, {"status"}, {"function", "list"}} {
		expectFailure(t, version1UpgradeStep, append(command, "--address", addresses[0])...)
	}
	expectFailure(t, version1UpgradeStep, newServerProcesses(t, addresses[1:2])[0].listArguments("--join", addresses[0])...)

	// Such a server may have been drained before the upgrade, and still be in a list of addresses.
	startClusterAt(t, addresses[2:])
	for _, command := range [][]string{{"put", "key", "value"}, {"status"}, {"function", "list"}} {
		expectSuccess(t, append(command, "--address", addresses[0]+","+addresses[2])...)
	}
}

func TestDirectoryOfVersion1IsMigratedOnlyInAStoppedCluster(t *testing.T) {
	servers := newServerProcesses(t, reserveAddresses(t, 3))
	var infos []*wire.ServerInfo
	for index, server := range servers {
		infos = append(infos, &wire.ServerInfo{Id: uint32(index + 1), Name: server.name, Address: server.address})
	}
	layout, err := placement.NewLayout(version1ClusterID, infos, 1, 1)
	requireNoError(t, err)
	layout.ClusterVersion = wire.Version1
	readDirectoryVersion := func() uint32 {
		identity, err := os.ReadFile(filepath.Join(servers[0].dataDirectory, "identity"))
		requireNoError(t, err)
		return binary.LittleEndian.Uint32(identity[8:])
	}

	stopOldServer := startVersion1Server(t, servers[2].address)
	servers[0].start(t)
	_, err = status.Caller{}.Call(t.Context(), servers[0].address, &wire.AdminRequest{Init: layout})
	requireNoError(t, err)
	_, _ = status.Caller{}.Call(t.Context(), servers[0].address, &wire.AdminRequest{MergeLayout: layout}) // the server may exit first
	servers[:1].kill()
	expectFailure(t, version1UpgradeStep, servers[0].listArguments()...)
	if version := readDirectoryVersion(); version != wire.Version1 {
		t.Fatalf("the refused start has left the directory at version %d, expected 1", version)
	}

	stopOldServer()
	servers[0].start(t)
	for _, binaryVersion := range []wire.ClusterVersion{0, wire.Version2} {
		waitUntil(t, func() error {
			_, err := status.Caller{}.Call(t.Context(), servers[0].address, &wire.AdminRequest{Join: &wire.ServerInfo{Name: "s4"}, BinaryVersion: binaryVersion})
			if err == nil {
				t.Fatalf("a binary of version %d has joined", binaryVersion)
			} else if strings.Contains(err.Error(), "upgrade that server") {
				return nil
			}
			return err
		})
	}
	if version := readDirectoryVersion(); version != wire.Version3 {
		t.Errorf("the running server's directory has version %d, expected 3", version)
	}
}
