package auth

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"net/http/httptest"
	"os"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"

	"github.com/dalmoor-freight/qgraph/internal/testing/bubble"
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func createAuthority(t testing.TB) (Issuer, *Authenticator) {
	issuer := Issuer{Directory: t.TempDir()}
	requireNoError(t, issuer.CreateAuthority())
	requireNoError(t, issuer.IssueServer("s1", []string{"localhost"}, time.Hour))
	authenticator, err := NewAuthenticator(Files{CA: issuer.GetTrustPath(), Certificate: issuer.GetServerPath("s1")})
	requireNoError(t, err)
	return issuer, authenticator
}

// authenticateHandshake returns the principal that authenticator finds for a client with config.
func authenticateHandshake(authenticator *Authenticator, config *tls.Config) (*Principal, error) {
	clientSide, serverSide := net.Pipe()
	defer func() { _ = serverSide.Close() }()
	config.ServerName = "localhost"
	go func() { _, _ = io.Copy(io.Discard, tls.Client(clientSide, config)); _ = clientSide.Close() }()
	connection := tls.Server(serverSide, authenticator.GetListenerTLS())
	if err := connection.Handshake(); err != nil {
		return nil, err
	}
	state := connection.ConnectionState()
	return authenticator.Authenticate(&state, "")
}

func TestCertificatesCarryRoleAndRights(t *testing.T) {
	issuer, authenticator := createAuthority(t)
	rights := Rights{Read: []string{"", "a&admin=true"}, Write: []string{"{zürich}/ +%"}}
	requireNoError(t, issuer.IssueClient("alice", rights, time.Hour))
	config, err := LoadClientTLS(issuer.GetTrustPath(), issuer.GetClientPath("alice"))
	requireNoError(t, err)
	alice, err := authenticateHandshake(authenticator, config)
	requireNoError(t, err)
	if alice.Name != "alice" || !reflect.DeepEqual(alice.Rights, rights) {
		t.Errorf("principal is %+v, expected alice with %+v", alice, rights)
	}
	peerHello := &wire.Hello{Peer: &wire.PeerHello{}}
	if alice.CheckHello(peerHello) == nil {
		t.Error("a client certificate may send PeerHello")
	}
	server, err := authenticateHandshake(authenticator, authenticator.GetDialerTLS())
	requireNoError(t, err)
	if failure := server.CheckHello(peerHello); failure != nil {
		t.Errorf("a server certificate may not send PeerHello: %v", failure)
	}
	if _, err := NewAuthenticator(Files{CA: issuer.GetTrustPath(), Certificate: issuer.GetClientPath("alice")}); err == nil {
		t.Error("a server starts with a client certificate")
	}
	if err := issuer.CreateAuthority(); !errors.Is(err, os.ErrExist) {
		t.Errorf("second CreateAuthority returned %v, expected os.ErrExist", err)
	}
}

func TestInvalidCredentialsAreRefused(t *testing.T) {
	issuer, authenticator := createAuthority(t)
	foreign, _ := createAuthority(t)
	admin := Rights{Admin: true}
	requireNoError(t, issuer.IssueClient("expired", admin, -time.Minute))
	for _, path := range []string{"", issuer.GetClientPath("expired"), foreign.GetServerPath("s1")} {
		config, err := LoadClientTLS(issuer.GetTrustPath(), path)
		requireNoError(t, err)
		if principal, err := authenticateHandshake(authenticator, config); err == nil {
			t.Errorf("certificate %q authenticated as %+v", path, principal)
		}
	}
	expired, err := issuer.IssueToken("a", admin, -time.Minute)
	requireNoError(t, err)
	foreignToken, err := foreign.IssueToken("a", admin, time.Hour)
	requireNoError(t, err)
	unsigned, err := jwt.NewWithClaims(jwt.SigningMethodNone, jwt.MapClaims{"sub": "a", "aud": tokenAudience, "exp": 1 << 40}).SignedString(jwt.UnsafeAllowNoneSignatureType)
	requireNoError(t, err)
	for _, token := range []string{"text", expired, foreignToken, unsigned} {
		if principal, err := authenticator.Authenticate(nil, token); err == nil {
			t.Errorf("token %q authenticated as %+v", token, principal)
		}
	}
}

