package gateway_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph"
	qgraphv1 "github.com/dalmoor-freight/qgraph/api/v1"
	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// With HTTP/2, flow control blocks the server's write. With HTTP/1.1, the response fits in the socket buffers.
func TestHTTPWorkerKeepsItsLeaseDuringADownload(t *testing.T) {
	const valueBytes, leaseMs, readInterval, readBytes = 64 << 10, 500, 100 * time.Millisecond, 128
	local := clustertest.Start(t, devcluster.Config{ServerCount: 1, ShardCount: 8, FaultTolerance: devcluster.NoFaultTolerance})
	client, err := qgraph.Connect(t.Context(), qgraph.Config{Addresses: local.GetAddresses()})
	requireNoError(t, err)
	defer client.Close()
	requireNoError(t, client.EnableChanges(t.Context(), qgraph.ChangeRetention{}))
	_, err = client.GetLatestCursor(t.Context())
	requireNoError(t, err)
	server := caller{url: local.GetURL(0)}
	for name, isHTTP2 := range map[string]bool{"http1": false, "http2": true} {
		t.Run(name, func(t *testing.T) {
			server.expect(t, "/v1/consumers/create", fmt.Sprintf(`{"name": %q, "prefixes": [%[1]q]}`, name), http.StatusOK, "")
			commit := fmt.Sprintf(`{"operations": [{"put": {"key": %q, "value": %q}}]}`, name, strings.Repeat("x", valueBytes))
			server.expect(t, "/v1/commit", commit, http.StatusOK, "")

			receive := fmt.Sprintf(`{"consumer": %q, "waitMs": 20000, "leaseMs": %d}`, name, leaseMs)
			worker := server.newHTTPClient(t, isHTTP2)
			transport := worker.Transport.(tokenTransport).RoundTripper.(*http.Transport)
			transport.DisableCompression, transport.HTTP2 = true, &http.HTTP2Config{MaxReceiveBufferPerStream: 4 << 10}
			response, err := worker.Post(server.url+"/v1/changes/receive", "application/json", strings.NewReader(receive))
			requireNoError(t, err)
			defer response.Body.Close()
			if response.StatusCode != http.StatusOK {
				t.Fatalf("the first receive has the status %d, expected 200", response.StatusCode)
			}

			poll := fmt.Sprintf(`{"consumer": %q}`, name)
			var violation error
			for downloadedBytes := 0; violation == nil; downloadedBytes += readBytes {
				if _, err := io.CopyN(io.Discard, response.Body, readBytes); err != nil {
					if downloadedBytes < valueBytes {
						t.Fatalf("the download ended after %d bytes with %v, expected over %d bytes", downloadedBytes, err, valueBytes)
					}
					break
				}
				time.Sleep(readInterval)
				if parseJSON[qgraphv1.ReceiveResponse](t, server.expect(t, "/v1/changes/receive", poll, http.StatusOK, "")).Lease != "" {
					violation = fmt.Errorf("a second worker got the batch when the first had downloaded %d of over %d bytes", downloadedBytes, valueBytes)
				}
			}
			knownbug.ExpectFailure(t, violation)
		})
	}
}
