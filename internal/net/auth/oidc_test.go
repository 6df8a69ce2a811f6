package auth

import (
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/dalmoor-freight/qgraph/internal/testing/bubble"
)

const (
	mockIssuer   = "https://provider.invalid"
	discoveryURL = mockIssuer + "/.well-known/openid-configuration"
	mockKeysURL  = mockIssuer + "/keys"
)

// mockKey is an Ed25519 key that is derived from seed.
type mockKey struct {
	id   string
	seed byte
}

func (k mockKey) derivePrivateKey() ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(append(make([]byte, ed25519.SeedSize-1), k.seed))
}

// formatJWK takes further members, each with a trailing comma.
func (k mockKey) formatJWK(members string) string {
	public := base64.RawURLEncoding.EncodeToString(k.derivePrivateKey()[ed25519.SeedSize:])
	return fmt.Sprintf(`{%s "kty": "OKP", "crv": "Ed25519", "kid": %q, "x": %q}`, members, k.id, public)
}

func formatKeySet(keys ...string) string { return `{"keys": [` + strings.Join(keys, ",") + `]}` }

var oldKey, newKey = mockKey{"old", 1}, mockKey{"new", 2}

// mockDocument is the response for one URL: a redirect if location is set.
type mockDocument struct {
	body, location string
	delay          time.Duration
}

// mockProvider is an http.RoundTripper, so that it works with a fake clock and opens no connection.
type mockProvider struct {
	*identityProvider
	t            *testing.T
	documents    sync.Map // by URL
	requestCount atomic.Int32
}

func runWithProvider(t *testing.T, keys mockDocument, test func(*testing.T, *mockProvider)) {
	bubble.Run(t, func(t *testing.T) {
		config := OIDCConfig{Issuer: mockIssuer, Audience: "fleet", NameClaim: "sub", GroupsClaim: "groups"}
		m := &mockProvider{identityProvider: &identityProvider{config, newProviderKeys(mockIssuer)}, t: t}
		m.client.Transport = m
		m.publishKeys(mockKeysURL, keys)
		go m.runRefreshes(t.Context(), slog.New(slog.DiscardHandler))
		time.Sleep(time.Minute)
		test(t, m)
	})
}

func (m *mockProvider) RoundTrip(request *http.Request) (*http.Response, error) {
	m.requestCount.Add(1)
	stored, found := m.documents.Load(request.URL.String())
	document, _ := stored.(mockDocument)
	response := &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(document.body))}
	if !found {
		response.StatusCode = http.StatusNotFound
	} else if document.location != "" {
		response.StatusCode, response.Header = http.StatusFound, http.Header{"Location": {document.location}}
	}
	waitForEvent(request.Context(), document.delay, nil)
	return response, request.Context().Err()
}

// publishKeys replaces all documents.
func (m *mockProvider) publishKeys(keysURL string, keys mockDocument) {
	m.documents.Clear()
	m.documents.Store(discoveryURL, mockDocument{body: fmt.Sprintf(`{"issuer": %q, "jwks_uri": %q}`, mockIssuer, keysURL)})
	m.documents.Store(keysURL, keys)
}

func listKeys(keys ...string) mockDocument { return mockDocument{body: formatKeySet(keys...)} }

func (m *mockProvider) signIn(key mockKey) (*Principal, error) {
	claims := jwt.MapClaims{"iss": mockIssuer, "aud": "fleet", "sub": "alice", "groups": "staff", "exp": 1 << 40}
	token := jwt.NewWithClaims(jwt.SigningMethodEdDSA, claims)
	if key.id != "" {
		token.Header["kid"] = key.id
	}
	signed, err := token.SignedString(key.derivePrivateKey())
	requireNoError(m.t, err)
	return m.parseToken(signed)
}

// expectResult takes nil, ErrProviderUnavailable, or errNoMatchingKey for a refusal.
func (m *mockProvider) expectResult(key mockKey, expected error) {
	m.t.Helper()
	if _, err := m.signIn(key); !errors.Is(err, expected) {
		m.t.Errorf("a token of the key %v gave %v, expected %v", key, err, expected)
	}
}

func TestFaultyProviderCausesNoRefusal(t *testing.T) {
	for name, faulty := range map[string]mockDocument{
		"no member": {body: `{"error": "maintenance"}`}, "no key": listKeys(), "hang": {delay: time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			runWithProvider(t, faulty, func(_ *testing.T, m *mockProvider) {
				m.expectResult(oldKey, ErrProviderUnavailable)
				m.publishKeys(mockKeysURL, listKeys(oldKey.formatJWK("")))
				time.Sleep(providerRequestTimeout + refreshRetryInterval)

				m.publishKeys(mockKeysURL, faulty)
				m.expectResult(newKey, ErrProviderUnavailable)
				time.Sleep(keyRefreshInterval + time.Minute)
				m.expectResult(oldKey, nil)

				m.publishKeys(mockKeysURL, listKeys(oldKey.formatJWK("")))
				time.Sleep(providerRequestTimeout)
				m.expectResult(newKey, errNoMatchingKey)
			})
		})
	}
}

