package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/net/auth"
)

// startPrometheus runs deploy/prometheus.yaml, with its alerts, against c, and returns the URL of its API.
func startPrometheus(t *testing.T, c tlsCluster) string {
	directory := t.TempDir()
	token, err := c.GetIssuer().IssueToken("prometheus", auth.Rights{Monitor: true}, time.Hour)
	requireNoError(t, err)
	var targets []string
	for _, server := range c.GetServers() {
		targets = append(targets, server.HTTPAddress)
	}
	config := regexp.MustCompile(`targets: \[.*\]`).ReplaceAllString(readDeployFile(t, "prometheus.yaml"), "targets: ["+strings.Join(targets, ", ")+"]")
	config = strings.NewReplacer("/etc/prometheus/qgraph-ca.pem", c.GetIssuer().GetTrustPath(), "/etc/prometheus", directory, "15s", "2s").Replace(config)
	for name, content := range map[string]string{"prometheus.yaml": config, "alerts.yaml": readDeployFile(t, "alerts.yaml"), "qgraph-token": token} {
		requireNoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	address := fmt.Sprint("127.0.0.1:", reservePorts(t, 1))
	startBackground(t, exec.Command("prometheus", "--config.file", filepath.Join(directory, "prometheus.yaml"),
		"--storage.tsdb.path", filepath.Join(directory, "data"), "--web.listen-address", address))
	return "http://" + address + "/api/v1"
}

func readDeployFile(t *testing.T, name string) string {
	content, err := os.ReadFile(filepath.Join("../../deploy", name))
	requireNoError(t, err)
	return string(content)
}

func checkQueryHasResult(apiURL, query string) error {
	response, err := http.PostForm(apiURL+"/query", url.Values{"query": {query}})
	if err != nil {
		return err
	}
	defer response.Body.Close()
	var body struct {
		Error string
		Data  struct{ Result []any }
	}
	if err := json.NewDecoder(response.Body).Decode(&body); err != nil || len(body.Data.Result) == 0 {
		return errors.Join(err, fmt.Errorf("the query %s has no result: %s", query, body.Error))
	}
	return nil
}

func TestEveryQueryOfTheDashboardHasAResult(t *testing.T) {
	if _, err := exec.LookPath("prometheus"); err != nil || runtime.GOOS != "linux" {
		t.Skip("needs Linux, and prometheus on PATH")
	}
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	requireNoError(t, json.Unmarshal([]byte(readDeployFile(t, "grafana-dashboard.json")), &dashboard))
	if len(dashboard.Panels) == 0 {
		t.Fatal("the dashboard has no panel")
	}
	apiURL, variables := startPrometheus(t, startTLSCluster(t)), strings.NewReplacer("$job", "qgraph", "$__rate_interval", "1m")
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			waitUntil(t, func() error { return checkQueryHasResult(apiURL, variables.Replace(target.Expr)) })
		}
	}
}
