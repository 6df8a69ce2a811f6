package archive

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/feedcursor"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func damageChangeFile(t *testing.T, a *Archive, f file) {
	t.Helper()
	_, err := a.readChanges(t.Context(), f)
	requireNoError(t, err)
	flipBit(t, filepath.Join(a.Store.GetLocation(), f.getName()))
	if _, err := a.readChanges(t.Context(), f); err == nil {
		t.Fatalf("%s is readable with a flipped bit", f.getName())
	}
}

func TestWriterReplacesADamagedFileOfChanges(t *testing.T) {
	ctx, w := t.Context(), newDirectoryWriter(t)
	writeFullBackup(t, w)
	for _, isInLaterPass := range []bool{false, true} {
		cursor := archiveNewCommit(t, w)
		if isInLaterPass {
			checkArchive(t, w)
			w.scrub.passStartedAt = time.Now().Add(-w.FullInterval / scrubPassCount)
		}
		damageChangeFile(t, w.Archive, findLastChangeFile(t, w))
		if checkArchive(t, w) == 0 {
			t.Error("no check has reported the damage")
		}
		point, err := w.Archive.FindPoint(ctx, Selector{Cursor: cursor})
		requireNoError(t, err)
		requireNoError(t, w.Archive.visitChanges(ctx, point.changes, func([]*wire.FeedTransaction) error { return nil }))
		if count := checkArchive(t, w); count > 0 || !w.coverage.get().canRestore() {
			t.Errorf("after the repair, got %d reports and %+v, expected none and an archive that can restore", count, w.coverage.get())
		}
	}
}

func TestArchiveCannotRestoreUntilADamagedFileIsReplaced(t *testing.T) {
	w := newDirectoryWriter(t)
	writeFullBackup(t, w)
	archiveNewCommit(t, w)
	damageChangeFile(t, w.Archive, findLastChangeFile(t, w))
	ctx, cancel := context.WithCancel(t.Context())
	w.Report = func(string) { cancel() }
	if _, err := w.scrubChanges(ctx); err == nil || w.coverage.get().canRestore() {
		t.Errorf("an interrupted repair returned %v with %+v, expected an error and an archive that cannot restore", err, w.coverage.get())
	}
	if checkArchive(t, w); !w.coverage.get().canRestore() {
		t.Errorf("got %+v after the repair, expected an archive that can restore", w.coverage.get())
	}
}

func TestDamagedChangesThatHaveExpiredStayAndCauseAFullBackup(t *testing.T) {
	ctx, w := t.Context(), newDirectoryWriter(t)
	writeFullBackup(t, w)
	// Its range starts before the feed.
	damaged := file{directory: changesDirectory, cut: cut{cursor: archiveNewCommit(t, w)}, after: feedcursor.NewAfter(1).Format(w.clusterID)}
	requireNoError(t, w.Archive.putChanges(ctx, damaged, nil))
	damageChangeFile(t, w.Archive, damaged)
	if checkArchive(t, w); w.coverage.get().canRestore() || len(w.fullRequests) != 1 {
		t.Errorf("got %+v and %d requests for a full backup, expected an archive that cannot restore and 1", w.coverage.get(), len(w.fullRequests))
	}
	content, err := w.Archive.Store.Open(ctx, damaged.getName())
	requireNoError(t, err)
	requireNoError(t, content.Close())
	if writeFullBackup(t, w); !w.coverage.get().canRestore() {
		t.Errorf("got %+v after a full backup, expected an archive that can restore", w.coverage.get())
	}
}
