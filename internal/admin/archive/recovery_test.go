package archive

import (
	"bytes"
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
		f := file{directory: changesDirectory, cut: getSkewedCut(second, skew), after: getCut(second - 1).cursor, isVersion1: h.isVersion1}
		requireNoError(h.t, h.putChanges(h.t.Context(), f, h.transactions[second:second+1]))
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
	for asOf, expected := range map[Selector]int{selectCursor(24): 24, selectSecond(37): 35, selectCursor(36): 36, selectCursor(55): 55, {}: 60} {
		h.expectState(asOf, expected)
	}
	truncateFull(12) // a gap follows the first
	h.expectError(Selector{}, "damaged")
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
	h.expectState(Selector{}, 5)
	requireNoError(t, os.WriteFile(filepath.Join(h.directory, fullDirectory, strings.TrimSuffix(name, formatSuffix)+"v3.age"), nil, 0o600))
	h.expectError(Selector{}, "a later release")
}

func TestStateOfAnUnfinishedRestoreIsRefused(t *testing.T) {
	ctx, h := t.Context(), newHistory(t)
	target := startSmallCluster(t)
	w := startWriter(t, target, h.Archive)
	writeFullBackup(t, w)

	var backupFile bytes.Buffer
	output := backup.NewFileWriter(&backupFile)
	requireNoError(t, output.WriteBlock(&wire.BackupBlock{Objects: []*wire.SnapshotObject{{Key: "key", Content: txn.EncodeContent([]byte("1"), nil)}}}))
	requireNoError(t, output.WriteSummary(&wire.BackupSummary{Snapshot: 1}))
	_, err := backup.Restore(ctx, target, bytes.NewReader(backupFile.Bytes()), backup.SilentProgress{})
	requireNoError(t, err)
	archiveFeed(t, w)

	point, err := h.FindPoint(ctx, Selector{})
	requireNoError(t, err)
	var transactions []*wire.FeedTransaction
	requireNoError(t, h.visitChanges(ctx, point.changes, func(visited []*wire.FeedTransaction) error {
		transactions = append(transactions, visited...)
		return nil
	}))
	var results []string
	for _, transaction := range transactions {
		point.cursor = transaction.Cursor
		result := "empty"
		err := (&Replay{Point: point, MemoryBytes: DefaultMemoryBytes, Progress: backup.SilentProgress{}}).ReadObjects(ctx, "key", "", func([]*wire.SnapshotObject) error {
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
