package gateway_test

import (
	"bufio"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strconv"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/coder/websocket"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	qgraphv1 "github.com/dalmoor-freight/qgraph/api/v1"
	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

var threeServers = devcluster.Config{ServerCount: 3, ShardCount: 8, FaultTolerance: 1}

func TestPublicAPI(t *testing.T) {
	local := clustertest.Start(t, threeServers)
	for name, test := range map[string]func(*testing.T, caller, caller){
		"conditional commit": testConditionalCommit, "scan and traverse": testScanAndTraverse, "bad input": testBadInput,
		"concurrent increments": testConcurrentIncrements, "lost response": testLostResponse, "watch": testWatch,
		"live query": testLiveQuery, "many counters": testManyCounters, "patch": testPatch,
		"operation order": testOperationOrder, "reused idempotency key": testReusedIdempotencyKey, "groups": testGroups,
		"background": testBackground, "large watch request": testLargeWatchRequest, "many labels": testManyLabels,
		"end of a page": testConditionCoversEndOfPage, "null bound": testNullBoundIsRefused,
	} {
		t.Run(name, func(t *testing.T) { test(t, caller{url: local.GetURL(0)}, caller{url: local.GetURL(1)}) })
	}
}

func testConditionalCommit(t *testing.T, first, second caller) {
	create := `{"conditions": [{"key": "truck", "exists": false}], "operations": [
		{"put": {"key": "truck", "value": "é"}}, {"put": {"key": "blob", "valueBytes": "/w=="}}, {"add": {"key": "truck", "counter": "free", "delta": 5}}]}`
	first.expect(t, "/v1/commit", create, 200, `"duplicate": false`)
	second.expect(t, "/v1/commit", create, 409, `"value": "é"`)
	first.expect(t, "/v1/get", `{"keys": ["blob", "absent"]}`, 200, `"valueBytes": "/w=="`)
	text := first.expect(t, "/v1/get", `{"keys": ["truck"], "counters": [{"key": "truck", "counter": "free"}]}`, 200, `"value": "5"`)

	update := fmt.Sprintf(`{"conditions": [{"key": "truck", "counter": {"name": "free", "value": 5}}, {"key": "truck", "version": %q}],
		"operations": [{"addRef": {"key": "truck", "ref": {"label": "load", "key": "blob"}}}]}`, parseJSON[qgraphv1.GetResponse](t, text).Objects[0].Version)
	second.expect(t, "/v1/commit", update, 200, "")
	first.expect(t, "/v1/commit", update, 409, `"OUTCOME_NOT_COMMITTED", "failedConditions": [1]`)
	first.expect(t, "/v1/commit", `{"operations": [{"delete": {"key": "blob"}}, {"add": {"key": "truck", "counter": "free", "delta": -6, "min": 0}}]}`, 400, "failed_precondition")
	first.expect(t, "/v1/commit", `{"operations": [{"add": {"key": "absent", "counter": "free", "delta": 1}}]}`, 404, "OUTCOME_NOT_COMMITTED")
	second.expect(t, "/v1/traverse", `{"keys": ["truck"]}`, 200, `"key": "blob", "exists": true`)
}

func testScanAndTraverse(t *testing.T, first, second caller) {
	first.expect(t, "/v1/commit", `{"operations": [{"put": {"key": "{s}/1", "refs": [{"key": "{s}/2"}]}},
		{"put": {"key": "{s}/2", "refs": [{"key": "{s}/3"}]}}, {"put": {"key": "{s}/3"}}]}`, 200, "")
	second.expect(t, "/v1/traverse", `{"keys": ["{s}/1"], "depth": 9, "limit": 2}`, 200, `"truncated": true`)
	second.expect(t, "/v1/traverse", `{"keys": ["{s}/1"], "depth": 9, "limit": 3}`, 200, `"truncated": false`)
	second.expect(t, "/v1/scan", `{"prefix": "{s}/", "limit": 2}`, 200, `"nextAfter": "{s}/2"`)
	second.expect(t, "/v1/scan", `{"prefix": "{s}/", "limit": 3}`, 200, `"nextAfter": ""`)
	const lastPage = `{"prefix": "{s}/", "after": "{s}/2"}`
	page := parseJSON[qgraphv1.ScanResponse](t, second.expect(t, "/v1/scan", lastPage, 200, `"objects": [{"key": "{s}/3"`))
	insert := fmt.Sprintf(`{"conditions": [{"scan": {"request": %s, "version": %q}}], "operations": [{"put": {"key": "{s}/4"}}]}`, lastPage, page.Version)
	first.expect(t, "/v1/commit", insert, 200, "")
	second.expect(t, "/v1/commit", insert, 409, "")
}

// Comparing each label with each reference would take 2.5e10 steps, far beyond the call's timeout.
func testManyLabels(t *testing.T, first, _ caller) {
	put, request := &qgraphv1.Put{Key: "hub"}, &qgraphv1.TraverseRequest{Keys: []string{"hub"}}
	for range 50_000 {
		put.Refs = append(put.Refs, &qgraphv1.Ref{Label: "l999999", Key: "x"})
	}
	for index := range 500_000 {
		request.Labels = append(request.Labels, fmt.Sprintf("l%06d", index))
	}
	put.Refs = append(put.Refs, &qgraphv1.Ref{Label: request.Labels[400_000], Key: "followed"})
	client := first.newGRPCClient(t)
	_, err := client.Commit(t.Context(), &qgraphv1.CommitRequest{Operations: []*qgraphv1.Operation{{Kind: &qgraphv1.Operation_Put{Put: put}}}})
	requireNoError(t, err)
	response, err := client.Traverse(t.Context(), request)
	if requireNoError(t, err); len(response.Objects) != 2 {
		t.Errorf("the traversal has %d objects, expected 2", len(response.Objects))
	}
}

func testBadInput(t *testing.T, first, _ caller) {
	for _, test := range [][3]string{
		{"commit", `{"condition": [], "operations": []}`, "unknown field"},
		{"commit", `{"conditions": [{"key": "a"}]}`, "conditions[0]"},
		{"commit", `{"operations": [{}]}`, "operations[0]"},
		{"commit", `{"operations": [{"put": {"key": "a", "value": "` + strings.Repeat("x", 1<<20) + `"}}]}`, "1 MiB"},
		{"get", `{"keys": ["\u0000layout"]}`, "reserved prefix"},
		{"get", `{`, "invalid_argument"},
		{"scan", `{"prefix": "untagged"}`, "{tag}"},
		{"scan", `{"prefix": "{s}", "limit": 10001}`, "10000"},
		{"resolve", `{"attempt": "x"}`, "text form"},
		{"resolve", `{}`, "idempotencyKey"},
	} {
		first.expect(t, "/v1/"+test[0], test[1], 400, test[2])
	}
	first.expect(t, "/v1/commit", `{"operations": [{"put": {"key": "large", "value": "`+strings.Repeat("x", 1e6)+`"}}]}`, 200, "")
	first.expect(t, "/v1/get", `{"keys": ["large"`+strings.Repeat(`, "large"`, 50_000)+`]}`, 400, "64 MiB")
	first.expect(t, "/v1/get", strings.Repeat(" ", 33<<20), 429, "larger than")
}

func testConcurrentIncrements(t *testing.T, first, second caller) {
	const workerCount, incrementCount = 4, 10
	var group errgroup.Group
	for worker := range workerCount {
		client := []caller{first, second}[worker%2].newGRPCClient(t)
		group.Go(func() error {
			current := &qgraphv1.Object{}
			for doneCount := 0; doneCount < incrementCount; {
				value, _ := strconv.Atoi(current.GetValue())
				_, err := client.Commit(t.Context(), &qgraphv1.CommitRequest{
					Conditions: []*qgraphv1.Condition{{Key: "number", Test: &qgraphv1.Condition_Version{Version: current.Version}}},
					Operations: []*qgraphv1.Operation{newPut("number", strconv.Itoa(value+1))},
				})
				switch {
				case err == nil:
					doneCount++
				case connect.CodeOf(err) == connect.CodeAborted:
					current = findFailure(err).Objects[0]
				default:
					return err
				}
			}
			return nil
		})
	}
	requireNoError(t, group.Wait())
	first.expect(t, "/v1/get", `{"keys": ["number"]}`, 200, fmt.Sprintf(`"value": "%d"`, workerCount*incrementCount))
}

func newPut(key, value string) *qgraphv1.Operation {
	return &qgraphv1.Operation{Kind: &qgraphv1.Operation_Put{Put: &qgraphv1.Put{Key: key, Content: &qgraphv1.Put_Value{Value: value}}}}
}

func testLostResponse(t *testing.T, first, second caller) {
	target, err := url.Parse(first.url)
	requireNoError(t, err)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(httptest.NewRecorder(), request)
		writer.WriteHeader(http.StatusBadGateway)
	}))
	defer proxy.Close()
	const add = `{"idempotencyKey": %q, "operations": [{"put": {"key": "once"}}, {"add": {"key": "once", "counter": "n", "delta": 1}}]}`
	caller{url: proxy.URL}.expect(t, "/v1/commit", fmt.Sprintf(add, "lost"), 502, "")
	second.expect(t, "/v1/resolve", `{"idempotencyKey": "lost"}`, 200, `"committed": true`)
	second.expect(t, "/v1/commit", fmt.Sprintf(add, "lost"), 200, `"duplicate": true`)

	// A request that arrives after Resolve has answered "no" must not commit.
	second.expect(t, "/v1/resolve", `{"idempotencyKey": "delayed"}`, 200, `"committed": false`)
	first.expect(t, "/v1/commit", fmt.Sprintf(add, "delayed"), 400, "cancelled")
	first.expect(t, "/v1/resolve", `{"idempotencyKey": "delayed"}`, 200, `"committed": false`)
	first.expect(t, "/v1/get", `{"counters": [{"key": "once", "counter": "n"}]}`, 200, `"value": "1"`)
}

