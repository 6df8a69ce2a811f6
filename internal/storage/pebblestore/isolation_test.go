package pebblestore

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/dalmoor-freight/qgraph/internal/storage"
)

const (
	damagedStoreKeyCount = 600
	damagedValueBytes    = ingestedBlockBytes * 60 / 4096 // so that a table has about ten blocks
)

var allKeys = storage.KeyRange{Start: []byte{0}, End: []byte{0xff}}

// newDamagedStore writes tableCount overlapping tables, passes each file's content to damage, and
// reopens the store.
func newDamagedStore(t *testing.T, tableCount int, damage func(file []byte)) (store *Store, expected map[string]string) {
	fs := vfs.NewCrashableMem()
	store = openStore(t, newOptions(fs))
	snapshots := []storage.Snapshot{} // keep all versions of a key, which the tables store in value blocks
	for stride := 1; stride <= tableCount; stride++ {
		requireSuccess(t, store.Write(newFilledBatch(damagedStoreKeyCount/stride, stride, damagedValueBytes+stride)))
		snapshots = append(snapshots, store.OpenSnapshot())
	}
	expected, err := readAll(snapshots[tableCount-1])
	requireSuccess(t, errors.Join(err, store.Close()))
	options := newOptions(fs)
	options.IsReadOnly = true
	store = openStore(t, options)
	tables, err := store.listTables()
	requireSuccess(t, errors.Join(err, store.Close()))
	for _, next := range tables {
		file, err := fs.UnsafeGetFileDataBuffer(next.path)
		requireSuccess(t, err)
		damage(file)
	}
	return openStore(t, newOptions(fs)), expected
}

func invertMiddleByte(file []byte) { file[len(file)/2] ^= 0xff }

// requireContent checks that each key has its expected value, unless it is in an unreadable range.
func requireContent(t *testing.T, store *Store, expected map[string]string) (unreadableCount int) {
	t.Helper()
	for key, expectedValue := range expected {
		value, err := store.Get([]byte(key))
		if store.GetUnreadableRanges().Contains([]byte(key)) && errors.Is(err, storage.ErrUnreadable) {
			unreadableCount++
		} else if err != nil || string(value) != expectedValue {
			t.Fatalf("Get(%s) returned %d bytes, expected %d; error %v", key, len(value), len(expectedValue), err)
		}
	}
	return unreadableCount
}

func reopenAfterPowerCut(t *testing.T, store *Store) *Store {
	fs := store.options.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	requireSuccess(t, errors.Join(store.Err(), store.Close()))
	return openStore(t, newOptions(fs))
}

func TestDamageAnywhereInTablesIsIsolatedAndRepairable(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			store, expected := newDamagedStore(t, 1+random.IntN(3), func(file []byte) {
				if random.IntN(2) == 0 {
					file = file[len(file)-1500:] // the filter, index, properties and footer
				}
				for range 1 + random.IntN(2) {
					file[random.IntN(len(file))] ^= 1 << random.IntN(8)
				}
			})
			requireSuccess(t, store.scrubTables(t.Context(), func(int) {}))
			requireContent(t, store, expected)
			store = reopenAfterPowerCut(t, store)
			requireSuccess(t, store.db.Compact(t.Context(), allKeys.Start, allKeys.End, false))
			requireContent(t, store, expected)
			repair := &storage.Batch{DeletedRanges: store.GetUnreadableRanges()}
			for key, value := range expected {
				if store.GetUnreadableRanges().Contains([]byte(key)) {
					repair.Mutations = append(repair.Mutations, storage.Mutation{Key: []byte(key), Value: []byte(value)})
				}
			}
			requireSuccess(t, store.Write(repair))
			store = reopenAfterPowerCut(t, store)
			if content, err := readAll(store.OpenSnapshot()); err != nil || !maps.Equal(content, expected) {
				t.Errorf("the repaired store has %d keys, expected %d; error %v", len(content), len(expected), err)
			}
			requireSuccess(t, store.scrubTables(t.Context(), func(int) {}))
			if ranges := store.GetUnreadableRanges(); len(ranges) > 0 {
				t.Errorf("the repaired store has the unreadable ranges %q", ranges)
			}
			requireSuccess(t, errors.Join(store.Err(), store.Close()))
		})
	}
}

