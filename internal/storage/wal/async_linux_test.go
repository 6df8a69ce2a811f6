package wal

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/sys/unix"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// asyncLog is a log on the real file system, with the batches that it was given.
type asyncLog struct {
	*Log
	t               *testing.T
	eventDescriptor int
	batches         []*wire.LogBatch
}

func newAsyncLog(t *testing.T) *asyncLog {
	log, err := Open(Options{FS: vfs.Default, Directory: t.TempDir(), SegmentBytes: 1 << 20}, 0, nil)
	requireSuccess(t, err)
	eventDescriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	requireSuccess(t, err)
	t.Cleanup(func() { _, _ = log.Close(), unix.Close(eventDescriptor) })
	if err := log.EnableAsyncSync(eventDescriptor); err != nil || !log.isDirect {
		t.Skipf("no io_uring or no O_DIRECT; error %v", err)
	}
	// The first sync grows the file, so it is never asynchronous.
	result := &asyncLog{Log: log, t: t, eventDescriptor: eventDescriptor}
	_, err = result.syncBatches(0)
	requireSuccess(t, err)
	return result
}

// syncBatches syncs new batches as a server does, and reports whether that was asynchronous.
func (l *asyncLog) syncBatches(promiseCounts ...int) (isAsync bool, err error) {
	first := len(l.batches)
	for _, count := range promiseCounts {
		l.batches = append(l.batches, newBatch(uint64(len(l.batches)+1), 7, count))
	}
	remaining, err := l.StartSync(l.batches[first:])
	requireSuccess(l.t, err)
	if l.GetSyncedSequence() > uint64(first) {
		l.t.Fatalf("batch %d is reported as synced before its write has ended", l.GetSyncedSequence())
	}
	if l.IsSyncPending() {
		_, err := unix.Read(l.eventDescriptor, make([]byte, 8))
		for errors.Is(err, unix.EINTR) {
			_, err = unix.Read(l.eventDescriptor, make([]byte, 8))
		}
		return true, errors.Join(err, l.PollSync())
	}
	for _, batch := range remaining {
		requireSuccess(l.t, l.Append(batch))
	}
	return false, l.Sync()
}

func (l *asyncLog) requireAllReplayed() {
	requireSuccess(l.t, l.Close())
	replayedCount := 0
	reopened, err := Open(l.options, 0, func(batch *wire.LogBatch) error {
		if replayedCount++; !wire.Equal(batch, l.batches[replayedCount-1]) {
			l.t.Errorf("batch %d differs", batch.Sequence)
		}
		return nil
	})
	if err != nil || replayedCount != len(l.batches) {
		l.t.Fatalf("replayed %d of %d batches; error %v", replayedCount, len(l.batches), err)
	}
	requireSuccess(l.t, reopened.Close())
}

func TestAsyncSyncsKeepBatchesOfAnySize(t *testing.T) {
	log, random, asyncCount := newAsyncLog(t), rand.New(rand.NewPCG(1, 0)), 0
	const syncCount = 170
	for index := range syncCount {
		isAsync, err := log.syncBatches(random.IntN(100), random.IntN(1<<(index%17)))
		if err != nil || log.GetSyncedSequence() != uint64(len(log.batches)) {
			t.Fatalf("%d of %d batches are synced; error %v", log.GetSyncedSequence(), len(log.batches), err)
		}
		if isAsync {
			asyncCount++
		}
		if index%5 == 0 {
			requireSuccess(t, log.MarkSynced())
		}
	}
	if asyncCount < syncCount/2 || asyncCount == syncCount {
		t.Errorf("%d of %d syncs were asynchronous, expected most but not the largest", asyncCount, syncCount)
	}
	log.requireAllReplayed()
}

// An asynchronous write makes only its own pages durable, so they have to include the unsynced mark's.
func TestAsyncSyncOverwritesSyncMark(t *testing.T) {
	log := newAsyncLog(t)
	offset := log.buffer.offset
	requireSuccess(t, log.MarkSynced())
	if isAsync, err := log.syncBatches(0); err != nil || !isAsync || log.buffer.offset != offset+pageBytes {
		t.Fatalf("isAsync is %t and the offset %d, expected true and %d; error %v", isAsync, log.buffer.offset, offset+pageBytes, err)
	}
	log.requireAllReplayed()
}

func TestRefusedDirectWriteFallsBackToPageCache(t *testing.T) {
	var log *Log
	fs := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if log == nil || op.Kind != errorfs.OpFileWriteAt || op.Offset == 0 {
			return nil
		}
		if flags, _ := unix.FcntlInt(log.file.Fd(), unix.F_GETFL, 0); flags&unix.O_DIRECT != 0 {
			return unix.EINVAL
		}
		return nil
	}))
	options := Options{FS: fs, Directory: t.TempDir(), SegmentBytes: testSegmentBytes}
	log, err := Open(options, 0, nil)
	requireSuccess(t, err)
	appendSyncedBatches(t, log, 30, 100)
	requireSuccess(t, log.Close())
}

// faultyWriter writes only the first page, and then reports err.
type faultyWriter struct {
	asyncWriter
	err error
}

func (w faultyWriter) startWrite(descriptor uintptr, data []byte, offset int64) bool {
	return w.asyncWriter.startWrite(descriptor, data[:pageBytes], offset)
}

func (w faultyWriter) finishWrite() (int, error) {
	writtenBytes, err := w.asyncWriter.finishWrite()
	return writtenBytes, errors.Join(err, w.err)
}

func TestShortAsyncWriteIsNoSync(t *testing.T) {
	log := newAsyncLog(t)
	log.async = faultyWriter{asyncWriter: log.async}
	if _, err := log.syncBatches(1000); err != nil || log.GetSyncedSequence() != 1 || log.IsSyncPending() {
		t.Fatalf("synced sequence %d and error %v, expected 1 and nil", log.GetSyncedSequence(), err)
	}
	requireSuccess(t, log.Sync())
	log.requireAllReplayed()
}

func TestFailedAsyncWriteIsPermanent(t *testing.T) {
	log := newAsyncLog(t)
	log.async = faultyWriter{log.async, unix.EIO}
	if _, err := log.syncBatches(1); !errors.Is(err, unix.EIO) || !errors.Is(log.Sync(), unix.EIO) || log.GetSyncedSequence() != 1 {
		t.Fatalf("synced sequence %d and error %v, expected 1 and EIO twice", log.GetSyncedSequence(), err)
	}
}

func TestRingReportsErrorOfWrite(t *testing.T) {
	log := newAsyncLog(t)
	readOnly, err := vfs.Default.Open(log.segments[0].path)
	requireSuccess(t, errors.Join(err, log.closeFile()))
	log.file = readOnly
	if _, err := log.syncBatches(1); !errors.Is(err, unix.EBADF) {
		t.Fatalf("error %v, expected EBADF", err)
	}
}
