package wal

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func countFiles(t *testing.T, fs vfs.FS) int {
	names, err := fs.List("/log")
	requireSuccess(t, err)
	return len(names)
}

func maintainIfDue(t *testing.T, log *Log) {
	select {
	case <-log.GetSpares().Due():
		requireSuccess(t, log.GetSpares().Maintain(t.Context()))
	default:
	}
}

func TestOnlyTheFirstSegmentOfAGrowingLogGrowsItsFile(t *testing.T) {
	fs := vfs.NewMem()
	log, _, err := openLog(fs, 0)
	requireSuccess(t, err)
	for range 100 {
		appendSyncedBatches(t, log, 1, 10)
		maintainIfDue(t, log)
		if len(log.segments) > 1 && log.durableFileBytes < log.options.getSegmentEnd() {
			t.Fatalf("segment %d has a file of %d bytes, expected a whole spare", len(log.segments), log.durableFileBytes)
		}
	}
	if fileCount := countFiles(t, fs); len(log.segments) < 10 || fileCount > len(log.segments)+1 {
		t.Errorf("%d segments and %d files, expected at least 10 segments and at most one spare", len(log.segments), fileCount)
	}
	if _, batches, err := openLog(fs, 0); err != nil || len(batches) != 100 {
		t.Errorf("replayed %d batches, expected 100; error %v", len(batches), err)
	}
}

func TestQuietLogHasNoSpare(t *testing.T) {
	fs := vfs.NewMem()
	log, _, err := openLog(fs, 0)
	requireSuccess(t, err)
	appendSyncedBatches(t, log, 2, 10)
	maintainIfDue(t, log)
	if fileCount := countFiles(t, fs); fileCount != 1 {
		t.Errorf("the log has %d files, expected 1", fileCount)
	}
}

func TestSparesShrinkAfterABurst(t *testing.T) {
	fs := vfs.NewMem()
	log, _, err := openLog(fs, 0)
	requireSuccess(t, err)
	for _, batchCount := range []int{200, 1} {
		appendSyncedBatches(t, log, batchCount, 10)
		requireSuccess(t, log.Truncate(log.GetLastSequence()))
		maintainIfDue(t, log)
	}
	if fileCount := countFiles(t, fs); fileCount > 3 {
		t.Errorf("the log has %d files, expected at most 3", fileCount)
	}
}
