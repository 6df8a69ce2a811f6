package e2e

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/metadata"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
)

func TestIsolatedServerStopsAcceptingTokens(t *testing.T) {
	c := startSecuredCluster(t)
	token := c.issueToken(t, "monitor")
	c.waitForResponse(t, 0, "/metrics", token, "200 OK")
	for _, server := range c.servers[1:] {
		server.kill()
	}
	c.waitForResponse(t, 0, "/metrics", token, "503 Service Unavailable")
}

func TestResumedServerStreamsNothingToARevokedToken(t *testing.T) {
	const secret = "written after the revocation"
	c := startTLSCluster(t)
	expectSuccess(t, c.addAdminFlags("changes", "enable")...)
	writer := connect(t, c.newClientConfig(0, issueOperatorToken(t, c)))
	putObject(t, writer, "truck/1", "old")
	page, err := writer.ReadChanges(newStepContext(t), qgraph.ChangesOptions{After: qgraph.CursorLatest})
	requireNoError(t, err)
	revoked, revokeToken := issueRevocableToken(t, c)
	conns := map[string]*transport.Conn{}
	for name, request := range map[string]*wire.Request{
		"watch":      {Operation: &wire.Request_Watch{Watch: &wire.WatchRequest{Id: 1, Keys: []string{"truck/1"}}}},
		"live query": {Operation: &wire.Request_Watch{Watch: &wire.WatchRequest{Id: 1, Query: &wire.LiveQuery{Roots: []string{"truck/1"}}}}},
		"feed":       {Operation: &wire.Request_Feed{Feed: &wire.FeedRequest{Read: &wire.ReadFeedRequest{After: page.Cursor, WaitMs: 20_000}}}},
	} {
		conn := dialThirdServer(t, c, revoked)
		expectRead(t, conn)
		request.Id, conns[name] = 2, conn
		requireNoError(t, conn.Send(&wire.RequestBatch{Requests: []*wire.Request{request}}))
	}
	requireNoError(t, conns["live query"].SetReadDeadline(time.Now().Add(stepTimeout)))
	for batch := new(wire.ResponseBatch); !strings.Contains(batch.String(), `old"`); {
		batch.Reset()
		requireNoError(t, conns["live query"].Receive(batch))
	}

	requireNoError(t, c.Pause(2))
	revokeToken()
	putObject(t, writer, "truck/1", secret)
	requireNoError(t, c.Resume(2))
	deadline := time.Now().Add(stepTimeout)
	for name, conn := range conns {
		for _ = conn.SetReadDeadline(deadline); ; { // it fails only for a closed connection
			var batch wire.ResponseBatch
			if conn.Receive(&batch) != nil {
				break
			} else if strings.Contains(batch.String(), secret) {
				t.Errorf("the %s of a revoked token received %v", name, &batch)
			}
		}
	}
	if time.Now().After(deadline) {
		t.Error("the server has not closed every connection of the revoked token")
	}
	waitUntil(t, func() error { return c.checkHTTPRead(t, 2, issueOperatorToken(t, c), secret) })
}

