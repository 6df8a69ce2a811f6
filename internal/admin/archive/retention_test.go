package archive

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/admin/objectstore"
	"github.com/dalmoor-freight/qgraph/internal/testing/bubble"
)

func (h *history) deleteExpiredFiles(oldest time.Time) error {
	return (&Writer{Archive: h.Archive}).deleteExpiredFiles(h.t.Context(), oldest)
}

func TestWriterDeletesExpiredAndAbandonedFilesBetweenFullBackups(t *testing.T) {
	h := newHistory(t)
	h.putFull(0)
	h.putFull(24)
	h.putRanges(0, 10, 20, 25)
	getTemporaryName := func(second int) string {
		return "." + filepath.Base(file{directory: fullDirectory, cut: getCut(second)}.getName()) + "12345"
	}
	modifiedSeconds := map[string]int{getTemporaryName(12): 13, getTemporaryName(25): 3000, ".foreign": 0}
	for name, second := range modifiedSeconds {
		path := filepath.Join(h.directory, fullDirectory, name)
		requireNoError(t, os.WriteFile(path, nil, 0o600))
		requireNoError(t, os.Chtimes(path, getTime(second), getTime(second)))
	}
	h.expectState(selectCursor(20), 20) // also creates the shared decoder, whose channel must not belong to the bubble

	bubble.Run(t, func(t *testing.T) {
		time.Sleep(time.Until(getTime(25)))
		w := &Writer{Archive: h.Archive, FullInterval: DefaultFullInterval, Retention: time.Hour, Report: func(message string) { t.Error(message) }}
		ctx, cancel := context.WithDeadline(t.Context(), getTime(25).Add(w.Retention))
		defer cancel()
		w.writeFullBackups(ctx, file{cut: getCut(24)})
	})

	h.expectError(selectCursor(20), "begins at")
	h.expectState(selectSecond(25), 25)
	for name := range modifiedSeconds {
		_, err := os.Stat(filepath.Join(h.directory, fullDirectory, name))
		if isExpected := name != getTemporaryName(12); isExpected != (err == nil) {
			t.Errorf("Stat(%s) returned %v; expected to exist: %t", name, err, isExpected)
		}
	}
}

// versionedStore records the selections of DeleteVersions.
type versionedStore struct {
	objectstore.Store
	selections map[string]func(string) bool // by directory
}

func (s versionedStore) DeleteVersions(_ context.Context, directory string, isSelected func(string) bool) error {
	s.selections[directory] = isSelected
	return nil
}

func TestExpiryErasesTheVersionsOfExpiredFilesOnly(t *testing.T) {
	h := newHistory(t)
	h.putFull(12) // an earlier run has deleted the files before it
	store := versionedStore{h.Store, map[string]func(string) bool{}}
	h.Store = store
	requireNoError(t, h.deleteExpiredFiles(getTime(18)))
	for _, directory := range []string{fullDirectory, changesDirectory, functionsDirectory} {
		for second, isExpected := range map[int]bool{11: true, 12: false, 13: false} {
			name := filepath.Base(file{directory: directory, cut: getCut(second)}.getName())
			if isSelected := store.selections[directory]; isSelected == nil || isSelected(name) != isExpected || isSelected("foreign") {
				t.Errorf("expected the versions of %s/%s to be deleted: %t, and none of a foreign file", directory, name, isExpected)
			}
		}
	}
}
