package e2e

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
)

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
			requireNoError(t, stop(2))
			revokeToken()
			requireNoError(t, errors.Join(c.Kill(0), c.Kill(1), start(2)))
			conn := dialThirdServer(t, c, revoked)
			callAdmin := func(request *wire.AdminRequest) (*wire.Response, error) {
				return conn.Call(newStepContext(t), "", &wire.Request{Id: 2, Operation: &wire.Request_Admin{Admin: request}})
			}
			response, err := callAdmin(&wire.AdminRequest{GetLayout: true})
			requireNoError(t, err)
			layout := response.Admin.Layout.CloneVT()
			layout.Forgotten = []uint32{1}
			for _, request := range []*wire.AdminRequest{
				{Forget: "s1"},
				{ChangeRevocation: &wire.RevocationChange{Name: "operator", IsRevoked: true}},
				{ExchangeRevocations: &wire.Revocations{ClusterId: layout.ClusterId, Generations: map[string]uint64{"carol": 2}}},
				{MergeLayout: layout},
			} {
				if _, err := callAdmin(request); err == nil || !strings.Contains(err.Error(), "has not fetched the current roles") {
					t.Errorf("%.60v gave %v, expected a refusal because of outdated rights", request, err)
				}
			}

			// One more server is a majority, with which both commands can take effect.
			requireNoError(t, c.Restart(0))
			waitUntil(t, func() error { return c.checkHTTPRead(t, 2, revoked, "is revoked") })
			conn = dialThirdServer(t, c, operator)
			for _, request := range []*wire.AdminRequest{{ChangeRevocation: &wire.RevocationChange{Name: "dave", IsRevoked: true}}, {Forget: "s2"}} {
				waitUntil(t, func() error {
					_, err := callAdmin(request)
					return err
				})
			}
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
