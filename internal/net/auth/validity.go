package auth

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
)

// ErrRolesChanged reports a principal whose credential is still valid, and now gives other rights.
var ErrRolesChanged = errors.New("connect again")

// SetRevocationList adds the cluster's revocations to those of the CA file.
func (a *Authenticator) SetRevocationList(isRevoked func(name string) bool) {
	a.isRevokedInCluster.Store(&isRevoked)
}

// ListFileRevocations returns the names that the CA file revokes, in any order.
func (a *Authenticator) ListFileRevocations() []string {
	return slices.Collect(maps.Keys(a.state.Load().revokedNames))
}

// CheckValidity returns an error if the principal's credential has expired or is revoked or withdrawn, or its roles have changed.
func (a *Authenticator) CheckValidity(principal *Principal) error {
	if a == nil {
		return nil
	}
	if !principal.Expiry.IsZero() && time.Now().After(principal.Expiry) {
		return fmt.Errorf("credential of %q expired at %s", principal.Name, principal.Expiry.UTC().Format(time.RFC3339))
	}
	state, isRevoked := a.state.Load(), a.isRevokedInCluster.Load()
	if len(principal.signers) > 0 && !slices.ContainsFunc(principal.signers, func(signer string) bool { return state.signers[signer] }) {
		return fmt.Errorf("the CA file no longer has the authority or the token key of the credential of %q", principal.Name)
	}
	if state.revokedNames[principal.Name] {
		return newRevokedError(principal)
	}
	if isRevoked != nil && (*isRevoked)(principal.Name) {
		return ClusterRevocationError{newRevokedError(principal)}
	}
	if a.provider.hasWithdrawnKey(principal) {
		return fmt.Errorf("the identity provider has withdrawn the key that signed the token of %q", principal.Name)
	}
	if len(principal.Groups) == 0 {
		return nil
	}
	if rights, _ := a.findRights(principal); !principal.Equal(rights) {
		return fmt.Errorf("the roles of %q have changed; %w", principal.Name, ErrRolesChanged)
	}
	return nil
}

// ClusterRevocationError is a refusal by the server's copy of the cluster's revocations, and not by its CA file.
type ClusterRevocationError struct{ error }

func newRevokedError(principal *Principal) error {
	return fmt.Errorf("credential of %q is revoked", principal.Name)
}

// WatchValidity calls onInvalid, on another goroutine, if the principal's credential expires or is
// revoked before stop is called.
func (a *Authenticator) WatchValidity(principal *Principal, onInvalid func(error)) (stop func()) {
	if a == nil {
		return func() {}
	}
	ctx, cancel := context.WithCancel(context.Background())
	timer := time.AfterFunc(RecheckInterval, func() { a.pollValidity(principal, ctx.Done(), onInvalid) }) // most HTTP calls end sooner
	return func() {
		timer.Stop()
		cancel()
	}
}

// WatchRevocation calls onRevoked, on another goroutine, if the certificate of the other side of an
// authenticated connection is revoked, or its authority is removed, before done is closed. It ignores expiry, so that a connection
// between servers outlasts the renewal of their certificates.
func (a *Authenticator) WatchRevocation(connection *tls.ConnectionState, done <-chan struct{}, onRevoked func()) {
	if a == nil {
		return
	}
	principal, err := parseCertificate(connection.PeerCertificates[0])
	if err != nil {
		go onRevoked()
		return
	}
	go a.pollValidity(&Principal{Name: principal.Name, signers: listSigners(connection)}, done, func(error) { onRevoked() })
}

func (a *Authenticator) pollValidity(principal *Principal, done <-chan struct{}, onInvalid func(error)) {
	for {
		if err := a.CheckValidity(principal); err != nil {
			onInvalid(err)
			return
		}
		select {
		case <-done:
			return
		case <-time.After(RecheckInterval):
		}
	}
}
