package auth

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/MicahParks/jwkset"
	"github.com/MicahParks/keyfunc/v3"
	"github.com/golang-jwt/jwt/v5"
	"golang.org/x/time/rate"
)

const (
	// oidcNamePrefix keeps the provider's users from sharing idempotency keys and revocations with other credentials.
	oidcNamePrefix = "oidc:"

	// keyRefreshInterval bounds how long a key stays valid after the provider has withdrawn it.
	keyRefreshInterval = 5 * time.Minute
	// A token with an unknown key ID causes a refresh too, at most at this rate.
	unknownKeyRefreshInterval = time.Second
	unknownKeyRefreshTimeout  = 3 * time.Second

	providerRequestTimeout = 10 * time.Second
	discoveryRetryDelay    = 2 * time.Second
	maxDiscoveryBytes      = 1 << 20
)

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
	keys atomic.Pointer[keyfunc.Keyfunc] // nil until discovery has succeeded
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
	a.provider = &identityProvider{OIDCConfig: config}
	return nil
}

// checkProviderURL refuses a URL whose response others on the network could replace.
func checkProviderURL(text string) error {
	if parsed, err := url.Parse(text); err == nil && parsed.Host != "" {
		address, _ := netip.ParseAddr(parsed.Hostname()) // a name gives the zero address
		if parsed.Scheme == "https" || parsed.Scheme == "http" && (address.IsLoopback() || parsed.Hostname() == "localhost") {
			return nil
		}
	}
	return fmt.Errorf("%q is not an https URL, or an http URL on loopback", text)
}

// RunOIDC returns once it has loaded the provider's keys, which are then refreshed until ctx ends. It does nothing
// without EnableOIDC.
func (a *Authenticator) RunOIDC(ctx context.Context, logger *slog.Logger) {
	for previous := error(nil); a.provider != nil; {
		err := a.provider.loadKeys(ctx, logger)
		if err == nil {
			logger.Info("loaded the identity provider's keys", "issuer", a.provider.Issuer)
			return
		}
		if ctx.Err() == nil && fmt.Sprint(err) != fmt.Sprint(previous) {
			logger.Error("cannot load the identity provider's keys; retrying", "issuer", a.provider.Issuer, "error", err)
		}
		previous = err
		select {
		case <-ctx.Done():
			return
		case <-time.After(discoveryRetryDelay):
		}
	}
}

func (p *identityProvider) loadKeys(ctx context.Context, logger *slog.Logger) error {
	keysURL, err := p.discoverKeysURL(ctx)
	if err != nil {
		return err
	}
	refreshCtx, stopRefreshing := context.WithCancel(ctx)
	defer func() {
		if err != nil {
			stopRefreshing()
		}
	}()
	remote, err := jwkset.NewStorageFromHTTP(keysURL, jwkset.HTTPClientStorageOptions{
		Ctx: refreshCtx, HTTPTimeout: providerRequestTimeout, RefreshInterval: keyRefreshInterval, Storage: nonEmptyKeyStorage{jwkset.NewMemoryStorage()},
		RefreshErrorHandler: func(ctx context.Context, err error) {
			if hasRefreshFailed, isForToken := ctx.Value(refreshFailureKey{}).(*bool); isForToken {
				*hasRefreshFailed = true
			}
			logger.Warn("cannot refresh the identity provider's keys; the previous ones stay in use", "error", err)
		},
	})
	if err != nil {
		return err
	}
	client, err := jwkset.NewHTTPClient(jwkset.HTTPClientOptions{
		HTTPURLs:          map[string]jwkset.Storage{keysURL: remote},
		RefreshUnknownKID: rate.NewLimiter(rate.Every(unknownKeyRefreshInterval), 1), RateLimitWaitMax: unknownKeyRefreshTimeout,
	})
	if err != nil {
		return err
	}
	keys, err := keyfunc.New(keyfunc.Options{Storage: client})
	if err == nil {
		p.keys.Store(&keys)
	}
	return err
}

