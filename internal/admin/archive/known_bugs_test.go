package archive

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"filippo.io/age"

	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// TestOverlappingWritersAtTwoLocationsLeaveOneConsumer is the control, in which the first Writer stops in order.
func TestKilledWriterAtAnotherLocationLeavesNoConsumer(t *testing.T) {
	killed := newDirectoryWriter(t)
	second := startWriter(t, killed.Session, &Archive{Store: otherMountPoint{killed.Archive.Store}})
	killed.publishPosition(t.Context()) // its last action
	checkArchive(t, second)
	second.publishPosition(t.Context())
	consumers, err := second.feed.ListConsumers(t.Context())
	requireNoError(t, err)
	var violation error
	if len(consumers) > 1 {
		violation = fmt.Errorf("the cluster has %d consumers, expected only %s", len(consumers), second.GetConsumerName())
	}
	knownbug.ExpectFailure(t, violation)
}

// checkArchive runs the periodic checks of w once, and returns the number of their reports.
func checkArchive(t *testing.T, w *Writer) (reportCount int) {
	w.Report = func(string) { reportCount++ }
	for _, check := range []func(context.Context) (int, error){w.checkLatestState, w.checkEarlierStates, w.scrubChanges} {
		_, err := check(t.Context())
		requireNoError(t, err)
	}
	return reportCount
}

func findLastChangeFile(t *testing.T, w *Writer) file {
	files, err := w.Archive.listFiles(t.Context(), changesDirectory, "")
	requireNoError(t, err)
	for index := len(files) - 1; ; index-- {
		if files[index].after < files[index].cursor {
			return files[index]
		}
	}
}

// TestWriterReplacesADamagedFileOfChanges is the control.
func TestWriterReportsADamagedEncryptedFileOfChanges(t *testing.T) {
	identity, err := age.GenerateX25519Identity()
	requireNoError(t, err)
	a := openArchive(t, t.TempDir())
	a.Recipients = []age.Recipient{identity.Recipient()}
	w := startWriter(t, startSmallCluster(t), a)
	writeFullBackup(t, w)
	archiveNewCommit(t, w)
	last := findLastChangeFile(t, w)
	damageChangeFile(t, &Archive{Store: a.Store, Identities: []age.Identity{identity}}, last)
	var violation error
	if checkArchive(t, w) == 0 {
		violation = fmt.Errorf("no check has reported the damage of %s", last.getName())
	}
	knownbug.ExpectFailure(t, violation)
}

func TestWriterReportsALostFileWithOnlyATimeMarker(t *testing.T) {
	w := newDirectoryWriter(t)
	writeFullBackup(t, w)
	position := archiveNewCommit(t, w)
	marker := cut{position, getTime(0), getTime(0)}
	requireNoError(t, w.newCopier(position).writeThrough(t.Context(), marker))
	if count := checkArchive(t, w); count > 0 {
		t.Fatalf("the checks of the intact archive gave %d reports", count)
	}
	path := filepath.Join(w.Archive.Store.GetLocation(), file{directory: changesDirectory, cut: marker, after: position}.getName())
	requireNoError(t, os.Remove(path))
	for _, expectedCount := range []int{1, 0} {
		if count := checkArchive(t, w); count != expectedCount {
			t.Errorf("the checks after the loss of the marker's file gave %d reports, expected %d", count, expectedCount)
		}
	}
	_, err := os.Stat(path)
	requireNoError(t, err)
}
