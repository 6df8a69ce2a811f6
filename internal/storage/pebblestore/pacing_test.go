package pebblestore

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dalmoor-freight/qgraph/internal/storage"
	"github.com/dalmoor-freight/qgraph/internal/testing/bubble"
)

func TestWriterPausesOnlyWhileItIsAheadAndTheStoreIsRunning(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		var store Store
		file, err := vfs.NewMem().Create("table", vfs.WriteCategoryUnspecified)
		requireSuccess(t, err)
		isAhead := true
		file = store.paceFile(file, checkpointPause, func() bool { return isAhead })
		requirePause := func(work, expected time.Duration) {
			t.Helper()
			time.Sleep(work)
			start := time.Now()
			if _, err := file.Write([]byte{1}); err != nil || time.Since(start) != expected {
				t.Errorf("the write paused for %v, expected %v; error %v", time.Since(start), expected, err)
			}
		}
		requirePause(workInterval/2, 0)
		requirePause(workInterval/2, checkpointPause)
		isAhead = false
		requirePause(workInterval, 0)
		isAhead = true
		store.StopPacing()
		requirePause(workInterval, 0)
	})
}

// writeWithInterruption calls interrupt once, while the tables of batch are being written.
func writeWithInterruption(store *Store, batch *storage.Batch, interrupt func()) error {
	var isInterrupted atomic.Bool
	batch.Items = func(yield func(storage.Mutation) bool) {
		if yield(storage.Mutation{Key: formatKey(0), Value: []byte("slow")}) && !isInterrupted.Swap(true) {
			interrupt()
		}
	}
	return store.Write(batch)
}

func TestSlowWriteDoesNotDelayAnother(t *testing.T) {
	store := openStore(t, newOptions(vfs.NewMem()))
	requireSuccess(t, writeWithInterruption(store, &storage.Batch{}, func() {
		if err := store.Write(&storage.Batch{Mutations: []storage.Mutation{{Key: formatKey(1), Value: []byte("fast")}}}); err != nil {
			t.Error(err)
		}
	}))
	requireContent(t, store, map[string]string{string(formatKey(0)): "slow", string(formatKey(1)): "fast"})
	requireSuccess(t, store.Close())
}

func TestWriteRemovesMarksThatAppearWhileItsTablesAreWritten(t *testing.T) {
	store, _ := newDamagedStore(t, 1, invertMiddleByte)
	requireSuccess(t, writeWithInterruption(store, &storage.Batch{DeletedRanges: []storage.KeyRange{{Start: []byte("a"), End: []byte("l")}}}, func() {
		if err := store.scrubTables(t.Context(), func(int) {}); err != nil || len(store.GetUnreadableRanges()) == 0 {
			t.Errorf("the scrub isolated nothing; error %v", err)
		}
	}))
	store = reopenAfterPowerCut(t, store)
	if unreadable := store.GetUnreadableRanges(); len(unreadable) > 0 {
		t.Errorf("the deleted ranges %q are still unreadable", unreadable)
	}
	requireContent(t, store, map[string]string{string(formatKey(0)): "slow"})
	requireSuccess(t, errors.Join(store.Err(), store.Close()))
}
