package auth

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/base64"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

// appendToTrustFile appends suffix after removing the last newline of the issuer's trust file.
func appendToTrustFile(t *testing.T, issuer Issuer, suffix string) {
	content, err := os.ReadFile(issuer.GetTrustPath())
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(issuer.GetTrustPath(), []byte(strings.TrimSpace(string(content))+suffix), 0o644))
}

func TestRevokeKeepsEarlierRevocationsAndTokenKey(t *testing.T) {
	for suffix, expected := range map[string]string{
		"":                                    "carol",
		"\nrevoked: alice":                    "alice carol",
		"revoked: alice\n":                    "alice carol",
		"\nrevoked: alicerevoked: bob\n":      "alice bob carol",
		"\r\nrevoked: alice\r\n  revoked:bob": "alice bob carol",
		"\n# revoked: alice\n":                "carol",
	} {
		issuer, _ := createAuthority(t)
		appendToTrustFile(t, issuer, suffix)
		requireNoError(t, issuer.Revoke("carol"))
		loaded, err := loadTrust(issuer.GetTrustPath())
		requireNoError(t, err)
		names := strings.Join(slices.Sorted(maps.Keys(loaded.revokedNames)), " ")
		if keyCount := len(loaded.tokenKeys); names != expected || keyCount != 1 {
			t.Errorf("%q: got %q and %d token keys, expected %q and 1", suffix, names, keyCount, expected)
		}
	}
}

func TestMalformedTrustFileIsRefused(t *testing.T) {
	for suffix, expected := range map[string]string{
		"\nrevoked: alice, bob\n":        "is invalid",
		"\nRevoked alice\n":              "revoked: NAME",
		"\n-----BEGIN PUBLIC KEY-----\n": "well-formed",
	} {
		issuer, _ := createAuthority(t)
		appendToTrustFile(t, issuer, suffix)
		if err := issuer.Revoke("carol"); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("%q: error is %v, expected %q", suffix, err, expected)
		}
	}
}

func TestConcurrentRevocationsAreAllKept(t *testing.T) {
	const nameCount = 16
	issuer, _ := createAuthority(t)
	var group errgroup.Group
	for index := range nameCount {
		group.Go(func() error { return issuer.Revoke(fmt.Sprint("user", index)) })
	}
	requireNoError(t, group.Wait())
	loaded, err := loadTrust(issuer.GetTrustPath())
	requireNoError(t, err)
	if len(loaded.revokedNames) != nameCount {
		t.Errorf("the file has %d revocations, expected %d", len(loaded.revokedNames), nameCount)
	}
}

func TestReloadRefusesTrustFileOfAnotherAuthority(t *testing.T) {
	issuer, authenticator := createAuthority(t)
	foreign, _ := createAuthority(t)
	token, err := issuer.IssueToken("alice", Rights{Admin: true}, time.Hour)
	requireNoError(t, err)
	requireNoError(t, os.Rename(foreign.GetTrustPath(), issuer.GetTrustPath()))
	if authenticator.Reload() == nil {
		t.Error("Reload accepted a trust file without the server's authority")
	}
	_, err = authenticator.Authenticate(nil, token)
	requireNoError(t, err)
}

// Java's CertificateFactory refuses a file with any other PEM block than a certificate.
func TestTokenKeyIsNoPEMBlockButMayBeOne(t *testing.T) {
	issuer, authenticator := createAuthority(t)
	content, err := os.ReadFile(issuer.GetTrustPath())
	requireNoError(t, err)
	keyLine, certificate, _ := strings.Cut(string(content), "\n")
	if blockCount := strings.Count(string(content), "-----BEGIN"); blockCount != 1 {
		t.Errorf("the trust file has %d PEM blocks, expected 1", blockCount)
	}
	key, err := base64.StdEncoding.DecodeString(strings.Fields(keyLine)[1])
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(issuer.GetTrustPath(), append([]byte(certificate), encodePEM(publicKeyBlock, key)...), 0o644))
	requireNoError(t, authenticator.Reload())
	token, err := issuer.IssueToken("alice", Rights{Admin: true}, time.Hour)
	requireNoError(t, err)
	_, err = authenticator.Authenticate(nil, token)
	requireNoError(t, err)
}

func TestServerCertificateMayComeFromAnIntermediate(t *testing.T) {
	issue := func(name string, parent *tls.Certificate) (*tls.Certificate, []byte, []byte) {
		template := &x509.Certificate{Subject: pkix.Name{CommonName: name}, IsCA: true, KeyUsage: x509.KeyUsageCertSign}
		certificate, key, err := createCertificate(template, time.Hour, parent)
		requireNoError(t, err)
		pair, err := tls.X509KeyPair(certificate, key)
		requireNoError(t, err)
		return &pair, certificate, key
	}
	issuer := Issuer{Directory: t.TempDir()}
	root, rootText, _ := issue("root", nil)
	_, intermediateText, intermediateKey := issue("intermediate", root)
	requireNoError(t, os.WriteFile(issuer.GetTrustPath(), rootText, 0o644))
	requireNoError(t, os.WriteFile(filepath.Join(issuer.Directory, authorityKeyFile), slices.Concat(intermediateKey, intermediateText), 0o600))
	requireNoError(t, issuer.IssueServer("s1", []string{"localhost"}, time.Hour))
	files := Files{CA: issuer.GetTrustPath(), Certificate: issuer.GetServerPath("s1")}
	if _, err := NewAuthenticator(files); err == nil {
		t.Error("a certificate without its intermediate was accepted")
	}
	leafText, err := os.ReadFile(files.Certificate)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(files.Certificate, slices.Concat(leafText, intermediateText), 0o600))
	authenticator, err := NewAuthenticator(files)
	requireNoError(t, err)
	requireNoError(t, authenticator.Reload())
	if principal, err := authenticateHandshake(authenticator, authenticator.GetDialerTLS()); err != nil || !principal.IsServer {
		t.Errorf("got the principal %v and the error %v, expected a server", principal, err)
	}
}

func TestClientReadsItsRenewedCertificateOnceTheFirstHasExpired(t *testing.T) {
	issuer, _ := createAuthority(t)
	requireNoError(t, issuer.IssueClient("backup", Rights{Admin: true}, time.Nanosecond))
	config, err := LoadClientTLS(issuer.GetTrustPath(), issuer.GetClientPath("backup"))
	requireNoError(t, err)
	requireNoError(t, issuer.IssueClient("backup", Rights{Admin: true}, time.Hour))
	request := &tls.CertificateRequestInfo{Version: tls.VersionTLS13, SignatureSchemes: []tls.SignatureScheme{tls.ECDSAWithP256AndSHA256, tls.Ed25519}}
	certificate, err := config.GetClientCertificate(request)
	if requireNoError(t, err); certificate.Leaf.NotAfter.Before(time.Now()) {
		t.Errorf("the client presents a certificate that expired at %v", certificate.Leaf.NotAfter)
	}
}
