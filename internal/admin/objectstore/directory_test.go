package objectstore

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestPutFailsOnceItsDirectoryHasVanished(t *testing.T) {
	mountPoint := t.TempDir()
	store := &directoryStore{path: mountPoint}
	putFile := func(name string) error { return store.Put(t.Context(), name, strings.NewReader("")) }
	if err := putFile("changes/1"); err != nil {
		t.Fatal(err)
	}
	restarted := &directoryStore{path: mountPoint}
	if _, err := restarted.List(t.Context(), "changes", ""); err != nil {
		t.Fatal(err)
	}
	if err := os.RemoveAll(filepath.Join(mountPoint, "changes")); err != nil {
		t.Fatal(err)
	}
	if putFile("changes/2") == nil || restarted.Put(t.Context(), "changes/2", strings.NewReader("")) == nil {
		t.Error("Put wrote to the empty mount point")
	}
}
