package gateway

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/bubble"
)

const testLimitBytes = 256 << 20

var (
	scanRequest      = &wire.Request{Operation: &wire.Request_Scan{Scan: &wire.ScanRequest{}}}
	keepaliveRequest = &wire.Request{Operation: &wire.Request_Watch{Watch: &wire.WatchRequest{}}}
)

func expectCharge(t *testing.T, share responseCharger, request *wire.Request, byteCount int, expected error) {
	t.Helper()
	if err := share.chargeResponse(request, byteCount); !errors.Is(err, expected) {
		t.Fatalf("charging %d bytes returned %v, expected %v", byteCount, err, expected)
	}
}

func TestRefreshedObjectsDoNotCountTowardsTheReadLimit(t *testing.T) {
	share := newAdmission(testLimitBytes).newCharge()
	expectCharge(t, share, scanRequest, maxReadBytes, nil)
	expectCharge(t, share, &wire.Request{Operation: &wire.Request_Validate{Validate: &wire.ValidateRequest{}}}, maxReadBytes, nil)
	expectCharge(t, share, scanRequest, 1, txn.ErrTooLarge)
	if share.releaseBytes(); share.reads.budget.usedBytes != 0 {
		t.Errorf("%d bytes remain charged, expected 0", share.reads.budget.usedBytes)
	}
}

func TestReloadsWithoutAFrameAreReleased(t *testing.T) {
	share := newWatchCharge(newByteBudget(testLimitBytes, "the watches"))
	for range 10 {
		expectCharge(t, share, scanRequest, maxReadBytes, nil)
		expectCharge(t, share, keepaliveRequest, 0, nil)
	}
	if expectCharge(t, share, keepaliveRequest, 0, nil); share.reservation.budget.usedBytes != 0 {
		t.Errorf("an idle watch holds %d bytes, expected 0", share.reservation.budget.usedBytes)
	}
}

func TestFullWatchBudgetAdmitsOneLargeLoadAndSmallOnes(t *testing.T) {
	budget := newByteBudget(testLimitBytes, "the watches")
	stalled, first, second := newWatchCharge(budget), newWatchCharge(budget), newWatchCharge(budget)
	stalled.setBytes(0, testLimitBytes)
	expectCharge(t, first, scanRequest, 2<<20, nil)
	expectCharge(t, second, scanRequest, 2<<20, txn.ErrOverloaded)
	expectCharge(t, second, scanRequest, unchargedMessageBytes, nil)
	expectCharge(t, first, scanRequest, 2<<20, nil)
	expectCharge(t, newWatchCharge(budget), scanRequest, 40_000, nil)
	expectCharge(t, newWatchCharge(budget), scanRequest, 1<<20, nil)
	first.releaseBytes()
	expectCharge(t, second, scanRequest, 2<<20, nil)
}

func TestStallTimeouts(t *testing.T) {
	for name, test := range map[string]struct {
		makeProgress    func(*watchProgress)
		expectedTimeout time.Duration
	}{
		"frames":        {func(p *watchProgress) { p.frameCount.Add(1) }, maxStaleTime},
		"initial pages": {func(p *watchProgress) { p.share.responseCount.Add(1) }, maxInitialStallTime},
	} {
		bubble.Run(t, func(t *testing.T) {
			progress := &watchProgress{isCurrent: func() bool { return false }, share: new(watchCharge)}
			result := make(chan error, 1)
			go func() { result <- progress.detectStall(t.Context()) }()
			time.Sleep(stallCheckInterval / 2)
			for range 10 {
				time.Sleep(test.expectedTimeout - stallCheckInterval)
				test.makeProgress(progress)
			}
			startTime := time.Now()
			err := <-result
			if elapsed := time.Since(startTime); !errors.Is(err, txn.ErrUnavailable) || (elapsed-test.expectedTimeout).Abs() > stallCheckInterval {
				t.Errorf("%s: got %v after %s, expected ErrUnavailable after %s", name, err, elapsed, test.expectedTimeout)
			}
		})
	}
}

// deadlineRecorder records whether each write and flush had a deadline.
type deadlineRecorder struct {
	http.ResponseWriter
	deadline    time.Time
	hadDeadline []bool
}

