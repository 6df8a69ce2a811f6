package vclock

import (
	"slices"
	"testing"
)

func buildClock(entries ...Entry) (clock Clock) {
	for _, entry := range entries {
		clock = clock.Append(entry)
	}
	return clock
}

func TestMergeKeepsMaximumAndDropsEntriesAtOrBelowWatermark(t *testing.T) {
	var merger Merger
	watermarks := []uint64{0, 0, 7, 7}
	merger.Add(Entry{0, 100}, 0)
	merger.Inherit(buildClock(Entry{1, 5}, Entry{2, 7}, Entry{0, 90}), watermarks)
	merger.Inherit(buildClock(Entry{3, 8}, Entry{1, 9}), watermarks)
	expected := []Entry{{0, 100}, {3, 8}, {1, 9}}
	if actual := slices.Collect(merger.Finish().All()); !slices.Equal(actual, expected) {
		t.Fatalf("merged clock is %v, expected %v", actual, expected)
	}
	if clock := merger.Finish(); clock != nil {
		t.Fatalf("Finish did not reset the merger: %v", clock)
	}
}

func TestInheritanceChainStaysBoundedAndKeepsNewestEntries(t *testing.T) {
	var merger Merger
	var clock Clock
	for shard := range uint32(200) {
		merger.Add(Entry{shard, 1}, 0)
		merger.Inherit(clock, make([]uint64, 200))
		clock = merger.Finish()
	}
	entries := slices.Collect(clock.All())
	if len(entries) != MaxStoredEntries || entries[0].Shard != 199 || entries[MaxStoredEntries-1].Shard != 200-MaxStoredEntries {
		t.Fatalf("clock is %v, expected shards 199 down to %d", entries, 200-MaxStoredEntries)
	}
}

func FuzzClockRoundTrip(f *testing.F) {
	f.Add([]byte(buildClock(Entry{1, 2}, Entry{1023, 1 << 40})))
	f.Add([]byte{0x80})
	f.Fuzz(func(t *testing.T, data []byte) {
		entries := slices.Collect(Clock(data).All())
		if again := slices.Collect(buildClock(entries...).All()); !slices.Equal(entries, again) {
			t.Fatalf("%v became %v", entries, again)
		}
	})
}