func TestDamagedDataBlockLosesOnlyItsKeys(t *testing.T) {
	for name, findDamage := range map[string]func(*Store) error{
		"scan": func(store *Store) error {
			_, err := readAll(store.OpenSnapshot())
			return err
		},
		"compaction": func(store *Store) error {
			edges := []storage.Mutation{{Key: []byte("a"), Value: []byte{1}}, {Key: []byte("l"), Value: []byte{1}}}
			requireSuccess(t, store.Write(&storage.Batch{Mutations: edges}))
			return store.db.Compact(t.Context(), allKeys.Start, allKeys.End, false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			store, expected := newDamagedStore(t, 1, invertMiddleByte)
			var scrubber sync.WaitGroup
			// No table gets its turn, so only the report of the damage can isolate it.
			scrubber.Go(func() { _ = store.RunScrubber(t.Context(), func(int) { <-t.Context().Done() }) })
			t.Cleanup(func() {
				scrubber.Wait()
				requireSuccess(t, errors.Join(store.Err(), store.Close()))
			})
			t.Log(findDamage(store))
			for deadline := time.Now().Add(time.Minute); len(store.GetUnreadableRanges()) == 0; time.Sleep(time.Millisecond) {
				if time.Now().After(deadline) {
					t.Fatal("the damage was not isolated")
				}
			}
			if count := requireContent(t, store, expected); count > damagedStoreKeyCount/5 {
				t.Errorf("%d of %d keys are unreadable, expected those of one block", count, damagedStoreKeyCount)
			}
		})
	}
}

func TestWriteIntoDamagedBlockSucceeds(t *testing.T) {
	store, _ := newDamagedStore(t, 1, invertMiddleByte)
	for index := 0; index < damagedStoreKeyCount; index += 20 {
		requireSuccess(t, store.Write(&storage.Batch{Mutations: []storage.Mutation{{Key: formatKey(index), Value: []byte{1}}}}))
	}
	if len(store.GetUnreadableRanges()) == 0 {
		t.Error("no write reached the damaged block")
	}
	requireSuccess(t, store.Close())
}

func TestEarlierSnapshotNeverOmitsExcisedKeys(t *testing.T) {
	store, _ := newDamagedStore(t, 1, invertMiddleByte)
	snapshot := store.OpenSnapshot()
	requireSuccess(t, store.scrubTables(t.Context(), func(int) {}))
	requireSuccess(t, store.Write(&storage.Batch{DeletedRanges: []storage.KeyRange{allKeys}}))
	if content, err := readAll(snapshot); !errors.Is(err, storage.ErrUnreadable) {
		t.Errorf("the scan returned %d keys and error %v, expected %v", len(content), err, storage.ErrUnreadable)
	}
	requireSuccess(t, store.Close())
}

func TestUnreadableSectorIsIsolated(t *testing.T) {
	store, expected := newDamagedStore(t, 1, func([]byte) {})
	requireSuccess(t, store.Close())
	store = openStore(t, newOptions(errorfs.Wrap(store.options.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && op.Offset > 4*ingestedBlockBytes && op.Offset < 21*ingestedBlockBytes/4 {
			return syscall.EIO
		}
		return nil
	}))))
	requireSuccess(t, store.scrubTables(t.Context(), func(int) {}))
	if count := requireContent(t, store, expected); count == 0 || count > damagedStoreKeyCount/4 {
		t.Errorf("%d of %d keys are unreadable, expected those of one or two blocks", count, damagedStoreKeyCount)
	}
	requireSuccess(t, errors.Join(store.Err(), store.Close()))
}

func TestNewerPebbleFormatIsRefusedWithoutCorruption(t *testing.T) {
	fs := vfs.NewMem()
	requireSuccess(t, openStore(t, newOptions(fs)).Close())
	marker, err := fs.Create("/store/marker.format-version.999999.099", vfs.WriteCategoryUnspecified)
	requireSuccess(t, errors.Join(err, marker.Close()))
	if _, err := Open(newOptions(fs)); errors.Is(err, storage.ErrCorrupt) || !strings.Contains(fmt.Sprint(err), "format 99") {
		t.Errorf("Open returned %v, expected an error that names format 99", err)
	}
}
