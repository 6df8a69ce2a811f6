package e2e

import (
	"errors"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
)

const outdatedRightsMessage = "has not fetched the current roles"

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

func connectToThirdServer(t *testing.T, c tlsCluster, token string) (conn *transport.Conn) {
	waitUntil(t, func() (err error) {
		conn, _, err = transport.Dial(t.Context(), c.GetAddresses()[2], token, transport.Options{TLS: c.trustOnly})
		return err
	})
	t.Cleanup(conn.Close)
	return conn
}

// dialThirdServer returns a connection on which the third server has answered a status request.
func dialThirdServer(t *testing.T, c tlsCluster, token string) *transport.Conn {
	conn := connectToThirdServer(t, c, token)
	_, err := conn.Call(newStepContext(t), "", buildStatusRequest())
	requireNoError(t, err)
	return conn
}

// expectRefusalByLoneServer waits until the third server gives its own certificate the status, and expects it to refuse token then.
func expectRefusalByLoneServer(t *testing.T, c tlsCluster, token string) {
	t.Helper()
	issuer, address := c.GetIssuer(), c.GetAddresses()[2]
	serverTLS, err := auth.LoadClientTLS(issuer.GetTrustPath(), issuer.GetServerPath("s3"))
	requireNoError(t, err)
	waitUntil(t, func() error {
		_, err := transport.CallAdmin(newStepContext(t), address, "", transport.Options{TLS: serverTLS}, &wire.AdminRequest{GetStatus: true})
		return err
	})
	_, err = transport.CallAdmin(newStepContext(t), address, token, transport.Options{TLS: c.trustOnly}, &wire.AdminRequest{GetStatus: true})
	if err == nil || !strings.Contains(err.Error(), outdatedRightsMessage) {
		t.Errorf("the status request with the token gave %v, expected a refusal because of outdated rights", err)
	}
}

func buildReadRequest() *wire.Request {
	return &wire.Request{Id: 1, Operation: &wire.Request_Read{Read: &wire.ReadRequest{Keys: []string{"truck/1"}}}}
}

// withdrawnCredential is a token that has lost its right to read "truck/1", with a connection to the third server or nil.
type withdrawnCredential struct {
	token           string
	expectedRefusal string
	conn            *transport.Conn
}

// expectRefusals reads on the connection until the server closes it, and then on new ones until it gets the
// expected refusal. It fails if a read succeeds.
func (w withdrawnCredential) expectRefusals(t *testing.T, c tlsCluster) {
	ctx, conn := newStepContext(t), w.conn
	var err error
	for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
		if conn == nil {
			conn, _, err = transport.Dial(ctx, c.GetAddresses()[2], w.token, transport.Options{TLS: c.trustOnly})
		}
		if conn != nil {
			t.Cleanup(conn.Close)
			_, err = conn.Call(ctx, "", buildReadRequest())
		}
		switch refusal, isRefused := errors.AsType[*transport.RefusedError](err); {
		case err == nil:
			t.Errorf("a read with withdrawn rights succeeded, expected the refusal %q", w.expectedRefusal)
			return
		case !isRefused:
			conn = nil
		case (conn == nil || conn != w.conn) && refusal.Failure.Code == wire.Code_CODE_PERMISSION_DENIED && strings.Contains(err.Error(), w.expectedRefusal):
			return
		}
	}
	t.Errorf("the last error is %v, expected the refusal %q on a new connection", err, w.expectedRefusal)
}

// expectRead repeats a read on conn until it succeeds, and fails if the server closes conn or denies the read.
func expectRead(t *testing.T, conn *transport.Conn) {
	waitUntil(t, func() error {
		_, err := conn.Call(newStepContext(t), "", buildReadRequest())
		if refusal, isRefused := errors.AsType[*transport.RefusedError](err); err != nil && (!isRefused || refusal.Failure.Code == wire.Code_CODE_PERMISSION_DENIED) {
			t.Fatalf("a read with a valid credential gave %v", err)
		}
		return err
	})
}

