package e2e

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/client/status"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

// manifestServer repeats the documented fields of cluster.json, so that a renamed one fails the test.
type manifestServer struct {
	ID            string   `json:"id"`
	Address       string   `json:"address"`
	HTTPAddress   string   `json:"http_address"`
	PID           int      `json:"pid"`
	DataDirectory string   `json:"data_dir"`
	Command       []string `json:"command"`
}

func readManifest(t *testing.T, directory string) []manifestServer {
	data, err := os.ReadFile(filepath.Join(directory, "cluster.json"))
	requireNoError(t, err)
	var manifest struct{ Servers []manifestServer }
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	requireNoError(t, decoder.Decode(&manifest))
	return manifest.Servers
}

func reservePorts(t *testing.T, serverCount int) int {
	basePort, reservation, err := devcluster.ReservePorts(serverCount)
	requireNoError(t, err)
	t.Cleanup(func() { _ = reservation.Close() })
	return basePort
}

func runCommand(t *testing.T, arguments ...string) (stdout, stderr string, err error) {
	return runCommandWithContext(newStepContext(t), t, arguments...)
}

func runCommandWithContext(ctx context.Context, t *testing.T, arguments ...string) (stdout, stderr string, err error) {
	command := exec.CommandContext(ctx, clustertest.BuildBinary(t), arguments...)
	var errorOutput strings.Builder
	command.Stderr = &errorOutput
	output, err := command.Output()
	return string(output), errorOutput.String(), err
}

func expectSuccess(t *testing.T, arguments ...string) (stdout string) {
	t.Helper()
	stdout, stderr, err := runCommand(t, arguments...)
	if err != nil {
		t.Fatalf("qgraph %q: %v\n%s", arguments, err, stderr)
	}
	return stdout
}

func expectOutput(t *testing.T, expected string, arguments ...string) {
	t.Helper()
	if stdout := expectSuccess(t, arguments...); stdout != expected {
		t.Errorf("qgraph %q printed %q, expected %q", arguments, stdout, expected)
	}
}

func expectFailure(t *testing.T, expectedMessage string, arguments ...string) {
	t.Helper()
	if stdout, stderr, err := runCommand(t, arguments...); err == nil || stdout != "" || !strings.Contains(stderr, expectedMessage) {
		t.Errorf("qgraph %q: got %v, output %q and message %q; expected a failure with %q", arguments, err, stdout, stderr, expectedMessage)
	}
}

// startBackground starts command, and kills it when the test ends. stop sends a signal and waits.
func startBackground(t *testing.T, command *exec.Cmd) (stop func(os.Signal) error) {
	var stderr strings.Builder
	command.Stderr = &stderr
	requireNoError(t, command.Start())
	stop = func(signal os.Signal) error {
		_ = command.Process.Signal(signal) // Wait reports an earlier exit
		defer time.AfterFunc(stepTimeout, func() { _ = command.Process.Kill() }).Stop()
		return command.Wait()
	}
	t.Cleanup(func() {
		if _ = stop(syscall.SIGKILL); t.Failed() {
			t.Logf("%q wrote:\n%s", command.Args, &stderr)
		}
	})
	return stop
}

// startDev returns once `qgraph dev` has printed its ready line.
func startDev(t *testing.T, arguments ...string) (stop func(os.Signal) error) {
	command := exec.Command(clustertest.BuildBinary(t), append([]string{"dev", "--server-memory", "256MiB"}, arguments...)...)
	stdout, err := command.StdoutPipe()
	requireNoError(t, err)
	stop = startBackground(t, command)
	defer time.AfterFunc(stepTimeout, func() { _ = command.Process.Kill() }).Stop()
	if line, err := bufio.NewReader(stdout).ReadString('\n'); !strings.HasPrefix(line, "ready") {
		t.Fatalf("got %q and %v, expected a line that starts with ready", line, err)
	}
	return stop
}

func getStatusReport(t *testing.T, address string) (report status.Report) {
	requireNoError(t, json.Unmarshal([]byte(expectSuccess(t, "status", "--json", "--address", address)), &report))
	return report
}

