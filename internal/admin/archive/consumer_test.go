package archive

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/admin/objectstore"
	"github.com/dalmoor-freight/qgraph/internal/base/feedcursor"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// expireTail makes the Writer continue at a cursor from before the feed was enabled.
func expireTail(w *Writer) {
	w.coverage.update(func(c *coverage) { c.position = feedcursor.NewAfter(1).Format(w.clusterID) })
}

func TestConsumerAdvancesOnlyWhileTheArchiveCanRestore(t *testing.T) {
	w := newDirectoryWriter(t)
	expectCursor := func(situation, actual, expected string) {
		t.Helper()
		if actual != expected {
			t.Errorf("%s, the consumer is at %s, expected %s", situation, actual, expected)
		}
	}
	expectAdvanceAfterFullBackup := func() {
		t.Helper()
		writeFullBackup(t, w)
		cursor := archiveNewCommit(t, w)
		expectCursor("after a full backup", cursor, w.coverage.get().position)
	}
	start := w.coverage.get().position
	expectCursor("before the first full backup", archiveNewCommit(t, w), start)
	w = startWriter(t, w.Session, w.Archive)
	expectCursor("after a restart without a full backup", archiveNewCommit(t, w), start)
	expectAdvanceAfterFullBackup()

	gapStart := w.coverage.get().position
	tail := w.newCopier(gapStart)
	requireNoError(t, w.skipExpiredChanges(t.Context(), tail))
	w.coverage.update(func(c *coverage) { c.position = tail.position })
	expectCursor("after a gap", archiveNewCommit(t, w), gapStart)
	expectAdvanceAfterFullBackup()
}

func TestConsumerIsCreatedAgainWithoutAFullBackup(t *testing.T) {
	w := newDirectoryWriter(t)
	requireNoError(t, w.feed.DeleteConsumer(t.Context(), w.GetConsumerName()))
	expireTail(w)
	if first, second := archiveNewCommit(t, w), archiveNewCommit(t, w); first != second {
		t.Errorf("the consumer has advanced from %s to %s without a full backup", first, second)
	}
}

// A symbolic link gives one path two meanings, as two machines do.
func TestDirectoriesWithOneAbsolutePathHaveSeparateConsumers(t *testing.T) {
	connected, path := startSmallCluster(t), filepath.Join(t.TempDir(), "fleet")
	names := map[string]bool{}
	for range 2 {
		directory := t.TempDir()
		requireNoError(t, os.Symlink(directory, path))
		name := startWriter(t, connected, openArchive(t, path)).GetConsumerName()
		if other := startWriter(t, connected, openArchive(t, directory)).GetConsumerName(); other != name {
			t.Errorf("one archive has the consumers %s and %s", name, other)
		}
		names[name] = true
		requireNoError(t, os.Remove(path))
	}
	if len(names) != 2 {
		t.Errorf("two directories have the consumers %v", names)
	}
}

// otherMountPoint is a directory as another machine names it.
type otherMountPoint struct{ objectstore.Store }

func (otherMountPoint) ResolveLocation() (string, error) { return "/mnt/other", nil }

func TestOverlappingWritersAtTwoLocationsLeaveOneConsumer(t *testing.T) {
	connected, a := startSmallCluster(t), openArchive(t, t.TempDir())
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var second *Writer
	first := &Writer{Archive: a, Session: connected, FullInterval: time.Hour, Report: func(message string) {
		if strings.Contains(message, "shows the lag") { // at the end of the start, on this goroutine
			second = startWriter(t, connected, &Archive{Store: otherMountPoint{a.Store}})
		} else if strings.Contains(message, "wrote a full backup") {
			stop()
		}
	}}
	requireNoError(t, first.Run(ctx))
	if consumers, err := second.feed.ListConsumers(t.Context()); err != nil || len(consumers) != 1 || consumers[0].Name != second.GetConsumerName() {
		t.Errorf("got %v and the consumers %v, expected only %s", err, consumers, second.GetConsumerName())
	}
}

// A session follows its cluster to a promoted copy, which has another ID.
func TestWriterEndsOnceItsSessionReachesAnotherCluster(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	w, other := &Writer{Archive: openArchive(t, filepath.Join(t.TempDir(), "new")), Session: startSmallCluster(t), FullInterval: time.Hour}, newDirectoryWriter(t).Session
	w.Report = func(message string) {
		if strings.Contains(message, "shows the lag") { // before the tasks start
			w.Session, w.feed.Runtime = other, other
		}
	}
	if err := w.Run(ctx); !errors.Is(err, errOtherCluster) || ctx.Err() != nil {
		t.Errorf("Run returned %v with the context's error %v, expected a refusal of the cluster before the timeout", err, ctx.Err())
	}
}

func TestCopyOfAnArchiveHasItsOwnConsumer(t *testing.T) {
	original, copyDirectory := newDirectoryWriter(t), t.TempDir()
	writeFullBackup(t, original)
	requireNoError(t, os.CopyFS(copyDirectory, os.DirFS(original.Archive.Store.GetLocation())))
	copied := startWriter(t, original.Session, openArchive(t, copyDirectory))
	original.publishPosition(t.Context())
	if consumers, err := copied.feed.ListConsumers(t.Context()); err != nil || len(consumers) != 2 {
		t.Errorf("an archive and its copy have the consumers %v, with the error %v", consumers, err)
	}
}

func TestWriterOfAVersion1ArchiveReplacesItsConsumer(t *testing.T) {
	ctx, first := t.Context(), newDirectoryWriter(t)
	requireNoError(t, first.feed.DeleteConsumer(ctx, first.GetConsumerName()))
	a := openArchive(t, t.TempDir())
	_, err := first.feed.PutConsumer(ctx, &wire.PutConsumerRequest{Consumer: &wire.Consumer{Name: a.getVersion1ConsumerName()}})
	requireNoError(t, err)
	present, err := first.takeCut(ctx)
	requireNoError(t, err)
	requireNoError(t, a.putEmpty(ctx, file{directory: fullDirectory, cut: present, isVersion1: true}))
	w := startWriter(t, first.Session, a)
	if consumers, err := w.feed.ListConsumers(ctx); err != nil || len(consumers) != 1 || consumers[0].Name != w.GetConsumerName() || consumers[0].Cursor != present.cursor {
		t.Errorf("got %v and the consumers %v, expected only %s, at the end of the archive", err, consumers, w.GetConsumerName())
	}
}
