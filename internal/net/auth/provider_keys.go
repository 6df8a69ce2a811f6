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
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/MicahParks/jwkset"
)

const (
	// keyRefreshInterval bounds how long a key stays valid after the provider has withdrawn it.
	keyRefreshInterval = 5 * time.Minute
	// refreshRetryInterval replaces it after a failed refresh.
	refreshRetryInterval = 5 * time.Second
	// minRefreshInterval limits the rate of the refreshes that tokens cause.
	minRefreshInterval = time.Second
	// refreshWaitTimeout bounds a token's wait for a refresh, which continues without it.
	refreshWaitTimeout = 3 * time.Second

	providerRequestTimeout = 10 * time.Second
	maxRedirectCount       = 10
	maxDocumentBytes       = 1 << 20
)

// signingKey is a public key that the provider has published for signatures. id and algorithm may be empty.
type signingKey struct {
	id, algorithm string
	public        any
	// material identifies public, also in later key sets.
	material string
}

// providerKeys keeps a copy of a provider's key set. It is safe for concurrent use.
type providerKeys struct {
	issuer string
	client *http.Client
	keys   atomic.Pointer[[]signingKey] // nil until a refresh has succeeded
	// nextRefresh has not started yet, so its result is newer than any token that has arrived.
	nextRefresh atomic.Pointer[keyRefresh]
	wakeUp      chan struct{}
	keysURL     string // of the last successful discovery; only runRefreshes uses it
}

type keyRefresh struct {
	done chan struct{}
	err  error // set before done is closed
}

func newProviderKeys(issuer string) *providerKeys {
	p := &providerKeys{issuer: issuer, wakeUp: make(chan struct{}, 1)}
	p.nextRefresh.Store(&keyRefresh{done: make(chan struct{})})
	p.client = &http.Client{Timeout: providerRequestTimeout, CheckRedirect: func(next *http.Request, earlier []*http.Request) error {
		if len(earlier) > maxRedirectCount {
			return fmt.Errorf("more than %d redirects", maxRedirectCount)
		}
		return checkProviderURL(next.URL.String())
	}}
	return p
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

// listKeys returns no key until a refresh has succeeded.
func (p *providerKeys) listKeys() []signingKey {
	if keys := p.keys.Load(); keys != nil {
		return *keys
	}
	return nil
}

// awaitRefresh reports whether a refresh that starts after this call has succeeded in time.
func (p *providerKeys) awaitRefresh() bool {
	refresh := p.nextRefresh.Load()
	select {
	case p.wakeUp <- struct{}{}:
	default:
	}
	select {
	case <-refresh.done:
		return refresh.err == nil
	case <-time.After(refreshWaitTimeout):
		return false
	}
}

// runRefreshes keeps the keys current until ctx ends. It logs each change of the result.
func (p *providerKeys) runRefreshes(ctx context.Context, logger *slog.Logger) {
	logger = logger.With("issuer", p.issuer)
	for previousResult := ""; ; {
		refresh := p.nextRefresh.Swap(&keyRefresh{done: make(chan struct{})})
		var warning error
		warning, refresh.err = p.refreshKeys(ctx)
		close(refresh.done)
		result, interval := fmt.Sprint(warning, refresh.err), keyRefreshInterval
		switch {
		case result == previousResult || ctx.Err() != nil:
		case refresh.err != nil:
			logger.Error("cannot load the identity provider's keys; any previous ones stay in use", "error", refresh.err)
		case warning != nil:
			logger.Warn("loaded the identity provider's keys, with errors", "key_count", len(p.listKeys()), "error", warning)
		default:
			logger.Info("loaded the identity provider's keys", "key_count", len(p.listKeys()))
		}
		if refresh.err != nil {
			interval = refreshRetryInterval
		}
		previousResult = result
		if !waitForEvent(ctx, minRefreshInterval, nil) || !waitForEvent(ctx, interval-minRefreshInterval, p.wakeUp) {
			return
		}
	}
}

// waitForEvent returns true after timeout or event, and false once ctx ends.
func waitForEvent(ctx context.Context, timeout time.Duration, event <-chan struct{}) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(timeout):
	case <-event:
	}
	return true
}

// refreshKeys repeats the discovery, because the key set may have moved. If only that fails, it uses the previous URL.
func (p *providerKeys) refreshKeys(ctx context.Context) (warning, err error) {
	keysURL, warning := p.discoverKeysURL(ctx)
	if warning == nil {
		p.keysURL = keysURL
	} else if p.keysURL == "" {
		return nil, warning
	}
	var set struct{ Keys []json.RawMessage }
	if err := p.fetchDocument(ctx, p.keysURL, &set); err != nil {
		return nil, errors.Join(warning, err)
	} else if len(set.Keys) == 0 { // such as an error document with status 200
		return nil, errors.Join(warning, fmt.Errorf("%s lists no key", p.keysURL))
	}
	var keys []signingKey
	for index, encoded := range set.Keys { // an unusable key does not affect the others (RFC 7517, section 5)
		if key, err := parseSigningKey(encoded); err != nil {
			warning = errors.Join(warning, fmt.Errorf("ignored the key at index %d: %w", index, err))
		} else if key != nil {
			keys = append(keys, *key)
		}
	}
	p.keys.Store(&keys)
	return warning, nil
}

// parseSigningKey returns nil for a key with another purpose. It ignores certificates, since TLS authenticates the set.
func parseSigningKey(encoded []byte) (*signingKey, error) {
	var members jwkset.JWKMarshal
	if err := json.Unmarshal(encoded, &members); err != nil {
		return nil, err
	}
	if members.USE != "" && members.USE != jwkset.UseSig || members.KEYOPS != nil && !slices.Contains(members.KEYOPS, jwkset.KeyOpsVerify) {
		return nil, nil
	}
	material := jwkset.JWKMarshal{KTY: members.KTY, CRV: members.CRV, X: members.X, Y: members.Y, N: members.N, E: members.E}
	key, err := jwkset.NewJWKFromMarshal(material, jwkset.JWKMarshalOptions{}, jwkset.JWKValidateOptions{})
	if err != nil {
		return nil, err
	}
	return &signingKey{id: members.KID, algorithm: string(members.ALG), public: key.Key(), material: material.X + material.N}, nil
}

func (p *providerKeys) discoverKeysURL(ctx context.Context) (string, error) {
	var document struct {
		Issuer  string `json:"issuer"`
		KeysURL string `json:"jwks_uri"`
	}
	if err := p.fetchDocument(ctx, strings.TrimSuffix(p.issuer, "/")+"/.well-known/openid-configuration", &document); err != nil {
		return "", err
	} else if document.Issuer != p.issuer {
		return "", fmt.Errorf("the provider's issuer is %q, but --oidc-issuer is %q", document.Issuer, p.issuer)
	}
	return document.KeysURL, checkProviderURL(document.KeysURL)
}

func (p *providerKeys) fetchDocument(ctx context.Context, documentURL string, document any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, documentURL, nil)
	if err != nil {
		return err
	}
	response, err := p.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s has status %s", documentURL, response.Status)
	}
	if err := json.NewDecoder(io.LimitReader(response.Body, maxDocumentBytes)).Decode(document); err != nil {
		return fmt.Errorf("%s: %w", documentURL, err)
	}
	return nil
}
