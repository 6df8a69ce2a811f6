package wal

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/storage"
)

const testSegmentBytes = 32 << 10

// newBatch returns a batch of about 14*promiseCount bytes whose content depends on tag.
func newBatch(sequence, tag uint64, promiseCount int) *wire.LogBatch {
	batch := &wire.LogBatch{Sequence: sequence, Time: tag}
	for range promiseCount {
		batch.Promises = append(batch.Promises, &wire.Promise{Ballot: &wire.Ballot{Incarnation: tag}})
	}
	return batch
}

func openLog(fs vfs.FS, afterSequence uint64) (log *Log, batches []*wire.LogBatch, err error) {
	options := Options{FS: fs, Directory: "/log", SegmentBytes: testSegmentBytes}
	log, err = Open(options, afterSequence, func(batch *wire.LogBatch) error {
		batches = append(batches, batch)
		return nil
	})
	return log, batches, err
}

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func appendSyncedBatches(t testing.TB, log *Log, count, promiseCount int) {
	t.Helper()
	for range count {
		requireSuccess(t, log.Append(newBatch(log.GetLastSequence()+1, 7, promiseCount)))
		requireSuccess(t, log.Sync())
	}
}

// newFilledLog returns a closed log of count synced batches.
func newFilledLog(t testing.TB, count, promiseCount int) (*vfs.MemFS, *Log) {
	fs := vfs.NewCrashableMem()
	log, _, err := openLog(fs, 0)
	requireSuccess(t, err)
	appendSyncedBatches(t, log, count, promiseCount)
	requireSuccess(t, errors.Join(log.MarkSynced(), log.Close()))
	return fs, log
}

// crashModel is what a log must hold after a crash.
type crashModel struct {
	batches    map[uint64]*wire.LogBatch
	synced     uint64
	checkpoint uint64
}

// runUntilFailure opens the log, checks it against the model, and changes both until fs fails.
func (m *crashModel) runUntilFailure(t *testing.T, fs vfs.FS, random *rand.Rand) error {
	log, batches, err := openLog(fs, m.checkpoint)
	if err != nil {
		return err
	}
	for index, batch := range batches {
		if sequence := m.checkpoint + 1 + uint64(index); !wire.Equal(batch, m.batches[sequence]) {
			t.Fatalf("replayed batch %d with tag %d is not the last that was appended as %d", batch.Sequence, batch.Time, sequence)
		}
	}
	if last := m.checkpoint + uint64(len(batches)); last < m.synced || last != log.GetLastSequence() {
		t.Fatalf("replay ended at %d and the log at %d, after a sync of %d", last, log.GetLastSequence(), m.synced)
	}
	m.synced = log.GetLastSequence()
	for sequence := range m.batches {
		if sequence > m.synced || sequence <= m.checkpoint {
			delete(m.batches, sequence)
		}
	}
	for err == nil {
		err = m.applyRandomOperation(log, random)
	}
	if log.Sync() == nil {
		t.Fatalf("Sync succeeded after %v", err)
	}
	return err
}

func (m *crashModel) applyRandomOperation(log *Log, random *rand.Rand) error {
	last := log.GetLastSequence()
	switch choice := random.IntN(20); {
	case choice < 12:
		m.batches[last+1] = newBatch(last+1, random.Uint64(), []int{0, 5, 5, 100, 400}[random.IntN(5)])
		return log.Append(m.batches[last+1])
	case choice < 17:
		if err := log.Sync(); err != nil {
			return err
		}
		m.synced = last
		if err := log.GetSpares().Maintain(context.Background()); err != nil {
			return errors.Join(err, log.Close()) // as a server stops
		}
		return nil
	case choice < 19:
		return log.MarkSynced()
	default:
		m.checkpoint += random.Uint64N(last - m.checkpoint + 1)
		return log.Truncate(m.checkpoint)
	}
}

func TestCrashAtAnyOperationKeepsSyncedBatches(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			fs, model := vfs.NewCrashableMem(), crashModel{batches: map[uint64]*wire.LogBatch{}}
			for range 30 {
				remainingCount := random.IntN([]int{30, 150}[random.IntN(2)])
				failingFS := errorfs.Wrap(fs, errorfs.InjectorFunc(func(errorfs.Op) error {
					if remainingCount--; remainingCount < 0 {
						return errorfs.ErrInjected
					}
					return nil
				}))
				if err := model.runUntilFailure(t, failingFS, random); !errors.Is(err, errorfs.ErrInjected) {
					t.Fatal(err)
				}
				if random.IntN(3) > 0 { // otherwise only the process dies, and unsynced data stays unsynced
					fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 25 * random.IntN(4), RNG: random})
				}
			}
		})
	}
}

func TestMissingSegmentIsCorruption(t *testing.T) {
	for index := range 3 {
		fs, log := newFilledLog(t, 20, 100)
		if len(log.segments) != 3 {
			t.Fatalf("the log has %d segments, expected 3", len(log.segments))
		}
		requireSuccess(t, fs.Remove(log.segments[index].path))
		if _, _, err := openLog(fs, 0); !errors.Is(err, storage.ErrCorrupt) {
			t.Errorf("without segment %d: error %v", index, err)
		}
	}
	if _, _, err := openLog(vfs.NewMem(), 5); !errors.Is(err, storage.ErrCorrupt) {
		t.Errorf("with a checkpoint and no segment: error %v", err)
	}
}