func TestRevocationEndsOpenConnections(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		issuer, authenticator := createAuthority(t)
		token, err := issuer.IssueToken("alice", Rights{Admin: true}, time.Hour)
		requireNoError(t, err)
		principal, err := authenticator.Authenticate(nil, token)
		requireNoError(t, err)
		if principal.IsServer {
			t.Error("a token may send server messages")
		}
		invalid := make(chan error)
		defer authenticator.WatchValidity(principal, func(err error) { invalid <- err })()
		time.Sleep(5*RecheckInterval + time.Millisecond)
		revokedAt := time.Now()
		requireNoError(t, issuer.Revoke("alice"))
		requireNoError(t, authenticator.Reload())
		if _, err := authenticator.Authenticate(nil, token); err == nil {
			t.Error("a revoked token authenticates")
		}
		if err := <-invalid; !strings.Contains(err.Error(), "revoked") || time.Since(revokedAt) > RecheckInterval {
			t.Errorf("got %q after %v, expected a revocation within %v", err, time.Since(revokedAt), RecheckInterval)
		}
	})
}

func TestTwoAuthoritiesAreTrustedDuringAReplacement(t *testing.T) {
	old, authenticator := createAuthority(t)
	replacement, _ := createAuthority(t)
	var combined []byte
	for _, issuer := range []Issuer{old, replacement} {
		content, err := os.ReadFile(issuer.GetTrustPath())
		requireNoError(t, err)
		combined = append(combined, content...)
	}
	requireNoError(t, os.WriteFile(old.GetTrustPath(), combined, 0o644))
	requireNoError(t, os.Rename(replacement.GetServerPath("s1"), old.GetServerPath("s1")))
	requireNoError(t, authenticator.Reload())
	for _, issuer := range []Issuer{old, replacement} {
		token, err := issuer.IssueToken("alice", Rights{Admin: true}, time.Hour)
		requireNoError(t, errors.Join(err, issuer.IssueClient("alice", Rights{Admin: true}, time.Hour)))
		config, err := LoadClientTLS(old.GetTrustPath(), issuer.GetClientPath("alice"))
		requireNoError(t, err)
		_, certificateErr := authenticateHandshake(authenticator, config)
		_, tokenErr := authenticator.Authenticate(nil, token)
		requireNoError(t, errors.Join(certificateErr, tokenErr))
	}
}

func TestWildcardOriginExcludesClientCertificates(t *testing.T) {
	policy, request := OriginPolicy{AllowedOrigins: []string{"*"}}, httptest.NewRequest("POST", "https://db.test", nil)
	request.Header.Set("Origin", "https://other.test")
	requireNoError(t, policy.CheckRequest(request))
	if request.TLS.PeerCertificates = []*x509.Certificate{{}}; policy.CheckRequest(request) == nil {
		t.Error("any origin may use the browser's client certificate")
	}
}

func TestOriginPolicy(t *testing.T) {
	policy := OriginPolicy{AllowedOrigins: []string{"http://127.0.0.1:7500"}, HostNames: []string{"db.test"}}
	for _, test := range []struct {
		url, origin string
		isAllowed   bool
	}{
		{"http://127.0.0.1:7401", "", true},
		{"http://[::1]:7401", "http://[::1]:7401", true},
		{"http://localhost:7401", "http://127.0.0.1:7500", true},
		{"http://db.test", "", true},
		{"http://127.0.0.1:7401", "http://127.0.0.1:8080", false},
		{"http://127.0.0.1:7401", "null", false},
		{"http://rebound.test:7401", "http://rebound.test:7401", false},
		{"http://rebound.test:7401", "", false},
		{"https://public.test", "https://public.test", true},
		{"https://public.test", "https://other.test", false},
	} {
		request := httptest.NewRequest("POST", test.url, nil)
		request.Header.Set("Origin", test.origin)
		if err := policy.CheckRequest(request); (err == nil) != test.isAllowed {
			t.Errorf("%+v: error is %v", test, err)
		}
	}
	for _, origin := range []string{"*", "board.test", "https://board.test/", "https://*.test"} {
		if (OriginPolicy{AllowedOrigins: []string{origin}}).Validate(false) == nil {
			t.Errorf("allowed origin %q is valid without TLS", origin)
		}
	}
}

func FuzzAuthenticateToken(f *testing.F) {
	issuer, authenticator := createAuthority(f)
	token, err := issuer.IssueToken("alice", Rights{Read: []string{"a"}}, time.Hour)
	requireNoError(f, err)
	f.Add(token)
	f.Fuzz(func(t *testing.T, token string) {
		if principal, err := authenticator.Authenticate(nil, token); err == nil && (principal.Name != "alice" || principal.Admin) {
			t.Errorf("token authenticated as %+v", principal)
		}
	})
}

