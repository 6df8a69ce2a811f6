package server_test

import (
	"errors"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

// startThreeOfFiveServers returns a cluster in which every shard needs each of the first three servers.
func startThreeOfFiveServers(t *testing.T, prepare func(*devcluster.Cluster)) *devcluster.Cluster {
	t.Parallel()
	servers := clustertest.Start(t, devcluster.Config{
		ServerCount: 5, ShardCount: shardCount, MemoryBytes: 64 << 20, CPUCount: 2,
	})
	dataset{}.waitForWrite(t, servers.GetAddresses())
	prepare(servers)
	requireSuccess(t, errors.Join(servers.Kill(3), servers.Kill(4)))
	dataset{}.waitForWrite(t, servers.GetAddresses())
	return servers
}

// copyCleanDirectory restarts a server cleanly, and returns a copy of its directory with the stop record.
func copyCleanDirectory(t *testing.T, servers *devcluster.Cluster, index int) string {
	path := filepath.Join(t.TempDir(), "copy")
	requireSuccess(t, servers.Terminate(index))
	replaceDirectory(t, path, servers.GetServers()[index].DataDirectory)
	requireSuccess(t, servers.Restart(index))
	requireSuccess(t, servers.WaitUntilReady(newTestContext(t)))
	return path
}

func TestCleanRestartBringsShardsBackWithTwoServersDown(t *testing.T) {
	servers := startThreeOfFiveServers(t, func(*devcluster.Cluster) {})
	for generation, indexes := range [][]int{{0}, {0}, {1}, {2}, {0, 1}} {
		for _, index := range indexes {
			requireSuccess(t, servers.Terminate(index))
		}
		for _, index := range indexes {
			requireSuccess(t, servers.Restart(index))
		}
		dataset{generation: generation}.waitForRead(t, servers.GetAddresses())
		dataset{generation: generation + 1}.waitForWrite(t, servers.GetAddresses())
	}
}

func TestOldDirectoryWithAStopRecordNeverVotes(t *testing.T) {
	servers := startProcesses(t, nil)
	dataset{generation: 1}.waitForWrite(t, servers.GetAddresses())
	old := copyCleanDirectory(t, servers, 1)
	testLostWrites(t, servers, func(directory string) { replaceDirectory(t, directory, old) })
}

// clustertest fails the test if the original exits.
func TestStaleCloneStopsAndTheOriginalKeepsItsVote(t *testing.T) {
	var stale string
	servers := startThreeOfFiveServers(t, func(servers *devcluster.Cluster) { stale = copyCleanDirectory(t, servers, 1) })
	for generation := 1; generation <= 6; generation++ {
		directory := filepath.Join(t.TempDir(), "clone")
		replaceDirectory(t, directory, stale)
		output, err := exec.CommandContext(newTestContext(t), clustertest.BuildBinary(t), "server", "--name", "s2",
			"--data-dir", directory, "--listen", "127.0.0.1:0", "--http-listen", "",
			"--memory", "64MiB", "--cpus", "2").CombinedOutput()
		if !strings.Contains(string(output), "another process runs as this server") {
			t.Fatalf("the clone ended with %v, expected that it is told to stop:\n%s", err, output)
		}
		dataset{generation: generation}.waitForWrite(t, servers.GetAddresses())
	}
}
