package interfaces

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	qgraphv1 "github.com/dalmoor-freight/qgraph/api/v1"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// listProtocolClients returns a client of url for each protocol, by name.
func (c secureCluster) listProtocolClients(t *testing.T, url string) map[string]qgraphv1.GraphServiceClient {
	return map[string]qgraphv1.GraphServiceClient{
		"http1":    qgraphv1.NewGraphServiceClient(c.newHTTPClient(t, false), url, connect.WithProtoJSON()),
		"http2":    qgraphv1.NewGraphServiceClient(c.newHTTPClient(t, true), url, connect.WithProtoJSON()),
		"grpc":     qgraphv1.NewGraphServiceClient(c.newHTTPClient(t, true), url, connect.WithGRPC()),
		"grpc-web": qgraphv1.NewGraphServiceClient(c.newHTTPClient(t, true), url, connect.WithGRPCWeb()),
	}
}

// dieDuringResponse forwards a request, and closes its connection after byteCount bytes of the response's body, or
// before its header if byteCount is negative.
func dieDuringResponse(writer http.ResponseWriter, request *http.Request, forward http.Handler, byteCount int) {
	recorder := httptest.NewRecorder()
	forward.ServeHTTP(recorder, request)
	if byteCount >= 0 {
		maps.Copy(writer.Header(), recorder.Header())
		_, _ = writer.Write(recorder.Body.Bytes()[:byteCount]) // if it fails, the response is only shorter
		writer.(http.Flusher).Flush()
	}
	closeConnection(request)
}

// Go's HTTP/2 client repeats a refused stream, as gRPC clients, curl and browsers do. The last two also repeat a
// request whose reused HTTP/1.1 connection closes without a response, so that must not happen either.
func TestCommitBehindAProxyAppliesOnceIfItsServerDies(t *testing.T) {
	local := startSecureCluster(t)
	for _, program := range proxyPrograms {
		server := local.startRelay(t)
		for protocol, client := range local.listProtocolClients(t, local.startProxy(t, program, server.URL)) {
			for _, byteCount := range []int{-1, 0, 1} {
				key := fmt.Sprint(program, "/", protocol, "/", byteCount)
				_, err := client.Commit(t.Context(), &qgraphv1.CommitRequest{Operations: []*qgraphv1.Operation{buildOperation(step{Kind: "put", Key: key})}})
				requireNoError(t, err)
				server.setInterceptor(func(writer http.ResponseWriter, request *http.Request, forward http.Handler) {
					server.setInterceptor(nil)
					dieDuringResponse(writer, request, forward, byteCount)
				})
				add := buildOperation(step{Kind: "add", Key: key, Counter: "n", Delta: 1})
				_, commitErr := client.Commit(t.Context(), &qgraphv1.CommitRequest{Operations: []*qgraphv1.Operation{add}})
				read, err := client.Get(t.Context(), &qgraphv1.GetRequest{Counters: []*qgraphv1.CounterName{{Key: key, Counter: "n"}}})
				requireNoError(t, err)
				if value := read.Counters[0].Value; value != 1 || commitErr == nil || byteCount < 0 && !strings.Contains(commitErr.Error(), "502") {
					t.Errorf("%s: the counter is %d and the error is %v, expected 1 and an error, with status 502 before the header", key, value, commitErr)
				}
			}
		}
	}
}

func TestProxyServesRightAfterEachServerHasFailed(t *testing.T) {
	local := startSecureCluster(t)
	for _, program := range proxyPrograms {
		server := local.startRelay(t)
		for protocol, client := range local.listProtocolClients(t, local.startProxy(t, program, server.URL)) {
			var failureCount atomic.Int32
			server.setInterceptor(func(_ http.ResponseWriter, request *http.Request, _ http.Handler) {
				failureCount.Add(1)
				closeConnection(request)
			})
			for range 6 {
				_, _ = client.Commit(t.Context(), new(qgraphv1.CommitRequest)) // it must fail
			}
			server.setInterceptor(nil)
			if _, err := client.Commit(t.Context(), new(qgraphv1.CommitRequest)); err != nil {
				t.Errorf("%s, %s: after %d failures: %v", program, protocol, failureCount.Load(), err)
			}
		}
	}
}

