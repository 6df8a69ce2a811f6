package e2e

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/client/status"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

// No forget can be proved safe here, since either of the two silent servers may have an intact disk.
func TestEmptyServersOnOtherMachinesRestartTheIntactShards(t *testing.T) {
	const shardCount = 10
	local := clustertest.Start(t, devcluster.Config{ServerCount: 5, ShardCount: shardCount, FaultTolerance: 1})
	layout, err := status.Caller{}.FetchLayout(newStepContext(t), local.GetAddresses()...)
	requireNoError(t, err)
	lost, survivor := layout.Shards[0].Servers[:2], layout.FindServer(layout.Shards[0].Servers[2])
	var key string // on a shard that loses one replica
	for number, lostCount := 0, 0; lostCount != 1; number++ {
		key, lostCount = fmt.Sprint("key", number), 0
		for _, id := range layout.Shards[keyspace.FindShard(key, shardCount)].Servers {
			if id == lost[0] || id == lost[1] {
				lostCount++
			}
		}
	}
	putObject(t, connectTo(t, local, 0), key, "value")
	applyToServers(t, local.Kill, 0, 1, 2, 3, 4)
	for _, server := range layout.Servers {
		if server.Id != lost[0] && server.Id != lost[1] {
			requireNoError(t, local.Restart(int(server.Id)-1))
		}
	}
	const advice = "start each lost server on any machine"
	waitUntil(t, func() error {
		stdout, stderr, err := runCommand(t, "cluster", "forget", "--address", survivor.Address, layout.FindServer(lost[0]).Name)
		if err != nil || !strings.Contains(stdout, advice) {
			return fmt.Errorf("forget returned %w and printed %q and %q, expected %q", err, stdout, stderr, advice)
		}
		return nil
	})
	waitForStatusText(t, "--address="+survivor.Address, advice)

	basePort := reservePorts(t, len(lost))
	for index, id := range lost {
		startBackground(t, exec.Command(clustertest.BuildBinary(t), "server", "--name", layout.FindServer(id).Name,
			"--listen", fmt.Sprint("127.0.0.1:", basePort+index), "--http-listen=", "--memory=256MiB",
			"--data-dir", t.TempDir(), "--join", survivor.Address))
	}
	waitUntil(t, func() error {
		stdout, stderr, err := runCommand(t, "get", "--address", survivor.Address, key)
		if stdout != "value\n" {
			return fmt.Errorf("get returned %w and printed %q and %q", err, stdout, stderr)
		}
		return nil
	})
}
