package server_test

// These tests damage the data directories of real server processes.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

// checkpointedValueBytes makes a dataset exceed half of the largest cache of 64 MiB of memory, forcing a checkpoint.
const checkpointedValueBytes = 320 << 10

// startProcesses returns three servers that each hold every shard. It makes the test parallel.
func startProcesses(t *testing.T, handleExit func(devcluster.Server, error)) *devcluster.Cluster {
	t.Parallel()
	return clustertest.Start(t, devcluster.Config{ServerCount: 3, FaultTolerance: 1, ShardCount: shardCount, MemoryBytes: 64 << 20, CPUCount: 2, HandleExit: handleExit})
}

func replaceDirectory(t *testing.T, target, source string) {
	requireSuccess(t, os.RemoveAll(target))
	requireSuccess(t, os.CopyFS(target, os.DirFS(source)))
}

// copyDataDirectory restarts a server, and returns a copy of its directory from while it was down.
func copyDataDirectory(t *testing.T, servers *devcluster.Cluster, index int) string {
	path := filepath.Join(t.TempDir(), "copy")
	requireSuccess(t, servers.Kill(index))
	replaceDirectory(t, path, servers.GetServers()[index].DataDirectory)
	requireSuccess(t, servers.Restart(index))
	requireSuccess(t, servers.WaitUntilReady(newTestContext(t)))
	return path
}

// verifyReplicas makes each replica read all its data, and compares them.
func verifyReplicas(t *testing.T, servers *devcluster.Cluster) error {
	command := exec.CommandContext(newTestContext(t), clustertest.BuildBinary(t), "verify", "--address", servers.GetAddresses()[0])
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("qgraph verify: %w: %s", err, output)
	}
	return nil
}

// requireRepair checks that all replicas become equal voters, and serve expected without server 0.
func requireRepair(t *testing.T, servers *devcluster.Cluster, expected dataset) {
	t.Helper()
	requireSuccess(t, servers.WaitUntilReady(newTestContext(t)))
	requireSuccess(t, verifyReplicas(t, servers))
	requireSuccess(t, servers.Kill(0))
	expected.waitForRead(t, servers.GetAddresses())
}

// testLostWrites loses server 1's copy of a write that only servers 0 and 1 have. Servers 1 and 2 are
// then a majority that does not know it.
func testLostWrites(t *testing.T, servers *devcluster.Cluster, loseWrites func(directory string)) {
	latest := dataset{generation: 2}
	requireSuccess(t, servers.Kill(2))
	latest.waitForWrite(t, servers.GetAddresses())
	requireSuccess(t, errors.Join(servers.Kill(0), servers.Kill(1)))
	loseWrites(servers.GetServers()[1].DataDirectory)
	requireSuccess(t, errors.Join(servers.Restart(1), servers.Restart(2)))
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		if latest.read(ctx, t, servers.GetAddresses()) == nil {
			t.Fatal("a read succeeded without the only server that has the data")
		}
	}
	requireSuccess(t, servers.Restart(0))
	requireRepair(t, servers, latest)
}

func TestOldDirectoryNeverVotes(t *testing.T) {
	servers := startProcesses(t, nil)
	dataset{generation: 1}.waitForWrite(t, servers.GetAddresses())
	old := copyDataDirectory(t, servers, 1)
	testLostWrites(t, servers, func(directory string) { replaceDirectory(t, directory, old) })
}

func TestEmptyDirectoryNeverVotes(t *testing.T) {
	servers := startProcesses(t, nil)
	dataset{generation: 1}.waitForWrite(t, servers.GetAddresses())
	testLostWrites(t, servers, func(directory string) { requireSuccess(t, os.RemoveAll(directory)) })
}

func TestEmptyDirectoryRejoinsIdleCluster(t *testing.T) {
	servers, data := startProcesses(t, nil), dataset{valueBytes: checkpointedValueBytes}
	data.writeSeparately(t, servers.GetAddresses())
	for _, server := range servers.GetServers() {
		waitForCounter(t, server, "checkpoints")
	}
	requireSuccess(t, errors.Join(servers.Wipe(1), servers.Restart(1)))
	requireRepair(t, servers, data)
}

