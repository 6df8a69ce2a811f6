package storage

import (
	"strconv"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
)

func TestCheckpointEvictsOnlyStoredDisposableItems(t *testing.T) {
	const systemKey = keyspace.SystemPrefix + "record"
	f := newPageFixture()
	f.Put(Bodies, "kept", []byte("1"))
	f.Put(Bodies, systemKey, []byte("2"))
	f.Put(Bodies, "deleted", nil)
	f.Put(Bodies, "recreated", nil)
	frozen := f.cache.Freeze()
	f.Put(Bodies, "recreated", []byte("3"))
	_ = f.store.Write(&Batch{Items: frozen.All})
	f.cache.FinishCheckpoint()
	f.cache.Evict()
	for key, expected := range map[string]bool{"kept": true, "recreated": true, systemKey: false, "deleted": false} {
		if _, isCached := f.Get(Bodies, key); isCached != expected {
			t.Errorf("key %q is cached: %t, expected %t", key, isCached, expected)
		}
	}
}

func TestTableShrinksAfterABurstOfDeletions(t *testing.T) {
	f := newPageFixture()
	for index := range 200 {
		f.Put(Bodies, strconv.Itoa(index), nil)
	}
	_ = f.store.Write(&Batch{Items: f.cache.Freeze().All})
	f.cache.FinishCheckpoint()
	f.cache.Evict()
	if slotCount := f.items.slots.CountSlots(); slotCount > 64 {
		t.Errorf("the table has %d slots, expected at most 64", slotCount)
	}
}
