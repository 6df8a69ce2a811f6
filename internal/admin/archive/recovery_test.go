package archive

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/admin/backup"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// getSkewedCut returns the cut of second on a clock that is wrong by skew.
func getSkewedCut(second int, skew time.Duration) cut {
	c := getCut(second)
	c.startedAt, c.finishedAt = c.startedAt.Add(skew), c.finishedAt.Add(skew)
	return c
}

// putSkewedRange writes a file of changes for each second in (first, last].
func (h *history) putSkewedRange(first, last int, skew time.Duration) {
	for second := first + 1; second <= last; second++ {
		f := file{directory: changesDirectory, cut: getSkewedCut(second, skew), after: getCut(second - 1).cursor}
		requireNoError(h.t, h.putChanges(h.t.Context(), f, h.transactions[second:second+1]))
	}
}

func TestCutsOfAWrongClockDoNotHideOtherTimes(t *testing.T) {
	for _, skew := range []time.Duration{1000 * time.Hour, -1000 * time.Hour} {
		h := newHistory(t)
		h.putFull(0)
		h.putSkewedRange(0, 15, 0)
		h.putSkewedRange(15, 20, skew)
		h.putSkewedRange(20, 40, 0)
		for _, second := range []int{10, 22, 35} {
			h.expectState(getTime(second).Add(time.Millisecond), second)
		}
	}
}

func TestTimeThatTheClockReadTwiceIsRefusedUnlessItNamesOneCut(t *testing.T) {
	const skew = -20*time.Second - time.Millisecond
	h := newHistory(t)
	h.putFull(0)
	h.putSkewedRange(0, 25, 0)
	h.putSkewedRange(25, 70, skew)
	h.expectError(getTime(10).Add(time.Second/2), "was set back")
	for _, second := range []int{10, 25} {
		h.expectState(getTime(second), second)
	}
	for _, second := range []int{30, 50} {
		h.expectState(getTime(second).Add(skew), second)
	}
	h.expectState(getTime(40), 60)
}

func TestLatestHasTheLastFunctionsAfterTheClockWasSetBack(t *testing.T) {
	h := newHistory(t)
	h.putFull(0)
	h.putSkewedRange(0, 10, 0)
	h.putSkewedRange(10, 12, -time.Hour)
	requireNoError(t, h.putBuffered(t.Context(), file{directory: functionsDirectory, cut: getCut(5)}, func(output io.Writer) error {
		functions := backup.NewFileWriter(output)
		requireNoError(t, functions.WriteDeployments([]*wire.FunctionDeployment{{ImportPath: "example.com/fleet"}}))
		return functions.WriteSummary(&wire.BackupSummary{})
	}))
	for asOf, expectedCount := range map[time.Time]int{getTime(4): 0, getTime(6): 1, {}: 1} {
		point, err := h.FindPoint(t.Context(), asOf)
		requireNoError(t, err)
		replay := &Replay{Point: point, MemoryBytes: DefaultMemoryBytes, Progress: backup.SilentProgress{}}
		if requireNoError(t, replay.WriteBackup(t.Context(), io.Discard)); len(replay.deployments) != expectedCount {
			t.Errorf("as of %v: got %d deployments, expected %d", asOf, len(replay.deployments), expectedCount)
		}
	}
}

func TestDamagedFullBackupIsReplacedByAnEarlierOne(t *testing.T) {
	h := newHistory(t)
	truncateFull := func(second int) {
		requireNoError(t, os.Truncate(filepath.Join(h.directory, file{directory: fullDirectory, cut: getCut(second)}.getName()), 200))
	}
	for _, second := range []int{2, 12, 24, 36} {
		h.putFull(second)
	}
	h.putRanges(0, 5)
	h.putRanges(10, 15, 20, 25, 30, 35, 40, 60)
	truncateFull(36)
	truncateFull(24)
	for asOf, expected := range map[time.Time]int{getTime(24): 24, getTime(37): 36, getTime(55): 55, {}: 60} {
		h.expectState(asOf, expected)
	}
	truncateFull(12) // a gap follows the first
	h.expectError(time.Time{}, "damaged")
}

func TestForeignFilesAreIgnoredUnlessTheyHaveANewerFormat(t *testing.T) {
	h := newHistory(t)
	h.putFull(0)
	h.putRanges(0, 5)
	name := filepath.Base(file{directory: fullDirectory, cut: getCut(3)}.getName())
	for _, directory := range []string{fullDirectory, changesDirectory, functionsDirectory} {
		requireNoError(t, os.MkdirAll(filepath.Join(h.directory, directory, "lost+found"), 0o700))
		for _, foreign := range []string{".DS_Store", "Thumbs.db", name + ".partial", "a_b_c_d_v1"} {
			requireNoError(t, os.WriteFile(filepath.Join(h.directory, directory, foreign), nil, 0o600))
		}
	}
	h.expectState(time.Time{}, 5)
	requireNoError(t, os.WriteFile(filepath.Join(h.directory, fullDirectory, strings.TrimSuffix(name, formatSuffix)+"v2.age"), nil, 0o600))
	h.expectError(time.Time{}, "this release")
}

func TestStateOfAnUnfinishedRestoreIsRefused(t *testing.T) {
	ctx, h := t.Context(), newHistory(t)
	target := startSmallCluster(t)
	w := &Writer{Archive: h.Archive, Session: target, Report: func(message string) { t.Log(message) }}
	w.feed.Runtime = target
	tail, _, err := w.findStart(ctx)
	requireNoError(t, err)
	_, err = w.writeFullBackup(ctx)
	requireNoError(t, err)

	var backupFile bytes.Buffer
	output := backup.NewFileWriter(&backupFile)
	requireNoError(t, output.WriteBlock(&wire.BackupBlock{Objects: []*wire.SnapshotObject{{Key: "key", Content: txn.EncodeContent([]byte("1"), nil)}}}))
	requireNoError(t, output.WriteSummary(&wire.BackupSummary{Snapshot: 1}))
	_, err = backup.Restore(ctx, target, bytes.NewReader(backupFile.Bytes()), backup.SilentProgress{})
	requireNoError(t, err)
	// A restore keeps the writer out, so there is no cut within it, and a time can select any of its transactions.
	next, err := w.takeCut(ctx)
	requireNoError(t, err)
	requireNoError(t, tail.writeThrough(ctx, queuedCut{cut: next, isLast: true}))

	point, err := h.FindPoint(ctx, time.Time{})
	requireNoError(t, err)
	transactions, err := h.readChanges(ctx, point.changes[0])
	requireNoError(t, err)
	var results []string
	for _, transaction := range transactions {
		point.cursor = transaction.Cursor
		result := "empty"
		err := (&Replay{Point: point, MemoryBytes: DefaultMemoryBytes, Progress: backup.SilentProgress{}}).ReadObjects(ctx, "", "", func([]*wire.SnapshotObject) error {
			result = "restored"
			return nil
		})
		if err != nil && strings.Contains(err.Error(), "unfinished restore") {
			result, err = "refused", nil
		}
		if requireNoError(t, err); len(results) == 0 || results[len(results)-1] != result {
			results = append(results, result)
		}
	}
	if got, expected := strings.Join(results, ", "), "empty, refused, restored"; got != expected {
		t.Errorf("the states after the restore's transactions are %s; expected %s", got, expected)
	}
}