func TestCloneOfAnotherServerIsRefused(t *testing.T) {
	exits := make(chan error, 3)
	servers := startProcesses(t, func(server devcluster.Server, _ error) { exits <- errors.New(server.ReadLogTail()) })
	clone := copyDataDirectory(t, servers, 0)
	requireSuccess(t, servers.Kill(1))
	replaceDirectory(t, servers.GetServers()[1].DataDirectory, clone)
	requireSuccess(t, servers.Restart(1))
	requireErrorContaining(t, waitForExit(t, exits), `belongs to server "s1"`)
	dataset{}.waitForWrite(t, servers.GetAddresses())
}

func waitForExit(t *testing.T, exits <-chan error) error {
	t.Helper()
	select {
	case err := <-exits:
		return err
	case <-time.After(testTimeout):
		t.Fatal("no server stopped")
		return nil
	}
}

func TestOneOfTwoLiveClonesStops(t *testing.T) {
	exits := make(chan error, 3)
	servers := startProcesses(t, func(server devcluster.Server, _ error) { exits <- errors.New(server.ReadLogTail()) })
	directory := copyDataDirectory(t, servers, 1)
	var output bytes.Buffer
	clone := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), "server", "--name", "s2", "--data-dir", directory,
		"--listen", "127.0.0.1:0", "--http-listen", "", "--memory", "64MiB", "--cpus", "2")
	clone.Stderr = &output
	requireSuccess(t, clone.Start())
	ended := make(chan struct{})
	t.Cleanup(func() { <-ended })
	go func() {
		defer close(ended)
		exits <- errors.Join(clone.Wait(), errors.New(output.String()))
	}()
	for generation := range 5 {
		dataset{generation: generation}.waitForWrite(t, servers.GetAddresses())
		dataset{generation: generation}.waitForRead(t, servers.GetAddresses())
	}
	requireErrorContaining(t, waitForExit(t, exits), "another process runs as this server")
	dataset{generation: 4}.waitForRead(t, servers.GetAddresses())
}

func TestDirectoryOfAnotherClusterIsRefused(t *testing.T) {
	servers := startProcesses(t, nil)
	other := clustertest.Start(t, devcluster.Config{ServerCount: 3, FaultTolerance: 1, ShardCount: shardCount, CPUCount: 2})
	dataset{generation: 1}.waitForWrite(t, other.GetAddresses())
	// The other cluster's ports stay reserved, so its server dials nothing of another test.
	requireSuccess(t, errors.Join(other.Kill(0), other.Kill(1), other.Kill(2), servers.Kill(1)))
	misplaced := servers.GetServers()[1]
	replaceDirectory(t, misplaced.DataDirectory, other.GetServers()[1].DataDirectory)
	requireSuccess(t, servers.Restart(1))
	waitForPage(t, misplaced.HTTPAddress, "/healthz", "not ready: the data directory belongs to cluster")
	data := dataset{generation: 2}
	requireErrorContaining(t, data.read(newTestContext(t), t, []string{misplaced.Address}), "the data directory belongs to cluster")
	requireSuccess(t, data.write(newTestContext(t), servers.GetAddresses()))
	requireSuccess(t, errors.Join(servers.Wipe(1), servers.Restart(1)))
	requireRepair(t, servers, data)
}

// findFile returns the path and content of the server's largest file that matches pattern.
func findFile(t *testing.T, server devcluster.Server, pattern string) (path string, content []byte) {
	paths, err := filepath.Glob(filepath.Join(server.DataDirectory, pattern))
	requireSuccess(t, err)
	for _, next := range paths {
		if data, err := os.ReadFile(next); err == nil && len(data) > len(content) {
			path, content = next, data
		}
	}
	return path, content
}

// waitForValue waits until a file of the server that matches pattern contains value.
func waitForValue(t *testing.T, server devcluster.Server, pattern string, value []byte) {
	waitUntil(t, func() error {
		if _, content := findFile(t, server, pattern); !bytes.Contains(content, value) {
			return fmt.Errorf("no file %s has the value", pattern)
		}
		return nil
	})
}

