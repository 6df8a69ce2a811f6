package auth

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/golang-jwt/jwt/v5"
)

// A trust file holds PEM blocks for authorities and token keys, and one text line for each revoked
// name. Other TLS software reads it as an ordinary CA bundle.
const (
	certificateBlock  = "CERTIFICATE"
	publicKeyBlock    = "PUBLIC KEY"
	revokedLinePrefix = "revoked: "
)

type trust struct {
	authorities  *x509.CertPool
	tokenKeys    jwt.VerificationKeySet
	revokedNames map[string]bool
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

func parseTrust(content []byte) (*trust, error) {
	parsed := &trust{authorities: x509.NewCertPool(), revokedNames: map[string]bool{}}
	if !parsed.authorities.AppendCertsFromPEM(content) {
		return nil, errors.New("found no PEM certificate")
	}
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		if block.Type != publicKeyBlock {
			continue
		}
		key, err := x509.ParsePKIXPublicKey(block.Bytes)
		if err != nil {
			return nil, err
		}
		parsed.tokenKeys.Keys = append(parsed.tokenKeys.Keys, key)
	}
	for line := range strings.Lines(string(content)) {
		if name, found := strings.CutPrefix(line, revokedLinePrefix); found {
			parsed.revokedNames[strings.TrimSpace(name)] = true
		}
	}
	return parsed, nil
}

// LoadClientTLS returns a TLS configuration that trusts the authorities in caPath, and presents
// the certificate and key in certificatePath unless that is empty.
func LoadClientTLS(caPath, certificatePath string) (*tls.Config, error) {
	loaded, err := loadTrust(caPath)
	if err != nil {
		return nil, err
	}
	config := &tls.Config{MinVersion: tls.VersionTLS13, RootCAs: loaded.authorities}
	if certificatePath != "" {
		certificate, err := loadCertificate(certificatePath)
		if err != nil {
			return nil, err
		}
		config.Certificates = []tls.Certificate{*certificate}
	}
	return config, nil
}

func loadCertificate(path string) (*tls.Certificate, error) {
	certificate, err := tls.LoadX509KeyPair(path, path)
	if err != nil {
		return nil, fmt.Errorf("load the certificate and key in %s: %w", path, err)
	}
	return &certificate, nil
}
