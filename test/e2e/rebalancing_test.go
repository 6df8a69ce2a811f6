package e2e

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/client/status"
	"github.com/dalmoor-freight/qgraph/internal/testing/chaos"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
	"github.com/dalmoor-freight/qgraph/internal/testing/invariants"
)

const rebalancingShardCount = 24

// startCheckedLoad runs reassignments under the history checker, beside transfers that tolerate no
// error. finish ends both and fails the test if either saw a wrong result.
func startCheckedLoad(t *testing.T, local *devcluster.Cluster) (transfers *transferLoad, finish func()) {
	transfers = startTransferLoad(t, local)
	finished, result := make(chan struct{}), make(chan error, 1)
	config := chaos.Config{
		Client: qgraph.Config{Addresses: local.GetAddresses()}, Load: invariants.Config{Workloads: []string{"reassign"}},
		Duration: time.Hour, Finish: finished, Rate: 200, DisableWatches: true, OutputDirectory: t.TempDir(),
	}
	go func() {
		report, err := chaos.Run(t.Context(), config)
		if err == nil {
			err = report.Err()
		}
		result <- err
	}()
	transfers.awaitProgress(t)
	return transfers, func() {
		t.Helper()
		transfers.awaitProgress(t)
		transfers.stopping.Store(true)
		close(finished)
		transfers.waitGroup.Wait()
		if err := transfers.failed.Load(); err != nil {
			t.Fatalf("an error reached the application: %v", *err)
		}
		requireNoError(t, <-result)
		transfers.verify(t, connect(t, qgraph.Config{Addresses: local.GetAddresses()}))
	}
}

func formatAddressFlag(local *devcluster.Cluster) string {
	return "--address=" + strings.Join(local.GetAddresses(), ",")
}

// waitForReport returns the first report on the cluster that isExpected accepts.
func waitForReport(t *testing.T, local *devcluster.Cluster, isExpected func(*status.Report) bool) *status.Report {
	t.Helper()
	report, err := status.Caller{}.WaitUntil(newStepContext(t), local.GetAddresses(), func(report *status.Report) error {
		if !isExpected(report) {
			return errors.New(report.FormatText())
		}
		return nil
	})
	requireNoError(t, err)
	return report
}

func waitUntilBalanced(t *testing.T, local *devcluster.Cluster, serverCount int) *status.Report {
	t.Helper()
	return waitForReport(t, local, func(report *status.Report) bool {
		return len(report.Servers) == serverCount && report.Rebalancing.IsBalanced && report.Shards.Healthy == report.Shards.Total &&
			!slices.ContainsFunc(report.Servers, func(server status.Server) bool { return server.State == status.ServerReady && server.ReplicaCount == 0 })
	})
}

// collectExits returns a Config.HandleExit, and the channel that receives the logs of the servers
// that end by themselves.
func collectExits() (func(devcluster.Server, error), <-chan string) {
	logs := make(chan string, 16)
	return func(server devcluster.Server, _ error) { logs <- server.ReadLogTail() }, logs
}

func expectExit(t *testing.T, logs <-chan string, expectedMessage string) {
	t.Helper()
	select {
	case log := <-logs:
		if !strings.Contains(log, expectedMessage) {
			t.Fatalf("a server ended without the message %q:\n%s", expectedMessage, log)
		}
	case <-time.After(stepTimeout):
		t.Fatalf("no server ended with the message %q", expectedMessage)
	}
}

func TestGrowingShrinkingAndRestartingCauseNoError(t *testing.T) {
	handleExit, exits := collectExits()
	local := clustertest.Start(t, devcluster.Config{ServerCount: 5, ShardCount: rebalancingShardCount, HandleExit: handleExit})
	_, finish := startCheckedLoad(t, local)
	for range 3 {
		_, err := local.AddServer()
		requireNoError(t, err)
	}
	var installedCount uint64
	for _, server := range waitUntilBalanced(t, local, 8).Servers {
		installedCount += server.Counters["checkpoints_installed"]
	}
	if minimum := uint64(rebalancingShardCount * 5 * 3 / 8); installedCount < minimum*3/4 || installedCount > minimum*3/2 {
		t.Errorf("growing copied %d replicas; the minimum for an even placement is %d", installedCount, minimum)
	}

	expectFailure(t, "would leave 4 live servers", "cluster", "drain", formatAddressFlag(local), "s1", "s2", "s3", "s4")
	expectSuccess(t, "cluster", "drain", formatAddressFlag(local), "s1", "s2", "s8")
	for range 3 {
		expectExit(t, exits, "the drain is complete")
	}

	for index := 2; index < 7; index++ {
		if requireNoError(t, local.Terminate(index)); index == 4 {
			requireNoError(t, local.Wipe(index))
		}
		requireNoError(t, local.Restart(index))
		waitForReport(t, local, func(report *status.Report) bool { return report.Ready })
	}
	expectSuccess(t, "verify", formatAddressFlag(local))
	finish()
}

