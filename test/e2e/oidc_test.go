package e2e

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

// providerUser is the principal of the mock provider's default subject.
const providerUser = "oidc:auth0%7Czo%C3%AB%2F1"

// tlsCluster is a local cluster with TLS, as its administrator and a client with a token use it.
type tlsCluster struct {
	*devcluster.Cluster
	trustOnly *tls.Config
}

func startTLSCluster(t *testing.T, serverArguments ...string) tlsCluster {
	local := clustertest.Start(t, devcluster.Config{ServerCount: 3, ShardCount: 4, FaultTolerance: 1, TLS: true, ServerArguments: serverArguments})
	trustOnly, err := auth.LoadClientTLS(local.GetIssuer().GetTrustPath(), "")
	requireNoError(t, err)
	return tlsCluster{local, trustOnly}
}

// addAdminFlags returns the arguments of a command that the administrator sends to the first server.
func (c tlsCluster) addAdminFlags(arguments ...string) []string {
	issuer := c.GetIssuer()
	return append(arguments, "--address", c.GetAddresses()[0], "--tls-ca", issuer.GetTrustPath(), "--tls-cert", issuer.GetClientPath(devcluster.AdminName))
}

func (c tlsCluster) newClientConfig(index int, token string) qgraph.Config {
	return qgraph.Config{Addresses: c.GetAddresses()[index : index+1], DisableDiscovery: true, TLS: c.trustOnly, Token: token}
}