func TestLoneServerAcceptsNoChangeFromARevokedToken(t *testing.T) {
	for name, isPaused := range map[string]bool{"restarted": false, "resumed": true} {
		t.Run(name, func(t *testing.T) {
			c := startTLSCluster(t)
			revoked, revokeToken := issueRevocableToken(t, c)
			operator, stop, start := issueOperatorToken(t, c), c.Kill, c.Restart
			if isPaused {
				stop, start = c.Pause, c.Resume
			}
			conn := dialThirdServer(t, c, revoked)
			layout, err := c.GetCaller().FetchLayout(newStepContext(t), c.GetAddresses()[2])
			requireNoError(t, err)
			requireNoError(t, stop(2))
			revokeToken()
			requireNoError(t, errors.Join(c.Kill(0), c.Kill(1), start(2)))
			callAdmin := func(token string, request *wire.AdminRequest) (*wire.AdminResponse, error) {
				return transport.CallAdmin(newStepContext(t), c.GetAddresses()[2], token, transport.Options{TLS: c.trustOnly}, request)
			}
			expectRefusal := func(err error) error {
				if err == nil {
					t.Fatal("the request of a revoked token succeeded")
				} else if !strings.Contains(err.Error(), outdatedRightsMessage) {
					return fmt.Errorf("got %w, expected a refusal because of outdated rights", err)
				}
				return nil
			}
			layout.Forgotten = []uint32{1}
			for _, request := range []*wire.AdminRequest{
				{Forget: "s1"},
				{ChangeRevocation: &wire.RevocationChange{Name: "operator", IsRevoked: true}},
				{ExchangeRevocations: &wire.Revocations{ClusterId: layout.ClusterId, Generations: map[string]uint64{"carol": 2}}},
				{MergeLayout: layout},
			} {
				if isPaused { // on the connection from before the pause
					_, err := conn.Call(newStepContext(t), "", &wire.Request{Id: 2, Operation: &wire.Request_Admin{Admin: request}})
					requireNoError(t, expectRefusal(err))
					continue
				}
				waitUntil(t, func() error {
					_, err := callAdmin(revoked, request)
					return expectRefusal(err)
				})
			}

			// One more server is a majority, with which both commands can take effect.
			requireNoError(t, c.Restart(0))
			waitUntil(t, func() error { return c.checkHTTPRead(t, 2, revoked, "is revoked") })
			callAsOperator := func(_ context.Context, request *wire.AdminRequest) (*wire.AdminResponse, error) {
				return callAdmin(operator, request)
			}
			waitUntil(t, func() error {
				_, err := callAdmin(operator, &wire.AdminRequest{Forget: "s2"})
				return err
			})
			waitUntil(t, func() error {
				change := &wire.RevocationChange{Name: "dave", IsRevoked: true}
				_, err := metadata.SendChange(t.Context(), callAsOperator, &wire.AdminRequest{ChangeRevocation: change})
				return err
			})
		})
	}
}

// The gateway authenticates the call while the roles are outdated, and runs it in a pooled session once they are current.
func TestHTTPCallAtAResumedServerLosesItsDeletedRole(t *testing.T) {
	c, _, current := changeRoleWhileServerIsDown(t)
	requireNoError(t, c.Restart(2))
	waitUntil(t, func() error { return c.checkHTTPRead(t, 2, current, "200 OK") })
	requireNoError(t, c.Pause(2))
	expectSuccess(t, c.addAdminFlags("role", "delete", "operator")...)
	requireNoError(t, errors.Join(c.Pause(0), c.Pause(1), c.Resume(2)))
	defer time.AfterFunc(300*time.Millisecond, func() { _ = errors.Join(c.Resume(0), c.Resume(1)) }).Stop() // the last check needs them
	if c.checkHTTPRead(t, 2, current, "200 OK") == nil {
		t.Error("a read with a deleted role succeeded")
	}
	waitUntil(t, func() error { return c.checkHTTPRead(t, 2, current, "401 Unauthorized") })
}

func TestRenewedTokenWithAnotherGroupOutlastsAPause(t *testing.T) {
	provider := startMockProvider(t)
	c := startTLSCluster(t, "--oidc-issuer", provider.URL, "--oidc-audience", providerAudience, "--oidc-groups-claim", "realm.groups")
	issueToken := func(group string) string {
		return provider.issueToken(t, jwt.MapClaims{"realm": map[string]any{"groups": group}})
	}
	expectSuccess(t, c.addAdminFlags("role", "set", "reader", "--group", "former", "--group", "current", "--read", "")...)
	conn := connectToThirdServer(t, c, issueToken("former"))
	expectRead(t, conn)
	_, err := conn.Call(newStepContext(t), "", &wire.Request{Id: 2, Operation: &wire.Request_RenewToken{RenewToken: issueToken("current")}})
	requireNoError(t, errors.Join(err, c.Pause(2)))
	expectSuccess(t, c.addAdminFlags("role", "set", "reader", "--group", "current", "--read", "")...)
	requireNoError(t, c.Resume(2))
	expectRead(t, conn)
}
