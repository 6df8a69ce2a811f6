package archive

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/changefeed"
)

func TestTimeThatTheClockSkippedIsRefusedWithItsReplacement(t *testing.T) {
	for name, lastSkew := range map[string]time.Duration{"corrected": 0, "not corrected": time.Hour} {
		t.Run(name, func(t *testing.T) {
			h := newHistory(t)
			h.putFull(0)
			h.putSkewedRange(0, 15, 0)
			h.putSkewedRange(15, 50, time.Hour)
			h.putSkewedRange(50, 60, lastSkew)
			for _, second := range []int{25, 40, 50} {
				// The offset is measured from a cut to the next transaction, which is 998 ms later.
				replacement := getTime(second).Add(time.Hour - 998*time.Millisecond)
				h.expectError(getTime(second), "as in --as-of "+changefeed.FormatTime(replacement))
				h.expectState(replacement, second-1)
			}
		})
	}
}

func TestExtensionNeverPassesTheNextCut(t *testing.T) {
	for _, lag := range []time.Duration{5 * time.Second, 10 * time.Minute} { // of the servers' clocks
		h := newHistory(t)
		for _, transaction := range h.transactions {
			transaction.WallTimeUs -= lag.Microseconds()
		}
		h.putFull(0)
		h.putRanges(0, 10, 30, 31, 60)
		if lag < maxCutInterval {
			h.expectState(getTime(29), 30)
		} else {
			h.expectError(getTime(29), "--as-of "+changefeed.FormatTime(getTime(30))+" the first after it")
		}
	}
}

func TestExtendedTimeNeedsNoFileAfterItsEnd(t *testing.T) {
	h := newHistory(t)
	h.putFull(0)
	h.putRanges(0, 10, 50, 51, 52)
	h.putRanges(60, 70)
	damaged := file{directory: changesDirectory, cut: getCut(51), after: getCut(50).cursor}
	requireNoError(t, os.WriteFile(filepath.Join(h.directory, damaged.getName()), []byte("damaged"), 0o600))
	h.expectState(getTime(30), 30)
}