func TestProxyPassesALargeFailureDetail(t *testing.T) {
	local := startSecureCluster(t)
	put := buildOperation(step{Kind: "put", Key: "large", Value: []byte(strings.Repeat("x", 3900))})
	absence := &qgraphv1.Condition{Key: "large", Test: &qgraphv1.Condition_Exists{}}
	for _, program := range proxyPrograms {
		for protocol, client := range local.listProtocolClients(t, local.startProxy(t, program, local.GetURL(0))) {
			_, err := client.Commit(t.Context(), &qgraphv1.CommitRequest{Operations: []*qgraphv1.Operation{put}})
			requireNoError(t, err)
			_, err = client.Commit(t.Context(), &qgraphv1.CommitRequest{Conditions: []*qgraphv1.Condition{absence}})
			if connect.CodeOf(err) != connect.CodeAborted {
				t.Errorf("%s, %s: the error is %v, expected aborted", program, protocol, err)
			}
		}
	}
}

// The supplied limits are divided by 1,000. Clients open connections until HAProxy accepts no more.
func TestHAProxyCommitsAtItsConnectionLimit(t *testing.T) {
	const clientLimit = 8
	local := startSecureCluster(t)
	url := local.startProxy(t, "haproxy", local.GetURL(0), "maxconn 9000", "maxconn 9", "maxconn 8000", fmt.Sprint("maxconn ", clientLimit))
	var client qgraphv1.GraphServiceClient
	for range clientLimit {
		client = qgraphv1.NewGraphServiceClient(local.newHTTPClient(t, true), url)
		_, err := client.Get(t.Context(), new(qgraphv1.GetRequest))
		requireNoError(t, err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if _, err := qgraphv1.NewGraphServiceClient(local.newHTTPClient(t, true), url).Get(ctx, new(qgraphv1.GetRequest)); err == nil {
		t.Errorf("HAProxy has accepted connection %d, expected it to wait", clientLimit+1)
	}
	for range 3 {
		_, err := client.Commit(t.Context(), &qgraphv1.CommitRequest{Operations: []*qgraphv1.Operation{buildOperation(step{Kind: "put", Key: "a"})}})
		requireNoError(t, err)
	}
}

// readHAProxyInfo returns what the process that has bound statsPath reports about itself, or "" if none answers.
func readHAProxyInfo(statsPath string) string {
	connection, err := net.Dial("unix", statsPath)
	if err != nil {
		return ""
	}
	defer connection.Close()
	_, _ = io.WriteString(connection, "show info\n") // after an error the output is empty
	output, _ := io.ReadAll(connection)
	return string(output)
}

// waitForHAProxy waits until process answers on the stats socket beside its configuration file at path.
func waitForHAProxy(t *testing.T, path string, process *exec.Cmd) {
	pidLine := fmt.Sprintf("\nPid: %d\n", process.Process.Pid)
	for deadline := time.Now().Add(30 * time.Second); !strings.Contains(readHAProxyInfo(path+".info"), pidLine); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the new HAProxy process has not started within 30 s")
		}
	}
}

func TestHAProxyFinishesACommitDuringAReload(t *testing.T) {
	local := startSecureCluster(t)
	server := local.startRelay(t)
	url, oldProcess := local.startProxyProcess(t, "haproxy", server.URL, "\nglobal\n", "\nglobal\nstats socket \"unix@${.FILE}.info\"\n")
	client := qgraphv1.NewGraphServiceClient(local.newHTTPClient(t, true), url)
	path := oldProcess.Args[len(oldProcess.Args)-1]
	hasArrived, hasReloaded, commitErrors := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	server.setInterceptor(func(writer http.ResponseWriter, request *http.Request, forward http.Handler) {
		server.setInterceptor(nil)
		close(hasArrived)
		select {
		case <-hasReloaded:
			forward.ServeHTTP(writer, request)
		case <-t.Context().Done():
		}
	})
	go func() {
		_, err := client.Commit(t.Context(), &qgraphv1.CommitRequest{Operations: []*qgraphv1.Operation{buildOperation(step{Kind: "put", Key: "a"})}})
		commitErrors <- err
	}()
	select {
	case <-hasArrived:
	case err := <-commitErrors:
		t.Fatalf("the commit has ended with %v before it reached the server", err)
	}
	newProcess := exec.CommandContext(t.Context(), "haproxy", "-db", "-f", path, "-sf", fmt.Sprint(oldProcess.Process.Pid))
	requireNoError(t, newProcess.Start())
	t.Cleanup(func() { _ = newProcess.Wait() }) // the end of t.Context has killed it
	waitForHAProxy(t, path, newProcess)
	close(hasReloaded)
	requireNoError(t, <-commitErrors)
}

