package e2e

import (
	"encoding/binary"
	"errors"
	"fmt"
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

// startMockServer answers each handshake at address with welcome, and the request that may follow with response.
func startMockServer(t *testing.T, address string, welcome *wire.Welcome, response *wire.AdminResponse) (stop func()) {
	listener, err := transport.Listen(t.Context(), address)
	requireNoError(t, err)
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			if conn, hello, err := transport.Accept(t.Context(), socket, transport.Options{}); err == nil {
				_ = conn.SendWelcome(welcome.CloneVT()) // the peer may have left
				if response != nil && hello.Peer == nil && conn.Receive(new(wire.RequestBatch)) == nil {
					_ = conn.Send(&wire.ResponseBatch{Responses: []*wire.Response{{Admin: response}}})
				}
				conn.FlushAndClose()
			}
		}
	}()
	stop = func() { _ = listener.Close() } // a second call fails
	t.Cleanup(stop)
	return stop
}

// startVersion1Server answers each handshake at address as a server at cluster version 1 does.
func startVersion1Server(t *testing.T, address string) (stop func()) {
	return startMockServer(t, address, &wire.Welcome{ClusterId: version1ClusterID, ShardCount: 1}, nil)
}

func newVersion1Layout(t *testing.T, servers serverProcesses) *wire.Layout {
	var infos []*wire.ServerInfo
	for index, server := range servers {
		infos = append(infos, &wire.ServerInfo{Id: uint32(index + 1), Name: server.name, Address: server.address})
	}
	layout, err := placement.NewLayout(version1ClusterID, infos, 1, 1)
	requireNoError(t, err)
	layout.ClusterVersion = wire.Version1
	return layout
}

func (s *serverProcess) readDirectoryVersion(t *testing.T) uint32 {
	identity, err := os.ReadFile(filepath.Join(s.dataDirectory, "identity"))
	requireNoError(t, err)
	return binary.LittleEndian.Uint32(identity[8:])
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
	layout := newVersion1Layout(t, servers)
	stopOldServer := startVersion1Server(t, servers[2].address)
	servers[0].start(t)
	_, err := status.Caller{}.Call(t.Context(), servers[0].address, &wire.AdminRequest{Init: layout})
	requireNoError(t, err)
	_, _ = status.Caller{}.Call(t.Context(), servers[0].address, &wire.AdminRequest{MergeLayout: layout}) // the server may exit first
	servers[:1].kill()
	expectFailure(t, version1UpgradeStep, servers[0].listArguments()...)
	if version := servers[0].readDirectoryVersion(t); version != wire.Version1 {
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
	if version := servers[0].readDirectoryVersion(t); version != wire.Version3 {
		t.Errorf("the running server's directory has version %d, expected 3", version)
	}
}

// The member of version 2 is refused as a peer, and runs no controller that would send its layout.
func TestOldCopyOfVersion1FetchesTheLayoutOfVersion2(t *testing.T) {
	for name, expectedVersion := range map[string]uint32{"member runs first": wire.Version2, "member starts later": wire.Version3} {
		t.Run(name, func(t *testing.T) {
			servers := newServerProcesses(t, reserveAddresses(t, 3))
			layout := newVersion1Layout(t, servers)
			later := layout.CloneVT()
			later.Version, later.ClusterVersion = layout.Version+1, wire.Version2
			startMember := func() {
				welcome := &wire.Welcome{ClusterId: version1ClusterID, ShardCount: 1, BinaryVersion: wire.Version2, HasAdvisoryLocks: true}
				startMockServer(t, servers[1].address, welcome, &wire.AdminResponse{ServerName: servers[1].name, Layout: later})
			}
			waitForDirectoryVersion := func() {
				waitUntil(t, func() error {
					if version := servers[0].readDirectoryVersion(t); version != expectedVersion {
						return fmt.Errorf("the directory has version %d, expected %d", version, expectedVersion)
					}
					return nil
				})
			}

			if expectedVersion == wire.Version2 {
				startMember()
			}
			servers[0].start(t)
			for _, request := range []*wire.AdminRequest{{Init: layout}, {MergeLayout: layout}} {
				_, err := status.Caller{}.Call(t.Context(), servers[0].address, request)
				requireNoError(t, err)
			}
			waitForDirectoryVersion()
			if expectedVersion == wire.Version3 {
				startMember()
			}
			waitUntil(t, func() error {
				current, err := status.Caller{}.FetchLayout(t.Context(), servers[0].address)
				if err == nil && !current.HasVersion(wire.Version2) {
					return errors.New("the layout has cluster version 1, expected 2")
				}
				return err
			})
			waitForDirectoryVersion()
		})
	}
}