func testWatch(t *testing.T, first, second caller) {
	const request = `{"keys": ["w/1"], "prefixes": ["{w}/"]}`
	stream, err := first.newGRPCClient(t).Watch(t.Context(), parseJSON[qgraphv1.WatchRequest](t, request))
	requireNoError(t, err)
	defer stream.Close()
	socket := first.openSocket(t, "/v1/watch", []byte(request))
	response, err := first.newHTTPClient(t, false).Post(first.url+"/v1/watch", "", strings.NewReader(request))
	requireNoError(t, err)
	defer response.Body.Close()
	lines := bufio.NewScanner(response.Body)

	expectFrames := func(isInitial bool, objectCount int) {
		t.Helper()
		_, message, err := socket.Read(t.Context())
		if err != nil || !stream.Receive() || !lines.Scan() {
			t.Fatal(err, stream.Err(), lines.Err())
		}
		for _, frame := range []*qgraphv1.WatchResponse{stream.Msg(), parseJSON[qgraphv1.WatchResponse](t, string(message)), parseJSON[qgraphv1.WatchResponse](t, lines.Text())} {
			if frame.Initial != isInitial || len(frame.Objects) != objectCount || frame.Objects[0].Exists == isInitial {
				t.Errorf("frame is %v, expected initial=%v with %d objects", frame, isInitial, objectCount)
			}
		}
	}
	expectFrames(true, 1)
	second.expect(t, "/v1/commit", `{"operations": [{"put": {"key": "w/1"}}, {"put": {"key": "{w}/2"}}]}`, 200, "")
	expectFrames(false, 2)
}

