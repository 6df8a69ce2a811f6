package archive

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/admin/objectstore"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// isRefusedForFunctions reports whether the restore of second fails because its functions are unknown.
func (h *history) isRefusedForFunctions(second int) bool {
	h.t.Helper()
	_, err := h.readState(getTime(second), DefaultMemoryBytes)
	if err != nil && !strings.Contains(err.Error(), "--allow-earlier-functions") {
		h.t.Fatal(err)
	}
	return err != nil
}

func TestExpiryKeepsTheVersionOfTheLastRemoval(t *testing.T) {
	for nextVersion, expectsRefusal := range map[uint64]bool{3: false, 4: true} {
		h := newHistory(t)
		h.putFunctionVersion(1, 1, 2)
		requireNoError(t, h.putFunctions(t.Context(), file{directory: functionsDirectory, cut: getCut(4), after: fmt.Sprintf(lastChangeFormat, getTime(3).Unix(), 2)}, nil))
		h.putFull(6)
		h.putRanges(0, 10, 35, 36)
		h.putFunctionVersion(nextVersion, 30, 35)
		requireNoError(t, h.deleteExpiredFiles(t.Context(), getTime(8)))
		if isRefused := h.isRefusedForFunctions(25); isRefused != expectsRefusal {
			t.Errorf("from version 2 to %d: the restore is refused: %t, expected %t", nextVersion, isRefused, expectsRefusal)
		}
		if files, err := h.listFiles(t.Context(), functionsDirectory, ""); len(files) != 2 {
			t.Errorf("got %d files of functions and the error %v, expected those of the seconds 4 and 35", len(files), err)
		}
	}
}

func TestRestoreIsRefusedBeforeARestartedWriterHasArchivedTheFunctions(t *testing.T) {
	// Versions 2 and 3 are deployed at the seconds 20 and 30. The writer restarts at second 35, and archives them at 37.
	h := newHistory(t)
	h.putFull(0)
	h.putFunctionVersion(1, 4, 5)
	h.putRanges(0, 10, 35, 36)
	var violation error
	if !h.isRefusedForFunctions(25) {
		violation = fmt.Errorf("the restore of %v succeeds, although the archive lacks version 2 of the functions", getTime(25))
	}
	h.putFunctionVersion(3, 30, 37)
	if !h.isRefusedForFunctions(25) {
		t.Fatal("the restore succeeds after version 3 is archived, expected a refusal")
	}
	knownbug.ExpectFailure(t, violation)
}

// delayedRuntime starts no call before resumeAt.
type delayedRuntime struct {
	txn.Runtime
	resumeAt time.Time
}

func (r delayedRuntime) Call(ctx context.Context, request *wire.Request, options txn.CallOptions) (*wire.Response, bool, error) {
	time.Sleep(time.Until(r.resumeAt))
	return r.Runtime.Call(ctx, request, options)
}

func TestUnchangedFunctionsAreArchivedOnceAfterAnOutage(t *testing.T) {
	ctx := t.Context()
	store, err := objectstore.Open(t.TempDir())
	requireNoError(t, err)
	w := &Writer{Archive: &Archive{Store: store}, Session: startSmallCluster(t), Report: func(message string) { t.Log(message) }}
	w.feed.Runtime = w.Session
	tail, _, err := w.findStart(ctx)
	requireNoError(t, err)

	runCtx, cancelRun := context.WithCancel(ctx)
	uploads := make(chan func() error, 100)
	var poller sync.WaitGroup
	defer poller.Wait()
	defer cancelRun()
	poller.Go(func() { w.pollFunctions(ctx, runCtx, uploads) })
	<-uploads

	w.feed.Runtime = delayedRuntime{w.Session, time.Now().Add(maxCutInterval)}
	stop := make(chan struct{})
	close(stop)
	tail.takeCuts(ctx, stop)
	const uploadTimeout = 6 * functionsInterval
	select {
	case <-uploads:
	case <-time.After(uploadTimeout):
		t.Fatalf("no upload was queued within %v of the outage", uploadTimeout)
	}
	cancelRun() // starts one more poll
	if poller.Wait(); len(uploads) != 0 {
		t.Errorf("%d uploads follow one outage, expected 1", 1+len(uploads))
	}
}
