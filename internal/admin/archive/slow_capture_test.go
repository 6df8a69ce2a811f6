package archive

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

func TestSlowFullBackupHidesNoLaterCut(t *testing.T) {
	// The second full backup has the objects of second 10, and has downloaded the modules just after second 24.
	h := newHistory(t)
	h.putFull(0)
	h.putFull(10)
	h.putSkewedRange(0, 30, 0)
	full := file{directory: fullDirectory, cut: getCut(10)}
	path := filepath.Join(h.directory, full.getName())
	full.finishedAt = getTime(24).Add(cutInterval / 2)
	requireNoError(t, os.Rename(path, filepath.Join(h.directory, full.getName())))
	point, err := h.FindPoint(t.Context(), full.finishedAt)
	requireNoError(t, err)
	var violation error
	if point.cursor != getCut(24).cursor {
		violation = fmt.Errorf("the state is complete up to %v, expected %v", point.GetCompleteTime(), getCut(24).startedAt)
	}
	knownbug.ExpectFailure(t, violation)
}
