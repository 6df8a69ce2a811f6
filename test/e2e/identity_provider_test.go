package e2e

import (
	"crypto/rand"
	"crypto/rsa"
	"encoding/base64"
	"encoding/json"
	"maps"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

const providerAudience = "qgraph-production"

type providerKey struct {
	id string
	*rsa.PrivateKey
}

// mockProvider is an OpenID Connect provider that publishes one key.
type mockProvider struct {
	*httptest.Server
	key    atomic.Pointer[providerKey]
	isDown atomic.Bool
}

func newProviderKey(t *testing.T) *providerKey {
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	requireNoError(t, err)
	return &providerKey{rand.Text(), key}
}

func startMockProvider(t *testing.T) *mockProvider {
	provider := new(mockProvider)
	provider.key.Store(newProviderKey(t))
	provider.Server = httptest.NewServer(provider)
	t.Cleanup(provider.Close)
	return provider
}

func (p *mockProvider) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	switch encoder := json.NewEncoder(writer); {
	case p.isDown.Load():
		writer.WriteHeader(http.StatusBadGateway)
	case request.URL.Path == "/.well-known/openid-configuration":
		_ = encoder.Encode(map[string]string{"issuer": p.URL, "jwks_uri": p.URL + "/keys"})
	case request.URL.Path == "/keys":
		key := p.key.Load()
		_ = encoder.Encode(map[string][]map[string]string{"keys": {{
			"kty": "RSA", "use": "sig", "alg": "RS256", "kid": key.id, "e": "AQAB", "n": base64.RawURLEncoding.EncodeToString(key.N.Bytes()),
		}}})
	default:
		http.NotFound(writer, request)
	}
}

// signToken returns a token of a member of the group "dispatch". overrides replace its claims.
func (p *mockProvider) signToken(t *testing.T, key *providerKey, overrides jwt.MapClaims) string {
	claims := jwt.MapClaims{
		"iss": p.URL, "aud": []string{"other", providerAudience}, "sub": "auth0|zoë/1", "exp": time.Now().Add(time.Hour).Unix(),
		"jti": rand.Text(), "realm": map[string]any{"groups": []string{"staff", "dispatch"}},
	}
	maps.Copy(claims, overrides)
	token := jwt.NewWithClaims(jwt.SigningMethodRS256, claims)
	token.Header["kid"] = key.id
	signed, err := token.SignedString(key.PrivateKey)
	requireNoError(t, err)
	return signed
}

func (p *mockProvider) issueToken(t *testing.T, overrides jwt.MapClaims) string {
	return p.signToken(t, p.key.Load(), overrides)
}