func TestTruncationReusesFilesWithoutReplayingThem(t *testing.T) {
	fs := vfs.NewMem()
	log, _, err := openLog(fs, 0)
	requireSuccess(t, err)
	for range 50 {
		appendSyncedBatches(t, log, 20, 100) // two and a half segments
		requireSuccess(t, log.Truncate(log.GetLastSequence()-3))
		requireSuccess(t, log.GetSpares().Maintain(t.Context()))
	}
	if names, _ := fs.List("/log"); len(names) > 5 {
		t.Errorf("the log has files %v, expected at most 5", names)
	}
	_, batches, err := openLog(fs, 997)
	if err != nil || len(batches) != 3 {
		t.Errorf("replayed %d batches, expected 3; error %v", len(batches), err)
	}
}

func TestRealFileSystemKeepsBatchesOfAnySize(t *testing.T) {
	t.Parallel()
	options, random := Options{FS: vfs.Default, Directory: t.TempDir(), SegmentBytes: 1 << 20}, rand.New(rand.NewPCG(1, 0))
	var promiseCounts []int
	for range 4 {
		replayedCount := 0
		log, err := Open(options, 0, func(batch *wire.LogBatch) error {
			if !wire.Equal(batch, newBatch(batch.Sequence, 7, promiseCounts[replayedCount])) {
				t.Errorf("batch %d differs", batch.Sequence)
			}
			replayedCount++
			return nil
		})
		if err != nil || replayedCount != len(promiseCounts) {
			t.Fatalf("replayed %d of %d batches; error %v", replayedCount, len(promiseCounts), err)
		}
		for index := range 20 {
			promiseCounts = append(promiseCounts, random.IntN(1<<index))
			appendSyncedBatches(t, log, 1, promiseCounts[len(promiseCounts)-1])
		}
		requireSuccess(t, errors.Join(log.MarkSynced(), log.Close()))
	}
}

func TestAppendRefusesSequenceGap(t *testing.T) {
	log, _, err := openLog(vfs.NewMem(), 0)
	requireSuccess(t, err)
	if err := log.Append(newBatch(2, 0, 0)); err == nil || !strings.Contains(err.Error(), "expected 1") {
		t.Errorf("error %v", err)
	}
}

func TestNewerFormatIsRefusedWithoutCorruption(t *testing.T) {
	fs, log := newFilledLog(t, 1, 1)
	data, err := fs.UnsafeGetFileDataBuffer(log.segments[0].path)
	requireSuccess(t, err)
	data[8]++
	littleEndian.PutUint32(data[36:], computeChecksum(data[:36]))
	if _, _, err := openLog(fs, 0); errors.Is(err, storage.ErrCorrupt) || !strings.Contains(fmt.Sprint(err), "format version 2") {
		t.Errorf("error %v", err)
	}
}

func FuzzOpen(f *testing.F) {
	seedFS, log := newFilledLog(f, 3, 2)
	seed, err := seedFS.UnsafeGetFileDataBuffer(log.segments[0].path)
	requireSuccess(f, err)
	f.Add(bytes.TrimRight(seed, "\x00"))
	f.Fuzz(func(t *testing.T, data []byte) {
		fs := vfs.NewMem()
		requireSuccess(t, fs.MkdirAll("/log", 0o700))
		file, err := fs.Create("/log/1.wal", vfs.WriteCategoryUnspecified)
		requireSuccess(t, err)
		requireSuccess(t, errors.Join(writeDurably(file, data, 0), file.Close()))
		if _, batches, err := openLog(fs, 0); err == nil {
			if _, again, err := openLog(fs, 0); err != nil || len(again) != len(batches) {
				t.Fatalf("replayed %d batches and then %d; error %v", len(batches), len(again), err)
			}
		}
	})
}

// BenchmarkAppendSync measures one batch and its sync on the real disk, in new and reused files.
func BenchmarkAppendSync(b *testing.B) {
	for _, promiseCount := range []int{40, 1200, 20_000} {
		for _, reused := range []bool{false, true} {
			batch := newBatch(0, 7, promiseCount)
			b.Run(fmt.Sprintf("bytes=%d/reused=%t", batch.SizeVT(), reused), func(b *testing.B) {
				log, err := Open(Options{FS: vfs.Default, Directory: b.TempDir()}, 0, nil)
				requireSuccess(b, err)
				appendBatch := func() {
					batch.Sequence = log.GetLastSequence() + 1
					requireSuccess(b, log.Append(batch))
				}
				for reused && len(log.segments) < 3 {
					appendBatch()
				}
				b.SetBytes(int64(batch.SizeVT()))
				for b.Loop() {
					if reused {
						requireSuccess(b, log.Truncate(log.GetLastSequence()))
					}
					appendBatch()
					requireSuccess(b, log.Sync())
				}
				requireSuccess(b, log.Close())
			})
		}
	}
}
