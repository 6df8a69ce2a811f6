package archive

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/testing/bubble"
)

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

	bubble.Run(t, func(t *testing.T) {
		time.Sleep(time.Until(getTime(25)))
		w := &Writer{Archive: h.Archive, FullInterval: DefaultFullInterval, Retention: time.Hour, Report: func(message string) { t.Error(message) }}
		ctx, cancel := context.WithDeadline(t.Context(), getTime(25).Add(w.Retention))
		defer cancel()
		w.writeFullBackups(ctx, file{cut: getCut(24)})
	})

	h.expectError(getTime(20), "begins at")
	h.expectState(getTime(25), 25)
	for name := range modifiedSeconds {
		_, err := os.Stat(filepath.Join(h.directory, fullDirectory, name))
		if isExpected := name != getTemporaryName(12); isExpected != (err == nil) {
			t.Errorf("Stat(%s) returned %v; expected to exist: %t", name, err, isExpected)
		}
	}
}
