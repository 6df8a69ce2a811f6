package pebblestore

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/dalmoor-freight/qgraph/internal/storage"
)

// createCompactionBacklog leaves a store in fs whose level 0 has many overlapping tables of keyCount keys.
func createCompactionBacklog(t *testing.T, fs vfs.FS, keyCount int) {
	t.Helper()
	const tableCount = 12
	store := openStore(t, newOptions(fs))
	requireSuccess(t, store.db.Close())
	store.pebbleOptions = store.newPebbleOptions()
	store.pebbleOptions.DisableAutomaticCompactions = true
	var err error
	store.db, err = pebble.Open(store.options.Directory, store.pebbleOptions)
	requireSuccess(t, err)
	for range tableCount {
		requireSuccess(t, store.Write(newFilledBatch(keyCount, 1, 1000)))
	}
	requireSuccess(t, store.Close())
}

func TestOpenOnAFullDiskFailsWithoutStartingACompaction(t *testing.T) {
	t.Parallel()
	const keyCount = 300
	fs := vfs.NewMem()
	createCompactionBacklog(t, fs, keyCount)
	var tableReadCount atomic.Int64
	_, err := Open(newOptions(errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".sst") {
			tableReadCount.Add(1)
		}
		if op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, ".dbtmp") { // the new OPTIONS file
			time.Sleep(2 * compactionPollInterval)
			return syscall.ENOSPC
		}
		return nil
	}))))
	if !errors.Is(err, syscall.ENOSPC) || errors.Is(err, storage.ErrCorrupt) {
		t.Errorf("Open returned %v, expected ENOSPC", err)
	}
	time.Sleep(2 * compactionPollInterval)
	if count := tableReadCount.Load(); count != 0 {
		t.Errorf("got %d reads of tables, expected 0", count)
	}

	// With free space, the backlog is compacted without a further write.
	store := openStore(t, newOptions(fs))
	for deadline := time.Now().Add(time.Minute); store.db.Metrics().Levels[0].Sublevels > 1; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("level 0 has %d sublevels after a minute, expected at most 1", store.db.Metrics().Levels[0].Sublevels)
		}
	}
	content, err := readAll(store.OpenSnapshot())
	requireSuccess(t, errors.Join(err, store.Close()))
	if len(content) != keyCount {
		t.Errorf("got %d keys, expected %d", len(content), keyCount)
	}
}
