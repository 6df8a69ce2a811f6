package gateway_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"connectrpc.com/connect"

	qgraphv1 "github.com/dalmoor-freight/qgraph/api/v1"
	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

// openWatches opens request with JSON Lines, a WebSocket and gRPC. Each function returns the next frame or error of its
// stream as JSON, or else a description of how the stream broke.
func (c caller) openWatches(t *testing.T, request string) map[string]func() string {
	response, err := c.newHTTPClient(t, false).Post(c.url+"/v1/watch", "", strings.NewReader(request))
	requireNoError(t, err)
	t.Cleanup(func() { _ = response.Body.Close() })
	lines := bufio.NewReader(response.Body)
	socket := c.openSocket(t, "/v1/watch", []byte(request))
	socket.SetReadLimit(-1)
	stream, err := c.newGRPCClient(t).Watch(t.Context(), parseJSON[qgraphv1.WatchRequest](t, request))
	requireNoError(t, err)
	t.Cleanup(func() { _ = stream.Close() })
	describeResult := func(message string, err error) string {
		if err != nil {
			return "broken: " + err.Error()
		}
		return message
	}
	return map[string]func() string{
		"JSON Lines": func() string { return describeResult(lines.ReadString('\n')) },
		"WebSocket": func() string {
			_, message, err := socket.Read(t.Context())
			return describeResult(string(message), err)
		},
		"gRPC": func() string {
			for stream.Receive() {
				if len(stream.Msg().Objects) > 0 { // not a heartbeat
					encoded, err := json.Marshal(stream.Msg())
					return describeResult(string(encoded), err)
				}
			}
			if !connect.IsWireError(stream.Err()) {
				return fmt.Sprint("broken: ", stream.Err())
			}
			return fmt.Sprintf(`{"error":{"code":%q}}`, connect.CodeOf(stream.Err()))
		},
	}
}

func expectNextMessages(t *testing.T, watches map[string]func() string, part string) {
	t.Helper()
	for protocol, readNext := range watches {
		if message := readNext(); !strings.Contains(message, part) {
			t.Errorf("%s: got %.300s, expected a message with %s", protocol, message, part)
		}
	}
}

func testLargeWatchRequest(t *testing.T, first, _ caller) {
	keys := make([]string, wire.MaxWatchTargets)
	for index := range keys {
		keys[index] = fmt.Sprintf("%0110d", index)
	}
	request, err := json.Marshal(map[string][]string{"keys": keys})
	requireNoError(t, err)
	expectNextMessages(t, first.openWatches(t, string(request)), keys[len(keys)-1])
}

func TestWatchesEndWithAnErrorAtAGracefulStop(t *testing.T) {
	local := clustertest.Start(t, oneServer)
	watches := caller{url: local.GetURL(0)}.openWatches(t, `{"keys": ["truck/1"]}`)
	expectNextMessages(t, watches, "truck/1")
	requireNoError(t, local.Terminate(0))
	expectNextMessages(t, watches, `{"error":{"code":"unavailable"`)
}

func TestWatchesEndOnAnIsolatedServer(t *testing.T) {
	local := clustertest.Start(t, threeServers)
	watches := caller{url: local.GetURL(0)}.openWatches(t, `{"keys": ["truck/1"]}`)
	expectNextMessages(t, watches, "truck/1")
	requireNoError(t, local.Kill(1))
	requireNoError(t, local.Kill(2))
	expectNextMessages(t, watches, `{"error":{"code":"unavailable"`)
}

func TestWatchEndsOnceItGrowsPastItsBytes(t *testing.T) {
	local := clustertest.Start(t, devcluster.Config{ServerCount: 1, ShardCount: 4, FaultTolerance: devcluster.NoFaultTolerance})
	c, value := caller{url: local.GetURL(0)}, strings.Repeat("x", 1_000_000)
	stream, err := c.newGRPCClient(t).Watch(t.Context(), &qgraphv1.WatchRequest{Prefixes: []string{"{a}/"}})
	requireNoError(t, err)
	defer stream.Close()
	// commitAndReceive reports whether the watch has delivered the change.
	commitAndReceive := func(operation string) bool {
		c.expect(t, "/v1/commit", `{"operations": [`+operation+`]}`, 200, "")
		for stream.Receive() {
			if len(stream.Msg().Objects) > 0 {
				return true
			}
		}
		return false
	}
	formatPut := func(index int) string { return fmt.Sprintf(`{"put": {"key": "{a}/%d", "value": %q}}`, index, value) }
	const fittingCount = 67
	for index := range fittingCount {
		if !commitAndReceive(formatPut(index)) {
			t.Fatalf("the watch ended at object %d: %v", index, stream.Err())
		}
	}
	if !commitAndReceive(`{"delete": {"key": "{a}/0"}}`) || !commitAndReceive(formatPut(fittingCount)) {
		t.Fatalf("the watch ended at the replacement of an object: %v", stream.Err())
	}
	if commitAndReceive(formatPut(0)) || !strings.Contains(fmt.Sprint(stream.Err()), "64 MiB") {
		t.Errorf("got the error %v at %d objects of 1 MB, expected the limit of 64 MiB", stream.Err(), fittingCount+1)
	}
}
