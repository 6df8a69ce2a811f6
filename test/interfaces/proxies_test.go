package interfaces

import (
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	qgraphv1 "github.com/dalmoor-freight/qgraph/api/v1"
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
