package e2e

import (
	"errors"
	"os"
	"testing"

	"github.com/golang-jwt/jwt/v5"
)

func TestStartingServerAppliesNoOutdatedRoles(t *testing.T) {
	provider := startMockProvider(t)
	c := startTLSCluster(t, "--oidc-issuer", provider.URL, "--oidc-audience", providerAudience, "--oidc-groups-claim", "realm.groups")
	issueToken := func(group string) string {
		return provider.issueToken(t, jwt.MapClaims{"realm": map[string]any{"groups": group}})
	}
	former, current := issueToken("former"), issueToken("current")
	expectSuccess(t, c.addAdminFlags("role", "set", "reader", "--group", "former", "--read", "")...)
	waitUntil(t, func() error { return c.checkHTTPRead(t, 2, former, "200 OK") })
	requireNoError(t, c.Kill(2))
	expectSuccess(t, c.addAdminFlags("role", "set", "reader", "--group", "current", "--read", "")...)
	for index := range 2 {
		waitUntil(t, func() error { return c.checkHTTPRead(t, index, current, "200 OK") })
	}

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
