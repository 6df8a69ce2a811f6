package server

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// A copy that kept its version and lost a revocation would never be fetched again.
func TestDamagedMetadataFileIsNeverLoaded(t *testing.T) {
	s := &Server{directory: &dataDirectory{fs: vfs.NewMem(), path: "/"}}
	metadata := &wire.Metadata{Version: 7}
	metadata.Put(wire.RevocationKind, "alice", nil)
	saveErr := s.saveMessage(metadataName, metadata)
	saved, readErr := s.directory.readFile(metadataName)
	if err := errors.Join(saveErr, readErr, s.directory.readMessage(metadataName, new(wire.Metadata))); err != nil {
		t.Fatal(err)
	}
	for bitIndex := range 8 * len(saved) {
		flipped := slices.Clone(saved)
		flipped[bitIndex/8] ^= 1 << (bitIndex % 8)
		for _, damaged := range [][]byte{flipped, saved[:bitIndex/8]} {
			if err := s.directory.replaceFile(metadataName, damaged); err != nil {
				t.Fatal(err)
			}
			if s.directory.readMessage(metadataName, new(wire.Metadata)) == nil {
				t.Fatalf("%x was loaded, although %x was saved", damaged, saved)
			}
		}
	}
}
