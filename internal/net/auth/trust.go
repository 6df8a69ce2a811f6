package auth

import (
	"cmp"
	"crypto"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"regexp"
	"time"
)

// A trust file holds PEM blocks for authorities, and one text line for each token key and revoked name. Other TLS
// software reads it as an ordinary CA bundle. A token key may also be a PEM block, which Java refuses.
const (
	certificateBlock  = "CERTIFICATE"
	publicKeyBlock    = "PUBLIC KEY"
	tokenKeyMarker    = "token-key:"
	revokedLinePrefix = "revoked: "
)

// blockStartPattern matches the first line of a PEM block, unless it is a comment.
var blockStartPattern = regexp.MustCompile(`(?m)^[^#\n]*-----BEGIN`)

var tokenKeyLinePattern = regexp.MustCompile(`(?m)^[ \t]*` + tokenKeyMarker + `[ \t]*(\S*)`)

type trust struct {
	pemText               []byte // the file without its revocations
	authorityCertificates []*x509.Certificate
	authorities           *x509.CertPool
	tokenKeys             []tokenKey
	signers               map[string]bool // see Principal.signers
	revokedNames          map[string]bool
}

type tokenKey struct {
	publicKey crypto.PublicKey
	signer    string
}

func loadTrust(path string) (*trust, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the CA file: %w", err)
	}
	loaded, err := parseTrust(content)
	if err != nil {
		return nil, fmt.Errorf("CA file %s: %w", path, err)
	}
	return loaded, nil
}

func parseTrust(content []byte) (_ *trust, err error) {
	parsed := &trust{authorities: x509.NewCertPool(), signers: map[string]bool{}}
	if parsed.pemText, parsed.revokedNames, err = splitRevokedLines(content); err != nil {
		return nil, err
	}
	decodedCount := 0
	for block, rest := pem.Decode(parsed.pemText); block != nil; block, rest = pem.Decode(rest) {
		decodedCount++
		if err := parsed.addBlock(block); err != nil {
			return nil, fmt.Errorf("PEM block %d: %w", decodedCount, err)
		}
	}
	// pem.Decode skips a malformed block without an error.
	if blockCount := len(blockStartPattern.FindAll(parsed.pemText, -1)); decodedCount < blockCount {
		return nil, fmt.Errorf("only %d of its %d PEM blocks are well-formed", decodedCount, blockCount)
	}
	for _, match := range tokenKeyLinePattern.FindAllSubmatch(parsed.pemText, -1) {
		key, err := base64.StdEncoding.DecodeString(string(match[1]))
		if err := cmp.Or(err, parsed.addBlock(&pem.Block{Type: publicKeyBlock, Bytes: key})); err != nil {
			return nil, fmt.Errorf("a %q line is malformed: %w", tokenKeyMarker, err)
		}
	}
	if len(parsed.authorityCertificates) == 0 {
		return nil, errors.New("found no PEM certificate")
	}
	return parsed, nil
}

func (t *trust) addBlock(block *pem.Block) error {
	switch block.Type {
	case certificateBlock:
		certificate, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return err
		}
		t.authorities.AddCert(certificate)
		t.authorityCertificates = append(t.authorityCertificates, certificate)
		t.signers[string(certificate.RawSubjectPublicKeyInfo)] = true
	case publicKeyBlock:
		key, err := x509.ParsePKIXPublicKey(block.Bytes)
		if err != nil {
			return err
		}
		t.tokenKeys = append(t.tokenKeys, tokenKey{key, string(block.Bytes)})
		t.signers[string(block.Bytes)] = true
	}
	return nil
}

// refuseRevokedServer fails a client's TLS handshake, before the client sends a credential.
func (t *trust) refuseRevokedServer(connection tls.ConnectionState) error {
	// A certificate without a principal, such as that of --http-tls-cert, has no name to revoke.
	if principal, err := parseCertificate(connection.PeerCertificates[0]); err == nil && t.revokedNames[principal.Name] {
		return newRevokedError(principal)
	}
	return nil
}

// LoadClientTLS returns a TLS configuration that trusts the authorities in caPath, and presents
// the certificate and key in certificatePath unless that is empty. Once that has expired, each connection reads the
// file again. It refuses the servers that caPath revokes.
func LoadClientTLS(caPath, certificatePath string) (*tls.Config, error) {
	loaded, err := loadTrust(caPath)
	if err != nil {
		return nil, err
	}
	config := &tls.Config{
		MinVersion: tls.VersionTLS13, RootCAs: loaded.authorities, VerifyConnection: loaded.refuseRevokedServer,
	}
	if certificatePath != "" {
		certificate, err := loadCertificate(certificatePath)
		if err != nil {
			return nil, err
		}
		config.Certificates = []tls.Certificate{*certificate}
		config.GetClientCertificate = func(request *tls.CertificateRequestInfo) (current *tls.Certificate, err error) {
			if current = certificate; time.Now().After(certificate.Leaf.NotAfter) {
				current, err = loadCertificate(certificatePath)
			}
			if err == nil && request.SupportsCertificate(current) != nil {
				current = new(tls.Certificate) // as package tls does for Certificates
			}
			return current, err
		}
	}
	return config, nil
}

// loadCertificate reads path once, because it may be a pipe.
func loadCertificate(path string) (*tls.Certificate, error) {
	var certificate tls.Certificate
	content, err := os.ReadFile(path)
	if err == nil {
		certificate, err = tls.X509KeyPair(content, content)
	}
	if err != nil {
		return nil, fmt.Errorf("load the certificate and key in %s: %w", path, err)
	}
	return &certificate, nil
}
