package auth

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

// oidcNamePrefix keeps the provider's users from sharing idempotency keys and revocations with other credentials.
const oidcNamePrefix = "oidc:"

// ErrProviderUnavailable reports a token that cannot be verified yet. Unlike a refusal, it is worth a retry.
var ErrProviderUnavailable = errors.New("the server has not loaded the identity provider's keys")

var oidcSigningMethods = []string{"RS256", "RS384", "RS512", "PS256", "PS384", "PS512", "ES256", "ES384", "ES512", "EdDSA"}

// OIDCConfig names an OpenID Connect provider whose tokens a server accepts.
type OIDCConfig struct {
	Issuer, Audience string
	// NameClaim and GroupsClaim name members of a token. OUTER.INNER is a nested member.
	NameClaim, GroupsClaim string
}

type identityProvider struct {
	OIDCConfig
	*providerKeys
}

// EnableOIDC makes the Authenticator accept a provider's tokens, once RunOIDC has loaded its keys. Call it before
// any other method.
func (a *Authenticator) EnableOIDC(config OIDCConfig) error {
	switch {
	case a == nil:
		return errors.New("--oidc-issuer needs --tls-ca and --tls-cert: without TLS, every client has all rights")
	case config.Audience == "" || config.NameClaim == "" || config.GroupsClaim == "":
		return errors.New("--oidc-issuer needs a non-empty --oidc-audience, --oidc-name-claim and --oidc-groups-claim")
	}
	if err := checkProviderURL(config.Issuer); err != nil {
		return fmt.Errorf("--oidc-issuer: %w", err)
	}
	a.provider = &identityProvider{config, newProviderKeys(config.Issuer)}
	return nil
}

// RunOIDC loads and refreshes the provider's keys until ctx ends. It does nothing without EnableOIDC.
func (a *Authenticator) RunOIDC(ctx context.Context, logger *slog.Logger) {
	if a.provider != nil {
		a.provider.runRefreshes(ctx, logger)
	}
}

// isNamedIssuer reports whether token claims to come from the provider, which may be nil.
func (p *identityProvider) isNamedIssuer(token string) bool {
	return p != nil && parseUnverifiedClaims(token).Issuer == p.Issuer
}

// verifiedToken is a token with a valid signature, issuer, audience and lifetime.
type verifiedToken struct {
	claims jwt.MapClaims
	expiry time.Time
	key    signingKey
}

// errNoMatchingKey reports a token that a refresh of the keys could make valid.
var errNoMatchingKey = errors.New("the identity provider has no signing key for the token")

// verifyToken refreshes the keys if none of them has signed token, because a provider may use a new key at once, with
// a new ID, a reused one or none. If that fails, only a token that names a known key is refused.
func (p *identityProvider) verifyToken(token string) (*verifiedToken, error) {
	parsed, _, err := jwt.NewParser().ParseUnverified(token, jwt.MapClaims{})
	if err != nil {
		return nil, err
	}
	keyID, _ := parsed.Header["kid"].(string)
	algorithm := parsed.Method.Alg()
	if !slices.Contains(oidcSigningMethods, algorithm) {
		return nil, fmt.Errorf("the token has the alg %q, expected one of %q", algorithm, oidcSigningMethods)
	}
	verified, err := p.verifyWithCurrentKeys(token, keyID, algorithm)
	switch {
	case !errors.Is(err, errNoMatchingKey):
		return verified, err
	case p.awaitRefresh():
		return p.verifyWithCurrentKeys(token, keyID, algorithm)
	case keyID != "" && slices.ContainsFunc(p.listKeys(), func(key signingKey) bool { return key.id == keyID }):
		return nil, err
	}
	return nil, ErrProviderUnavailable
}

func (p *identityProvider) verifyWithCurrentKeys(token, keyID, algorithm string) (*verifiedToken, error) {
	cause := fmt.Errorf("its kid is %.100q", keyID)
	for _, key := range p.listKeys() {
		if keyID != "" && key.id != keyID {
			continue
		}
		if key.algorithm != "" && key.algorithm != algorithm {
			cause = fmt.Errorf("its alg is %s, and the key %q has %q", algorithm, key.id, key.algorithm)
			continue
		}
		claims := jwt.MapClaims{}
		expiry, err := verifyClaims(token, claims, func(*jwt.Token) (any, error) { return key.public, nil },
			jwt.WithAudience(p.Audience), jwt.WithIssuer(p.Issuer), jwt.WithJSONNumber())
		if !errors.Is(err, jwt.ErrTokenSignatureInvalid) {
			return &verifiedToken{claims, expiry, key}, err
		}
		cause = err
	}
	return nil, fmt.Errorf("%w: %w", errNoMatchingKey, cause)
}

// hasWithdrawnKey reports whether principal has a token of the provider, which may be nil, whose key is no longer in its set.
func (p *identityProvider) hasWithdrawnKey(principal *Principal) bool {
	return p != nil && principal.keyMaterial != "" &&
		!slices.ContainsFunc(p.listKeys(), func(key signingKey) bool { return key.material == principal.keyMaterial })
}

// parseToken verifies a token, and returns its principal with groups and without rights.
func (p *identityProvider) parseToken(token string) (*Principal, error) {
	verified, err := p.verifyToken(token)
	if err != nil {
		return nil, err
	}
	claims := verified.claims
	name, _ := findClaim(claims, p.NameClaim).(string)
	if name == "" {
		return nil, fmt.Errorf("the token has no text in the claim %q", p.NameClaim)
	}
	if isVerified, isStated := claims["email_verified"]; p.NameClaim == "email" && isStated && fmt.Sprint(isVerified) != "true" {
		return nil, fmt.Errorf("the provider has not verified the address %q", name)
	}
	principal := &Principal{
		Name: oidcNamePrefix + escapeName(name), Expiry: verified.expiry, Groups: listTexts(findClaim(claims, p.GroupsClaim)),
		keyMaterial: verified.key.material, claims: claims,
	}
	if len(principal.Groups) == 0 {
		return nil, fmt.Errorf("the token of %q has no groups in the claim %q", principal.Name, p.GroupsClaim)
	}
	return principal, CheckName(principal.Name)
}

// findClaim returns the member at path, whose dots separate nested members or belong to their names, as in
// "https://example.com/claims.groups". If several match, a member with the whole name precedes, then shorter outer names.
func findClaim(claims map[string]any, path string) any {
	if value, found := claims[path]; found {
		return value
	}
	for index := range len(path) {
		if nested, isObject := claims[path[:index]].(map[string]any); isObject && path[index] == '.' {
			if value := findClaim(nested, path[index+1:]); value != nil {
				return value
			}
		}
	}
	return nil
}

// listTexts returns the strings of a JSON array, or a single string.
func listTexts(value any) (texts []string) {
	elements, isArray := value.([]any)
	if !isArray {
		elements = []any{value}
	}
	for _, element := range elements {
		if text, isText := element.(string); isText {
			texts = append(texts, text)
		}
	}
	return texts
}

// escapeName percent-encodes the characters that a name may not have, so that different users get different names.
func escapeName(name string) string {
	return strings.NewReplacer("$", "%24", "&", "%26").Replace(url.PathEscape(name))
}