func TestTornTailIsDroppedAndRefetched(t *testing.T) {
	servers, data := startProcesses(t, nil), dataset{valueBytes: 1000}
	faultTarget := servers.GetServers()[1]
	data.waitForWrite(t, servers.GetAddresses())
	waitForValue(t, faultTarget, "data/wal/*.wal", data.buildValue(0))
	requireSuccess(t, servers.Kill(1))
	path, content := findFile(t, faultTarget, "data/wal/*.wal")
	clear(content[bytes.Index(content, data.buildValue(0))+500:])
	requireSuccess(t, errors.Join(os.WriteFile(path, content, 0o600), servers.Restart(1)))
	requireRepair(t, servers, data)
	waitForPage(t, faultTarget.HTTPAddress, "/metrics", "qgraph_corruption_rebuilds_total 0")
}

func TestFlippedBitIsRepairedFromPeers(t *testing.T) {
	for _, test := range []struct {
		name, pattern string
		valueBytes    int
	}{
		{"log", "data/wal/*.wal", 1000},
		{"table", "data/store/*.sst", checkpointedValueBytes},
		{"manifest", "data/store/MANIFEST-*", checkpointedValueBytes},
		{"identity", "identity", 1000},
	} {
		t.Run(test.name, func(t *testing.T) {
			servers, data := startProcesses(t, nil), dataset{valueBytes: test.valueBytes}
			faultTarget := servers.GetServers()[1]
			if test.valueBytes == checkpointedValueBytes {
				data.writeSeparately(t, servers.GetAddresses())
				waitForCounter(t, faultTarget, "checkpoints")
			} else {
				data.waitForWrite(t, servers.GetAddresses())
				waitForValue(t, faultTarget, "data/wal/*.wal", data.buildValue(0))
			}
			requireSuccess(t, servers.Terminate(1))
			if test.name == "manifest" { // only the last one is in use
				paths, _ := filepath.Glob(filepath.Join(faultTarget.DataDirectory, test.pattern))
				test.pattern = "data/store/" + filepath.Base(paths[len(paths)-1])
			}
			path, content := findFile(t, faultTarget, test.pattern)
			content[len(bytes.TrimRight(content, "\x00"))/2] ^= 0x10
			requireSuccess(t, errors.Join(os.WriteFile(path, content, 0o600), servers.Restart(1)))
			requireSuccess(t, servers.WaitUntilReady(newTestContext(t)))
			data.waitForRead(t, []string{faultTarget.Address})
			requireRepair(t, servers, data)
			if _, err := os.Stat(filepath.Join(faultTarget.DataDirectory, "corrupt-first")); err == nil {
				t.Error("the server discarded all its replicas")
			}
			// If a transfer has replaced the damaged items, only the scrubber reads them.
			waitUntil(t, func() error {
				if path, _ := findFile(t, faultTarget, "corrupt-tables/*.sst"); path == "" && test.name == "table" {
					return errors.New("the damaged table was not preserved")
				}
				return nil
			})
		})
	}
}

func TestSecondProcessOnOneDirectoryIsRefused(t *testing.T) {
	command := slices.Clone(startProcesses(t, nil).GetServers()[0].Command)
	output, err := exec.CommandContext(newTestContext(t), command[0], command[1:]...).CombinedOutput()
	if err == nil || !strings.Contains(string(output), "another server may be using it") {
		t.Errorf("error %v, output %s", err, output)
	}
}

func TestGracefulStopTransfersLeadership(t *testing.T) {
	servers := startProcesses(t, nil)
	dataset{}.waitForWrite(t, servers.GetAddresses())
	requireSuccess(t, servers.Terminate(1))
	if tail := servers.GetServers()[1].ReadLogTail(); !strings.Contains(tail, "led_shard_count=0 unanswered_request_count=0") {
		t.Errorf("the log ends with:\n%s", tail)
	}
}

func TestLostLogPageIsRebuiltFromPeers(t *testing.T) {
	servers, data := startProcesses(t, nil), dataset{valueBytes: 1000}
	faultTarget := servers.GetServers()[1]
	data.waitForWrite(t, servers.GetAddresses())
	waitForValue(t, faultTarget, "data/wal/*.wal", data.buildValue(0))
	requireSuccess(t, servers.Terminate(1))
	path, content := findFile(t, faultTarget, "data/wal/*.wal")
	clear(content[4096 : 2*4096])
	requireSuccess(t, errors.Join(os.WriteFile(path, content, 0o600), servers.Restart(1)))
	requireRepair(t, servers, data)
	if _, err := os.Stat(filepath.Join(faultTarget.DataDirectory, "corrupt-first")); err != nil {
		t.Errorf("the damaged data was not moved aside: %v", err)
	}
}
