package archive

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestTimeThatTheClockSkippedHasAllEarlierCommits(t *testing.T) {
	for name, lastSkew := range map[string]time.Duration{"corrected": 0, "not corrected": time.Hour} {
		t.Run(name, func(t *testing.T) {
			h := newHistory(t)
			h.putFull(0)
			h.putSkewedRange(0, 15, 0)
			h.putSkewedRange(15, 50, time.Hour)
			h.putSkewedRange(50, 60, lastSkew)
			for _, second := range []int{25, 40, 50} {
				h.expectState(getTime(second), second)
			}
		})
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