func TestUnusableKeyDoesNotAffectTheOthers(t *testing.T) {
	for _, unusable := range []string{
		`{"kty": "AKP", "alg": "ML-DSA-44", "pub": "AQAB"}`, `{"kty": "RSA", "n": "!", "e": "AQAB"}`, `{"kty": 7}`, `null`,
		`{"kty": "oct", "k": "AQAB"}`, mockKey{"other", 3}.formatJWK(`"use": "tls",`),
	} {
		runWithProvider(t, listKeys(unusable, oldKey.formatJWK(`"x5c": ["malformed"],`)), func(_ *testing.T, m *mockProvider) {
			m.expectResult(oldKey, nil)
			m.publishKeys(mockKeysURL, listKeys(newKey.formatJWK(""), unusable))
			m.expectResult(newKey, nil)
			m.expectResult(oldKey, errNoMatchingKey)
		})
	}
}

func TestKeyVerifiesOnlyWhatItIsPublishedFor(t *testing.T) {
	for members, expected := range map[string]error{
		`"use": "sig", "key_ops": ["verify"], "alg": "EdDSA",`: nil,

		`"use": "enc",`: errNoMatchingKey, `"key_ops": ["encrypt"],`: errNoMatchingKey, `"alg": "ES256",`: errNoMatchingKey,
	} {
		runWithProvider(t, listKeys(oldKey.formatJWK(members)), func(_ *testing.T, m *mockProvider) { m.expectResult(oldKey, expected) })
	}
}

func TestRotationTakesEffectWithTheFirstToken(t *testing.T) {
	for name, test := range map[string]struct {
		oldID, newID, keysURL string
		delay                 time.Duration
	}{
		"no kid":       {"", "", mockKeysURL, 0},
		"reused kid":   {"1", "1", mockKeysURL, 0},
		"new jwks_uri": {"1", "2", mockIssuer + "/v2/keys", 0},
		"slow key set": {"1", "2", mockKeysURL, refreshWaitTimeout + time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			before, after := mockKey{test.oldID, 1}, mockKey{test.newID, 2}
			runWithProvider(t, listKeys(before.formatJWK("")), func(t *testing.T, m *mockProvider) {
				m.publishKeys(test.keysURL, mockDocument{body: formatKeySet(after.formatJWK("")), delay: test.delay})
				if test.delay > 0 {
					m.expectResult(after, ErrProviderUnavailable)
					time.Sleep(test.delay)
				}
				m.expectResult(after, nil)
				if _, err := m.signIn(before); err == nil {
					t.Error("the withdrawn key was accepted")
				}
			})
		})
	}
}

func TestWithdrawnKeyEndsTheValidityOfItsPrincipals(t *testing.T) {
	for name, withdraw := range map[string]func(*mockProvider){
		"no usable key remains": func(m *mockProvider) { m.publishKeys(mockKeysURL, listKeys(`{"kty": "AKP"}`)) },
		"the discovery fails": func(m *mockProvider) {
			m.publishKeys(mockKeysURL, listKeys(newKey.formatJWK("")))
			m.documents.Delete(discoveryURL)
		},
	} {
		runWithProvider(t, listKeys(oldKey.formatJWK("")), func(t *testing.T, m *mockProvider) {
			authenticator := &Authenticator{provider: m.identityProvider}
			authenticator.state.Store(&credentials{trust: new(trust)})
			principal, err := m.signIn(oldKey)
			requireNoError(t, err)
			time.Sleep(keyRefreshInterval)
			requireNoError(t, authenticator.CheckValidity(principal))
			withdraw(m)
			time.Sleep(keyRefreshInterval)
			if err := authenticator.CheckValidity(principal); err == nil || !strings.Contains(err.Error(), "withdrawn") {
				t.Errorf("%s: got %v, expected a withdrawn key", name, err)
			}
		})
	}
}

func TestRedirectNeedsASecureURL(t *testing.T) {
	for location, expected := range map[string]error{"https://keys.invalid/": nil, "http://keys.invalid/": ErrProviderUnavailable} {
		runWithProvider(t, mockDocument{location: location}, func(_ *testing.T, m *mockProvider) {
			m.documents.Store(location, listKeys(oldKey.formatJWK("")))
			m.expectResult(oldKey, expected)
		})
	}
}

func TestTokensShareRefreshes(t *testing.T) {
	runWithProvider(t, listKeys(oldKey.formatJWK("")), func(t *testing.T, m *mockProvider) {
		m.requestCount.Store(0)
		var group sync.WaitGroup
		for range 200 {
			group.Go(func() { m.expectResult(newKey, errNoMatchingKey) })
			time.Sleep(minRefreshInterval / 100)
		}
		group.Wait()
		if count := m.requestCount.Load(); count > 2*4 {
			t.Errorf("200 tokens in 2 intervals caused %d requests, expected at most 4 refreshes", count)
		}
	})
}

func TestClaimPathMayHaveDotsInAnyName(t *testing.T) {
	type object = map[string]any
	claims := object{
		"https://example.com/groups": "a", "https://example.com/claims": object{"groups": "b"},
		"resource_access": object{"fleet": object{"roles": "c"}, "fleet.example.com": object{"roles": "d"}},
	}
	for path, expected := range map[string]any{
		"https://example.com/groups": "a", "https://example.com/claims.groups": "b", "resource_access.fleet.roles": "c",
		"resource_access.fleet.example.com.roles": "d", "resource_access.roles": nil, "https://example.com/claims/groups": nil,
	} {
		if actual := findClaim(claims, path); actual != expected {
			t.Errorf("findClaim(%q) = %v, expected %v", path, actual, expected)
		}
	}
}
