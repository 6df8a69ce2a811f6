package server_test

// These tests run servers in the test's process, on file systems that fail and crash on demand.

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/dalmoor-freight/qgraph/internal/admin/bootstrap"
	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
	"github.com/dalmoor-freight/qgraph/internal/server"
)

type testServer struct {
	config server.Config
	port   int // followed by the HTTP port
	disk   *vfs.MemFS
	fault  atomic.Pointer[errorfs.InjectorFunc]
	exit   chan error
	stop   func()

	// linkMutex keeps Link and CrashClone apart. MemFS.Link takes its read lock twice, so it deadlocks
	// with a CrashClone that asks for the write lock in between.
	linkMutex sync.Mutex
}

type linkLockingFS struct {
	vfs.FS
	mutex *sync.Mutex
}

func (f linkLockingFS) Link(oldPath, newPath string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.FS.Link(oldPath, newPath)
}

// cloneDisk returns what a power cut would leave of the disk.
func (s *testServer) cloneDisk(config vfs.CrashCloneCfg) *vfs.MemFS {
	s.linkMutex.Lock()
	defer s.linkMutex.Unlock()
	return s.disk.CrashClone(config)
}

func (s *testServer) start(t *testing.T) {
	// A process that another test has just forked holds the previous run's listeners until its exec.
	waitUntil(t, func() error { return devcluster.CheckPorts(s.port, 2) })
	config := s.config
	config.FS = errorfs.Wrap(linkLockingFS{bulkExtendingFS{s.disk}, &s.linkMutex}, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if fault := s.fault.Load(); fault != nil {
			return (*fault)(op)
		}
		return nil
	}))
	ctx, cancel := context.WithCancel(t.Context())
	exit := make(chan error, 1)
	var running sync.WaitGroup
	running.Go(func() {
		err := server.Run(ctx, config)
		t.Logf("server %s ended with error %v", config.Name, err)
		exit <- err
	})
	s.exit, s.stop = exit, func() { cancel(); running.Wait() }
	t.Cleanup(s.stop)
}

// failOperations makes operations of one kind fail on the paths that contain pathPart.
func (s *testServer) failOperations(kind errorfs.OpKind, pathPart string, err error) {
	s.fault.Store(new(errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == kind && strings.Contains(op.Path, pathPart) {
			return err
		}
		return nil
	})))
}

func (s *testServer) callAdmin(t *testing.T, request *wire.AdminRequest) (*wire.AdminResponse, error) {
	return transport.CallAdmin(newTestContext(t), s.config.ListenAddress, "", transport.Options{}, request)
}

func (s *testServer) waitUntilReady(t *testing.T) {
	t.Helper()
	waitForPage(t, s.config.HTTPAddress, "/healthz", "ready")
}

// startServers starts servers without a cluster. It makes the test parallel.
func startServers(t *testing.T, count int, template server.Config) (servers []*testServer, addresses []string) {
	t.Parallel()
	basePort, reservation, err := devcluster.ReservePorts(count)
	requireSuccess(t, err)
	t.Cleanup(func() { _ = reservation.Close() })
	for index := range count {
		next := &testServer{config: template, port: basePort + 2*index, disk: vfs.NewCrashableMem()}
		next.config.Name, next.config.DataDirectory, next.config.MemoryBytes = fmt.Sprint("s", index+1), "/var/qgraph", 64<<20
		next.config.ListenAddress = fmt.Sprint("127.0.0.1:", next.port)
		next.config.HTTPAddress = fmt.Sprint("127.0.0.1:", next.port+1)
		next.start(t)
		waitForPage(t, next.config.HTTPAddress, "/healthz", "not ready: the server has no cluster yet")
		servers, addresses = append(servers, next), append(addresses, next.config.ListenAddress)
	}
	return servers, addresses
}

