package e2e

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

func TestOneReaderCannotTakeAllExportSlots(t *testing.T) {
	c := clustertest.Start(t, devcluster.Config{ServerCount: 1, ShardCount: 1, FaultTolerance: devcluster.NoFaultTolerance, TLS: true})
	address, snapshotID := c.GetAddresses()[0], uint64(0)
	// pinSnapshots returns how many of attemptCount snapshots the principal with name gets.
	pinSnapshots := func(name string, attemptCount int) (pinnedCount int) {
		token, err := c.GetIssuer().IssueToken(name, auth.Rights{Read: []string{""}}, time.Hour)
		requireNoError(t, err)
		conn, _, err := transport.Dial(t.Context(), address, token, transport.Options{TLS: c.GetClientTLS()})
		requireNoError(t, err)
		defer conn.Close()
		for range attemptCount {
			snapshotID++
			waitUntil(t, func() error {
				pin := &wire.SnapshotRequest{Snapshot: snapshotID, Start: "a", Step: wire.SnapshotStep_SNAPSHOT_STEP_PIN}
				_, err := conn.Call(t.Context(), address, &wire.Request{Id: 1, Operation: &wire.Request_Snapshot{Snapshot: pin}})
				if refused, isRefused := errors.AsType[*transport.RefusedError](err); isRefused && strings.Contains(refused.Failure.Message, "already has") {
					return nil
				} else if err == nil {
					pinnedCount++
				}
				return err
			})
		}
		return pinnedCount
	}
	if first, second := pinSnapshots("mallory", 8), pinSnapshots("alice", 1); first != 4 || second != 1 {
		t.Errorf("the two readers have %d and %d snapshots, expected 4 and 1", first, second)
	}
}

func TestEventSourceMayReconnectAfterARoleChange(t *testing.T) {
	provider := startMockProvider(t)
	c := startTLSCluster(t, "--oidc-issuer", provider.URL, "--oidc-audience", providerAudience, "--oidc-groups-claim", "realm.groups")
	token := provider.issueToken(t, nil)
	expectSuccess(t, c.addAdminFlags("role", "set", "reader", "--group", "staff", "--read", "truck/")...)
	waitUntil(t, func() error { return c.checkHTTPRead(t, 0, token, "200 OK") })

	request, err := http.NewRequestWithContext(newStepContext(t), http.MethodGet, c.GetURL(0)+"/v1/watch?keys=truck/1&token="+token, nil)
	requireNoError(t, err)
	response, err := (&http.Client{Transport: &http.Transport{TLSClientConfig: c.trustOnly.Clone(), DisableKeepAlives: true}}).Do(request)
	requireNoError(t, err)
	defer response.Body.Close()
	for first := []byte{0}; first[0] != '{'; { // the first frame
		_, err := io.ReadFull(response.Body, first)
		requireNoError(t, err)
	}
	expectSuccess(t, c.addAdminFlags("role", "set", "reader", "--group", "staff", "--read", "truck/", "--read", "depot/")...)
	events, err := io.ReadAll(response.Body)
	requireNoError(t, err)
	if text := string(events); !strings.Contains(text, "have changed") || strings.Contains(text, "id: final") {
		t.Errorf("the stream ended with %q, expected a failure about the roles that is not final", text)
	}
}