// A second process replaces the socket file and exits, as that of a failed reload does.
func TestHAProxyCommitsAfterASecondProcessHasExited(t *testing.T) {
	local := startSecureCluster(t)
	url, firstProcess := local.startProxyProcess(t, "haproxy", local.GetURL(0), "\nglobal\n", "\nglobal\nstats socket \"unix@${.FILE}.info\"\n")
	path := firstProcess.Args[len(firstProcess.Args)-1]
	waitForHAProxy(t, path, firstProcess)
	secondProcess := exec.CommandContext(t.Context(), "haproxy", "-db", "-f", path)
	requireNoError(t, secondProcess.Start())
	waitForHAProxy(t, path, secondProcess)
	requireNoError(t, secondProcess.Process.Kill())
	_ = secondProcess.Wait() // reports the signal
	client := qgraphv1.NewGraphServiceClient(local.newHTTPClient(t, true), url)
	for range 3 {
		_, err := client.Commit(t.Context(), &qgraphv1.CommitRequest{Operations: []*qgraphv1.Operation{buildOperation(step{Kind: "put", Key: "a"})}})
		requireNoError(t, err)
	}
}

func TestHAProxyRefusesAWriteFromAnotherConfiguration(t *testing.T) {
	local := startSecureCluster(t)
	url := local.startProxy(t, "haproxy", local.GetURL(0), `set-header Relay-Configuration "${.FILE}"`, "set-header Relay-Configuration /other.cfg")
	client := qgraphv1.NewGraphServiceClient(local.newHTTPClient(t, true), url)
	_, err := client.Commit(t.Context(), &qgraphv1.CommitRequest{Operations: []*qgraphv1.Operation{buildOperation(step{Kind: "put", Key: "a"})}})
	if connect.CodeOf(err) != connect.CodeUnavailable {
		t.Fatalf("the commit has ended with %v, expected unavailable", err)
	}
}

// The relay acts as a TCP load balancer whose server dies after the commit. Browsers repeat the request as curl does.
func TestCommitFromCurlAppliesOnceIfItsReusedConnectionCloses(t *testing.T) {
	clustertest.RequireProgram(t, "curl", "--version")
	local := startSecureCluster(t)
	server := local.startRelay(t)
	client := qgraphv1.NewGraphServiceClient(local.newHTTPClient(t, true), local.GetURL(0))
	countAdds := func(key, idempotencyKey string) int64 {
		_, err := client.Commit(t.Context(), &qgraphv1.CommitRequest{Operations: []*qgraphv1.Operation{buildOperation(step{Kind: "put", Key: key})}})
		requireNoError(t, err)
		server.setInterceptor(func(writer http.ResponseWriter, request *http.Request, forward http.Handler) {
			server.setInterceptor(nil)
			dieDuringResponse(writer, request, forward, -1)
		})
		options := []string{"--silent", "--show-error", "--http1.1", "--noproxy", "*", "--cacert", local.GetIssuer().GetTrustPath()}
		body := fmt.Sprintf(`{"idempotencyKey": %q, "operations": [{"add": {"key": %q, "counter": "n", "delta": 1}}]}`, idempotencyKey, key)
		arguments := slices.Concat(options, []string{server.URL + "/healthz", "--next"}, options, []string{server.URL + "/v1/commit", "--data", body})
		output, err := exec.CommandContext(t.Context(), "curl", arguments...).CombinedOutput()
		t.Logf("curl: %v: %s", err, output)
		read, err := client.Get(t.Context(), &qgraphv1.GetRequest{Counters: []*qgraphv1.CounterName{{Key: key, Counter: "n"}}})
		requireNoError(t, err)
		return read.Counters[0].Value
	}
	if count := countAdds("with-key", "key"); count != 1 {
		t.Fatalf("with an idempotency key the commit has applied %d times, expected once", count)
	}
	var violation error
	if count := countAdds("without-key", ""); count > 1 {
		violation = fmt.Errorf("without an idempotency key the commit has applied %d times, expected once", count)
	}
	knownbug.ExpectFailure(t, violation)
}
