package archive

import (
	"context"
	"io"
	"sync/atomic"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/admin/backup"
	"github.com/dalmoor-freight/qgraph/internal/admin/functionbuild"
	"github.com/dalmoor-freight/qgraph/internal/admin/objectstore"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
)

func TestUnchangedModulesAreNotDownloadedAfterAnInterruption(t *testing.T) {
	ctx, cluster := t.Context(), startSmallCluster(t)
	module, err := functionbuild.Build(ctx, "../../testing/samplefunctions")
	requireNoError(t, err)
	deployRequest, err := module.NewDeployRequest()
	requireNoError(t, err)
	server, err := cluster.GetSessionServerConnection(ctx)
	requireNoError(t, err)

	// Each admin call opens a connection, and requests a token with the caller's context.
	type pollKey struct{}
	var callCount atomic.Int64
	countCall := func(ctx context.Context) (string, error) {
		if w, isPoll := ctx.Value(pollKey{}).(*Writer); isPoll {
			w.interruptionCount.Add(1)
			callCount.Add(1)
		}
		return "token", nil
	}
	counted, err := session.Connect(ctx, session.Config{Addresses: []string{server.GetAddress()}, TokenSource: countCall})
	requireNoError(t, err)
	defer counted.Close()
	_, err = counted.CallAdmin(ctx, &wire.AdminRequest{Functions: deployRequest})
	requireNoError(t, err)
	store, err := objectstore.Open(t.TempDir())
	requireNoError(t, err)
	w := &Writer{Archive: &Archive{Store: store}, Session: counted, Report: func(message string) { t.Log(message) }}
	w.feed.Runtime = cluster
	_, _, err = w.findStart(ctx)
	requireNoError(t, err)

	runCtx, cancelRun := context.WithCancel(ctx)
	cancelRun() // leaves the first poll and the last
	uploads := make(chan func() error, 100)
	w.pollFunctions(context.WithValue(ctx, pollKey{}, w), runCtx, uploads)
	if count := callCount.Load(); count != 7 {
		t.Errorf("two polls made %d admin calls, expected 7: one download, and 3 lists of the functions each", count)
	}
	for upload := range uploads {
		requireNoError(t, upload())
	}
	files, err := w.Archive.listFiles(ctx, functionsDirectory, "")
	requireNoError(t, err)
	replay := &Replay{}
	for _, f := range files {
		requireNoError(t, w.Archive.readFile(ctx, f, func(content io.Reader) error {
			_, err := backup.ReadBlocks(content, func(block *wire.BackupBlock) error {
				replay.addDeployment(block)
				return nil
			})
			return err
		}))
	}
	if len(replay.deployments) != 2 || !wire.Equal(replay.deployments[0], replay.deployments[1]) {
		t.Errorf("%d files have %d deployments, expected 2 equal ones", len(files), len(replay.deployments))
	}
}
