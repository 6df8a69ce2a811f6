package pebblestore

import (
	"bytes"
	"crypto/rand"
	"io"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dalmoor-freight/qgraph/internal/storage"
)

func isInAnyFile(options Options, value []byte) bool {
	names, _ := options.FS.List(options.Directory)
	for _, name := range names {
		if file, err := options.FS.Open(options.FS.PathJoin(options.Directory, name)); err == nil { // it may just have been deleted
			content, _ := io.ReadAll(file)
			if _ = file.Close(); bytes.Contains(content, value) {
				return true
			}
		}
	}
	return false
}

func TestRewriteDropsAValueThatASnapshotKeptInTheLastLevel(t *testing.T) {
	options, secret := newOptions(vfs.NewMem()), []byte(rand.Text())
	store := openStore(t, options)
	requireSuccess(t, store.Write(newFilledBatch(20_000, 1, 1000)))
	requireSuccess(t, store.Write(&storage.Batch{Mutations: []storage.Mutation{{Key: formatKey(7), Value: secret}}}))
	snapshot := store.OpenSnapshot()
	requireSuccess(t, store.Write(&storage.Batch{Mutations: []storage.Mutation{{Key: formatKey(7), Value: []byte("new")}}}))
	requireSuccess(t, store.db.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
	if !isInAnyFile(options, secret) {
		t.Fatal("no file has the value of the open snapshot")
	}
	time.AfterFunc(10*time.Millisecond, func() { _ = snapshot.Close() })
	requireSuccess(t, store.RewriteTables(t.Context(), func(int) {}))
	requireSuccess(t, store.Close()) // waits for the deletion of obsolete tables
	if isInAnyFile(options, secret) {
		t.Error("a file still has the overwritten value")
	}
	store = openStore(t, options)
	items, err := readAll(store.OpenSnapshot())
	if err != nil || len(items) != 20_000 || items[string(formatKey(7))] != "new" {
		t.Errorf("the store has %d items and the error %v, expected 20000 with the new value", len(items), err)
	}
	requireSuccess(t, store.Close())
}

func TestSecondRewriteDropsADeletedKeyFromTheManifests(t *testing.T) {
	for _, itemCount := range []int{0, 20_000} {
		options, secret := newOptions(vfs.NewMem()), []byte(rand.Text())
		store, key := openStore(t, options), append(formatKey(7), secret...)
		requireSuccess(t, store.Write(newFilledBatch(itemCount, 1, 1000)))
		requireSuccess(t, store.Write(&storage.Batch{Mutations: []storage.Mutation{{Key: key, Value: []byte("value")}}}))
		if !isInAnyFile(options, secret) {
			t.Fatal("no file has the key")
		}
		requireSuccess(t, store.Write(&storage.Batch{Mutations: []storage.Mutation{{Key: key}}}))
		for range 2 {
			requireSuccess(t, store.RewriteTables(t.Context(), func(int) {}))
		}
		requireSuccess(t, store.Close()) // waits for the deletion of obsolete files
		if isInAnyFile(options, secret) {
			t.Errorf("beside %d items, a file still has the deleted key", itemCount)
		}
	}
}
