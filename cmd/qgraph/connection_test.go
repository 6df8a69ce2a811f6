package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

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

func TestCertificateMayComeFromAPipe(t *testing.T) {
	issuer := auth.Issuer{Directory: t.TempDir()}
	issueErr := errors.Join(issuer.CreateAuthority(), issuer.IssueClient("operator", auth.Rights{Admin: true}, time.Hour))
	content, readErr := os.ReadFile(issuer.GetClientPath("operator"))
	reader, writer, pipeErr := os.Pipe()
	if err := errors.Join(issueErr, readErr, pipeErr); err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	_, writeErr := writer.Write(content)
	closeErr := writer.Close()
	flags := connectionFlags{addresses: []string{defaultAddress}, caPath: issuer.GetTrustPath(), certificatePath: fmt.Sprint("/dev/fd/", reader.Fd())}
	if _, err := flags.newCaller(); errors.Join(writeErr, closeErr, err) != nil {
		t.Error(errors.Join(writeErr, closeErr, err))
	}
}
