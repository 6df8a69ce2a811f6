package e2e

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

func TestRestartedServerLeadsNoShardUntilItCanRunCalls(t *testing.T) {
	servers := clustertest.Start(t, devcluster.Config{ServerCount: 3, FaultTolerance: 1, ShardCount: 12})
	library := writeUserModule(t, "package fleet\nimport \"time\"\n"+functionImports+
		`func init() { time.Sleep(2 * time.Second); function.Register("echo", echo) }`)
	expectSuccess(t, "function", "deploy", library, formatAddressFlag(servers))
	requireNoError(t, servers.Terminate(0))
	requireNoError(t, servers.Restart(0))
	fetchPage := func(path string) string {
		response, err := http.Get(servers.GetURL(0) + path) //nolint:noctx // the server answers or refuses at once
		if err != nil {
			return err.Error()
		}
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body) // a partial page matches nothing
		return string(body)
	}
	wasLoading := false
	for deadline := time.Now().Add(2 * time.Minute); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		metrics := fetchPage("/metrics")
		isLeader := strings.Contains(metrics, "\nqgraph_led_shards ") && !strings.Contains(metrics, "\nqgraph_led_shards 0")
		isLoading := strings.Contains(fetchPage("/healthz"), "loading the deployed functions")
		if wasLoading = wasLoading || isLoading; !isLeader {
			continue
		}
		if isLoading || !wasLoading {
			t.Errorf("the server leads with isLoading %t and wasLoading %t, expected false and true", isLoading, wasLoading)
		}
		return
	}
	t.Error("the server never led a shard again")
}

func TestServerThatMissedARemovalRunsNoCallAfterItReconnects(t *testing.T) {
	servers := clustertest.Start(t, devcluster.Config{ServerCount: 3, FaultTolerance: 1, ShardCount: 12, EnableFaults: true})
	expectSuccess(t, "function", "deploy", "testdata/calls", formatAddressFlag(servers))
	others := []uint32{1, 2}
	isolation := transport.Faults{DropTo: others, DropFrom: others, CutClients: true}
	requireNoError(t, servers.SetFaults(newStepContext(t), 2, isolation))
	expectSuccess(t, "function", "remove", "increment", formatAddressFlag(servers))
	requireNoError(t, servers.SetFaults(newStepContext(t), 2, transport.Faults{}))
	requireNoError(t, servers.WaitUntilReady(newStepContext(t)))
	client := connectTo(t, servers, 2)
	for index := range 50 {
		expectCallError(t, client, qgraph.ErrNotFound, "increment", fmt.Sprint("key/", index))
	}
}
