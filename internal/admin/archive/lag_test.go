package archive

import (
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/admin/objectstore"
	"github.com/dalmoor-freight/qgraph/internal/base/feedcursor"
)

func TestConsumerAdvancesOnlyWhileTheArchiveCanRestore(t *testing.T) {
	ctx := t.Context()
	store, err := objectstore.Open(t.TempDir())
	requireNoError(t, err)
	w := &Writer{Archive: &Archive{Store: store}, Session: startSmallCluster(t), ConsumerName: "backup", Report: func(message string) { t.Log(message) }}
	w.feed.Runtime = w.Session
	tail, _, err := w.findStart(ctx)
	requireNoError(t, err)
	archiveCommit := func() string { return archiveNewCommit(t, tail) }
	expectCursor := func(situation, actual, expected string) {
		t.Helper()
		if actual != expected {
			t.Errorf("%s, the consumer is at %s, expected %s", situation, actual, expected)
		}
	}
	expectAdvanceAfterFullBackup := func() {
		t.Helper()
		_, err = w.writeFullBackup(ctx)
		requireNoError(t, err)
		cursor := archiveCommit()
		expectCursor("after a full backup", cursor, tail.position)
	}
	start := tail.position
	expectCursor("before the first full backup", archiveCommit(), start)
	tail, _, err = w.findStart(ctx)
	requireNoError(t, err)
	expectCursor("after a restart without a full backup", archiveCommit(), start)
	expectAdvanceAfterFullBackup()

	gapStart := tail.position
	requireNoError(t, tail.skipToPresent(ctx))
	expectCursor("after a gap", archiveCommit(), gapStart)
	expectAdvanceAfterFullBackup()
}

func TestConsumerIsCreatedAfterAGapWithoutAFullBackup(t *testing.T) {
	ctx := t.Context()
	store, err := objectstore.Open(t.TempDir())
	requireNoError(t, err)
	w := &Writer{Archive: &Archive{Store: store}, Session: startSmallCluster(t), ConsumerName: "backup", Report: func(message string) { t.Log(message) }}
	w.feed.Runtime = w.Session
	tail, _, err := w.findStart(ctx)
	requireNoError(t, err)
	tail.skipTo(feedcursor.NewAfter(1).Format(getClusterID(tail.position))) // before the feed was enabled
	next, err := w.takeCut(ctx)
	requireNoError(t, err)
	tail.cuts = make(chan queuedCut, 1)
	tail.cuts <- queuedCut{cut: next, isLast: true}
	close(tail.cuts)
	tail.writeChanges(ctx)
	if consumers, err := w.feed.ListConsumers(ctx); err != nil || len(consumers) != 1 {
		t.Errorf("got %v and the consumers %v, expected one", err, consumers)
	}
}
