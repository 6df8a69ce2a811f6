package pebblestore

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/dalmoor-freight/qgraph/internal/storage"
)

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newOptions(fs vfs.FS) Options {
	return Options{FS: fs, Directory: "/store", MemoryBytes: 64 << 20}
}

func openStore(t testing.TB, options Options) *Store {
	t.Helper()
	store, err := Open(options)
	requireSuccess(t, err)
	return store
}

func readAll(snapshot storage.Snapshot) (map[string]string, error) {
	content := map[string]string{}
	err := snapshot.Scan([]byte{0}, []byte{0xff}, func(key, value []byte) bool {
		content[string(key)] = string(value)
		return true
	})
	return content, errors.Join(err, snapshot.Close())
}

func formatKey(index int) []byte { return fmt.Appendf(nil, "key/%09d", index) }

// newFilledBatch sets count keys, stride apart and in random order, to incompressible values.
func newFilledBatch(count, stride, valueBytes int) *storage.Batch {
	batch, random := &storage.Batch{}, rand.NewChaCha8([32]byte{})
	for _, index := range rand.New(random).Perm(count) {
		value := make([]byte, valueBytes)
		_, _ = random.Read(value)
		batch.Mutations = append(batch.Mutations, storage.Mutation{Key: formatKey(index * stride), Value: value})
	}
	return batch
}

// newRandomBatch returns a batch and the state that it makes of state.
func newRandomBatch(random *rand.Rand, state map[string]string) (*storage.Batch, map[string]string) {
	const keyCount = 200
	batch, next := &storage.Batch{}, maps.Clone(state)
	for range random.IntN(4) {
		start := random.IntN(keyCount)
		deleted := storage.KeyRange{Start: formatKey(start), End: formatKey(start + random.IntN(40))}
		batch.DeletedRanges = append(batch.DeletedRanges, deleted)
		maps.DeleteFunc(next, func(key, _ string) bool { return key >= string(deleted.Start) && key < string(deleted.End) })
	}
	for _, index := range random.Perm(keyCount)[:random.IntN(30)] {
		mutation := storage.Mutation{Key: formatKey(index)}
		if delete(next, string(mutation.Key)); random.IntN(5) > 0 {
			mutation.Value = []byte(strings.Repeat(fmt.Sprint(random.Uint32()), 1+random.IntN(2)*random.IntN(4000)))
			next[string(mutation.Key)] = string(mutation.Value)
		}
		batch.Mutations = append(batch.Mutations, mutation)
	}
	return batch, next
}

func TestCrashKeepsEveryWrite(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	fs, state := vfs.NewCrashableMem(), map[string]string{}
	for round := range 60 {
		store := openStore(t, newOptions(fs))
		if recovered, err := readAll(store.OpenSnapshot()); err != nil || !maps.Equal(recovered, state) {
			t.Fatalf("round %d: the recovered state differs from the written one; error %v", round, err)
		}
		for range random.IntN(12) {
			snapshot := store.OpenSnapshot()
			batch, next := newRandomBatch(random, state)
			requireSuccess(t, store.Write(batch))
			if content, err := readAll(snapshot); err != nil || !maps.Equal(content, state) {
				t.Fatalf("round %d: a snapshot differs from the state before the write; error %v", round, err)
			}
			key := formatKey(random.IntN(200))
			if value, err := store.Get(key); err != nil || string(value) != next[string(key)] || (value != nil) != (len(value) > 0) {
				t.Fatalf("round %d: Get(%s) returned %d bytes, expected %d; error %v", round, key, len(value), len(next[string(key)]), err)
			}
			state = next
		}
		fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random})
		requireSuccess(t, store.Close())
	}
}

func TestBatchOfSeveralTablesDeletesRangesFirst(t *testing.T) {
	store := openStore(t, newOptions(vfs.NewMem()))
	requireSuccess(t, store.Write(newFilledBatch(6000, 1, 1)))
	batch := newFilledBatch(3000, 2, 10<<10)
	for start := 0; start < 6000; start += 500 {
		batch.DeletedRanges = append(batch.DeletedRanges, storage.KeyRange{Start: formatKey(start), End: formatKey(start + 400)})
	}
	requireSuccess(t, store.Write(batch))
	if content, err := readAll(store.OpenSnapshot()); err != nil || len(content) != 3000+600 {
		t.Errorf("the store has %d keys, expected 3600; error %v", len(content), err)
	}
	requireSuccess(t, store.Close())
}

func TestRangeDeletionReclaimsSpace(t *testing.T) {
	store := openStore(t, newOptions(vfs.NewMem()))
	requireSuccess(t, store.Write(newFilledBatch(20_000, 1, 1000)))
	requireSuccess(t, store.Write(newFilledBatch(10_000, 2, 1000)))
	requireSuccess(t, store.Write(&storage.Batch{DeletedRanges: []storage.KeyRange{{Start: formatKey(1000), End: formatKey(19_000)}}}))
	for deadline := time.Now().Add(30 * time.Second); store.db.Metrics().DiskSpaceUsage() > 12<<20; time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%d bytes are in use for 2 MB of data", store.db.Metrics().DiskSpaceUsage())
		}
	}
	requireSuccess(t, store.Close())
}

