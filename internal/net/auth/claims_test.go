package auth

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"testing"

	"github.com/golang-jwt/jwt/v5"
)

func TestNullPrefixIsRefused(t *testing.T) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	requireNoError(t, err)
	for _, claim := range []string{"read", "write"} {
		for _, prefix := range []any{nil, ""} {
			claims := jwt.MapClaims{"sub": "alice", "aud": tokenAudience, "exp": 1 << 40, claim: []any{"truck/", prefix}}
			token, err := jwt.NewWithClaims(jwt.SigningMethodES256, claims).SignedString(key)
			requireNoError(t, err)
			principal, err := parseToken(token, []tokenKey{{publicKey: key.Public()}})
			if canRead := err == nil && principal.CanRead("invoice/1"); canRead != (prefix != nil) {
				t.Errorf("with %q: [%#v], the right to read every key is %v (%v)", claim, prefix, canRead, err)
			}
		}
	}
}