func testLiveQuery(t *testing.T, first, _ caller) {
	first.expect(t, "/v1/commit", `{"operations": [{"put": {"key": "l/1", "refs": [{"key": "l/2"}]}}]}`, 200, "")
	socket := first.openSocket(t, "/v1/watch", []byte(`{"traversal": {"keys": ["l/1"]}, "counters": ["n"]}`))
	expectFrame := func(objectCount int, expectedJSON string) {
		t.Helper()
		_, message, err := socket.Read(t.Context())
		requireNoError(t, err)
		frame := parseJSON[qgraphv1.WatchResponse](t, string(message))
		count := len(frame.Objects)
		if frame.Objects = nil; count != objectCount || !proto.Equal(frame, parseJSON[qgraphv1.WatchResponse](t, expectedJSON)) {
			t.Errorf("frame is %s, expected %s with %d objects", message, expectedJSON, objectCount)
		}
	}
	expectFrame(2, `{"initial": true, "membersChanged": true, "members": ["l/1", "l/2"],
		"counters": [{"key": "l/1", "counter": "n"}, {"key": "l/2", "counter": "n"}]}`)
	first.expect(t, "/v1/commit", `{"operations": [{"add": {"key": "l/1", "counter": "n", "delta": 3}}]}`, 200, "")
	expectFrame(0, `{"counters": [{"key": "l/1", "counter": "n", "value": 3}]}`)
	first.expect(t, "/v1/commit", `{"operations": [{"put": {"key": "l/1"}}]}`, 200, "")
	expectFrame(1, `{"membersChanged": true, "members": ["l/1"], "removed": ["l/2"]}`)

	socket = first.openSocket(t, "/v1/watch", []byte(`{"query": {"prefix": "{l}/", "reverse": true, "limit": 1}}`))
	expectFrame(0, `{"initial": true, "membersChanged": true}`)
	first.expect(t, "/v1/commit", `{"operations": [{"put": {"key": "{l}/1"}}, {"put": {"key": "{l}/2"}}]}`, 200, "")
	expectFrame(1, `{"membersChanged": true, "members": ["{l}/2"]}`)
}

