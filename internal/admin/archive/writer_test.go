package archive

import (
	"bytes"
	"io/fs"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/admin/backup"
	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/admin/objectstore"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m, "TestEveryRestoredCut") }

func startSmallCluster(t *testing.T) *session.Session {
	local := clustertest.Start(t, devcluster.Config{ServerCount: 3, FaultTolerance: 1, ShardCount: 4})
	connected, err := session.Connect(t.Context(), session.Config{Addresses: local.GetAddresses(), IsMaintenance: true})
	requireNoError(t, err)
	t.Cleanup(connected.Close)
	return connected
}

// startWriter returns a Writer whose tasks are not running.
func startWriter(t *testing.T, connected *session.Session, a *Archive) *Writer {
	w := &Writer{Archive: a, Session: connected, FullInterval: time.Hour, Report: func(message string) { t.Log(message) }}
	_, err := w.start(t.Context())
	requireNoError(t, err)
	return w
}

func openArchive(t *testing.T, directory string) *Archive {
	store, err := objectstore.Open(directory)
	requireNoError(t, err)
	return &Archive{Store: store}
}

func newDirectoryWriter(t *testing.T) *Writer {
	return startWriter(t, startSmallCluster(t), openArchive(t, t.TempDir()))
}

// archiveFeed archives the feed to its end.
func archiveFeed(t *testing.T, w *Writer) {
	t.Helper()
	tail := w.newCopier(w.coverage.get().position)
	for hasMore := true; hasMore; {
		var err error
		hasMore, err = w.advanceTail(t.Context(), tail)
		requireNoError(t, err)
	}
	requireNoError(t, tail.writePending(t.Context()))
	w.coverage.update(func(c *coverage) { c.position = tail.position })
}

// archiveNewCommit returns the consumer's cursor once a new commit is in a file of changes, and the archive is checked.
func archiveNewCommit(t *testing.T, w *Writer) string {
	t.Helper()
	requireNoError(t, w.Session.Engine.Run(t.Context(), txn.Options{}, func(tx *txn.Tx) error { return tx.Put("key", nil) }))
	archiveFeed(t, w)
	_, err := w.checkLatestState(t.Context())
	requireNoError(t, err)
	w.publishPosition(t.Context())
	consumers, err := w.feed.ListConsumers(t.Context())
	if err != nil || len(consumers) != 1 {
		t.Fatalf("got %v and the consumers %v, expected one", err, consumers)
	}
	return consumers[0].Cursor
}

func writeFullBackup(t *testing.T, w *Writer) {
	t.Helper()
	_, _, err := w.writeFullBackup(t.Context())
	requireNoError(t, err)
}

func listPaths(t *testing.T, directory string) (paths []string) {
	requireNoError(t, fs.WalkDir(os.DirFS(directory), ".", func(path string, _ fs.DirEntry, err error) error {
		paths = append(paths, path)
		return err
	}))
	return paths
}

func TestRestoredClusterDoesNotWriteToTheArchiveOfItsSource(t *testing.T) {
	ctx, directory := t.Context(), t.TempDir()
	source, restored := startSmallCluster(t), startSmallCluster(t)
	putObject := func(tx *txn.Tx) error { return tx.Put("key", nil) }
	w := startWriter(t, source, openArchive(t, directory))
	writeFullBackup(t, w)
	requireNoError(t, source.Engine.Run(ctx, txn.Options{}, putObject))
	expectedPaths := listPaths(t, directory)

	var backupFile bytes.Buffer
	_, err := backup.Backup(ctx, source, backup.Destination{Stream: &backupFile}, backup.SilentProgress{})
	requireNoError(t, err)
	_, err = backup.Restore(ctx, restored, bytes.NewReader(backupFile.Bytes()), backup.SilentProgress{})
	requireNoError(t, err)
	requireNoError(t, restored.SetChangeRetention(ctx, &wire.ChangeRetention{MaxAgeMs: 3_600_000, MaxBytes: wire.DefaultRetentionBytes}))
	requireNoError(t, restored.Engine.Run(ctx, txn.Options{}, putObject))

	// The session of a running Writer makes this switch by itself when it reconnects.
	w.Session, w.feed.Runtime = restored, restored
	expectRefusal := func(step string, err error) {
		t.Helper()
		if expected := "the archive belongs to cluster"; err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s returned %v, expected an error with %q", step, err, expected)
		}
	}
	_, err = w.takeCut(ctx)
	expectRefusal("a cut", err)
	_, err = w.advanceTail(ctx, w.newCopier(w.coverage.get().position))
	expectRefusal("archiving after a cursor of the source", err)
	_, err = w.repairGap(ctx, gap{after: w.coverage.get().position, through: "v"}, true)
	expectRefusal("a repair", err)
	_, _, err = w.writeFullBackup(ctx)
	expectRefusal("a full backup", err)
	_, err = w.start(ctx)
	expectRefusal("a restart", err)
	if paths := listPaths(t, directory); !slices.Equal(paths, expectedPaths) {
		t.Errorf("the archive has %q, expected only %q", paths, expectedPaths)
	}
}
