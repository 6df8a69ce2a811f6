// Package languages tests the Python client and the Java example against real clusters.
package languages

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

const gsonPath = "/usr/share/java/gson.jar"

var threeServers = devcluster.Config{ServerCount: 3, ShardCount: 8, FaultTolerance: 1}

func TestMain(m *testing.M) { clustertest.Main(m, "TestPython") }

func runQGraph(t *testing.T, local *devcluster.Cluster, arguments ...string) string {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), append(arguments, "--address", local.GetAddresses()[0])...).CombinedOutput()
	if err != nil {
		t.Fatalf("qgraph %v: %v\n%s", arguments, err, output)
	}
	return strings.TrimSpace(string(output))
}

func TestPythonClient(t *testing.T) {
	clustertest.RequireProgram(t, "python3", "-c", "from typing import Self")
	local := clustertest.Start(t, threeServers)
	runQGraph(t, local, "changes", "enable")
	runQGraph(t, local, "function", "deploy", "../e2e/testdata/calls")
	runPythonTests(t, "tests/test_client.py", formatURLsVariable(local))
}

func TestPythonFailover(t *testing.T) {
	clustertest.RequireProgram(t, "python3", "-c", "from typing import Self")
	runPythonTests(t, "tests/test_failover.py")
}

func TestPythonCallbacks(t *testing.T) {
	clustertest.RequireProgram(t, "python3", "-c", "from typing import Self")
	runPythonTests(t, "tests/test_callbacks.py")
}

func TestPythonClientWithARangeRight(t *testing.T) {
	clustertest.RequireProgram(t, "python3", "-c", "from typing import Self")
	config := threeServers
	config.TLS = true
	local := clustertest.Start(t, config)
	leeds := auth.Range{Prefix: "shipment/", Where: map[string][]string{"depot": {`"leeds"`}}}
	adminToken, adminErr := local.GetIssuer().IssueToken("operator", auth.Rights{Admin: true}, time.Hour)
	dispatcherToken, err := local.GetIssuer().IssueToken("carol", auth.Rights{Ranges: []auth.Range{leeds}, Write: []string{"note/"}}, time.Hour)
	if err := errors.Join(adminErr, err); err != nil {
		t.Fatal(err)
	}
	runPythonTests(t, "tests/test_tls.py", formatURLsVariable(local), "QGRAPH="+clustertest.BuildBinary(t),
		"QGRAPH_TLS_CA="+local.GetIssuer().GetTrustPath(), "ADMIN_TOKEN="+adminToken, "DISPATCHER_TOKEN="+dispatcherToken)
}

func formatURLsVariable(local *devcluster.Cluster) string {
	return "QGRAPH_URLS=" + local.GetURL(0) + "," + local.GetURL(1) + "," + local.GetURL(2)
}

func runPythonTests(t *testing.T, path string, variables ...string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), "python3", "-B", "-W", "error", "-m", "unittest", path)
	command.Dir = "../../clients/python"
	command.Env = append(os.Environ(), variables...)
	if output, err := command.CombinedOutput(); err != nil || strings.Contains(string(output), "Warning") {
		t.Fatalf("%v\n%s", err, output)
	}
}

func TestJavaExampleReassignsOnceDespiteConflictsAndLostResponses(t *testing.T) {
	clustertest.RequireProgram(t, "javac", "-version")
	clustertest.RequireProgram(t, "test", "-f", gsonPath)
	classDirectory := t.TempDir()
	compiler := exec.CommandContext(t.Context(), "javac", "-Xlint:all", "-Werror", "-cp", gsonPath, "-d", classDirectory, "../../examples/java/Reassign.java")
	if output, err := compiler.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	local := clustertest.Start(t, threeServers)
	runQGraph(t, local, "put", "truck/volvo", `{"loadKg":300}`, "--ref", "depot=depot/1")
	runQGraph(t, local, "put", "truck/scania", `{"loadKg":0}`)

	// The proxy loses every commit's response, and causes a conflict before the first one.
	server, _ := url.Parse(local.GetURL(0))
	forwarder := httputil.NewSingleHostReverseProxy(server)
	var commitCount atomic.Int32
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/v1/commit" {
			forwarder.ServeHTTP(writer, request)
			return
		}
		if commitCount.Add(1) == 1 {
			runQGraph(t, local, "patch", "truck/scania", `[{"op":"add","path":"/isReady","value":true}]`)
		}
		forwarder.ServeHTTP(httptest.NewRecorder(), request)
		writer.WriteHeader(http.StatusBadGateway)
	}))
	defer proxy.Close()

	// Between the two reads of the third program, its shipment leaves a truck, which is then deleted.
	var requestCount atomic.Int32
	racingProxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if requestCount.Add(1) == 2 {
			runQGraph(t, local, "put", "shipment/2", `{"weightKg":0}`, "--ref", "truck=truck/scania")
			runQGraph(t, local, "delete", "truck/sold")
		}
		forwarder.ServeHTTP(writer, request)
	}))
	defer racingProxy.Close()
	runQGraph(t, local, "put", "truck/sold", `{"loadKg":300}`)

	var programs errgroup.Group
	for index, urls := range [][]string{{proxy.URL}, {proxy.URL, local.GetURL(1)}, {racingProxy.URL}} {
		key, truck := fmt.Sprint("shipment/", index), []string{"volvo", "volvo", "sold"}[index]
		runQGraph(t, local, "put", key, fmt.Sprintf(`{"weightKg":%d}`, 100*(index+1)), "--ref", "truck=truck/"+truck)
		programs.Go(func() error {
			arguments := append([]string{"-cp", gsonPath + ":" + classDirectory, "Reassign", key, "truck/scania"}, urls...)
			if output, err := exec.CommandContext(t.Context(), "java", arguments...).CombinedOutput(); err != nil {
				return fmt.Errorf("%w\n%s", err, output)
			}
			return nil
		})
	}
	if err := programs.Wait(); err != nil {
		t.Fatal(err)
	}
	const expected = `{"key":"truck/scania","refs":[],"value":"{\"loadKg\":300,\"isReady\":true}"}` + "\n" +
		`{"key":"truck/volvo","refs":[{"key":"depot/1","label":"depot"}],"value":"{\"loadKg\":0}"}`
	if trucks := runQGraph(t, local, "scan", "truck/"); trucks != expected {
		t.Errorf("the trucks are\n%s\nexpected\n%s", trucks, expected)
	}
}
