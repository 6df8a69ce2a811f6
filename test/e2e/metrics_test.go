package e2e

import (
	"bytes"
	"io"
	"net/http"
	"os"
	"regexp"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"

	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

// fetchMetrics returns the body of /metrics of a new server with TLS.
func fetchMetrics(t *testing.T) []byte {
	local := clustertest.Start(t, devcluster.Config{ServerCount: 1, ShardCount: 4, FaultTolerance: devcluster.NoFaultTolerance, TLS: true})
	client := http.Client{Transport: &http.Transport{TLSClientConfig: local.GetClientTLS(), DisableKeepAlives: true}}
	response, err := client.Get(local.GetURL(0) + "/metrics")
	requireNoError(t, err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	requireNoError(t, err)
	return metrics
}

func TestMetricsHaveHelpTextAndStandardNames(t *testing.T) {
	metrics := fetchMetrics(t)
	problems, err := promlint.New(bytes.NewReader(metrics)).Lint()
	requireNoError(t, err)
	for _, problem := range problems {
		t.Errorf("%s: %s", problem.Metric, problem.Text)
	}
	helpLines := regexp.MustCompile(`(?m)^# HELP (qgraph_\w+) ?(.*)$`).FindAllSubmatch(metrics, -1)
	if len(helpLines) == 0 {
		t.Fatalf("/metrics has no metric of qgraph:\n%s", metrics)
	}
	sentence := regexp.MustCompile(`^[A-Z0-9]\S*( \S+){2,}\.$`)
	for _, line := range helpLines {
		if !sentence.Match(line[2]) {
			t.Errorf("%s has the help text %q, expected a sentence; add one to internal/server/metrics_help.txt", line[1], line[2])
		}
	}
}

func TestAlertsAndRunbookNameExistingMetrics(t *testing.T) {
	metrics := fetchMetrics(t)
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
