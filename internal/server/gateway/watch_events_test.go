package gateway_test

import (
	"bufio"
	"net/http"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

func startSecuredServer(t *testing.T) securedCluster {
	local := clustertest.Start(t, devcluster.Config{ServerCount: 1, ShardCount: 4, FaultTolerance: devcluster.NoFaultTolerance, TLS: true})
	trustOnly, err := auth.LoadClientTLS(local.GetIssuer().GetTrustPath(), "")
	requireNoError(t, err)
	return securedCluster{local, caller{url: local.GetURL(0), tls: local.GetClientTLS()}, caller{url: local.GetURL(0), tls: trustOnly}}
}

func TestWatchAsServerSentEvents(t *testing.T) {
	c := startSecuredServer(t)
	token := c.issueToken(t, "alice", auth.Rights{Read: []string{"truck/"}}).token
	for query, expected := range map[string]string{
		"keys=truck/1":                        "unauthenticated",
		"keys=depot/1&token=" + token:         "permission_denied",
		"key=truck/1&token=" + token:          "is not a field of WatchRequest",
		"keys=truck/%FF&token=" + token:       "not UTF-8",
		"keys=truck/1&intervalMs=x":           "invalid_argument",
		"intervalMs=1&intervalMs=2&keys=t":    "expected one",
		"keys=truck/1;keys=t2&token=" + token: "semicolon",
	} {
		if text := c.anonymous.expect(t, "/v1/watch?"+query, "", 200, expected); !strings.HasPrefix(text, "event: failure\nid: final\ndata: {") {
			t.Errorf("%s: got %q, expected a final failure event", query, text)
		}
	}

	client := c.anonymous.newHTTPClient(t, false)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, c.anonymous.url+"/v1/watch?keys=truck/1&keys=truck/2&intervalMs=10&token="+token, nil)
	requireNoError(t, err)
	response, err := client.Do(request)
	requireNoError(t, err)
	defer response.Body.Close()
	reader := bufio.NewReader(response.Body)
	expectEvent := func(part string) {
		t.Helper()
		for {
			line, err := reader.ReadString('\n')
			requireNoError(t, err)
			if strings.HasPrefix(line, "data: ") {
				if !strings.Contains(line, part) {
					t.Errorf("got the event %q, expected %s", line, part)
				}
				return
			}
		}
	}
	expectEvent(`"truck/2"`)
	c.admin.expect(t, "/v1/commit", `{"operations": [{"put": {"key": "truck/1", "value": "two\n\nlines"}}]}`, 200, "")
	expectEvent(`"two\n\nlines"`)

	request.Header.Set("Last-Event-ID", "final")
	repeated, err := client.Do(request)
	requireNoError(t, err)
	defer repeated.Body.Close()
	if repeated.StatusCode != http.StatusNoContent {
		t.Errorf("got status %d after a final failure, expected 204", repeated.StatusCode)
	}
}

func TestCredentialsWithOneNameKeepTheirOwnCallRights(t *testing.T) {
	c := startSecuredServer(t)
	const call = `{"name": "pay", "key": "account/1"}`
	if statusCode, text := c.issueToken(t, "alice", auth.Rights{Call: []string{"pay"}}).send(t, "/v1/call", call); statusCode == http.StatusForbidden {
		t.Errorf("the call right was refused: %s", text)
	}
	c.issueToken(t, "alice", auth.Rights{Call: []string{"quote"}}).expect(t, "/v1/call", call, http.StatusForbidden, "may not call")
}
