package e2e

import (
	"io"
	"net/http"
	"os"
	"regexp"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/cluster"
	"github.com/dalmoor-freight/qgraph/internal/cluster/clustertest"
)

func TestAlertsAndRunbookNameExistingMetrics(t *testing.T) {
	local := clustertest.Start(t, cluster.Config{ServerCount: 1, ShardCount: 4, FaultTolerance: cluster.NoFaultTolerance, TLS: true})
	client := http.Client{Transport: &http.Transport{TLSClientConfig: local.GetClientTLS(), DisableKeepAlives: true}}
	response, err := client.Get(local.GetURL(0) + "/metrics")
	requireNoError(t, err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	requireNoError(t, err)

	for _, path := range []string{"../../deploy/alerts.yaml", "../../docs/runbook.md"} {
		text, err := os.ReadFile(path)
		requireNoError(t, err)
		names := regexp.MustCompile(`\b(qgraph|process)_\w+`).FindAll(text, -1)
		if len(names) == 0 {
			t.Errorf("%s names no metric", path)
		}
		for _, name := range names {
			if !regexp.MustCompile(`(?m)^(# TYPE )?` + string(name) + `[ {]`).Match(metrics) {
				t.Errorf("%s names %s, which /metrics lacks", path, name)
			}
		}
	}
}
