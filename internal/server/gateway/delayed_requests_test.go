package gateway_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// delayRequest sends a request through a proxy that stores it and answers with 504. The result forwards it to c.
func (c caller) delayRequest(t *testing.T, path, body string) (forwardRequest func()) {
	bodies := make(chan []byte, 1)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		content, err := io.ReadAll(request.Body)
		if err != nil {
			t.Error(err)
		}
		bodies <- content
		writer.WriteHeader(http.StatusGatewayTimeout)
	}))
	defer proxy.Close()
	caller{url: proxy.URL}.expect(t, path, body, http.StatusGatewayTimeout, "")
	return func() { c.send(t, path, string(<-bodies)) }
}

func TestDelayedHTTPRequestUndoesNoLaterCall(t *testing.T) {
	local := clustertest.Start(t, devcluster.Config{ServerCount: 1, ShardCount: 8, FaultTolerance: devcluster.NoFaultTolerance})
	client, err := qgraph.Connect(t.Context(), qgraph.Config{Addresses: local.GetAddresses()})
	requireNoError(t, err)
	defer client.Close()
	requireNoError(t, client.EnableChanges(t.Context(), qgraph.ChangeRetention{}))
	_, err = client.GetLatestCursor(t.Context())
	requireNoError(t, err)
	server := caller{url: local.GetURL(0)}
	const nameBody = `{"name": "withdrawn"}`
	for name, test := range map[string]struct{ createPath, createBody, deletePath, listPath string }{
		"consumer": {"/v1/consumers/create", nameBody, "/v1/consumers/delete", "/v1/consumers/list"},
	} {
		t.Run(name, func(t *testing.T) {
			forwardRequest := server.delayRequest(t, test.createPath, test.createBody)
			server.expect(t, test.createPath, test.createBody, http.StatusOK, "withdrawn")
			server.expect(t, test.deletePath, nameBody, http.StatusOK, "")
			if list := server.expect(t, test.listPath, "{}", http.StatusOK, ""); strings.Contains(list, "withdrawn") {
				t.Fatalf("after %s, the list is %s", test.deletePath, list)
			}
			forwardRequest()
			var violation error
			if list := server.expect(t, test.listPath, "{}", http.StatusOK, ""); strings.Contains(list, "withdrawn") {
				violation = fmt.Errorf("the delayed request has undone %s: the list is %s", test.deletePath, list)
			}
			knownbug.ExpectFailure(t, violation)
		})
	}
}
