package server

import (
	"errors"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/storage"
)

func encodeTestIdentity(t *testing.T, faultTolerance uint32) []byte {
	layout := &wire.Layout{ClusterId: 7, Version: 1, FaultTolerance: faultTolerance}
	for id := range uint32(3) {
		layout.Servers = append(layout.Servers, &wire.ServerInfo{Id: id + 1, Name: "s1"})
		layout.Shards = append(layout.Shards, &wire.ReplicaSet{Servers: []uint32{1, 2, 3}[:layout.CountReplicas()]})
	}
	data, err := (&identity{server: 1, name: "s1", layout: layout}).encode()
	if err != nil {
		t.Fatal(err)
	}
	return data
}

// loadIdentityFile loads a directory that has data and an identity file with content, but no copy of that.
func loadIdentityFile(t *testing.T, content []byte) (*dataDirectory, error) {
	d := &dataDirectory{fs: vfs.NewMem(), path: "/server"}
	if err := errors.Join(d.fs.MkdirAll(d.getPath(logName), 0o700), d.replaceFile(identityName, content)); err != nil {
		t.Fatal(err)
	}
	return d, d.loadIdentity("s1", slog.New(slog.DiscardHandler))
}

func TestDamagedIdentityNeverMovesTheOnlyReplicaAside(t *testing.T) {
	intact := encodeTestIdentity(t, 0)
	contents := [][]byte{nil, make([]byte, len(intact))}
	for bit := range 8 * len(intact) {
		damaged := slices.Clone(intact)
		damaged[bit/8] ^= 1 << (bit % 8)
		contents = append(contents, damaged)
	}
	for _, content := range contents {
		if d, err := loadIdentityFile(t, content); !errors.Is(err, storage.ErrCorrupt) || !d.hasEntry(logName) || !d.hasEntry(identityName) {
			t.Fatalf("identity %x: the error is %v, and the log is in place: %t; expected %v and true", content, err, d.hasEntry(logName), storage.ErrCorrupt)
		}
	}
}

func TestDamagedIdentityOfAReplicatedServerStartsARebuild(t *testing.T) {
	damaged := encodeTestIdentity(t, 1)
	damaged[len(damaged)-6] ^= 0x80
	if d, err := loadIdentityFile(t, damaged); err != nil || d.getIdentity() != nil || d.hasEntry(dataName) || !d.hasEntry(firstQuarantineName) {
		t.Errorf("the error is %v, and the data was moved aside: %t; expected nil and true", err, d.hasEntry(firstQuarantineName))
	}
}

func TestStartWritesAMissingIdentityCopy(t *testing.T) {
	d, err := loadIdentityFile(t, encodeTestIdentity(t, 0))
	if err = errors.Join(err, d.replaceFile(identityName, nil), d.loadIdentity("s1", slog.New(slog.DiscardHandler))); err != nil || !d.hasEntry(logName) {
		t.Errorf("the error is %v, and the log is in place: %t; expected nil and true", err, d.hasEntry(logName))
	}
}

func TestErrorForAMissingIdentityNamesItsCopy(t *testing.T) {
	d, err := loadIdentityFile(t, encodeTestIdentity(t, 0))
	err = errors.Join(err, d.fs.Remove(d.getPath(identityName)), d.loadIdentity("s1", slog.New(slog.DiscardHandler)))
	if expected := "copy identity.copy to identity"; err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("the error is %v, expected one that contains %q", err, expected)
	}
}
