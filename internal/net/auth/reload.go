package auth

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"time"
)

// Reload reads the files again, each independently. The previous contents of an unusable file stay in use.
func (a *Authenticator) Reload() error {
	var failures []error
	loaded := new(credentials)
	if previous := a.state.Load(); previous != nil {
		loaded.trust, loaded.certificate = previous.trust, previous.certificate
		loaded.httpCertificate = previous.httpCertificate
	}
	certificate, certificateErr := loadCertificate(a.files.Certificate)
	switch trusted, err := loadTrust(a.files.CA); {
	case err != nil && loaded.trust == nil:
		return err
	case err != nil:
		failures = append(failures, err)
	case loaded.trust != nil && !trusted.hasIssued(certificate) && !trusted.hasIssued(loaded.certificate):
		failures = append(failures, fmt.Errorf("CA file %s lacks the authority of %s", a.files.CA, a.files.Certificate))
	default:
		loaded.trust = trusted
	}

	if certificateErr != nil {
		failures = append(failures, certificateErr)
	} else if _, err := certificate.Leaf.Verify(x509.VerifyOptions{Roots: loaded.authorities, Intermediates: collectIntermediates(certificate)}); err != nil {
		failures = append(failures, fmt.Errorf("%s is not a valid server certificate of the authority in %s: %w",
			a.files.Certificate, a.files.CA, err))
	} else {
		loaded.certificate = certificate
	}

	if a.files.HTTPCertificate == "" {
		loaded.httpCertificate = loaded.certificate
	} else if httpCertificate, err := loadCertificate(a.files.HTTPCertificate); err != nil {
		failures = append(failures, err)
	} else {
		loaded.httpCertificate = httpCertificate
	}
	loaded.unusableFileCount = len(failures)
	a.state.Store(loaded)
	return errors.Join(failures...)
}

// hasIssued reports whether an authority signed certificate or one of its intermediates. certificate may be nil or expired.
func (t *trust) hasIssued(certificate *tls.Certificate) bool {
	return slices.ContainsFunc(parseChain(certificate), func(issued *x509.Certificate) bool {
		return slices.ContainsFunc(t.authorityCertificates, func(authority *x509.Certificate) bool { return issued.CheckSignatureFrom(authority) == nil })
	})
}

// parseChain returns the leaf and the intermediates of certificate, or nil if it is nil or malformed.
func parseChain(certificate *tls.Certificate) (chain []*x509.Certificate) {
	if certificate != nil {
		chain, _ = x509.ParseCertificates(slices.Concat(certificate.Certificate...))
	}
	return chain
}

func collectIntermediates(certificate *tls.Certificate) *x509.CertPool {
	pool := x509.NewCertPool()
	for _, issued := range parseChain(certificate) {
		if issued.IsCA {
			pool.AddCert(issued)
		}
	}
	return pool
}

// CountUnusableFiles returns how many files the last Reload could not use.
func (a *Authenticator) CountUnusableFiles() int { return a.state.Load().unusableFileCount }

// RunReloader calls Reload every RecheckInterval and at each of signals, until ctx ends.
func (a *Authenticator) RunReloader(ctx context.Context, signals <-chan os.Signal, logger *slog.Logger) {
	var previous error
	for {
		isRequested := false
		select {
		case <-ctx.Done():
			return
		case <-signals:
			isRequested = true
		case <-time.After(RecheckInterval):
		}
		err := a.Reload()
		switch {
		case !isRequested && fmt.Sprint(err) == fmt.Sprint(previous):
		case err != nil:
			logger.Error("cannot reload a TLS file; its previous contents stay in use", "error", err)
		default:
			logger.Info("reloaded the TLS files")
		}
		previous = err
	}
}
