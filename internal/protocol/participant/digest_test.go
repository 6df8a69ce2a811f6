package participant

import (
	"testing"

	"github.com/cespare/xxhash/v2"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/storage/changelog"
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