// checkHTTPRead reads "truck/1" from the server at index, and fails unless the status or the body contains expected.
func (c tlsCluster) checkHTTPRead(t *testing.T, index int, token, expected string) error {
	request, err := http.NewRequestWithContext(newStepContext(t), http.MethodPost, c.GetURL(index)+"/v1/get", strings.NewReader(`{"keys": ["truck/1"]}`))
	requireNoError(t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := (&http.Transport{TLSClientConfig: c.trustOnly.Clone(), DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if text := response.Status + " " + string(body); !strings.Contains(text, expected) {
		return fmt.Errorf("server %d answered %.300q, expected %q", index, text, expected)
	}
	return err
}

func TestOIDCUsersGetTheRightsOfTheirRoles(t *testing.T) {
	provider := startMockProvider(t)
	provider.isDown.Store(true)
	c := startTLSCluster(t, "--oidc-issuer", provider.URL, "--oidc-audience", providerAudience, "--oidc-groups-claim", "realm.groups")
	token := provider.issueToken(t, nil)
	waitForAllServers := func(token, expected string) {
		t.Helper()
		for index := range 3 {
			waitUntil(t, func() error { return c.checkHTTPRead(t, index, token, expected) })
		}
	}
	requireNoError(t, c.checkHTTPRead(t, 0, token, "503 Service Unavailable"))
	provider.isDown.Store(false)
	waitForAllServers(token, "no role has a group of")

	expectFailure(t, "expected one or more", c.addAdminFlags("role", "set", "reader", "--read", "")...)
	expectSuccess(t, c.addAdminFlags("role", "set", "reader", "--group", "staff", "--read", "")...)
	expectSuccess(t, c.addAdminFlags("role", "set", "dispatcher", "--group", "dispatch", "--write", "truck/")...)
	expectOutput(t, "ROLE        GROUPS      RIGHTS\ndispatcher  \"dispatch\"  write \"truck/\"\nreader      \"staff\"     read \"\"\n", c.addAdminFlags("role", "list")...)
	client := connect(t, c.newClientConfig(2, token))
	checkDenied := func(key string) error {
		err := client.Update(newStepContext(t), func(tx *qgraph.Tx) error { return tx.Put(key, nil) })
		if !errors.Is(err, qgraph.ErrPermissionDenied) {
			return fmt.Errorf("writing %s gave %v, expected ErrPermissionDenied", key, err)
		}
		return nil
	}
	requireNoError(t, client.Update(newStepContext(t), func(tx *qgraph.Tx) error { return tx.Put("truck/1", []byte("red")) }, qgraph.WithIdempotencyKey("k")))
	requireNoError(t, checkDenied("depot/1"))

	t.Run("claims", func(t *testing.T) {
		unpublished := newProviderKey(t)
		unpublished.id = provider.key.Load().id
		for expected, token := range map[string]string{
			`"red"`:                provider.issueToken(t, jwt.MapClaims{"nbf": time.Now().Add(30 * time.Second).Unix()}),
			"not valid yet":        provider.issueToken(t, jwt.MapClaims{"nbf": time.Now().Add(time.Hour).Unix()}),
			"expired":              provider.issueToken(t, jwt.MapClaims{"exp": time.Now().Add(-time.Second).Unix()}),
			"invalid audience":     provider.issueToken(t, jwt.MapClaims{"aud": "other"}),
			"--oidc-issuer":        provider.issueToken(t, jwt.MapClaims{"iss": provider.URL + "/other"}),
			"has no groups":        provider.issueToken(t, jwt.MapClaims{"realm": nil, "admin": true}),
			"no role has a group":  provider.issueToken(t, jwt.MapClaims{"realm": map[string]any{"groups": "visitors"}, "read": []string{""}}),
			"has no text":          provider.issueToken(t, jwt.MapClaims{"sub": ""}),
			"signature is invalid": provider.signToken(t, unpublished, nil),
		} {
			if err := c.checkHTTPRead(t, 1, token, expected); err != nil {
				t.Error(err)
			}
		}
	})

	// A role's change reaches an open connection, whose client continues with its remaining rights.
	expectSuccess(t, c.addAdminFlags("role", "delete", "dispatcher")...)
	waitUntil(t, func() error { return checkDenied("truck/2") })
	if objects := getObjects(t, client, "truck/1"); string(objects[0].Value) != "red" {
		t.Errorf("truck/1 is %q, expected red", objects[0].Value)
	}

	provider.key.Store(newProviderKey(t))
	rotated := provider.issueToken(t, nil)
	for index := range 3 {
		requireNoError(t, c.checkHTTPRead(t, index, rotated, `"red"`))
	}
	waitForAllServers(token, "401 Unauthorized")

	// The roles survive a restart, and the keys an outage of the provider.
	requireNoError(t, errors.Join(c.Kill(1), c.Restart(1)))
	waitForAllServers(rotated, `"red"`)
	provider.isDown.Store(true)
	requireNoError(t, c.checkHTTPRead(t, 1, provider.issueToken(t, nil), `"red"`))

	expectSuccess(t, c.addAdminFlags("certs", "revoke", providerUser, "--dir", c.GetIssuer().Directory)...)
	waitForAllServers(rotated, "is revoked")
}

func TestAuditLogNamesThePrincipal(t *testing.T) {
	c := startTLSCluster(t, "--log-level", "error")
	issuer, foreign := c.GetIssuer(), auth.Issuer{Directory: t.TempDir()}
	expectSuccess(t, c.addAdminFlags("role", "set", "reader", "--group", "staff", "--read", "truck/")...)
	expectFailure(t, "s9", c.addAdminFlags("cluster", "drain", "s9")...)
	expectSuccess(t, c.addAdminFlags("index", "create", "by-colour", "--prefix", "truck/", "--field", "colour")...)
	expectSuccess(t, c.addAdminFlags("status")...)
	expectSuccess(t, c.addAdminFlags("export", filepath.Join(t.TempDir(), "trucks.jsonl"), "--prefix", "truck/")...)

	token, err := issuer.IssueToken("carol", auth.Rights{Read: []string{"depot/"}}, time.Hour)
	requireNoError(t, err)
	requireNoError(t, c.checkHTTPRead(t, 0, token, "403 Forbidden"))
	expired, err := issuer.IssueToken("dave", auth.Rights{Admin: true}, -time.Hour)
	requireNoError(t, err)
	requireNoError(t, c.checkHTTPRead(t, 0, expired, "401 Unauthorized"))

	requireNoError(t, errors.Join(foreign.CreateAuthority(), foreign.IssueClient("erin", auth.Rights{Admin: true}, time.Hour)))
	certificate, err := tls.LoadX509KeyPair(foreign.GetClientPath("erin"), foreign.GetClientPath("erin"))
	requireNoError(t, err)
	c.trustOnly.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &certificate, nil }
	if c.checkHTTPRead(t, 0, "", "") == nil {
		t.Error("the certificate of another authority was accepted")
	}

	expectedRecords := [][]string{
		{"event=admin", "action=init"},
		{"event=admin principal=admin address=127.0.0.1:", "action=change_role", `groups:\"staff\" read:\"truck/\"`},
		{"event=admin principal=admin", "action=drain", "s9", "error="},
		{"event=admin principal=admin", "action=indexes", "by-colour"},
		{"event=export principal=admin", "start=truck/ end=truck0"},
		{"event=denied_request principal=carol", "truck/1"},
		{"event=refused_credential principal=dave address=127.0.0.1:", "expired"},
		{"event=refused_credential principal=erin", "unknown authority"},
	}
	waitUntil(t, func() error {
		log, err := os.ReadFile(c.GetServers()[0].GetLogPath())
		requireNoError(t, err)
		records := slices.DeleteFunc(strings.Split(string(log), "\n"), func(line string) bool {
			return !strings.Contains(line, "msg=audit") || strings.Contains(line, "action=merge_layout") // of init
		})
		isEqual := slices.EqualFunc(records, expectedRecords, func(record string, parts []string) bool {
			return !slices.ContainsFunc(parts, func(part string) bool { return !strings.Contains(record, part) })
		})
		if !isEqual || strings.Contains(string(log), expired) {
			return fmt.Errorf("the audit log is\n%s\nexpected %q, and no token", strings.Join(records, "\n"), expectedRecords)
		}
		return nil
	})
}