func checkHTTP(server manifestServer, path string) error {
	response, err := http.Get("http://" + server.HTTPAddress + path)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("GET %s on %s: %s", path, server.ID, response.Status)
	}
	return nil
}

func isProcessAlive(pid int) bool { return syscall.Kill(pid, 0) == nil }

func checkManifest(t *testing.T, servers []manifestServer, directory string, basePort, serverCount int) {
	if len(servers) != serverCount || servers[0].Address != "127.0.0.1:"+strconv.Itoa(basePort) {
		t.Fatalf("cluster.json holds %+v, expected %d servers from port %d", servers, serverCount, basePort)
	}
	for index, server := range servers {
		id := "s" + strconv.Itoa(index+1)
		if server.ID != id || server.DataDirectory != filepath.Join(directory, id) || !isProcessAlive(server.PID) ||
			!filepath.IsAbs(server.Command[0]) || server.Command[1] != "server" {
			t.Errorf("cluster.json holds %+v at index %d", server, index)
		}
		for _, address := range []string{server.Address, server.HTTPAddress} {
			if port, _ := strconv.Atoi(strings.TrimPrefix(address, "127.0.0.1:")); port < basePort || port > basePort+4*serverCount {
				t.Errorf("%s is outside the documented port range", address)
			}
		}
		requireNoError(t, checkHTTP(server, "/healthz"))
		requireNoError(t, checkHTTP(server, "/metrics"))
		if checkHTTP(server, "/debug/faults") == nil {
			t.Errorf("%s serves /debug/faults without --enable-fault-injection", id)
		}
	}
}

func TestDevClusterAndObjectCommands(t *testing.T) {
	const serverCount = 5
	directory, basePort := filepath.Join(t.TempDir(), "a cluster"), reservePorts(t, serverCount)
	arguments := []string{"--servers", "5", "--data-dir", directory, "--base-port", strconv.Itoa(basePort), "--latency", "0.5ms", "--jitter", "100us", "--loss", "0.01"}
	stop := startDev(t, arguments...)
	servers := readManifest(t, directory)
	checkManifest(t, servers, directory, basePort, serverCount)
	address := "--address=" + servers[0].Address

	expectOutput(t, "", "put", address, "truck/1", "Zürich %s $HOME", "--ref", "depot=depot/7")
	expectOutput(t, "Zürich %s $HOME\n", "get", "--address", servers[3].Address, "truck/1")
	expectOutput(t, `{"key":"truck/1","refs":[{"key":"depot/7","label":"depot"}],"value":"Zürich %s $HOME"}`+"\n", "get", "--json", address, "truck/1")
	rowsPath := filepath.Join(t.TempDir(), "depots.jsonl")
	depotLine := `{"counters":{"bays":0,"freeKg":5000},"key":"depot/7","refs":[],"value":"Leeds"}` + "\n"
	requireNoError(t, os.WriteFile(rowsPath, []byte(depotLine), 0o600))
	expectSuccess(t, "import", address, rowsPath)
	expectOutput(t, depotLine, "get", "--json", address, "depot/7")
	expectOutput(t, depotLine, "scan", address, "depot/")
	checkPatchCommand(t, address)
	expectOutput(t, "", "delete", address, "truck/1")
	expectFailure(t, "not found", "get", address, "truck/1")
	expectFailure(t, "limit", "put", address, strings.Repeat("k", 1025), "value")
	expectFailure(t, "is not free", append([]string{"dev"}, arguments...)...)

	// dev does not restart a server; its command does.
	requireNoError(t, syscall.Kill(servers[1].PID, syscall.SIGKILL))
	expectOutput(t, "", "put", address, "truck/2", "kept")
	if report := getStatusReport(t, servers[0].Address); report.Ready || report.Servers[1].State != status.ServerUnreachable {
		t.Errorf("after killing s2:\n%s", report.FormatText())
	}
	stopRestarted := startBackground(t, exec.Command(servers[1].Command[0], servers[1].Command[1:]...))
	waitUntil(t, func() error { return checkHTTP(servers[1], "/healthz") })
	expectOutput(t, "kept\n", "get", "--address", servers[1].Address, "truck/2")
	requireNoError(t, stopRestarted(syscall.SIGTERM))

	for _, signal := range []os.Signal{syscall.SIGTERM, syscall.SIGINT} {
		requireNoError(t, stop(signal))
		if index := slices.IndexFunc(servers, func(s manifestServer) bool { return isProcessAlive(s.PID) }); index >= 0 {
			t.Fatalf("%s still runs after dev got %s", servers[index].ID, signal)
		}
		if signal == syscall.SIGTERM {
			expectFailure(t, servers[0].Address, "get", address, "truck/2")
			expectFailure(t, "--servers 5", "dev", "--servers", "6", "--data-dir", directory)
			stop = startDev(t, "--data-dir", directory)
			servers = readManifest(t, directory)
			expectOutput(t, "kept\n", "get", address, "truck/2")
		}
	}
}

