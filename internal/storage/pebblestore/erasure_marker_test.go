package pebblestore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dalmoor-freight/qgraph/internal/storage"
)

// A marker that overlaps no key stays in the last level, as any other may after a crash.
func TestRewriteMarkerDoesNotSpanRecordsAndTheirCopies(t *testing.T) {
	store := openStore(t, newOptions(vfs.NewMem()))
	requireSuccess(t, store.RewriteTables(t.Context(), func(int) {}))
	tables, err := store.listTables()
	if requireSuccess(t, err); len(tables) == 0 {
		t.Error("the store has no marker")
	}
	for _, marker := range tables {
		if marker.keys.Covers(storage.KeyRange{Start: []byte{storage.CopyKeyPrefix - 1}, End: []byte{storage.CopyKeyPrefix, 0}}) {
			t.Errorf("a table has the keys from %q to %q", marker.keys.Start, marker.keys.End)
		}
	}
	requireSuccess(t, store.Close())
}
