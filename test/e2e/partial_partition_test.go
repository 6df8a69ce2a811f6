package e2e

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

// listServersExcept returns the IDs of seven servers, without the excluded ones.
func listServersExcept(excluded ...uint32) []uint32 {
	return slices.DeleteFunc([]uint32{1, 2, 3, 4, 5, 6, 7}, func(id uint32) bool { return slices.Contains(excluded, id) })
}

// connectOnlyTo returns the faults of a server that exchanges batches with neighbors only.
func connectOnlyTo(neighbors ...uint32) transport.Faults {
	return transport.Faults{DropTo: listServersExcept(neighbors...), DropFrom: listServersExcept(neighbors...)}
}

func TestNoUpdateFailsWithTwoPartlyConnectedServers(t *testing.T) {
	// partitionDuration exceeds the 2 s after which a server refuses a shard whose leader it cannot reach.
	const partitionDuration = 4 * time.Second
	local := clustertest.Start(t, devcluster.Config{ServerCount: 7, ShardCount: 64, EnableFaults: true})
	load := startTransferLoad(t, local)
	load.awaitProgress(t)
	for _, partition := range []struct {
		name          string
		first, fourth transport.Faults
	}{
		{"s1 reaches only s7, and s4 only s2", connectOnlyTo(7), connectOnlyTo(2)},
		{"s1 reaches only s4, and s4 also s2", connectOnlyTo(4), connectOnlyTo(1, 2)},
		{
			"only s7 hears s1, and s4 hears only s2",
			transport.Faults{DropTo: listServersExcept(7)}, transport.Faults{DropFrom: listServersExcept(2)},
		},
	} {
		requireNoError(t, local.SetFaults(newStepContext(t), 0, partition.first))
		requireNoError(t, local.SetFaults(newStepContext(t), 3, partition.fourth))
		var maxLatency time.Duration
		for start := time.Now(); time.Since(start) < partitionDuration; {
			maxLatency = max(maxLatency, load.awaitProgress(t))
		}
		t.Logf("longest transaction while %s: %s", partition.name, maxLatency)
		requireNoError(t, local.SetFaults(newStepContext(t), 0, transport.Faults{}))
		requireNoError(t, local.SetFaults(newStepContext(t), 3, transport.Faults{}))
		requireNoError(t, local.WaitUntilReady(newStepContext(t)))
		load.awaitProgress(t)
	}
	load.stopping.Store(true)
	load.waitGroup.Wait()
	load.verify(t, connectTo(t, local, 0))
}

func TestCallsSucceedWhileAServerDependsOnRelays(t *testing.T) {
	local := clustertest.Start(t, devcluster.Config{ServerCount: 7, ShardCount: 64, EnableFaults: true})
	expectSuccess(t, "function", "deploy", "testdata/calls", formatAddressFlag(local))
	requireNoError(t, local.SetFaults(newStepContext(t), 0, connectOnlyTo(2, 7)))
	client := connectTo(t, local, 3)
	for index := range 200 {
		expectResult(t, client, "1", "increment", fmt.Sprint("key/", index))
	}
}
