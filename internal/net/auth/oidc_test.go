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
	"sync/atomic"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/dalmoor-freight/qgraph/internal/testing/bubble"
)

const mockIssuer = "https://provider.invalid"

// mockProvider is an http.RoundTripper, so that it works with a fake clock. It has one key, with the ID "known".
type mockProvider struct {
	key          ed25519.PrivateKey
	keysResponse atomic.Pointer[string] // nil hangs
}

func (m *mockProvider) RoundTrip(request *http.Request) (*http.Response, error) {
	body := new(fmt.Sprintf(`{"issuer": %q, "jwks_uri": "%s/keys"}`, mockIssuer, mockIssuer))
	if request.URL.Path == "/keys" {
		body = m.keysResponse.Load()
	}
	if body == nil {
		<-request.Context().Done()
		return nil, request.Context().Err()
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(*body))}, nil
}

func (m *mockProvider) publishKey() {
	publicKey := base64.RawURLEncoding.EncodeToString(m.key[ed25519.SeedSize:])
	m.keysResponse.Store(new(fmt.Sprintf(`{"keys": [{"kty": "OKP", "crv": "Ed25519", "kid": "known", "x": %q}]}`, publicKey)))
}

func TestFaultyProviderCausesNoRefusal(t *testing.T) {
	mock := &mockProvider{key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	http.DefaultClient.Transport = mock
	defer func() { http.DefaultClient.Transport = nil }()
	for name, response := range map[string]*string{"no member": new(`{"error": "maintenance"}`), "no key": new(`{"keys": []}`), "hang": nil} {
		bubble.Run(t, func(t *testing.T) {
			p := &identityProvider{OIDCConfig: OIDCConfig{Issuer: mockIssuer, Audience: "fleet", NameClaim: "sub", GroupsClaim: "groups"}}
			checkToken := func(keyID string) error {
				token := jwt.NewWithClaims(jwt.SigningMethodEdDSA, jwt.MapClaims{"iss": mockIssuer, "aud": "fleet", "sub": "alice", "groups": "staff", "exp": 1 << 40})
				token.Header["kid"] = keyID
				signed, err := token.SignedString(mock.key)
				requireNoError(t, err)
				_, err = p.parseToken(signed)
				return err
			}
			mock.keysResponse.Store(response)
			if p.loadKeys(t.Context(), slog.New(slog.DiscardHandler)) == nil {
				t.Errorf("%s: loadKeys succeeded", name)
			}
			mock.publishKey()
			requireNoError(t, p.loadKeys(t.Context(), slog.New(slog.DiscardHandler)))

			mock.keysResponse.Store(response)
			if err := checkToken("unknown"); !errors.Is(err, ErrProviderUnavailable) {
				t.Errorf("%s: an unknown key ID gave %v, expected %v", name, err, ErrProviderUnavailable)
			}
			time.Sleep(keyRefreshInterval + time.Minute)
			if err := checkToken("known"); err != nil {
				t.Errorf("%s: a valid token gave %v", name, err)
			}

			mock.publishKey()
			if err := checkToken("unknown"); err == nil || errors.Is(err, ErrProviderUnavailable) {
				t.Errorf("%s: after the recovery, an unknown key ID gave %v, expected a refusal", name, err)
			}
		})
	}
}
