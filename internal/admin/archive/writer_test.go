package archive

import (
	"bytes"
	"io/fs"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/admin/backup"
	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/admin/objectstore"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func startSmallCluster(t *testing.T) *session.Session {
	local := clustertest.Start(t, devcluster.Config{ServerCount: 3, FaultTolerance: 1, ShardCount: 4})
	connected, err := session.Connect(t.Context(), session.Config{Addresses: local.GetAddresses(), IsMaintenance: true})
	requireNoError(t, err)
	t.Cleanup(connected.Close)
	return connected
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
	store, err := objectstore.Open(directory)
	requireNoError(t, err)
	w := &Writer{Archive: &Archive{Store: store}, Session: source, Report: func(message string) { t.Log(message) }}
	w.feed.Runtime = source
	tail, _, err := w.findStart(ctx)
	requireNoError(t, err)
	_, err = w.writeFullBackup(ctx)
	requireNoError(t, err)
	requireNoError(t, source.Engine.Run(ctx, txn.Options{}, putObject))
	pendingCut, err := w.takeCut(ctx)
	requireNoError(t, err)
	expectedPaths := listPaths(t, directory)

	var backupFile bytes.Buffer
	_, err = backup.Backup(ctx, source, backup.Destination{Stream: &backupFile}, backup.SilentProgress{})
	requireNoError(t, err)
	_, err = backup.Restore(ctx, restored, bytes.NewReader(backupFile.Bytes()), backup.SilentProgress{})
	requireNoError(t, err)
	retention := &wire.ChangeRetention{MaxAgeMs: uint64(wire.DefaultRetentionAge.Milliseconds()), MaxBytes: wire.DefaultRetentionBytes}
	_, err = restored.CallAdmin(ctx, &wire.AdminRequest{SetChangeRetention: retention})
	requireNoError(t, err)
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
	expectRefusal("archiving through a cut of the source", tail.writeThrough(ctx, queuedCut{cut: pendingCut}))
	_, err = w.writeFullBackup(ctx)
	expectRefusal("a full backup", err)
	_, _, err = w.findStart(ctx)
	expectRefusal("a restart", err)
	if paths := listPaths(t, directory); !slices.Equal(paths, expectedPaths) {
		t.Errorf("the archive has %q, expected only %q", paths, expectedPaths)
	}
}
