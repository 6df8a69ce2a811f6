package pebblestore

import (
	"cmp"
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dalmoor-freight/qgraph/internal/storage"
)

// openStoreWithTable returns a store on the real file system whose only table is not in any cache yet.
func openStoreWithTable(t *testing.T) (store *Store, only table, expected map[string]string) {
	options := newOptions(vfs.Default)
	options.Directory = t.TempDir()
	store = openStore(t, options)
	requireSuccess(t, store.Write(newFilledBatch(damagedStoreKeyCount, 1, 200)))
	expected, err := readAll(store.OpenSnapshot())
	requireSuccess(t, errors.Join(err, store.Close()))
	store = openStore(t, options)
	tables, err := store.listTables()
	if requireSuccess(t, err); len(tables) != 1 {
		t.Fatalf("the store has %d tables, expected 1", len(tables))
	}
	return store, tables[0], expected
}

func TestTableThatIsTruncatedWhileOpenIsIsolated(t *testing.T) {
	store, only, expected := openStoreWithTable(t)
	defer func() { requireSuccess(t, store.Close()) }()
	_, err := store.Get(formatKey(0))
	requireSuccess(t, errors.Join(err, os.Truncate(only.path, int64(only.sizeBytes/2))))
	if _, err := store.Get(formatKey(damagedStoreKeyCount - 1)); !errors.Is(err, storage.ErrUnreadable) {
		t.Fatalf("the error of a read past the end of the file is %v, expected %v", err, storage.ErrUnreadable)
	}
	store.isolateDamage(<-store.suspectedPaths)
	if requireSuccess(t, store.Err()); requireContent(t, store, expected) == 0 {
		t.Error("no key is marked as unreadable")
	}
}

func TestScrubIsolatesATableWhoseFileIsMissing(t *testing.T) {
	store, only, expected := openStoreWithTable(t)
	defer func() { requireSuccess(t, store.Close()) }()
	requireSuccess(t, errors.Join(os.Remove(only.path), store.scrubTables(t.Context(), func(int) {}), store.Err()))
	if unreadableCount := requireContent(t, store, expected); unreadableCount != len(expected) {
		t.Errorf("%d keys are unreadable, expected all %d", unreadableCount, len(expected))
	}
}

func TestFileChecksFindDamageBehindTheBlockCache(t *testing.T) {
	store, only, expected := openStoreWithTable(t)
	defer func() { requireSuccess(t, store.Close()) }()
	requireContent(t, store, expected)
	checkKeys := func(start, end int) (err error) {
		checks, err := store.ListFileChecks(storage.KeyRange{Start: formatKey(start), End: formatKey(end)})
		for _, check := range checks {
			_, checkErr := check()
			err = errors.Join(err, checkErr)
		}
		return err
	}
	requireSuccess(t, checkKeys(0, damagedStoreKeyCount))
	file, err := os.OpenFile(only.path, os.O_WRONLY, 0)
	requireSuccess(t, err)
	_, err = file.WriteAt(make([]byte, 64), int64(only.sizeBytes/2))
	requireSuccess(t, errors.Join(err, file.Close(), checkKeys(0, damagedStoreKeyCount/4)))
	requireContent(t, store, expected)
	if err := checkKeys(damagedStoreKeyCount/4, damagedStoreKeyCount); !errors.Is(err, storage.ErrUnreadable) {
		t.Errorf("the error of the checks is %v, expected %v", err, storage.ErrUnreadable)
	}
}

func TestDamagedTableWithRangeKeysDoesNotFailTheOpening(t *testing.T) {
	for name, addTable := range map[string]func(*Store) error{
		"erasure": func(store *Store) error { return store.RewriteTables(t.Context(), func(int) {}) },
		"isolation": func(store *Store) error {
			return store.isolateKeys(storage.KeyRange{Start: formatKey(damagedStoreKeyCount), End: formatKey(2 * damagedStoreKeyCount)})
		},
	} {
		t.Run(name, func(t *testing.T) {
			store, _, expected := openStoreWithTable(t)
			requireSuccess(t, addTable(store))
			marked, options := store.GetUnreadableRanges(), store.options
			tables, err := store.listTables()
			requireSuccess(t, errors.Join(err, store.Close()))
			marker := slices.MinFunc(tables, func(a, b table) int { return cmp.Compare(a.sizeBytes, b.sizeBytes) })
			content, err := os.ReadFile(marker.path)
			requireSuccess(t, err)
			content[len(content)-20] ^= 4
			requireSuccess(t, os.WriteFile(marker.path, content, 0o600))
			for _, options.IsReadOnly = range []bool{true, false} {
				store = openStore(t, options)
				if unreadableCount := requireContent(t, store, expected); unreadableCount > 0 {
					t.Errorf("%d intact keys are unreadable", unreadableCount)
				}
				for _, keys := range marked {
					if _, err := store.Get(keys.Start); !errors.Is(err, storage.ErrUnreadable) {
						t.Errorf("the error of a read of an isolated key is %v, expected %v", err, storage.ErrUnreadable)
					}
				}
				requireSuccess(t, errors.Join(store.Err(), store.Close()))
			}
		})
	}
}