// refreshFailureKey is the context key of a *bool that is set if the refresh for a token's unknown key ID fails.
// jwkset reports only that the key is not found.
type refreshFailureKey struct{}

// nonEmptyKeyStorage makes a refresh fail if the response has no usable key, as an error document with status 200 does.
type nonEmptyKeyStorage struct{ jwkset.Storage }

func (s nonEmptyKeyStorage) KeyReplaceAll(ctx context.Context, keys []jwkset.JWK) error {
	if len(keys) == 0 {
		return errors.New("the provider's response has no supported key")
	}
	return s.Storage.KeyReplaceAll(ctx, keys)
}

func (p *identityProvider) discoverKeysURL(ctx context.Context) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, providerRequestTimeout)
	defer cancel()
	documentURL := strings.TrimSuffix(p.Issuer, "/") + "/.well-known/openid-configuration"
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, documentURL, nil)
	if err != nil {
		return "", err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	var document struct {
		Issuer  string `json:"issuer"`
		KeysURL string `json:"jwks_uri"`
	}
	err = json.NewDecoder(io.LimitReader(response.Body, maxDiscoveryBytes)).Decode(&document)
	switch {
	case response.StatusCode != http.StatusOK:
		return "", fmt.Errorf("%s has status %s", documentURL, response.Status)
	case err != nil:
		return "", fmt.Errorf("%s: %w", documentURL, err)
	case document.Issuer != p.Issuer:
		return "", fmt.Errorf("the provider's issuer is %q, but --oidc-issuer is %q", document.Issuer, p.Issuer)
	}
	return document.KeysURL, checkProviderURL(document.KeysURL)
}

// isNamedIssuer reports whether token claims to come from the provider, which may be nil.
func (p *identityProvider) isNamedIssuer(token string) bool {
	return p != nil && parseUnverifiedClaims(token).Issuer == p.Issuer
}

// parseToken verifies a token, and returns its principal with groups and without rights.
func (p *identityProvider) parseToken(token string) (*Principal, error) {
	keys := p.keys.Load()
	if keys == nil {
		return nil, ErrProviderUnavailable
	}
	claims, hasRefreshFailed := jwt.MapClaims{}, false
	findKey := (*keys).KeyfuncCtx(context.WithValue(context.Background(), refreshFailureKey{}, &hasRefreshFailed))
	expiry, err := verifyClaims(token, claims, findKey, jwt.WithValidMethods(oidcSigningMethods), jwt.WithAudience(p.Audience), jwt.WithIssuer(p.Issuer))
	if hasRefreshFailed || errors.Is(err, keyfunc.ErrKeyfunc) && !errors.Is(err, jwkset.ErrKeyNotFound) {
		return nil, ErrProviderUnavailable // or other tokens have used up the refreshes
	} else if err != nil {
		return nil, err
	}
	name, _ := findClaim(claims, p.NameClaim).(string)
	if name == "" {
		return nil, fmt.Errorf("the token has no text in the claim %q", p.NameClaim)
	}
	if isVerified, isStated := claims["email_verified"]; p.NameClaim == "email" && isStated && fmt.Sprint(isVerified) != "true" {
		return nil, fmt.Errorf("the provider has not verified the address %q", name)
	}
	principal := &Principal{Name: oidcNamePrefix + escapeName(name), Expiry: expiry, Groups: listTexts(findClaim(claims, p.GroupsClaim))}
	if len(principal.Groups) == 0 {
		return nil, fmt.Errorf("the token of %q has no groups in the claim %q", principal.Name, p.GroupsClaim)
	}
	return principal, CheckName(principal.Name)
}

// findClaim prefers a member whose own name has dots, such as "https://example.com/groups", to a nested one.
func findClaim(claims map[string]any, path string) any {
	if value, found := claims[path]; found {
		return value
	}
	outer, inner, _ := strings.Cut(path, ".")
	if nested, isObject := claims[outer].(map[string]any); isObject {
		return findClaim(nested, inner)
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
