package e2e

import (
	"errors"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// changeRoleWhileServerIsDown leaves the third server stopped, and returns tokens for the role's former and current group.
func changeRoleWhileServerIsDown(t *testing.T) (c tlsCluster, former, current string) {
	provider := startMockProvider(t)
	c = startTLSCluster(t, "--oidc-issuer", provider.URL, "--oidc-audience", providerAudience, "--oidc-groups-claim", "realm.groups")
	issueToken := func(group string) string {
		return provider.issueToken(t, jwt.MapClaims{"realm": map[string]any{"groups": group}})
	}
	former, current = issueToken("former"), issueToken("current")
	expectSuccess(t, c.addAdminFlags("role", "set", "operator", "--group", "former", "--admin")...)
	waitUntil(t, func() error { return c.checkHTTPRead(t, 2, former, "200 OK") })
	requireNoError(t, c.Kill(2))
	expectSuccess(t, c.addAdminFlags("role", "set", "operator", "--group", "current", "--admin")...)
	for index := range 2 {
		waitUntil(t, func() error { return c.checkHTTPRead(t, index, current, "200 OK") })
	}
	return c, former, current
}

func TestStartingServerAppliesNoOutdatedRoles(t *testing.T) {
	c, former, current := changeRoleWhileServerIsDown(t)
	requireNoError(t, c.Restart(2))
	for ctx := newStepContext(t); c.checkHTTPRead(t, 2, current, "200 OK") != nil; {
		requireNoError(t, ctx.Err())
		if c.checkHTTPRead(t, 2, current, "401 Unauthorized") == nil || c.checkHTTPRead(t, 2, former, "200 OK") == nil {
			t.Fatal("the restarted server applies the roles that it had before")
		}
	}

	// A server without a cluster has no roles to judge by.
	requireNoError(t, errors.Join(c.Kill(0), c.Kill(1), c.Kill(2), os.RemoveAll(c.GetServers()[2].DataDirectory), c.Restart(2)))
	waitUntil(t, func() error { return c.checkHTTPRead(t, 2, current, "or the cluster's roles") })
	requireNoError(t, c.checkHTTPRead(t, 2, current, "503 Service Unavailable"))
}

func buildStatusRequest() *wire.Request {
	return &wire.Request{Id: 1, Operation: &wire.Request_Admin{Admin: &wire.AdminRequest{GetStatus: true}}}
}

// dialThirdServer returns a connection on which the third server has answered a status request.
func dialThirdServer(t *testing.T, c tlsCluster, token string) (conn *transport.Conn) {
	address := c.GetAddresses()[2]
	waitUntil(t, func() (err error) {
		conn, _, err = transport.Dial(t.Context(), address, token, transport.Options{TLS: c.trustOnly})
		return err
	})
	t.Cleanup(conn.Close)
	_, err := conn.Call(newStepContext(t), address, buildStatusRequest())
	requireNoError(t, err)
	return conn
}

// expectRefusalsUntilClose reads on conn until the server closes it, and fails if a read succeeds.
func expectRefusalsUntilClose(t *testing.T, conn *transport.Conn) {
	ctx := newStepContext(t)
	for id := uint64(2); ; id++ {
		_, err := conn.Call(ctx, "", &wire.Request{Id: id, Operation: &wire.Request_Read{Read: &wire.ReadRequest{Keys: []string{"truck/1"}}}})
		if _, isRefused := errors.AsType[*transport.RefusedError](err); !isRefused {
			if err == nil || ctx.Err() != nil {
				t.Errorf("a read with withdrawn rights ended with the error %v, expected a refusal or a closed connection", err)
			}
			return
		}
		time.Sleep(5 * time.Millisecond)
	}
}

// issueRevocableToken returns an administrator's token, and a function that revokes it through the first server.
func issueRevocableToken(t *testing.T, c tlsCluster) (token string, revokeToken func()) {
	issuer := c.GetIssuer()
	token, err := issuer.IssueToken("carol", auth.Rights{Admin: true}, time.Hour)
	requireNoError(t, err)
	directory := t.TempDir() // all servers read the issuer's CA file
	copyPEMFile(t, (&auth.Issuer{Directory: directory}).GetTrustPath(), issuer.GetTrustPath())
	return token, func() { expectSuccess(t, c.addAdminFlags("certs", "revoke", "carol", "--dir", directory)...) }
}

func TestServerThatStartsFirstAppliesNoOutdatedRoles(t *testing.T) {
	c, former, current := changeRoleWhileServerIsDown(t)
	revoked, revokeToken := issueRevocableToken(t, c)
	revokeToken()
	requireNoError(t, errors.Join(c.Kill(0), c.Kill(1), c.Restart(2)))
	var readers sync.WaitGroup
	defer readers.Wait()
	for _, token := range []string{former, revoked} {
		conn := dialThirdServer(t, c, token)
		readers.Go(func() { expectRefusalsUntilClose(t, conn) })
	}
	requireNoError(t, c.checkHTTPRead(t, 2, current, "503 Service Unavailable"))
	requireNoError(t, errors.Join(c.Restart(0), c.Restart(1)))
	waitUntil(t, func() error { return c.checkHTTPRead(t, 2, current, "200 OK") })
}

func TestResumedServerAppliesNoOutdatedRights(t *testing.T) {
	c, _, current := changeRoleWhileServerIsDown(t)
	requireNoError(t, c.Restart(2))
	waitUntil(t, func() error { return c.checkHTTPRead(t, 2, current, "200 OK") })
	revoked, revokeToken := issueRevocableToken(t, c)
	conns := []*transport.Conn{dialThirdServer(t, c, current), dialThirdServer(t, c, revoked)}
	requireNoError(t, c.Pause(2))
	revokeToken()
	expectSuccess(t, c.addAdminFlags("role", "set", "operator", "--group", "other", "--admin")...)
	var readers sync.WaitGroup
	defer readers.Wait()
	for _, conn := range conns {
		readers.Go(func() { expectRefusalsUntilClose(t, conn) })
	}
	requireNoError(t, c.Resume(2))
}

func TestLoneServerRefusesTheStatusRequestOfARevokedToken(t *testing.T) {
	c := startTLSCluster(t)
	revoked, revokeToken := issueRevocableToken(t, c)
	requireNoError(t, c.Kill(2))
	revokeToken()
	requireNoError(t, errors.Join(c.Kill(0), c.Kill(1), c.Restart(2)))
	valid, err := c.GetIssuer().IssueToken("operator", auth.Rights{Admin: true}, time.Hour)
	requireNoError(t, err)
	dialThirdServer(t, c, valid)

	var bug error
	address := c.GetAddresses()[2]
	if conn, _, err := transport.Dial(newStepContext(t), address, revoked, transport.Options{TLS: c.trustOnly}); err == nil {
		defer conn.Close()
		if _, err := conn.Call(newStepContext(t), address, buildStatusRequest()); err == nil {
			bug = errors.New("the restarted server answers the status request of a revoked token")
		}
	}
	knownbug.ExpectFailure(t, bug)
}
