package archive

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// runForBothVersions runs test with the markers of the cluster, and with the cuts of the writer of version 1.
func runForBothVersions(t *testing.T, test func(*history)) {
	for name, isVersion1 := range map[string]bool{"markers": false, "version 1": true} {
		t.Run(name, func(t *testing.T) {
			h := newHistory(t)
			if h.isVersion1 = isVersion1; isVersion1 {
				h.putFunctions(functionChange{archivedSecond: 99}) // none has ever been deployed
			}
			test(h)
		})
	}
}

// expectChoices expects a refusal that offers the state of each of seconds.
func (h *history) expectChoices(asOf Selector, seconds ...int) {
	h.t.Helper()
	h.expectError(asOf, "is ambiguous")
	for _, second := range seconds {
		h.expectError(asOf, "--as-of "+getCut(second).cursor)
		h.expectState(selectCursor(second), second)
	}
}

func TestTimeWithoutMarkersIsRefusedWhateverTheClocksOfItsCommits(t *testing.T) {
	for name, backdated := range map[string][2]int{"right": {0, 0}, "behind": {0, 100}, "behind only without markers": {31, 50}, "behind afterwards": {56, 58}} {
		t.Run(name, func(t *testing.T) {
			runForBothVersions(t, func(h *history) {
				for _, transaction := range h.transactions[backdated[0]:backdated[1]] {
					transaction.WallTimeUs -= 20 * time.Second.Microseconds()
				}
				h.putFull(0)
				h.putRanges(0, 10, 55, 56, 57, 58)
				h.expectChoices(selectSecond(30), 10, 55)
				h.expectState(selectCursor(30), 30)
				h.expectState(selectSecond(19), 10)
				h.expectState(selectSecond(56), 56)
			})
		})
	}
}

func TestTimeWithoutMarkersOrChangesHasOneState(t *testing.T) {
	runForBothVersions(t, func(h *history) {
		for _, transaction := range h.transactions[11:56] {
			transaction.Changes = []*wire.FeedChange{{Key: keyspace.TimeMarkerKey, IsWritten: true}}
		}
		h.putFull(0)
		h.putRanges(0, 10, 55)
		h.expectState(selectSecond(54), 10)
	})
}

func TestTimeThatTheClockSkippedIsRefused(t *testing.T) {
	for _, lastSkew := range []time.Duration{0, time.Hour} {
		runForBothVersions(t, func(h *history) {
			h.putFull(0)
			h.putSkewedRange(0, 15, 0)
			h.putSkewedRange(15, 50, time.Hour)
			h.putSkewedRange(50, 60, lastSkew)
			for _, second := range []int{25, 40, 50} {
				h.expectChoices(selectSecond(second), 15, 16)
			}
			h.expectState(Selector{Time: getTime(40).Add(time.Hour)}, 40)
		})
	}
}

func TestTimeThatTheMarkersPassTwiceIsRefused(t *testing.T) {
	runForBothVersions(t, func(h *history) {
		h.putFull(0)
		h.putSkewedRange(0, 25, 0)
		h.putSkewedRange(25, 70, -20*time.Second)
		h.expectChoices(Selector{Time: getTime(10).Add(time.Second / 2)}, 10, 30)
		h.expectError(selectSecond(10), "was set back")
		h.expectState(selectSecond(3), 3)
		h.expectState(selectSecond(40), 60)
	})
}

func TestMarkersOfAWrongClockHideNoOtherState(t *testing.T) {
	for skew, unambiguousSeconds := range map[time.Duration][]int{1000 * time.Hour: {10}, -1000 * time.Hour: {22, 35}} {
		runForBothVersions(t, func(h *history) {
			h.putFull(0)
			h.putSkewedRange(0, 15, 0)
			h.putSkewedRange(15, 20, skew)
			h.putSkewedRange(20, 40, 0)
			for _, second := range []int{10, 22, 35} {
				if asOf := (Selector{Time: getTime(second).Add(time.Millisecond)}); slices.Contains(unambiguousSeconds, second) {
					h.expectState(asOf, second)
				} else {
					h.expectChoices(asOf, second)
				}
			}
		})
	}
}

func TestTimeNeedsNoFileAfterTheNextMarker(t *testing.T) {
	h := newHistory(t)
	h.putFull(0)
	h.putRanges(0, 45, 50, 51, 52)
	h.putRanges(60, 70)
	damaged := file{directory: changesDirectory, cut: getCut(51), after: getCut(50).cursor}
	requireNoError(t, os.WriteFile(filepath.Join(h.directory, damaged.getName()), []byte("damaged"), 0o600))
	h.expectState(selectSecond(47), 45)
}

func TestSlowFullBackupHidesNoLaterCut(t *testing.T) {
	runForBothVersions(t, func(h *history) {
		// The second full backup has the objects of second 10, and its name a time just after second 24.
		h.putFull(0)
		h.putFull(10)
		h.putSkewedRange(0, 30, 0)
		full := file{directory: fullDirectory, cut: getCut(10), isVersion1: h.isVersion1}
		path := filepath.Join(h.directory, full.getName())
		full.finishedAt = getTime(24).Add(time.Second / 2)
		requireNoError(h.t, os.Rename(path, filepath.Join(h.directory, full.getName())))
		h.expectState(Selector{Time: full.finishedAt}, 24)
	})
}

func TestMarkerThatCommitsAfterItsCursorWasArchivedStillDatesIt(t *testing.T) {
	h := newHistory(t)
	h.putFull(0)
	c := &copier{
		archive: h.Archive, fileBytes: changeFileBytes, position: getCut(0).cursor, readPosition: getCut(7).cursor, pending: addSizes(h.transactions[1:8]),
		recordFile: func(file) {},
	}
	requireNoError(t, c.writePending(t.Context()))
	c.pending, c.pendingMarkers = addSizes(h.transactions[8:10]), []cut{getCut(5), getCut(9)}
	requireNoError(t, c.writeMarkedFiles(t.Context()))
	h.expectState(selectSecond(6), 5)
	h.expectState(Selector{}, 9)
}
