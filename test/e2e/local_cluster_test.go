package e2e

import (
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

func TestDirectoryIsReusedAfterMembershipChanges(t *testing.T) {
	directory := t.TempDir()
	local := clustertest.Start(t, devcluster.Config{Directory: directory, BasePort: reservePorts(t, 5), ServerCount: 4, ShardCount: 16, FaultTolerance: 1})
	putObject(t, connectTo(t, local, 0), "key", "value")
	added, err := local.AddServer()
	requireNoError(t, err)
	requireNoError(t, local.WaitUntilReady(newStepContext(t)))
	requireNoError(t, local.Kill(1))
	expectSuccess(t, "cluster", "forget", "s2", "--address", local.GetAddresses()[0])
	requireNoError(t, local.WaitUntilReady(newStepContext(t)))
	requireNoError(t, local.Stop())

	exits := make(chan string, 5)
	local = clustertest.Start(t, devcluster.Config{Directory: directory, HandleExit: func(server devcluster.Server, _ error) { exits <- server.ID }})
	select {
	case id := <-exits:
		if id != "s2" {
			t.Errorf("%s ended, expected s2", id)
		}
	case <-newStepContext(t).Done():
		t.Error("the forgotten server still runs")
	}
	if object := getObjects(t, connectTo(t, local, added), "key")[0]; string(object.Value) != "value" {
		t.Errorf("got %q, expected value", object.Value)
	}
}
