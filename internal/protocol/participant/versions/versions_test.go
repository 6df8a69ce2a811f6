package versions

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func TestAbsentVersionNeverFalls(t *testing.T) {
	const keyHash = 7
	absence := NewAbsence(10)
	for _, step := range []struct{ voteIndex, expected uint64 }{{4, 10}, {15, 15}, {12, 15}, {16, 16}} {
		absence.RecordDeletion(keyHash, step.voteIndex)
		if version := absence.GetVersion(keyHash); version != step.expected {
			t.Errorf("version is %d after the deletion at index %d, expected %d", version, step.voteIndex, step.expected)
		}
	}
}

func TestRangesAreCurrentExactlyIfNoKeyInThemChanged(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawKey := func() string { return fmt.Sprintf("{t}%02d", random.IntN(40)) }
	for round := range 4000 {
		isSmall := round%2 == 0
		budget := &Budget{LimitBytes: 1 << 20}
		if isSmall {
			budget.LimitBytes = 3 * changeOverheadBytes
		}
		var ranges *Ranges
		var reads []*wire.RangeRead
		isCurrent := true
		for range 10 {
			if key := drawKey(); random.IntN(2) == 0 {
				scan := &wire.ScanRequest{Start: key, End: max(key, drawKey())}
				if ranges == nil {
					ranges = NewRanges(budget, 1)
				}
				reads = append(reads, ranges.RecordScan(scan))
			} else {
				ranges.RecordChange(key, false)
				for _, read := range reads {
					isCurrent = isCurrent && (key < read.Start || key >= read.End)
				}
			}
			// A small budget may invalidate a current scan, but never the reverse.
			if actual := ranges.AreCurrent(reads); actual != isCurrent && (actual || !isSmall) {
				t.Fatalf("round %d: AreCurrent(%v) is %t, expected %t", round, reads, actual, isCurrent)
			}
		}
	}
}

func TestShardsShareOneBudget(t *testing.T) {
	budget := &Budget{LimitBytes: 100 * changeOverheadBytes}
	var shards []*Ranges
	for range 64 {
		ranges := NewRanges(budget, 1)
		ranges.RecordScan(&wire.ScanRequest{})
		for range 1000 {
			ranges.RecordChange("{t}", false)
		}
		shards = append(shards, ranges)
	}
	capacity := 0
	for _, ranges := range shards {
		capacity += cap(ranges.changedKeys)
	}
	if capacity > 300 || budget.GetUsedBytes() > budget.LimitBytes {
		t.Errorf("the shards have room for %d keys and use %d bytes, with a limit of %d", capacity, budget.GetUsedBytes(), budget.LimitBytes)
	}
}