func TestClusterReplacesTwoLostServersAndSurvivesTwoMore(t *testing.T) {
	local := clustertest.Start(t, devcluster.Config{ServerCount: 7, ShardCount: rebalancingShardCount, ServerArguments: []string{"--replace-after=2s"}})
	transfers, finish := startCheckedLoad(t, local)
	applyToServers(t, local.Wipe, 0, 3)
	waitUntilBalanced(t, local, 7)
	expectSuccess(t, "verify", formatAddressFlag(local))
	applyToServers(t, local.Kill, 1, 4)
	transfers.awaitProgress(t)
	finish()
}

func TestRemovedServerStopsEvenWithAnOldDisk(t *testing.T) {
	handleExit, exits := collectExits()
	local := clustertest.Start(t, devcluster.Config{ServerCount: 7, ShardCount: rebalancingShardCount, HandleExit: handleExit})
	_, finish := startCheckedLoad(t, local)
	drained, oldDisk := local.GetServers()[0], filepath.Join(t.TempDir(), "old")
	requireNoError(t, local.Terminate(0))
	requireNoError(t, os.CopyFS(oldDisk, os.DirFS(drained.DataDirectory)))
	requireNoError(t, local.Restart(0))
	expectSuccess(t, "cluster", "drain", formatAddressFlag(local), "s1")
	expectExit(t, exits, "the drain is complete")
	requireNoError(t, local.Restart(0))
	expectExit(t, exits, "server s1 was drained")
	requireNoError(t, errors.Join(local.Wipe(0), os.CopyFS(drained.DataDirectory, os.DirFS(oldDisk)), local.Restart(0)))
	expectExit(t, exits, "server s1 was drained")

	expectFailure(t, "is running", "cluster", "forget", formatAddressFlag(local), "s7")
	requireNoError(t, local.Pause(6))
	expectSuccess(t, "cluster", "forget", formatAddressFlag(local), "s7")
	requireNoError(t, local.Resume(6))
	expectExit(t, exits, "server s7 was forgotten")
	waitUntilBalanced(t, local, 5)
	finish()
}

func TestForgettingRestartsShardsThatWaitForALostServer(t *testing.T) {
	local := clustertest.Start(t, devcluster.Config{ServerCount: 5, ShardCount: rebalancingShardCount})
	putObject(t, connectTo(t, local, 0), "key", "value")
	applyToServers(t, local.Kill, 0, 1, 2, 3, 4)
	applyToServers(t, local.Restart, 0, 1)
	waitForReport(t, local, func(report *status.Report) bool { return report.Servers[1].State == status.ServerRecovering })
	expectSuccess(t, "cluster", "forget", formatAddressFlag(local), "s4", "s5")
	expectFailure(t, "without a quorum for good", "cluster", "forget", formatAddressFlag(local), "s3")
	requireNoError(t, local.Restart(2))
	waitForReport(t, local, func(report *status.Report) bool { return strings.Contains(report.Rebalancing.Obstacle, "add a server") })
	for range 2 {
		_, err := local.AddServer()
		requireNoError(t, err)
	}
	waitUntilBalanced(t, local, 5)
	expectOutput(t, "value\n", "get", formatAddressFlag(local), "key")
}

func TestServerKeepsItsReplicasAtANewAddress(t *testing.T) {
	local := clustertest.Start(t, devcluster.Config{ServerCount: 5, ShardCount: rebalancingShardCount})
	address := fmt.Sprint("127.0.0.1:", reservePorts(t, 1))
	arguments := []string{"server", "--name=s5", "--listen", address, "--http-listen=", "--join", local.GetAddresses()[0], "--data-dir"}
	expectFailure(t, "server s5 is running at", append(arguments, t.TempDir())...)
	requireNoError(t, local.Kill(4))
	startBackground(t, exec.Command(clustertest.BuildBinary(t), append(arguments, local.GetServers()[4].DataDirectory)...))
	report := waitForReport(t, local, func(report *status.Report) bool { return report.Ready && report.Servers[4].Address == address })
	if moved := report.Servers[4]; len(report.Servers) != 5 || moved.Counters["checkpoints_installed"] != 0 {
		t.Errorf("there are %d servers, and s5 has installed %d checkpoints", len(report.Servers), moved.Counters["checkpoints_installed"])
	}
}

func TestServerThatIsShortOfCPUTransfersItsLeadership(t *testing.T) {
	local := clustertest.Start(t, devcluster.Config{ServerCount: 5, ShardCount: rebalancingShardCount})
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	group.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			err := local.Pause(0)
			time.Sleep(100 * time.Millisecond) // too short to be taken for a failure
			if err = errors.Join(err, local.Resume(0)); err != nil {
				t.Error(err)
			}
		}
	})
	waitForReport(t, local, func(report *status.Report) bool {
		return report.Ready && report.Servers[0].Degraded && report.Servers[0].LeaderCount == 0
	})
}