// openSocket opens a WebSocket and sends its first message.
func (c caller) openSocket(t testing.TB, path string, first []byte) *websocket.Conn {
	socket, _, err := websocket.Dial(t.Context(), c.url+path, &websocket.DialOptions{HTTPClient: c.newHTTPClient(t, false)}) //nolint:bodyclose // Dial closes it
	requireNoError(t, err)
	t.Cleanup(func() { _ = socket.CloseNow() })
	requireNoError(t, socket.Write(t.Context(), websocket.MessageBinary, first))
	return socket
}

func TestPendingCommitResolvesToWhatHappened(t *testing.T) {
	local := clustertest.Start(t, threeServers)
	client := caller{url: local.GetURL(0)}.newGRPCClient(t)
	requireNoError(t, local.Pause(1))
	requireNoError(t, local.Pause(2))
	// One key per request, so that some go to shards that a paused server leads and some to the others.
	failures := make([]*qgraphv1.Failure, 16)
	var group errgroup.Group
	for index := range failures {
		group.Go(func() error {
			// Only the server enforces the timeout, so a response that load has delayed is still checked.
			ctx, call := connect.NewClientContext(t.Context())
			call.RequestHeader().Set("Grpc-Timeout", "1S")
			_, err := client.Commit(ctx, &qgraphv1.CommitRequest{Operations: []*qgraphv1.Operation{newPut(strconv.Itoa(index), "x")}})
			if failures[index] = findFailure(err); failures[index] == nil {
				return fmt.Errorf("the commit of key %d without a majority returned %w, expected a Failure detail", index, err)
			}
			return nil
		})
	}
	requireNoError(t, group.Wait())
	requireNoError(t, local.Resume(1))
	requireNoError(t, local.Resume(2))
	requireNoError(t, local.WaitUntilReady(t.Context()))

	other, pendingCount := caller{url: local.GetURL(1)}, 0
	for index, failure := range failures {
		isCommitted := false
		if failure.GetOutcome() == qgraphv1.Outcome_OUTCOME_PENDING {
			pendingCount++
			isCommitted = parseJSON[qgraphv1.ResolveResponse](t, other.expect(t, "/v1/resolve", fmt.Sprintf(`{"attempt": %q}`, failure.Attempt), 200, "")).Committed
		}
		other.expect(t, "/v1/get", fmt.Sprintf(`{"keys": ["%d"]}`, index), 200, fmt.Sprintf(`"exists": %v`, isCommitted))
	}
	if pendingCount == 0 {
		t.Errorf("failures are %v, expected a pending one", failures)
	}
}
