package e2e

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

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
	expectSuccess(t, c.addAdminFlags("role", "set", "reader", "--group", "former", "--read", "")...)
	waitUntil(t, func() error { return c.checkHTTPRead(t, 2, former, "200 OK") })
	requireNoError(t, c.Kill(2))
	expectSuccess(t, c.addAdminFlags("role", "set", "reader", "--group", "current", "--read", "")...)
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

func TestServerThatStartsFirstAppliesNoOutdatedRoles(t *testing.T) {
	c, _, current := changeRoleWhileServerIsDown(t)
	requireNoError(t, errors.Join(c.Kill(0), c.Kill(1), c.Restart(2)))
	var violation error
	for deadline := time.Now().Add(time.Minute); violation == nil && time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		if c.checkHTTPRead(t, 2, current, "no role has a group") == nil {
			violation = errors.New("the server judges users by the roles that it had before")
		}
	}
	knownbug.ExpectFailure(t, violation)
}
