package gateway_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/dalmoor-freight/qgraph"
	qgraphv1 "github.com/dalmoor-freight/qgraph/api/v1"
	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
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
	const createPath, deletePath, listPath = "/v1/consumers/create", "/v1/consumers/delete", "/v1/consumers/list"
	const nameBody = `{"name": "billing"}`
	listConsumers := func() *qgraphv1.ListConsumersResponse {
		return parseJSON[qgraphv1.ListConsumersResponse](t, server.expect(t, listPath, "{}", http.StatusOK, ""))
	}
	formatBody := func(members string) string {
		return fmt.Sprintf(`{"name": "billing", "expectedVersion": %q%s}`, listConsumers().Version, members)
	}
	// expectNoEffect delays a request until after runLaterCalls.
	expectNoEffect := func(path, body string, runLaterCalls func()) {
		t.Helper()
		describeConsumers := func() (text string) {
			for _, consumer := range listConsumers().Consumers {
				text += fmt.Sprintln(consumer.Name, consumer.Prefixes)
			}
			return text
		}
		forwardRequest := server.delayRequest(t, path, body)
		runLaterCalls()
		expected := describeConsumers()
		forwardRequest()
		if actual := describeConsumers(); actual != expected {
			t.Errorf("the delayed %s %s has changed the consumers from %q to %q", path, body, expected, actual)
		}
	}
	createConsumer := func() { server.expect(t, createPath, formatBody(""), http.StatusOK, "billing") }
	deleteConsumer := func() { server.expect(t, deletePath, formatBody(""), http.StatusOK, "version") }
	repeatCreation := func() { server.expect(t, createPath, nameBody, http.StatusOK, "billing") }

	expectNoEffect(createPath, nameBody, func() { repeatCreation(); deleteConsumer() })
	expectNoEffect(createPath, formatBody(""), func() { createConsumer(); deleteConsumer() })
	expectNoEffect(createPath, formatBody(""), func() { server.expect(t, deletePath, formatBody(""), http.StatusNotFound, "") })
	server.expect(t, createPath, nameBody, http.StatusBadRequest, "expectedVersion")
	createConsumer()
	expectNoEffect(deletePath, formatBody(""), func() { deleteConsumer(); createConsumer() })
	expectNoEffect(deletePath, formatBody(""), repeatCreation)
	expectNoEffect(createPath, formatBody(`, "reset": true, "prefixes": ["a"]`), repeatCreation)

	for _, body := range []string{nameBody, `{"name": "billing", "expectedVersion": "1"}`} {
		server.expect(t, deletePath, body, http.StatusBadRequest, "expectedVersion")
	}
	server.expect(t, createPath, `{"name": "billing", "reset": true}`, http.StatusBadRequest, "expectedVersion")
	reset, deletion := formatBody(`, "reset": true`), formatBody("")
	server.expect(t, createPath, `{"name": "other"}`, http.StatusOK, "other")
	server.expect(t, createPath, reset, http.StatusOK, "billing")
	server.expect(t, createPath, reset, http.StatusConflict, "list the consumers again")
	server.expect(t, deletePath, deletion, http.StatusConflict, "list the consumers again")
}
