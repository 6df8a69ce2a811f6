package e2e

import (
	"errors"
	"fmt"
	"os/exec"
	"testing"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

func checkSessionAddress(client *qgraph.Client, expected string) error {
	if client.Address() != expected {
		return fmt.Errorf("the session is at %s, expected %s", client.Address(), expected)
	}
	return nil
}

func TestLeadersAndSessionsFollowThePreferredZone(t *testing.T) {
	const shardCount = 16
	basePort := reservePorts(t, 3)
	var addresses []string
	for index, zone := range []string{"a", "b", "c"} {
		addresses = append(addresses, fmt.Sprint("127.0.0.1:", basePort+index))
		startBackground(t, exec.Command(clustertest.BuildBinary(t), "server", "--name", fmt.Sprint("s", index+1),
			"--zone", zone, "--listen", addresses[index], "--http-listen=", "--memory=256MiB", "--data-dir", t.TempDir()))
	}
	expectSuccess(t, append([]string{"init", "--fault-tolerance=1", fmt.Sprint("--shards=", shardCount)}, addresses...)...)
	addressFlag := "--address=" + addresses[0]
	earlier := connect(t, qgraph.Config{Addresses: addresses[:1]})
	watcher, err := earlier.Watch(newStepContext(t), qgraph.WatchOptions{Keys: []string{"truck"}})
	requireNoError(t, err)
	defer watcher.Close()
	expectFailure(t, `no server has the zone "d"`, "cluster", "prefer-zones", "d", addressFlag)
	expectSuccess(t, "cluster", "prefer-zones", "c", "b", addressFlag)
	waitForStatusText(t, addressFlag, "preferred zones: c, b")
	later := connect(t, qgraph.Config{Addresses: addresses[:1]})
	waitUntil(t, func() error {
		if count := getStatusReport(t, addresses[0]).Servers[2].LeaderCount; count != shardCount {
			return fmt.Errorf("s3 leads %d shards, expected all", count)
		}
		return errors.Join(checkSessionAddress(earlier, addresses[2]), checkSessionAddress(later, addresses[2]))
	})

	expectSuccess(t, "put", "truck", "moved", addressFlag)
	for value := ""; value != "moved"; {
		frame, err := watcher.Next(newStepContext(t))
		requireNoError(t, err)
		for _, object := range frame.Objects {
			value = string(object.Value)
		}
	}
	expectSuccess(t, "cluster", "prefer-zones", addressFlag)
	waitUntil(t, func() error {
		if count := getStatusReport(t, addresses[0]).Servers[0].LeaderCount; count < shardCount/3 {
			return fmt.Errorf("s1 leads %d shards, expected a third", count)
		}
		return nil
	})
}