func startCluster(t *testing.T, count int, template server.Config) (servers []*testServer, addresses []string) {
	servers, addresses = startServers(t, count, template)
	_, _, err := bootstrap.Init(newTestContext(t), bootstrap.InitConfig{Addresses: addresses, ShardCount: shardCount, FaultTolerance: count / 2})
	requireSuccess(t, err)
	for _, next := range servers {
		next.waitUntilReady(t)
	}
	return servers, addresses
}

func TestDiskErrorStopsServerBeforeAcknowledgement(t *testing.T) {
	for name, test := range map[string]struct {
		kind errorfs.OpKind
		err  error
	}{
		"sync error": {errorfs.OpFileSyncData, syscall.EIO},
		"full disk":  {errorfs.OpFileWriteAt, syscall.ENOSPC},
	} {
		t.Run(name, func(t *testing.T) {
			servers, addresses := startCluster(t, 1, server.Config{})
			only := servers[0]
			requireSuccess(t, dataset{generation: 1}.write(newTestContext(t), addresses))
			only.failOperations(test.kind, ".wal", test.err)
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			if (dataset{generation: 2}).write(ctx, addresses) == nil {
				t.Fatal("a commit was acknowledged without a sync")
			}
			if err := waitForExit(t, only.exit); !errors.Is(err, test.err) {
				t.Fatalf("Run returned %v, expected %v", err, test.err)
			}
			only.fault.Store(nil)
			only.disk = only.cloneDisk(vfs.CrashCloneCfg{})
			only.start(t)
			dataset{generation: 1}.waitForRead(t, addresses)
		})
	}
}

func TestFailedCheckpointStopsServerAndLosesNothing(t *testing.T) {
	for _, pathPart := range []string{".sst", "MANIFEST"} {
		t.Run(pathPart, func(t *testing.T) {
			servers, addresses := startCluster(t, 3, server.Config{CheckpointInterval: 50 * time.Millisecond})
			faultTarget, data := servers[1], dataset{valueBytes: 1000}
			faultTarget.failOperations(errorfs.OpFileWrite, pathPart, syscall.ENOSPC)
			data.waitForWrite(t, addresses)
			if err := waitForExit(t, faultTarget.exit); !errors.Is(err, syscall.ENOSPC) {
				t.Fatalf("Run returned %v, expected ENOSPC", err)
			}
			faultTarget.fault.Store(nil)
			faultTarget.disk = faultTarget.cloneDisk(vfs.CrashCloneCfg{})
			faultTarget.start(t)
			faultTarget.waitUntilReady(t)
			servers[0].stop()
			data.waitForRead(t, addresses)
		})
	}
}

func TestPowerCutOfAllServersKeepsAcknowledgedCommits(t *testing.T) {
	servers, addresses := startCluster(t, 3, server.Config{CheckpointInterval: 10 * time.Millisecond})
	random := rand.New(rand.NewPCG(1, 0))
	for generation := range 8 {
		data := dataset{generation, 1000}
		data.waitForWrite(t, addresses)
		// No disk may complete an operation between the copies, or they are not of one moment.
		cut := make(chan struct{})
		for _, next := range servers {
			next.fault.Store(new(errorfs.InjectorFunc(func(errorfs.Op) error { <-cut; return syscall.EIO })))
		}
		for _, next := range servers {
			next.disk = next.cloneDisk(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * (generation % 2), RNG: random})
		}
		close(cut)
		for _, next := range servers {
			next.stop()
		}
		for _, next := range servers {
			next.fault.Store(nil)
			next.start(t)
		}
		data.waitForRead(t, addresses)
		for _, next := range servers {
			next.waitUntilReady(t)
			waitForPage(t, next.config.HTTPAddress, "/metrics", "qgraph_corruption_rebuilds_total 0")
		}
	}
}