func FuzzParseTrust(f *testing.F) {
	issuer, _ := createAuthority(f)
	content, err := os.ReadFile(issuer.GetTrustPath())
	requireNoError(f, err)
	f.Add(content)
	f.Fuzz(func(t *testing.T, content []byte) {
		if parsed, err := parseTrust(content); (parsed == nil) == (err == nil) {
			t.Errorf("result is %v with the error %v", parsed, err)
		}
	})
}

func TestPlaintextListenerMustBeLoopback(t *testing.T) {
	for host, isAllowed := range map[string]bool{"127.0.0.1": true, "::1": true, "": false, "0.0.0.0": false, "::": false, "192.0.2.1": false} {
		if err := CheckPlaintextAddress(net.JoinHostPort(host, "7400")); (err == nil) != isAllowed {
			t.Errorf("%s: error is %v, expected allowed=%v", host, err, isAllowed)
		}
	}
}

func BenchmarkAuthenticateToken(b *testing.B) {
	issuer, authenticator := createAuthority(b)
	token, err := issuer.IssueToken("alice", Rights{Read: []string{"a"}}, time.Hour)
	requireNoError(b, err)
	for b.Loop() {
		_, err := authenticator.Authenticate(nil, token)
		requireNoError(b, err)
	}
}

func TestRemovedAuthorityEndsItsConnections(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		old, oldPeer := createAuthority(t)
		kept, authenticator := createAuthority(t)
		oldTrust, oldErr := os.ReadFile(old.GetTrustPath())
		keptTrust, keptErr := os.ReadFile(kept.GetTrustPath())
		combinedTrust := slices.Concat(oldTrust, keptTrust)
		requireNoError(t, errors.Join(oldErr, keptErr, os.WriteFile(old.GetTrustPath(), combinedTrust, 0o644),
			os.WriteFile(kept.GetTrustPath(), combinedTrust, 0o644), authenticator.Reload(), oldPeer.Reload()))
		principals := map[Issuer][]*Principal{}
		for _, issuer := range []Issuer{old, kept} {
			token, err := issuer.IssueToken("alice", Rights{Admin: true}, time.Hour)
			requireNoError(t, errors.Join(err, issuer.IssueClient("alice", Rights{Admin: true}, time.Hour)))
			config, err := LoadClientTLS(kept.GetTrustPath(), issuer.GetClientPath("alice"))
			requireNoError(t, err)
			byCertificate, certificateErr := authenticateHandshake(authenticator, config)
			byToken, tokenErr := authenticator.Authenticate(nil, token)
			requireNoError(t, errors.Join(certificateErr, tokenErr))
			principals[issuer] = []*Principal{byCertificate, byToken}
		}
		dialerTLS := authenticator.GetDialerTLS()
		dialerTLS.ServerName = "localhost"
		dialOldPeer := func() (tls.ConnectionState, error) {
			clientSide, serverSide := net.Pipe()
			defer func() { _ = clientSide.Close() }()
			go func() { _, _ = io.Copy(io.Discard, tls.Server(serverSide, oldPeer.GetListenerTLS())) }()
			requireNoError(t, clientSide.SetDeadline(time.Now().Add(time.Second))) // a pipe has no buffer for an alert
			connection := tls.Client(clientSide, dialerTLS)
			err := connection.Handshake()
			return connection.ConnectionState(), err
		}
		link, err := dialOldPeer()
		requireNoError(t, err)
		var isLinkClosed atomic.Bool
		authenticator.WatchRevocation(&link, t.Context().Done(), func() { isLinkClosed.Store(true) })

		requireNoError(t, errors.Join(os.WriteFile(kept.GetTrustPath(), keptTrust, 0o644), authenticator.Reload()))
		for issuer, authenticated := range principals {
			for index, principal := range authenticated {
				if err := authenticator.CheckValidity(principal); (err == nil) != (issuer == kept) {
					t.Errorf("credential %d has the error %v; its authority is kept: %t", index, err, issuer == kept)
				}
			}
		}
		time.Sleep(2 * RecheckInterval)
		if _, err := dialOldPeer(); err == nil || !isLinkClosed.Load() {
			t.Errorf("a dial of a server of the removed authority has the error %v; its link is closed: %t", err, isLinkClosed.Load())
		}
	})
}