func TestFlippedBitIsNeverServed(t *testing.T) {
	original, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(2, 0))
	store := openStore(t, newOptions(original))
	requireSuccess(t, store.Write(newFilledBatch(200, 1, 20)))
	expected, err := readAll(store.OpenSnapshot())
	requireSuccess(t, errors.Join(err, store.Close()))
	names, err := original.List("/store")
	requireSuccess(t, err)
	slices.Sort(names)
	detectedCount := 0
	for _, name := range names {
		for range 100 {
			fs := original.CrashClone(vfs.CrashCloneCfg{})
			data, _ := fs.UnsafeGetFileDataBuffer("/store/" + name)
			if len(data) == 0 {
				break
			}
			offset := random.IntN(len(data))
			data[offset] ^= 1 << random.IntN(8)
			var content map[string]string
			store, err := Open(newOptions(fs))
			if err == nil {
				content, err = readAll(store.OpenSnapshot())
				requireSuccess(t, store.Close())
			}
			if errors.Is(err, storage.ErrCorrupt) && strings.HasSuffix(name, tableSuffix) {
				detectedCount++
			} else if err != nil || !maps.Equal(content, expected) {
				t.Fatalf("flip at offset %d of %s: read %d keys; error %v", offset, name, len(content), err)
			}
		}
	}
	if detectedCount < 50 {
		t.Errorf("only %d flips were detected", detectedCount)
	}
}

// Pebble's own report of this mismatch would take several minutes.
func TestFlippedBitInLargeBlockBypassesPebblesSearch(t *testing.T) {
	fs := vfs.NewMem()
	store := openStore(t, newOptions(fs))
	requireSuccess(t, errors.Join(store.Write(newFilledBatch(1, 1, 8<<20)), store.Close()))
	names, err := fs.List("/store")
	requireSuccess(t, err)
	tableIndex := slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, ".sst") })
	data, err := fs.UnsafeGetFileDataBuffer("/store/" + names[tableIndex])
	requireSuccess(t, err)
	data[len(data)/2] ^= 1
	store = openStore(t, newOptions(fs))
	if _, err := store.Get(formatKey(0)); !errors.Is(err, storage.ErrCorrupt) || !strings.Contains(err.Error(), "mismatch in the block of") {
		t.Errorf("Get returned %v, expected the checksum error of tableFile", err)
	}
	requireSuccess(t, store.Close())
}

func TestMissingFileIsCorruption(t *testing.T) {
	for _, namePart := range []string{".sst", "MANIFEST-"} {
		fs := vfs.NewMem()
		store := openStore(t, newOptions(fs))
		requireSuccess(t, errors.Join(store.Write(newFilledBatch(200, 1, 20)), store.Close()))
		names, err := fs.List("/store")
		requireSuccess(t, err)
		for _, name := range names {
			if strings.Contains(name, namePart) && !strings.HasPrefix(name, "marker") {
				requireSuccess(t, fs.Remove("/store/"+name))
			}
		}
		if _, err := Open(newOptions(fs)); !errors.Is(err, storage.ErrCorrupt) {
			t.Errorf("without %s: error %v", namePart, err)
		}
	}
}

func TestFullDiskFailsWrite(t *testing.T) {
	for _, pathPart := range []string{".sst", "MANIFEST"} {
		t.Run(pathPart, func(t *testing.T) {
			t.Parallel()
			var isFull atomic.Bool
			store := openStore(t, newOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
				if isFull.Load() && op.Kind == errorfs.OpFileWrite && strings.Contains(op.Path, pathPart) {
					return syscall.ENOSPC
				}
				return nil
			}))))
			isFull.Store(true)
			err := store.Write(newFilledBatch(300, 1, 1000))
			if !errors.Is(err, syscall.ENOSPC) || errors.Is(err, storage.ErrCorrupt) || !errors.Is(store.Err(), syscall.ENOSPC) {
				t.Errorf("Write returned %v and Err %v, expected ENOSPC", err, store.Err())
			}
			if err := store.Close(); err != nil && !errors.Is(err, ErrCloseTimeout) {
				t.Error(err)
			}
		})
	}
}

// BenchmarkCheckpoint rewrites keys on the real disk, and reports process CPU with compactions.
func BenchmarkCheckpoint(b *testing.B) {
	for _, count := range []int{100, 300_000} {
		b.Run(fmt.Sprint("mutations=", count), func(b *testing.B) {
			store := openStore(b, Options{FS: vfs.Default, Directory: b.TempDir(), MemoryBytes: 2 << 30})
			batch := newFilledBatch(count, 1, 300)
			var before, after syscall.Rusage
			requireSuccess(b, syscall.Getrusage(syscall.RUSAGE_SELF, &before))
			for b.Loop() {
				requireSuccess(b, store.Write(batch))
			}
			for store.db.Metrics().Compact.NumInProgress > 0 {
				time.Sleep(10 * time.Millisecond)
			}
			requireSuccess(b, syscall.Getrusage(syscall.RUSAGE_SELF, &after))
			cpuNanoseconds := after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano()
			b.ReportMetric(float64(cpuNanoseconds)/float64(b.N*count), "cpu-ns/mutation")
			requireSuccess(b, store.Close())
		})
	}
}
