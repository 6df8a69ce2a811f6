package archive

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/feedcursor"
)

func TestGapsAreTheRangesThatNoFileHas(t *testing.T) {
	for _, test := range []struct{ ranges, expected [][2]int }{
		{[][2]int{{0, 12}, {12, 30}}, nil},
		{[][2]int{{0, 12}, {15, 18}, {12, 20}, {20, 30}}, nil},
		{[][2]int{{0, 12}, {14, 14}, {15, 18}, {20, 25}}, [][2]int{{12, 15}, {18, 20}, {25, 30}}},
		{[][2]int{{35, 40}}, [][2]int{{10, 30}}},
		{nil, [][2]int{{10, 30}}},
	} {
		var files []file
		for _, r := range test.ranges {
			files = append(files, file{cut: getCut(r[1]), after: getCut(r[0]).cursor})
		}
		actual := findGaps(file{cut: getCut(10)}, files, getCut(30).cursor)
		if !slices.EqualFunc(actual, test.expected, func(g gap, r [2]int) bool { return g.after == getCut(r[0]).cursor && g.through == getCut(r[1]).cursor }) {
			t.Errorf("the files %v have the gaps %v, expected %v", test.ranges, actual, test.expected)
		}
	}
}

// deleteFiles deletes the files of directory with a cursor in (after, through].
func deleteFiles(t *testing.T, a *Archive, directory, after, through string) {
	files, err := a.listFiles(t.Context(), directory, "")
	requireNoError(t, err)
	for _, f := range files {
		if after < f.cursor && f.cursor <= through {
			requireNoError(t, a.Store.Delete(t.Context(), f.getName()))
		}
	}
}

const afterAllCursors = "w"

func deleteArchiveFiles(t *testing.T, a *Archive) {
	deleteFiles(t, a, fullDirectory, "", afterAllCursors)
	deleteFiles(t, a, changesDirectory, "", afterAllCursors)
}

// recordReports replaces w.Report. expectReport expects one report since its last call.
func recordReports(t *testing.T, w *Writer) (expectReport func(text string)) {
	var messages []string
	w.Report = func(message string) { messages = append(messages, message) }
	return func(text string) {
		t.Helper()
		if len(messages) != 1 || !strings.Contains(messages[0], text) {
			t.Errorf("got the reports %q, expected one with %q", messages, text)
		}
		messages = nil
	}
}

func TestLostFilesOfChangesAreReportedAndCopiedAgain(t *testing.T) {
	ctx, w := t.Context(), newDirectoryWriter(t)
	writeFullBackup(t, w)
	cursors := []string{archiveNewCommit(t, w), archiveNewCommit(t, w), archiveNewCommit(t, w)}
	writeFullBackup(t, w)
	cursors = append(cursors, archiveNewCommit(t, w), archiveNewCommit(t, w), archiveNewCommit(t, w))
	expectReport := recordReports(t, w)
	for lostIndex, check := range map[int]func(context.Context) (int, error){1: w.checkEarlierStates, 4: w.checkLatestState, 5: w.checkLatestState} {
		deleteFiles(t, w.Archive, changesDirectory, cursors[lostIndex-1], cursors[lostIndex])
		selector := Selector{Cursor: cursors[lostIndex]}
		if _, err := w.Archive.FindPoint(ctx, selector); err == nil {
			t.Fatalf("commit %d can be restored without its file", lostIndex)
		}
		_, err := check(ctx)
		requireNoError(t, err)
		expectReport("copied from the change feed again")
		if _, err := w.Archive.FindPoint(ctx, selector); err != nil || !w.coverage.get().canRestore() {
			t.Errorf("after the repair of commit %d: got %v and %+v, expected an archive that can restore", lostIndex, err, w.coverage.get())
		}
	}
	deleteFiles(t, w.Archive, consumerDirectory, "", afterAllCursors)
	_, err := w.checkEarlierStates(ctx)
	requireNoError(t, err)
	expectReport("name of its consumer")
	deleteFiles(t, w.Archive, fullDirectory, "", cursors[0])
	_, err = w.checkEarlierStates(ctx)
	requireNoError(t, err)
	expectReport("lost its first full backup")
	if name := startWriter(t, w.Session, w.Archive).GetConsumerName(); name != w.GetConsumerName() {
		t.Errorf("the next Writer has the consumer %s, expected %s", name, w.GetConsumerName())
	}
}

func TestLostChangesThatHaveExpiredStopTheConsumerUntilANewFullBackup(t *testing.T) {
	ctx, w := t.Context(), newDirectoryWriter(t)
	expected := archiveNewCommit(t, w)
	// No file leads from this full backup, which precedes the feed, to the others.
	requireNoError(t, w.Archive.putEmpty(ctx, file{directory: fullDirectory, cut: cut{cursor: feedcursor.NewAfter(1).Format(w.clusterID)}}))
	w = startWriter(t, w.Session, w.Archive)
	expectReport := recordReports(t, w)
	for range 2 {
		if actual := archiveNewCommit(t, w); actual != expected || len(w.fullRequests) != 1 {
			t.Fatalf("got the cursor %s and %d requests for a full backup, expected %s and 1", actual, len(w.fullRequests), expected)
		}
	}
	expectReport("starting a full backup")
	writeFullBackup(t, w)
	if actual := archiveNewCommit(t, w); actual != w.coverage.get().position {
		t.Errorf("after a full backup the consumer is at %s, expected %s", actual, w.coverage.get().position)
	}
}

func TestEmptiedArchiveLagsUntilItHasANewFullBackup(t *testing.T) {
	w := newDirectoryWriter(t)
	for range 2 {
		writeFullBackup(t, w)
		expected := archiveNewCommit(t, w)
		if position := w.coverage.get().position; expected != position || len(w.fullRequests) != 0 {
			t.Fatalf("with a full backup, got the cursor %s and %d requests, expected %s and 0", expected, len(w.fullRequests), position)
		}
		deleteArchiveFiles(t, w.Archive)
		if actual := archiveNewCommit(t, w); actual != expected || len(w.fullRequests) != 1 {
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