func (r *deadlineRecorder) SetWriteDeadline(deadline time.Time) error {
	r.deadline = deadline
	return nil
}

func (r *deadlineRecorder) Flush() { r.hadDeadline = append(r.hadDeadline, !r.deadline.IsZero()) }

func (r *deadlineRecorder) Write(data []byte) (int, error) {
	r.Flush()
	return len(data), nil
}

func TestEachWriteOfAWatchHasADeadline(t *testing.T) {
	recorder := &deadlineRecorder{ResponseWriter: httptest.NewRecorder()}
	(&Gateway{watchRequests: newAdmission(testLimitBytes)}).limitWatchRequests(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		if _, err := writer.Write(make([]byte, 2*streamChunkBytes)); err != nil {
			t.Error(err)
		}
		writer.(http.Flusher).Flush()
	})).ServeHTTP(recorder, httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", nil))
	if !slices.Equal(recorder.hadDeadline, []bool{true, true, true}) || !recorder.deadline.IsZero() {
		t.Errorf("the deadlines were %v and then %v, expected one for each of 2 chunks and the flush, and then none", recorder.hadDeadline, recorder.deadline)
	}
}

func TestPendingCancellationOfAKeyHasADocumentedCode(t *testing.T) {
	for cause, expected := range map[error]connect.Code{context.DeadlineExceeded: connect.CodeDeadlineExceeded, txn.ErrClosed: connect.CodeUnavailable} {
		pending := &txn.PendingError{Cause: cause}
		if code := connect.CodeOf(convertError(pending)); code != expected {
			t.Errorf("cause %v: Resolve has the code %s, expected %s", cause, code, expected)
		}
		if code := connect.CodeOf(convertCommitError(pending, nil)); code != connect.CodeUnknown {
			t.Errorf("cause %v: Commit has the code %s, expected unknown", cause, code)
		}
	}
}

// emptyScanRuntime answers every request with a page without objects.
type emptyScanRuntime struct{ txn.Runtime }

func (emptyScanRuntime) Call(context.Context, *wire.Request, txn.CallOptions) (*wire.Response, bool, error) {
	return &wire.Response{Range: &wire.RangeRead{}}, true, nil
}

func TestEmptyPageIsProgressOfALoad(t *testing.T) {
	share := newWatchCharge(newByteBudget(testLimitBytes, "the watches"))
	_, _, err := callRuntime{emptyScanRuntime{}}.Call(context.WithValue(t.Context(), chargeKey{}, share), scanRequest, txn.CallOptions{})
	if count := share.responseCount.Load(); err != nil || count != 1 {
		t.Errorf("got %v and %d responses, expected nil and 1", err, count)
	}
}

// pageRuntime answers every request with a page of 1 MiB.
type pageRuntime struct {
	txn.Runtime
	content   []byte
	callCount atomic.Int64
}

func (r *pageRuntime) Call(context.Context, *wire.Request, txn.CallOptions) (*wire.Response, bool, error) {
	r.callCount.Add(1)
	time.Sleep(time.Millisecond)
	return &wire.Response{Items: []*wire.Item{{Content: r.content}}}, true, nil
}

func TestConcurrentLoadsWaitForTheirMemory(t *testing.T) {
	const watchCount, scanCount, pageCount = 32, 2, 2
	bubble.Run(t, func(t *testing.T) {
		budget, runtime := newByteBudget(16<<20, "the watches"), &pageRuntime{content: make([]byte, 1<<20)}
		var watches sync.WaitGroup
		for range watchCount {
			watches.Go(func() {
				share := newWatchCharge(budget)
				defer share.releaseBytes()
				var scans sync.WaitGroup
				for range scanCount {
					scans.Go(func() {
						for range pageCount {
							if _, _, err := (callRuntime{runtime}).Call(context.WithValue(t.Context(), chargeKey{}, share), scanRequest, txn.CallOptions{}); err != nil {
								t.Error(err)
							}
						}
					})
				}
				scans.Wait()
			})
		}
		if watches.Wait(); runtime.callCount.Load() > watchCount*scanCount*(pageCount+2) || budget.usedBytes != 0 {
			t.Errorf("the loads read %d pages and left %d bytes, expected at most 2 repetitions per scan, and 0", runtime.callCount.Load(), budget.usedBytes)
		}
	})
}
