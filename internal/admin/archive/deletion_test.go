package archive

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/admin/objectstore"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

func newDirectoryWriter(t *testing.T) *Writer {
	store, err := objectstore.Open(t.TempDir())
	requireNoError(t, err)
	w := &Writer{Archive: &Archive{Store: store}, Session: startSmallCluster(t), ConsumerName: "backup", FullInterval: time.Hour}
	w.feed.Runtime, w.fullRequests, w.Report = w.Session, make(chan struct{}, 1), func(message string) { t.Log(message) }
	return w
}

func deleteArchiveFiles(t *testing.T, a *Archive) {
	for _, directory := range []string{fullDirectory, changesDirectory} {
		files, err := a.listFiles(t.Context(), directory, "")
		requireNoError(t, err)
		for _, f := range files {
			requireNoError(t, a.Store.Delete(t.Context(), f.getName()))
		}
	}
}

// archiveNewCommit returns the consumer's cursor once a new commit is in a file of changes.
func archiveNewCommit(t *testing.T, tail *tail) string {
	t.Helper()
	requireNoError(t, tail.Session.Engine.Run(t.Context(), txn.Options{}, func(tx *txn.Tx) error { return tx.Put("key", nil) }))
	next, err := tail.takeCut(t.Context())
	requireNoError(t, err)
	tail.cuts = make(chan queuedCut, 1)
	tail.cuts <- queuedCut{cut: next, isLast: true}
	close(tail.cuts)
	tail.writeChanges(t.Context())
	consumers, err := tail.feed.ListConsumers(t.Context())
	if err != nil || len(consumers) != 1 {
		t.Fatalf("got %v and the consumers %v, expected one", err, consumers)
	}
	return consumers[0].Cursor
}

func TestEmptiedArchiveLagsUntilItHasANewFullBackup(t *testing.T) {
	w := newDirectoryWriter(t)
	tail, _, err := w.findStart(t.Context())
	requireNoError(t, err)
	for range 2 {
		_, err = w.writeFullBackup(t.Context())
		requireNoError(t, err)
		expected := archiveNewCommit(t, tail)
		if expected != tail.position || len(w.fullRequests) != 0 {
			t.Fatalf("with a full backup, got the cursor %s and %d requests, expected %s and 0", expected, len(w.fullRequests), tail.position)
		}
		deleteArchiveFiles(t, w.Archive)
		if actual := archiveNewCommit(t, tail); actual != expected || len(w.fullRequests) != 1 {
			t.Fatalf("without a full backup, got the cursor %s and %d requests, expected %s and 1", actual, len(w.fullRequests), expected)
		}
		<-w.fullRequests
	}
}

func TestWriterOfAnEmptiedArchiveStopsWithAnError(t *testing.T) {
	w := newDirectoryWriter(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	w.Report = func(message string) {
		if strings.HasPrefix(message, "wrote a full backup") {
			deleteArchiveFiles(t, w.Archive)
			cancel()
		}
	}
	if err := w.Run(ctx); err == nil || !strings.Contains(err.Error(), "cannot restore") {
		t.Errorf("got %v, expected that the archive cannot restore", err)
	}
}

func TestDeletedConsumerIsCreatedAgainWithoutAFullBackup(t *testing.T) {
	w := newDirectoryWriter(t)
	tail, _, err := w.findStart(t.Context())
	requireNoError(t, err)
	archiveNewCommit(t, tail)
	requireNoError(t, w.feed.DeleteConsumer(t.Context(), w.ConsumerName))
	if first, second := archiveNewCommit(t, tail), archiveNewCommit(t, tail); first != second {
		t.Errorf("the consumer has advanced from %s to %s without a full backup", first, second)
	}
}
