package changelog

import (
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dalmoor-freight/qgraph/internal/storage/pebblestore"
)

func TestSegmentThatIsDamagedBeforeAStartIsDropped(t *testing.T) {
	requireSuccess := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	fs := vfs.NewMem()
	options := pebblestore.Options{FS: fs, Directory: "/store", MemoryBytes: 64 << 20}
	store, err := pebblestore.Open(options)
	requireSuccess(err)
	for number := range uint64(2) {
		_, err := writeSegments(store, []segmentBuilder{{number: 1 + number}}, 0)
		requireSuccess(err)
	}
	names, err := fs.List(options.Directory)
	requireSuccess(errors.Join(err, store.Close()))
	for _, name := range names {
		if strings.HasSuffix(name, ".sst") {
			content, err := fs.UnsafeGetFileDataBuffer(fs.PathJoin(options.Directory, name))
			requireSuccess(err)
			content[len(content)-20] ^= 4
			break
		}
	}
	store, err = pebblestore.Open(options)
	requireSuccess(err)
	stored, err := loadSegments(store, 1)
	if requireSuccess(errors.Join(err, store.Close())); len(stored.segments) != 1 {
		t.Errorf("%d segments are left, expected 1", len(stored.segments))
	}
}
