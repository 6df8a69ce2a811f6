package archive

import (
	"context"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/admin/backup"
	"github.com/dalmoor-freight/qgraph/internal/admin/functionbuild"
	"github.com/dalmoor-freight/qgraph/internal/admin/objectstore"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// blockedStore delays every upload until unblocked is closed.
type blockedStore struct {
	objectstore.Store
	unblocked <-chan struct{}
}

func (s blockedStore) Put(ctx context.Context, name string, content io.Reader) error {
	<-s.unblocked
	return s.Store.Put(ctx, name, content)
}

// observedRuntime sends to responses after each successful call.
type observedRuntime struct {
	txn.Runtime
	responses chan<- struct{}
}

func (r observedRuntime) Call(ctx context.Context, request *wire.Request, options txn.CallOptions) (*wire.Response, bool, error) {
	response, sent, err := r.Runtime.Call(ctx, request, options)
	if err == nil {
		r.responses <- struct{}{}
	}
	return response, sent, err
}

func TestFunctionsArePolledWhileAnUploadBlocks(t *testing.T) {
	const cutTimeout = 30 * time.Second
	ctx := t.Context()
	module, err := functionbuild.Build(ctx, "../../testing/samplefunctions")
	requireNoError(t, err)
	deployRequest, err := module.NewDeployRequest()
	requireNoError(t, err)
	store, err := objectstore.Open(t.TempDir())
	requireNoError(t, err)
	w := &Writer{Archive: &Archive{Store: store}, Session: startSmallCluster(t), Report: func(message string) { t.Log(message) }}
	w.feed.Runtime = w.Session
	_, _, err = w.findStart(ctx)
	requireNoError(t, err)

	unblocked, cuts := make(chan struct{}), make(chan struct{}, 1000)
	w.Archive.Store, w.feed.Runtime = blockedStore{store, unblocked}, observedRuntime{w.Session, cuts}
	waitForCut := func(state string) {
		t.Helper()
		select {
		case <-cuts:
		case <-time.After(cutTimeout):
			t.Fatalf("the functions %s got no cut within %v while uploads were blocked", state, cutTimeout)
		}
	}
	runCtx, cancelRun := context.WithCancel(ctx)
	var writer sync.WaitGroup
	writer.Go(func() { w.writeFunctions(ctx, runCtx) })
	stopWriter := sync.OnceFunc(func() {
		cancelRun()
		close(unblocked)
		writer.Wait()
	})
	defer stopWriter()
	waitForCut("before the deployment")
	_, err = w.Session.CallAdmin(ctx, &wire.AdminRequest{Functions: deployRequest})
	requireNoError(t, err)
	cancelRun() // starts the next poll without waiting for functionsInterval
	waitForCut("after the deployment")
	stopWriter()

	files, err := w.Archive.listFiles(ctx, functionsDirectory, "")
	requireNoError(t, err)
	var deploymentCounts []int
	for _, f := range files {
		replay := &Replay{}
		requireNoError(t, w.Archive.readFile(ctx, f, func(content io.Reader) error {
			_, err := backup.ReadBlocks(content, func(block *wire.BackupBlock) error {
				replay.addDeployment(block)
				return nil
			})
			return err
		}))
		deploymentCounts = append(deploymentCounts, len(replay.deployments))
	}
	// A poll during the deployment may repeat a state.
	if expected := []int{0, 1}; !slices.Equal(slices.Compact(slices.Clone(deploymentCounts)), expected) {
		t.Errorf("the files of functions have %v deployments, expected %v", deploymentCounts, expected)
	}
}
