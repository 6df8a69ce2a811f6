package main

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/net/auth"
)

func TestNamedPipeIsNotReadAgain(t *testing.T) {
	flags := connectionFlags{addresses: []string{defaultAddress}, caPath: filepath.Join(t.TempDir(), "ca.pem")}
	if err := syscall.Mkfifo(flags.caPath, 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := flags.reloadTLS(); err == nil {
		t.Error("the reload has succeeded, expected an error that keeps the first configuration")
	}
}

func TestCommandLoadsItsAuthorityOnce(t *testing.T) {
	issuer := auth.Issuer{Directory: t.TempDir()}
	flags := connectionFlags{addresses: []string{defaultAddress}, caPath: issuer.GetTrustPath()}
	authorityErr := issuer.CreateAuthority()
	_, firstErr := flags.newCaller()
	removalErr := os.Remove(flags.caPath)
	_, secondErr := flags.newClientConfig()
	if err := errors.Join(authorityErr, firstErr, removalErr, secondErr); err != nil {
		t.Error(err)
	}
}
