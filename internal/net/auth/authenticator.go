package auth

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// RecheckInterval is how often a server reloads its files and rechecks the credentials of open connections.
const RecheckInterval = 2 * time.Second

// ErrNoCredential reports a client that has presented neither a certificate nor a token.
var ErrNoCredential = errors.New("no credential: this server requires a client certificate or a token")

// Files names a server's PEM files.
type Files struct {
	CA          string // the trust file
	Certificate string // the server's certificate and key
	// HTTPCertificate, if set, is presented on the HTTP port instead, for browsers that do not
	// trust the cluster's authority.
	HTTPCertificate string
}

// Authenticator verifies credentials for one server. A nil Authenticator is a server without TLS:
// its TLS configurations are nil and every connection is Anonymous.
type Authenticator struct {
	files              Files
	state              atomic.Pointer[credentials]
	isRevokedInCluster atomic.Pointer[func(name string) bool]
	provider           *identityProvider // nil without EnableOIDC
	roles              atomic.Pointer[roleSource]
}

type credentials struct {
	*trust
	certificate, httpCertificate *tls.Certificate
	unusableFileCount            int

	mutex sync.Mutex
	// verifiedTokens saves a signature check per HTTP call. Each reload starts an empty one.
	verifiedTokens map[string]*Principal
}

func (c *credentials) verifyToken(token string, provider *identityProvider) (principal *Principal, err error) {
	c.mutex.Lock()
	principal = c.verifiedTokens[token]
	c.mutex.Unlock()
	if principal != nil {
		return principal, nil
	}
	if provider.isNamedIssuer(token) {
		principal, err = provider.parseToken(token)
	} else if principal, err = parseToken(token, c.tokenKeys); err != nil {
		if issuer := parseUnverifiedClaims(token).Issuer; issuer != "" {
			err = fmt.Errorf("%w; the token's issuer, %.200q, is not this server's --oidc-issuer", err, issuer)
		}
	}
	if err != nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	insertBounded(&c.verifiedTokens, token, principal)
	return principal, nil
}

// NewAuthenticator loads files. It returns nil if none is named.
func NewAuthenticator(files Files) (*Authenticator, error) {
	if files == (Files{}) {
		return nil, nil
	}
	if files.CA == "" || files.Certificate == "" {
		return nil, errors.New("a server with TLS needs both --tls-ca and --tls-cert")
	}
	authenticator := &Authenticator{files: files}
	return authenticator, authenticator.Reload()
}

// GetCertificateName returns the name in the server's certificate, or "" if it has none.
func (a *Authenticator) GetCertificateName() string {
	principal, err := parseCertificate(a.state.Load().certificate.Leaf)
	if err != nil {
		return ""
	}
	return principal.Name
}

// GetCertificateExpiry returns when the first of the server's certificates expires.
func (a *Authenticator) GetCertificateExpiry() time.Time {
	state := a.state.Load()
	return slices.MinFunc([]time.Time{state.certificate.Leaf.NotAfter, state.httpCertificate.Leaf.NotAfter}, time.Time.Compare)
}

// CheckCertificate returns an error unless the server's certificate is unexpired, and names the host of one of addresses.
func (a *Authenticator) CheckCertificate(addresses []string) (err error) {
	leaf := a.state.Load().certificate.Leaf
	if time.Now().After(leaf.NotAfter) {
		return fmt.Errorf("%s expired at %s", a.files.Certificate, leaf.NotAfter.UTC().Format(time.RFC3339))
	}
	for _, address := range addresses {
		host, _, _ := net.SplitHostPort(address) // an empty host matches no certificate
		if err = leaf.VerifyHostname(host); err == nil {
			return nil
		}
	}
	return fmt.Errorf("%s does not name the server's host: %w", a.files.Certificate, err)
}

// IsHTTPHostValid reports whether a client that dials host accepts the certificate of the HTTP port, if there is one.
func (a *Authenticator) IsHTTPHostValid(host string) bool {
	return a == nil || a.state.Load().httpCertificate.Leaf.VerifyHostname(host) == nil
}

// GetListenerTLS returns the configuration of the port for servers and Go clients.
func (a *Authenticator) GetListenerTLS() *tls.Config {
	return a.newListenerTLS(func(state *credentials) *tls.Certificate { return state.certificate })
}

// GetHTTPTLS returns the configuration of the HTTP port.
func (a *Authenticator) GetHTTPTLS() *tls.Config {
	return a.newListenerTLS(func(state *credentials) *tls.Certificate { return state.httpCertificate }, "h2", "http/1.1")
}

func (a *Authenticator) newListenerTLS(selectCertificate func(*credentials) *tls.Certificate, protocols ...string) *tls.Config {
	if a == nil {
		return nil
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		NextProtos: protocols,
		GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
			state := a.state.Load()
			return &tls.Config{
				MinVersion: tls.VersionTLS13, NextProtos: protocols, DynamicRecordSizingDisabled: true,
				Certificates: []tls.Certificate{*selectCertificate(state)},
				ClientAuth:   tls.VerifyClientCertIfGiven, ClientCAs: state.authorities,
			}, nil
		},
	}
}

// GetDialerTLS returns the configuration for connections to other servers. It follows reloads,
// except that an added authority needs another call.
func (a *Authenticator) GetDialerTLS() *tls.Config {
	if a == nil {
		return nil
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS13, DynamicRecordSizingDisabled: true, RootCAs: a.state.Load().authorities,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return a.state.Load().certificate, nil },
		VerifyConnection: func(connection tls.ConnectionState) error {
			principal, err := a.Authenticate(&connection, "")
			if err == nil && !principal.IsServer {
				return fmt.Errorf("certificate of %q is not a server certificate", principal.Name)
			}
			return err
		},
	}
}

// Authenticate returns the principal of token or, if that is empty, of the connection's verified
// certificate. connection may be nil.
func (a *Authenticator) Authenticate(connection *tls.ConnectionState, token string) (*Principal, error) {
	var principal *Principal
	var err error
	switch {
	case a == nil:
		return Anonymous, nil
	case token != "":
		principal, err = a.state.Load().verifyToken(token, a.provider)
	case connection != nil && len(connection.VerifiedChains) > 0:
		if principal, err = parseCertificate(connection.VerifiedChains[0][0]); err == nil {
			principal.signers = listSigners(connection)
		}
	default:
		return nil, ErrNoCredential
	}
	if err == nil && len(principal.Groups) > 0 {
		principal, err = a.applyRoles(*principal)
	}
	if errors.Is(err, ErrProviderUnavailable) {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("invalid credential: %w", err)
	}
	if err := a.CheckValidity(principal); err != nil {
		return nil, err
	}
	return principal, nil
}

// ConvertRefusal returns the failure for an error of Authenticate.
func ConvertRefusal(err error) *wire.Failure {
	if errors.Is(err, ErrProviderUnavailable) {
		return wire.NewFailure(wire.Code_CODE_UNAVAILABLE, "%v", err)
	}
	return wire.NewFailure(wire.Code_CODE_PERMISSION_DENIED, "%v", err)
}

// CheckPlaintextAddress returns an error unless a listener on address would be on loopback.
func CheckPlaintextAddress(address string) error {
	if resolved, err := net.ResolveTCPAddr("tcp", address); err != nil || resolved.IP.IsLoopback() {
		return err
	}
	return fmt.Errorf("refusing to listen on %s without TLS, because every host that reaches it would have all rights: "+
		"pass --tls-ca and --tls-cert (see `qgraph certs`), or --insecure", address)
}