func issueOperatorToken(t *testing.T, c tlsCluster) string {
	token, err := c.GetIssuer().IssueToken("operator", auth.Rights{Admin: true}, time.Hour)
	requireNoError(t, err)
	return token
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
	for token, expectedRefusal := range map[string]string{former: "no role has a group", revoked: "is revoked"} {
		withdrawn := withdrawnCredential{token: token, expectedRefusal: expectedRefusal}
		readers.Go(func() { withdrawn.expectRefusals(t, c) })
		expectRefusalByLoneServer(t, c, token)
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
	credentials := []withdrawnCredential{
		{current, "no role has a group", dialThirdServer(t, c, current)}, {revoked, "is revoked", dialThirdServer(t, c, revoked)},
	}
	validConn := dialThirdServer(t, c, issueOperatorToken(t, c))
	requireNoError(t, c.Pause(2))
	revokeToken()
	expectSuccess(t, c.addAdminFlags("role", "set", "operator", "--group", "other", "--admin")...)
	var readers sync.WaitGroup
	defer readers.Wait()
	for _, withdrawn := range credentials {
		readers.Go(func() { withdrawn.expectRefusals(t, c) })
	}
	requireNoError(t, c.Resume(2))
	expectRead(t, validConn)
}

// The user keeps a role, so only the check of each request can refuse it.
func TestReturningServerAppliesAWithdrawnReadRight(t *testing.T) {
	for _, isPaused := range []bool{false, true} {
		provider := startMockProvider(t)
		c := startTLSCluster(t, "--oidc-issuer", provider.URL, "--oidc-audience", providerAudience, "--oidc-groups-claim", "realm.groups")
		token := provider.issueToken(t, jwt.MapClaims{"realm": map[string]any{"groups": "staff"}})
		setReadPrefix := func(prefix string) {
			expectSuccess(t, c.addAdminFlags("role", "set", "reader", "--group", "staff", "--read", prefix)...)
		}
		setReadPrefix("truck/")
		waitUntil(t, func() error { return c.checkHTTPRead(t, 2, token, "200 OK") })
		withdrawn, startOthers := withdrawnCredential{token: token, expectedRefusal: "may not read key"}, func() error { return c.Resume(2) }
		if isPaused {
			withdrawn.conn = connectToThirdServer(t, c, token)
			requireNoError(t, c.Pause(2))
			setReadPrefix("depot/")
		} else {
			requireNoError(t, c.Kill(2))
			setReadPrefix("depot/")
			requireNoError(t, errors.Join(c.Kill(0), c.Kill(1), c.Restart(2)))
			expectRefusalByLoneServer(t, c, token)
			startOthers = func() error { return errors.Join(c.Restart(0), c.Restart(1)) }
		}
		var reader sync.WaitGroup
		reader.Go(func() { withdrawn.expectRefusals(t, c) })
		err := startOthers()
		reader.Wait()
		requireNoError(t, errors.Join(err, c.Stop()))
	}
}

func TestLoneServerRefusesTheStatusRequestOfARevokedToken(t *testing.T) {
	c := startTLSCluster(t)
	revoked, revokeToken := issueRevocableToken(t, c)
	requireNoError(t, c.Kill(2))
	revokeToken()
	requireNoError(t, errors.Join(c.Kill(0), c.Kill(1), c.Restart(2)))
	expectRefusalByLoneServer(t, c, revoked)
	secured := securedCluster{clientTLS: c.trustOnly, servers: []*securedServer{{httpAddress: c.GetServers()[2].HTTPAddress}}}
	for path, expected := range map[string]string{
		"/metrics": outdatedRightsMessage, "/debug/pprof/": outdatedRightsMessage, "/status": outdatedRightsMessage, "/livez": "200 OK",
	} {
		requireNoError(t, secured.checkResponse(t, 0, path, revoked, expected))
	}
}
