package main

import (
	"path/filepath"
	"syscall"
	"testing"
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