func TestOnlyReplicaKeepsCorruptData(t *testing.T) {
	servers, addresses := startCluster(t, 1, server.Config{})
	only := servers[0]
	requireSuccess(t, dataset{}.write(newTestContext(t), addresses))
	only.stop()
	data, err := only.disk.UnsafeGetFileDataBuffer("/var/qgraph/data/wal/000000000001.wal")
	requireSuccess(t, err)
	invertFirstBatches := func() {
		for offset := 4096; offset < 2*4096; offset++ {
			data[offset] ^= 0xff
		}
	}
	invertFirstBatches()
	only.start(t)
	requireErrorContaining(t, waitForExit(t, only.exit), "restore a backup")
	invertFirstBatches()
	data[4096+100] ^= 1 // the log corrects one byte
	only.start(t)
	dataset{}.waitForRead(t, addresses)
}

func newSingleServerLayout(clusterID uint64, name, address string) *wire.Layout {
	return &wire.Layout{
		ClusterId: clusterID, Version: 1,
		Servers: []*wire.ServerInfo{{Id: 1, Name: name, Address: address}},
		Shards:  []*wire.ReplicaSet{{Servers: []uint32{1}}},
	}
}

func TestMetricsHaveCommitHistogram(t *testing.T) {
	servers, addresses := startCluster(t, 1, server.Config{})
	dataset{}.waitForWrite(t, addresses)
	waitUntil(t, func() error {
		response, err := servers[0].callAdmin(t, &wire.AdminRequest{GetStatus: true})
		requireSuccess(t, err)
		commitCount := response.Status.Counters["commits_coordinated"]
		return errors.Join(
			checkPage(t, servers[0].config.HTTPAddress, "/metrics", fmt.Sprintf("qgraph_commit_seconds_count %d\n", max(commitCount, 1))),
			checkPage(t, servers[0].config.HTTPAddress, "/metrics", `qgraph_commit_seconds_bucket{le="0.001"} `))
	})
}

func TestStatusHasProcessCounters(t *testing.T) {
	servers, _ := startCluster(t, 3, server.Config{})
	response, err := servers[0].callAdmin(t, &wire.AdminRequest{GetStatus: true})
	requireSuccess(t, err)
	for _, name := range []string{"log_syncs", "frames_sent", "bytes_sent", "cpu_microseconds"} {
		if response.Status.Counters[name] == 0 {
			t.Errorf("counter %s is 0", name)
		}
		waitForPage(t, servers[0].config.HTTPAddress, "/metrics", "qgraph_"+strings.Replace(name, "microseconds", "seconds", 1)+"_total ")
	}
}

func TestDamagedManifestDeletesNoTable(t *testing.T) {
	servers, addresses := startCluster(t, 1, server.Config{})
	only := servers[0]
	only.stop() // the restart begins a segment, so that the checkpoint releases the first
	only.start(t)
	// The data exceeds the cache's share of changes once, but not twice. The log could replay a second checkpoint.
	data := dataset{valueBytes: checkpointedValueBytes}
	data.writeSeparately(t, addresses)
	waitForPage(t, only.config.HTTPAddress, "/metrics", "qgraph_checkpoints_total 1")
	only.stop()
	const directory = "/var/qgraph/data/store/"
	names, err := only.disk.List(directory)
	requireSuccess(t, errors.Join(err, only.disk.Remove("/var/qgraph/data/wal/000000000001.wal")))
	slices.Sort(names)
	flipLastEdits := func() {
		for _, name := range names {
			if content, _ := only.disk.UnsafeGetFileDataBuffer(directory + name); len(content) > 0 && strings.Contains(name, "MANIFEST") {
				content[len(content)-5] ^= 1
			}
		}
	}
	flipLastEdits()
	only.start(t)
	requireErrorContaining(t, waitForExit(t, only.exit), "restore a backup")
	if remaining, _ := only.disk.List(directory); !slices.Equal(slices.Sorted(slices.Values(remaining)), names) {
		t.Fatalf("the store has the files %v, expected %v", remaining, names)
	}
	flipLastEdits()
	only.start(t)
	data.waitForRead(t, addresses)
}
