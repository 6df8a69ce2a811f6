package auth

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// RecheckInterval is how often a server reloads its files and rechecks the credentials of open connections.
const RecheckInterval = 2 * time.Second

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
	files Files
	state atomic.Pointer[credentials]
}

type credentials struct {
	*trust
	certificate, httpCertificate *tls.Certificate

	mutex sync.Mutex
	// verifiedTokens saves a signature check per HTTP call. Each reload starts an empty one.
	verifiedTokens map[string]*Principal
}

func (c *credentials) verifyToken(token string) (*Principal, error) {
	c.mutex.Lock()
	principal := c.verifiedTokens[token]
	c.mutex.Unlock()
	if principal != nil {
		return principal, nil
	}
	principal, err := parseToken(token, c.tokenKeys)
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

// Reload reads the files again. After an error, the previous contents stay in use.
func (a *Authenticator) Reload() (err error) {
	var loaded credentials
	if loaded.trust, err = loadTrust(a.files.CA); err != nil {
		return err
	}
	if loaded.certificate, err = loadCertificate(a.files.Certificate); err != nil {
		return err
	}
	options := x509.VerifyOptions{Roots: loaded.authorities, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}}
	if _, err := loaded.certificate.Leaf.Verify(options); err != nil {
		return fmt.Errorf("%s is not a valid server certificate of the authority in %s: %w", a.files.Certificate, a.files.CA, err)
	}
	loaded.httpCertificate = loaded.certificate
	if a.files.HTTPCertificate != "" {
		if loaded.httpCertificate, err = loadCertificate(a.files.HTTPCertificate); err != nil {
			return err
		}
	}
	a.state.Store(&loaded)
	return nil
}

// GetCertificateExpiry returns when the first of the server's certificates expires.
func (a *Authenticator) GetCertificateExpiry() time.Time {
	state := a.state.Load()
	return slices.MinFunc([]time.Time{state.certificate.Leaf.NotAfter, state.httpCertificate.Leaf.NotAfter}, time.Time.Compare)
}

// RunReloader calls Reload every RecheckInterval until ctx ends.
func (a *Authenticator) RunReloader(ctx context.Context, logger *slog.Logger) {
	if a == nil {
		return
	}
	var previous error
	for sleepInterval(ctx) {
		err := a.Reload()
		if err != nil && previous == nil {
			logger.Error("cannot reload the TLS files; the previous contents stay in use", "error", err)
		}
		previous = err
	}
}

func sleepInterval(ctx context.Context) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(RecheckInterval):
		return true
	}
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
// except for the set of authorities.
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
		principal, err = a.state.Load().verifyToken(token)
	case connection != nil && len(connection.VerifiedChains) > 0:
		principal, err = parseCertificate(connection.VerifiedChains[0][0])
	default:
		return nil, errors.New("no credential: this server requires a client certificate or a token")
	}
	if err != nil {
		return nil, fmt.Errorf("invalid credential: %w", err)
	}
	if err := a.checkValidity(principal); err != nil {
		return nil, err
	}
	return principal, nil
}

func (a *Authenticator) checkValidity(principal *Principal) error {
	if !principal.Expiry.IsZero() && time.Now().After(principal.Expiry) {
		return fmt.Errorf("credential of %q expired at %s", principal.Name, principal.Expiry.UTC().Format(time.RFC3339))
	}
	if a.state.Load().revokedNames[principal.Name] {
		return fmt.Errorf("credential of %q is revoked", principal.Name)
	}
	return nil
}

// WatchValidity calls onInvalid, on another goroutine, if the principal's credential expires or is
// revoked before stop is called.
func (a *Authenticator) WatchValidity(principal *Principal, onInvalid func(error)) (stop func()) {
	if a == nil {
		return func() {}
	}
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		for sleepInterval(ctx) {
			if err := a.checkValidity(principal); err != nil {
				onInvalid(err)
				return
			}
		}
	}()
	return cancel
}

// CheckPlaintextAddress returns an error unless a listener on address would be on loopback.
func CheckPlaintextAddress(address string) error {
	if resolved, err := net.ResolveTCPAddr("tcp", address); err != nil || resolved.IP.IsLoopback() {
		return err
	}
	return fmt.Errorf("refusing to listen on %s without TLS, because every host that reaches it would have all rights: "+
		"pass --tls-ca and --tls-cert (see `qgraph certs`), or --insecure", address)
}
