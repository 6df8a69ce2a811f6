package archive

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/admin/backup"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

func TestCutsAfterAnInterruptionHaveTheFunctionsThatChangedDuringIt(t *testing.T) {
	type change struct {
		version                        uint64
		deployedSecond, archivedSecond int
	}
	// The archive has version 1 from second 5, and no cuts between the seconds 10 and 35.
	for name, c := range map[string]struct {
		changes         []change
		asOfSecond      int
		expectedVersion uint64 // 0 for a refusal
	}{
		"first cut":                            {[]change{{2, 12, 39}}, 35, 2},
		"later cut":                            {[]change{{2, 12, 39}}, 38, 2},
		"two changes before the time":          {[]change{{3, 30, 39}}, 36, 3},
		"change after the time":                {[]change{{2, 37, 39}}, 36, 1},
		"changes before and after the time":    {[]change{{3, 37, 39}}, 36, 0},
		"server clock lag, second file":        {[]change{{1, 4, 39}, {2, 12, 45}}, 36, 1},
		"server clock lag, after a file":       {[]change{{1, 4, 39}, {2, 12, 45}}, 41, 1},
		"server clock lag, long after the gap": {[]change{{3, 12, 98}}, 36, 1},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHistory(t)
			h.putFull(0)
			h.putRanges(0, 5, 10, 35)
			h.putSkewedRange(35, 46, 0)
			h.putFunctionVersion(1, 4, 5)
			for _, next := range c.changes {
				h.putFunctionVersion(next.version, next.deployedSecond, next.archivedSecond)
			}
			point, err := h.FindPoint(t.Context(), getTime(c.asOfSecond))
			requireNoError(t, err)
			replay := &Replay{Point: point, MemoryBytes: DefaultMemoryBytes, Progress: backup.SilentProgress{}}
			err = replay.WriteBackup(t.Context(), io.Discard)
			var version uint64
			if err == nil {
				version = replay.deployments[0].MinVersion
			} else if !strings.Contains(err.Error(), "--allow-earlier-functions") {
				t.Fatal(err)
			}
			if version != c.expectedVersion {
				t.Errorf("got version %d and the error %v, expected version %d", version, err, c.expectedVersion)
			}
		})
	}
}

func TestCutAfterAShortInterruptionHasTheFunctionsThatChangedDuringIt(t *testing.T) {
	h := newHistory(t)
	h.putFull(0)
	h.putRanges(0, 5, 10, 18, 19, 20, 21)
	h.putFunctionVersion(1, 4, 5)
	h.putFunctionVersion(2, 11, 21)
	knownbug.ExpectFailure(t, checkSecondFunctionVersion(t, h, 19))
}

func TestCutBetweenTwoInterruptionsHasTheFunctionsThatChangedInTheFirst(t *testing.T) {
	h := newHistory(t)
	h.putFull(0)
	h.putRanges(0, 5, 10, 32, 98, 99)
	h.putFunctionVersion(1, 4, 5)
	h.putFunctionVersion(2, 12, 99)
	knownbug.ExpectFailure(t, checkSecondFunctionVersion(t, h, 32))
}

func checkSecondFunctionVersion(t *testing.T, h *history, asOfSecond int) error {
	t.Helper()
	point, err := h.FindPoint(t.Context(), getTime(asOfSecond))
	requireNoError(t, err)
	replay := &Replay{Point: point, MemoryBytes: DefaultMemoryBytes, Progress: backup.SilentProgress{}}
	requireNoError(t, replay.WriteBackup(t.Context(), io.Discard))
	if version := replay.deployments[0].MinVersion; version != 2 {
		return fmt.Errorf("got version %d, expected version 2, which was deployed over 5 s earlier", version)
	}
	return nil
}
