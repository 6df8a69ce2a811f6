package waits

import (
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func buildParts(keys ...string) []*wire.Part {
	part := new(wire.Part)
	for _, key := range keys {
		part.Reads = append(part.Reads, &wire.Read{Key: key})
	}
	return []*wire.Part{part}
}

func TestWaitsForOneKeyAreWokenInOrderAndInBoundedSteps(t *testing.T) {
	for _, waitCount := range []int{3000, 30_000} {
		var woken []uint64
		table := NewTable(1<<30, func() uint64 { return 0 }, func(_ uint32, id uint64) { woken = append(woken, id) })
		for id := range uint64(waitCount) {
			table.Add(1, id, buildParts("shared", "other", "shared"), 0)
		}
		table.Invalidate(keyspace.HashKey("shared"))
		table.Add(1, uint64(waitCount), buildParts("shared"), 0) // follows the invalidation
		previousCount := 0
		for now := time.Duration(0); now < sweepPeriod; now += timeouts.Tick {
			if count := len(woken) - previousCount; count > 2048 {
				t.Fatalf("one step woke %d of %d waits, expected at most 2048", count, waitCount)
			}
			previousCount = len(woken)
			table.Advance(now)
		}
		if len(woken) != waitCount || !slices.IsSorted(woken) || len(table.byHash) != 1 {
			t.Fatalf("%d waits were woken and %d hashes remain, expected %d in order and 1", len(woken), len(table.byHash), waitCount)
		}
		if table.Invalidate(keyspace.HashKey("shared")); len(woken) != waitCount+1 {
			t.Errorf("the next invalidation woke %d waits, expected 1", len(woken)-waitCount)
		}
	}
}
