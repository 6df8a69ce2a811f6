package wal

import (
	"errors"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A killed process's write through io_uring can reach the disk after its successor has opened the log.
func TestLateWriteOfAKilledProcessIsIgnored(t *testing.T) {
	const killedTag, successorTag = 7, 8
	fs, killed := newFilledLog(t, 2, 5)
	file, err := fs.OpenReadWrite(killed.segments[0].path, vfs.WriteCategoryUnspecified)
	requireSuccess(t, err)
	defer file.Close()
	written, err := io.ReadAll(file)
	requireSuccess(t, err)
	firstEnd := 2 * pageBytes // the header and the first sync
	requireSuccess(t, writeDurably(file, make([]byte, len(written)-firstEnd), int64(firstEnd)))

	successor, _, err := openLog(fs, 0)
	requireSuccess(t, err)
	requireSuccess(t, errors.Join(successor.Append(newBatch(2, successorTag, 5)), successor.Sync(), successor.Close()))
	requireSuccess(t, writeDurably(file, written, 0))

	log, batches, err := openLog(fs, 0)
	requireSuccess(t, err)
	defer log.Close()
	if len(batches) != 2 || batches[1].Time != successorTag {
		t.Errorf("replayed %d batches, the last with tag %d; expected 2 and tag %d", len(batches), batches[len(batches)-1].Time, successorTag)
	}
}
