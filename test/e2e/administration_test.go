package e2e

import (
	"errors"
	"flag"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/client/status"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

var isLong = flag.Bool("long", false, "run the tests that take minutes")

// cutLinks drops the batches between the server at index and the servers with the given IDs.
func cutLinks(t *testing.T, local *devcluster.Cluster, index int, ids ...uint32) {
	t.Helper()
	requireNoError(t, local.SetFaults(newStepContext(t), index, transport.Faults{DropTo: ids, DropFrom: ids}))
}

// waitForStatusText returns the first output of `qgraph status` that contains every expected string.
func waitForStatusText(t *testing.T, addressFlag string, expected ...string) (text string) {
	t.Helper()
	waitUntil(t, func() error {
		text = expectSuccess(t, "status", addressFlag)
		if slices.ContainsFunc(expected, func(part string) bool { return !strings.Contains(text, part) }) {
			return fmt.Errorf("expected %q in:\n%s", expected, text)
		}
		return nil
	})
	return text
}

func checkHealth(local *devcluster.Cluster, index int, path string) error {
	server := local.GetServers()[index]
	return checkHTTP(manifestServer{ID: server.ID, HTTPAddress: server.HTTPAddress}, path)
}

func expectUnhealthy(t *testing.T, local *devcluster.Cluster, index int, path string) {
	t.Helper()
	if err := checkHealth(local, index, path); err == nil || !strings.Contains(err.Error(), "503") {
		t.Errorf("%s of the server at index %d: got %v, expected status 503", path, index, err)
	}
}

func TestOnlyOneOfTwoConcurrentForgetsSucceeds(t *testing.T) {
	local := clustertest.Start(t, devcluster.Config{
		ServerCount: 7, ShardCount: rebalancingShardCount, HandleExit: func(devcluster.Server, error) {},
	})
	applyToServers(t, local.Pause, 0, 1, 2) // a majority of shard 0
	expectSuccess(t, "cluster", "forget", "--address", local.GetAddresses()[3], "s1")
	var group sync.WaitGroup
	var messages [2]string
	var failures [2]error
	for index, name := range []string{"s2", "s3"} {
		group.Go(func() {
			address := local.GetAddresses()[4+index]
			_, messages[index], failures[index] = runCommand(t, "cluster", "forget", "--address", address, name)
		})
	}
	group.Wait()
	if (failures[0] == nil) == (failures[1] == nil) || !strings.Contains(messages[0]+messages[1], "without a quorum") {
		t.Fatalf("got errors %v and messages %q, expected one success and one refusal", failures, messages)
	}
	// Both accepted requests are deferred, since only two replicas of shard 0 answer.
	kept, forgotten := 1, 2
	if failures[0] == nil {
		kept, forgotten = 2, 1
	}
	applyToServers(t, local.Resume, kept)
	waitUntilBalanced(t, local, 5)
	applyToServers(t, local.Resume, 0, forgotten)
	waitUntilBalanced(t, local, 5)
}

func TestGrowthUnderLoadFinishes(t *testing.T) {
	if !*isLong {
		t.Skip("takes minutes; -long runs it")
	}
	const shardCount = 1024
	local := clustertest.Start(t, devcluster.Config{ServerCount: 5, ShardCount: shardCount})
	_, finish := startCheckedLoad(t, local)
	for serverCount := 6; serverCount <= 9; serverCount++ {
		index, err := local.AddServer()
		requireNoError(t, err)
		// The throttle sets the pace, so each tenth of the new server's share has its own timeout.
		share := 5 * shardCount / serverCount
		for tenth := 1; tenth <= 9; tenth++ {
			waitForReport(t, local, func(report *status.Report) bool {
				return len(report.Servers) == serverCount && report.Servers[index].ReplicaCount >= share*tenth/10
			})
		}
		waitUntilBalanced(t, local, serverCount)
	}
	finish()
}

func TestDrainOfAPartitionedServerFinishes(t *testing.T) {
	handleExit, exits := collectExits()
	local := clustertest.Start(t, devcluster.Config{
		ServerCount: 6, ShardCount: rebalancingShardCount, EnableFaults: true, HandleExit: handleExit,
	})
	cutLinks(t, local, 5, 1, 2, 3, 4, 5)
	expectSuccess(t, "cluster", "drain", formatAddressFlag(local), "s6")
	expectExit(t, exits, "the drain is complete")
}

func TestReplacementDelaySurvivesChangesOfController(t *testing.T) {
	local := clustertest.Start(t, devcluster.Config{
		ServerCount: 6, ShardCount: rebalancingShardCount, ServerArguments: []string{"--replace-after=8s"},
	})
	requireNoError(t, local.Kill(3))
	// s1 is the preferred leader of shard 0, so each restart moves the controller away and back.
	waitUntil(t, func() error {
		time.Sleep(5 * time.Second) // the term of one controller, which is shorter than the delay
		layout, err := status.Caller{}.FetchLayout(newStepContext(t), local.GetAddresses()[1])
		if requireNoError(t, err); layout.FindServer(4).Lost {
			return nil
		}
		requireNoError(t, errors.Join(local.Terminate(0), local.Restart(0)))
		return errors.New("s4 is not being replaced, with --replace-after=8s")
	})
}

func TestStatusAndWaitReportThatAServerMustBeAdded(t *testing.T) {
	local := clustertest.Start(t, devcluster.Config{ServerCount: 5, ShardCount: rebalancingShardCount})
	requireNoError(t, local.Kill(4))
	expectSuccess(t, "cluster", "forget", formatAddressFlag(local), "s5")
	expectFailure(t, "add a server", "cluster", "wait", formatAddressFlag(local))
	text := expectSuccess(t, "status", formatAddressFlag(local))
	if strings.Contains(text, "No action") || !strings.Contains(text, "survives now: the failure of any 1 server") {
		t.Fatalf("after forgetting one of five servers:\n%s", text)
	}
	_, err := local.AddServer()
	requireNoError(t, err)
	waitForStatusText(t, formatAddressFlag(local), "s6")
	expectOutput(t, "the cluster is balanced\n", "cluster", "wait", formatAddressFlag(local))
	waitForStatusText(t, formatAddressFlag(local), "survives now: the failure of any 2 servers")
}

func TestStatusAndCanStopAccountForPartitions(t *testing.T) {
	local := clustertest.Start(t, devcluster.Config{ServerCount: 5, ShardCount: rebalancingShardCount, EnableFaults: true})
	address := formatAddressFlag(local)
	cutLinks(t, local, 3, 1, 2, 3)
	cutLinks(t, local, 4, 1, 2, 3)
	text := waitForStatusText(t, address, "0 healthy, 24 degraded", "survives now: no further", "partitioned")
	if strings.Contains(text, "idle") {
		t.Errorf("with two of five servers partitioned:\n%s", text)
	}
	expectFailure(t, "24 of 24 shards", "cluster", "can-stop", address, "s1")
	expectFailure(t, `no server "s9"`, "cluster", "can-stop", address, "s9")
	expectUnhealthy(t, local, 0, "/restartz")
	waitUntil(t, func() error { return checkHealth(local, 4, "/restartz") })
	waitForReport(t, local, func(report *status.Report) bool {
		return report.Servers[3].LeaderCount+report.Servers[4].LeaderCount == 0
	})
	expectUnhealthy(t, local, 4, "/readyz")

	cutLinks(t, local, 3)
	cutLinks(t, local, 4, 1, 2, 3) // s4 relays
	waitForStatusText(t, address, "0 healthy, 24 degraded", "reaches s1, s2, s3 only through other servers")

	cutLinks(t, local, 4)
	waitUntil(t, func() error {
		_, _, err := runCommand(t, "cluster", "can-stop", address, "s1", "s2")
		return err
	})
	expectFailure(t, "24 of 24 shards", "cluster", "can-stop", address, "s1", "s2", "s3")
}

func TestStatusNamesAZoneWhoseFailureStopsShards(t *testing.T) {
	basePort := reservePorts(t, 5)
	var addresses []string
	for index, zone := range []string{"a", "a", "a", "b", "c"} {
		addresses = append(addresses, fmt.Sprint("127.0.0.1:", basePort+index))
		startBackground(t, exec.Command(clustertest.BuildBinary(t), "server", "--name", fmt.Sprint("s", index+1),
			"--zone", zone, "--listen", addresses[index], "--http-listen=", "--memory=256MiB",
			"--data-dir", t.TempDir()))
	}
	expectSuccess(t, append([]string{"init", "--shards=16"}, addresses...)...)
	const warning = "the failure of zone a would stop 16 of 16 shards"
	_, stderr, err := runCommand(t, "cluster", "wait", "--address", addresses[0])
	if err != nil || !strings.Contains(stderr, warning) {
		t.Fatalf("cluster wait: got %v and message %q, expected success and %q", err, stderr, warning)
	}
	waitForStatusText(t, "--address="+addresses[0], warning)
}

func TestServersStayReadyWhileSomeShardsAreDown(t *testing.T) {
	local := clustertest.Start(t, devcluster.Config{ServerCount: 7, ShardCount: rebalancingShardCount})
	applyToServers(t, local.Kill, 0, 1, 2)
	waitForReport(t, local, func(report *status.Report) bool {
		return report.Shards.Unavailable > 0 && report.Shards.Degraded > report.Shards.Unavailable
	})
	for index := 3; index < 7; index++ {
		for _, path := range []string{"/healthz", "/livez", "/readyz"} {
			requireNoError(t, checkHealth(local, index, path))
		}
		expectUnhealthy(t, local, index, "/restartz")
	}
	// A restarted server serves the shards that are up, but a rolling restart must not go on.
	requireNoError(t, local.Restart(0))
	waitUntil(t, func() error { return checkHealth(local, 0, "/readyz") })
	expectUnhealthy(t, local, 0, "/healthz")
}
