package gateway_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

func startIndexServer(t *testing.T) caller {
	return caller{url: clustertest.Start(t, devcluster.Config{ServerCount: 1, ShardCount: 8, FaultTolerance: devcluster.NoFaultTolerance}).GetURL(0)}
}

func TestDelayedHTTPRequestUndoesNoLaterCallAboutAnIndex(t *testing.T) {
	const createPath, dropPath = "/v1/createindex", "/v1/dropindex"
	server := startIndexServer(t)
	listIndexes := func() string { return server.expect(t, "/v1/listindexes", "{}", http.StatusOK, "") }
	fetchVersion := func() string { return gjson.Get(listIndexes(), "version").Str }
	formatDrop := func(name, version string) string {
		return fmt.Sprintf(`{"name": %q, "expectedVersion": %q}`, name, version)
	}
	formatCreation := func(name, version string) string {
		return fmt.Sprintf(`{"name": %q, "fields": ["age"], "expectedVersion": %q}`, name, version)
	}
	expectIndex := func(name string, forwardRequests []func(), isExpected bool) {
		t.Helper()
		for _, forwardRequest := range forwardRequests {
			forwardRequest()
		}
		if list := listIndexes(); strings.Contains(list, name) != isExpected {
			t.Fatalf("after the delayed requests the list is %s, expected index %s to exist: %t", list, name, isExpected)
		}
	}
	delayCreations := func(name string) []func() {
		return []func(){server.delayRequest(t, createPath, formatCreation(name, "")), server.delayRequest(t, createPath, formatCreation(name, fetchVersion()))}
	}
	delayDrops := func(name string) []func() {
		return []func(){server.delayRequest(t, dropPath, formatDrop(name, "")), server.delayRequest(t, dropPath, formatDrop(name, fetchVersion()))}
	}

	delayed := delayCreations("withdrawn")
	created := server.expect(t, createPath, formatCreation("withdrawn", ""), http.StatusOK, "withdrawn")
	server.expect(t, createPath, formatCreation("unrelated", ""), http.StatusOK, "unrelated")
	dropped := server.expect(t, dropPath, formatDrop("withdrawn", gjson.Get(created, "version").Str), http.StatusOK, "")
	expectIndex("withdrawn", delayed, false)
	server.expect(t, createPath, formatCreation("withdrawn", ""), http.StatusBadRequest, "expectedVersion")
	server.expect(t, createPath, formatCreation("withdrawn", gjson.Get(created, "version").Str), http.StatusConflict, "aborted")
	server.expect(t, createPath, formatCreation("withdrawn", gjson.Get(dropped, "version").Str), http.StatusOK, "ready")

	delayed = delayCreations("absent")
	server.expect(t, dropPath, formatDrop("absent", fetchVersion()), http.StatusNotFound, "")
	expectIndex("absent", delayed, false)

	// The first creation adds the index. The others change nothing, and the last has an outdated version.
	for _, version := range []string{"", "", fetchVersion()} {
		delayed = delayDrops("kept")
		server.expect(t, createPath, formatCreation("kept", version), http.StatusOK, "ready")
		expectIndex("kept", delayed, true)
	}
	server.expect(t, dropPath, `{"name": "kept"}`, http.StatusBadRequest, "expectedVersion")
}

func TestHTTPQueryRoundsNoDecimal(t *testing.T) {
	server := startIndexServer(t)
	server.expect(t, "/v1/commit", `{"operations": [{"put": {"key": "rate/a", "value": "{\"amount\": 1}"}},
		{"put": {"key": "rate/b", "value": "{\"amount\": 1.000000000000000001}"}}]}`, http.StatusOK, "")
	server.expect(t, "/v1/createindex", `{"name": "amount", "fields": ["amount"]}`, http.StatusOK, "ready")
	for _, member := range []string{`"equal": [1.000000000000000001]`, `"start": 1.000000000000000001`, `"end": 1e-400`} {
		server.expect(t, "/v1/query", `{"index": "amount", `+member+"}", http.StatusBadRequest, "would be rounded")
	}
	server.expect(t, "/v1/query", `{"index": "amount", "equal": [{"number": "1.000000000000000001"}]}`, http.StatusOK, `["rate/b"]`)
	server.expect(t, "/v1/query", `{"index": "amount", "equal": [1.0]}`, http.StatusOK, `["rate/a"]`)
}
