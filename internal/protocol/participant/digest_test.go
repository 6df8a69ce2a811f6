package participant

import (
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/storage/changelog"
	"github.com/dalmoor-freight/qgraph/internal/storage/pebblestore"
)

func TestStateHashEqualsThatOfPreviousRelease(t *testing.T) {
	expected := xxhash.Sum64(wire.Encode(&wire.ShardState{LowWatermark: 7}))
	// A replica has mayHaveCounters if it has opened a checkpoint of that release, but not if it has replayed the log.
	for _, mayHaveCounters := range []bool{false, true} {
		if actual := (&Shard{lowWatermark: 7, mayHaveCounters: mayHaveCounters, changes: new(changelog.Shard)}).hashState(); actual != expected {
			t.Errorf("with mayHaveCounters = %t, the hash is %x, expected %x", mayHaveCounters, actual, expected)
		}
	}
}

// A checkpoint of the previous release gives only an upper bound, so the time depends on when a replica was upgraded.
func TestStateHashIgnoresTheTimeOfTheLastApplicationChange(t *testing.T) {
	released := &wire.ShardState{ChangePosition: &wire.ChangePosition{Count: 2, HighestTime: 9}}
	expected := xxhash.Sum64(wire.Encode(released))
	store, err := pebblestore.Open(pebblestore.Options{FS: vfs.NewMem(), Directory: "store"})
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = store.Close() }()
	log, err := changelog.Open(changelog.Config{Store: store, ShardCount: 1})
	if err != nil {
		t.Fatal(err)
	}
	for _, state := range []*wire.ShardState{released, {ChangePosition: released.ChangePosition, ApplicationTime: new(uint64(5))}} {
		changes := log.GetShard(0)
		changes.RestoreState(state)
		if actual := (&Shard{mayHaveCounters: true, changes: changes}).hashState(); actual != expected {
			t.Errorf("after restoring %v, the hash is %x, expected %x", state, actual, expected)
		}
	}
}