func TestInitCreatesAClusterOnce(t *testing.T) {
	basePort, directory := reservePorts(t, 3), t.TempDir()
	var addresses []string
	var stops []func(os.Signal) error
	for index := range 3 {
		name := "db" + strconv.Itoa(index)
		addresses = append(addresses, "127.0.0.1:"+strconv.Itoa(basePort+index))
		configPath := filepath.Join(directory, name+".yaml")
		requireNoError(t, os.WriteFile(configPath, fmt.Appendf(nil, "data-dir: %q\nmemory: 256MiB\nhttp-listen: ''\n", filepath.Join(directory, name)), 0o600))
		command := exec.Command(clustertest.BuildBinary(t), "server", "--config", configPath, "--name", name)
		command.Env = append(os.Environ(), "QGRAPH_LISTEN="+addresses[index], "QGRAPH_ZONE=zone-"+name)
		stops = append(stops, startBackground(t, command))
	}
	address := "--address=" + addresses[0]
	expectFailure(t, "--fault-tolerance", append([]string{"init"}, addresses...)...)
	expectFailure(t, "both have the name", "init", "--fault-tolerance", "1", addresses[0], addresses[1], addresses[1])
	expectFailure(t, "qgraph init", "status", address)

	initArguments := append([]string{"init", "--fault-tolerance", "1", "--shards", "16"}, addresses...)
	firstOutput := expectSuccess(t, initArguments...)
	expectOutput(t, "", "put", address, "key", "value")
	expectOutput(t, firstOutput, initArguments...)
	expectOutput(t, "value\n", "get", address, "key")
	waitUntil(t, func() error { // a stall of 40 ms makes a server suspect at any time
		if report := getStatusReport(t, addresses[2]); !report.Ready || report.Shards.Healthy != 16 || report.Servers[2].Zone != "zone-db2" {
			return fmt.Errorf("after init:\n%s", report.FormatText())
		}
		return nil
	})

	for _, stop := range stops[1:] {
		_ = stop(syscall.SIGKILL) // the error is the signal
	}
	waitUntil(t, func() error {
		if text := expectSuccess(t, "status", address); !strings.Contains(text, "16 unavailable") || !strings.Contains(text, "waiting for db1, db2") {
			return fmt.Errorf("without a majority, status prints:\n%s", text)
		}
		return nil
	})
	expectFailure(t, "shard", "get", address, "key")
	// It finds the existing cluster, and waits until that is ready.
	expectFailure(t, "--timeout 1s expired", "init", "--fault-tolerance", "0", "--timeout", "1s", addresses[0])
}

func TestBadArgumentsFail(t *testing.T) {
	expectFailure(t, "--fault-tolerance 1", "dev", "--servers", "3", "--base-port", "0")
	expectFailure(t, "loss (1.5)", "dev", "--loss", "1.5", "--base-port", "0")
	expectFailure(t, "--servers (0)", "dev", "--servers", "0", "--base-port", "0")
	expectFailure(t, "--data-dir", "server")
	expectFailure(t, "usage: qgraph get KEY", "get")
	expectFailure(t, "unknown command", "certs", "issue")
	expectFailure(t, "expected HOST:PORT", "status", "--address", "http://127.0.0.1:7400")
	expectFailure(t, "unknown command", "stats")
	if version := expectSuccess(t, "version"); !strings.HasPrefix(version, "qgraph ") {
		t.Errorf("version printed %q", version)
	}
}
