package auth

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/base64"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/dalmoor-freight/qgraph/internal/base/atomicfile"
)

const (
	authorityKeyFile = "ca-key.pem"
	tokenKeyFile     = "token-key.pem"

	authorityLifetime = 20 * 365 * 24 * time.Hour
	// clockSkew backdates certificates for machines whose clocks are behind the issuer's.
	clockSkew = time.Hour
)

// Issuer creates credentials with the private keys in a directory.
type Issuer struct{ Directory string }

// GetTrustPath returns the path of the public trust file that servers and clients need.
func (i Issuer) GetTrustPath() string { return filepath.Join(i.Directory, "ca.pem") }

// GetServerPath returns the path of a server's certificate and key.
func (i Issuer) GetServerPath(name string) string { return i.getCredentialPath(serverRole, name) }

// GetClientPath returns the path of a client's certificate and key.
func (i Issuer) GetClientPath(name string) string { return i.getCredentialPath(clientRole, name) }

func (i Issuer) getCredentialPath(role, name string) string {
	return filepath.Join(i.Directory, role+"-"+name+".pem")
}

// CreateAuthority creates the certificate authority and the token signing key. It fails with
// os.ErrExist if the directory has an authority.
func (i Issuer) CreateAuthority() error {
	if _, err := os.Stat(i.GetTrustPath()); err == nil {
		return fmt.Errorf("certificate authority %s: %w", i.GetTrustPath(), os.ErrExist)
	}
	if err := os.MkdirAll(i.Directory, 0o700); err != nil {
		return err
	}
	certificate, key, err := createCertificate(&x509.Certificate{
		Subject: pkix.Name{CommonName: "qgraph cluster CA " + rand.Text()[:8]},
		IsCA:    true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign,
	}, authorityLifetime, nil)
	if err != nil {
		return err
	}
	tokenKey, encodedTokenKey, err := generateKey()
	if err != nil {
		return err
	}
	tokenPublicKey, err := x509.MarshalPKIXPublicKey(tokenKey.Public())
	if err != nil {
		return err
	}
	if err := atomicfile.WriteBytes(filepath.Join(i.Directory, authorityKeyFile), append(key, certificate...), 0o600); err != nil {
		return err
	}
	if err := atomicfile.WriteBytes(filepath.Join(i.Directory, tokenKeyFile), encodedTokenKey, 0o600); err != nil {
		return err
	}
	tokenKeyLine := fmt.Appendln(nil, tokenKeyMarker, base64.StdEncoding.EncodeToString(tokenPublicKey))
	return atomicfile.WriteBytes(i.GetTrustPath(), append(tokenKeyLine, certificate...), 0o644)
}

// IssueServer writes a certificate for a server that is reached at hosts (names or IP addresses).
func (i Issuer) IssueServer(name string, hosts []string, lifetime time.Duration) error {
	if len(hosts) == 0 {
		return errors.New("a server certificate needs at least one host name or IP address")
	}
	template := &x509.Certificate{ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}}
	for _, host := range hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else if _, _, err := net.SplitHostPort(host); err == nil || host == "" {
			return fmt.Errorf("host %q is invalid: expected a name or an IP address, without a port", host)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return i.issueCertificate(template, serverRole, name, Rights{}, lifetime)
}

// IssueClient writes a certificate for a client.
func (i Issuer) IssueClient(name string, rights Rights, lifetime time.Duration) error {
	template := &x509.Certificate{ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
	return i.issueCertificate(template, clientRole, name, rights, lifetime)
}

func (i Issuer) issueCertificate(template *x509.Certificate, role, name string, rights Rights, lifetime time.Duration) error {
	if err := CheckName(name); err != nil {
		return err
	}
	path := filepath.Join(i.Directory, authorityKeyFile)
	authority, err := tls.LoadX509KeyPair(path, path)
	if err != nil {
		return fmt.Errorf("load the certificate authority (`qgraph certs init` creates it): %w", err)
	}
	template.Subject = pkix.Name{CommonName: name}
	template.URIs = []*url.URL{formatURI(role, name, rights)}
	template.KeyUsage = x509.KeyUsageDigitalSignature
	certificate, key, err := createCertificate(template, lifetime, &authority)
	if err != nil {
		return err
	}
	return atomicfile.WriteBytes(i.getCredentialPath(role, name), append(certificate, key...), 0o600)
}

// IssueToken returns a signed token. It needs only the token signing key.
func (i Issuer) IssueToken(name string, rights Rights, lifetime time.Duration) (string, error) {
	if err := CheckName(name); err != nil {
		return "", err
	}
	path := filepath.Join(i.Directory, tokenKeyFile)
	encoded, err := os.ReadFile(path)
	if err != nil {
		return "", fmt.Errorf("load the token signing key (`qgraph certs init` creates it): %w", err)
	}
	key, err := jwt.ParseECPrivateKeyFromPEM(encoded)
	if err != nil {
		return "", fmt.Errorf("%s: %w", path, err)
	}
	return jwt.NewWithClaims(jwt.SigningMethodES256, tokenClaims{
		Rights: rights,
		RegisteredClaims: jwt.RegisteredClaims{
			Subject: name, Audience: jwt.ClaimStrings{tokenAudience}, ExpiresAt: jwt.NewNumericDate(time.Now().Add(lifetime)),
		},
	}).SignedString(key)
}

// createCertificate returns a certificate and its new key in PEM form. A nil authority self-signs.
func createCertificate(template *x509.Certificate, lifetime time.Duration, authority *tls.Certificate) (certificate, key []byte, err error) {
	privateKey, key, err := generateKey()
	if err != nil {
		return nil, nil, err
	}
	if authority == nil {
		authority = &tls.Certificate{Leaf: template, PrivateKey: privateKey}
	}
	template.BasicConstraintsValid = true
	template.NotBefore, template.NotAfter = time.Now().Add(-clockSkew), time.Now().Add(lifetime)
	encoded, err := x509.CreateCertificate(rand.Reader, template, authority.Leaf, privateKey.Public(), authority.PrivateKey)
	return encodePEM(certificateBlock, encoded), key, err
}

// generateKey returns a P-256 key, which browsers accept, and its PEM form.
func generateKey() (*ecdsa.PrivateKey, []byte, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	return key, encodePEM("PRIVATE KEY", encoded), err
}

func encodePEM(blockType string, content []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: content})
}
