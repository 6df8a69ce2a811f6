package gateway

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/bubble"
)

// heldBytes records the highest sum of what concurrent calls hold.
type heldBytes struct {
	mutex         sync.Mutex
	current, peak int
}

func (h *heldBytes) add(byteCount int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.current += byteCount
	h.peak = max(h.peak, h.current)
}

// scanPages is a call that reads pageCount responses of pageBytes, and then sends them.
func scanPages(ctx context.Context, a *admission, held *heldBytes, pageCount, pageBytes int) error {
	share, readBytes := a.newCharge(), 0
	defer share.releaseBytes()
	defer func() { held.add(-readBytes) }()
	err := share.runWithinReadBudget(ctx, func() error {
		share.resetReadBytes()
		for range pageCount {
			time.Sleep(time.Millisecond)
			if err := share.chargeResponse(scanRequest, pageBytes); err != nil {
				held.add(-readBytes)
				readBytes = 0
				return err
			}
			held.add(pageBytes)
			readBytes += pageBytes
		}
		return nil
	})
	time.Sleep(10 * time.Millisecond)
	return err
}

func TestConcurrentReadsWaitForTheirMemory(t *testing.T) {
	const limitBytes, pageBytes, callCount = 16 << 20, 1 << 20, 100
	for _, pageCount := range []int{1, 4, 40} {
		bubble.Run(t, func(t *testing.T) {
			a, held := newAdmission(limitBytes), new(heldBytes)
			var calls sync.WaitGroup
			for range callCount {
				calls.Go(func() {
					if err := scanPages(t.Context(), a, held, pageCount, pageBytes); err != nil {
						t.Errorf("a call of %d pages failed: %v", pageCount, err)
					}
				})
			}
			time.Sleep(5 * time.Millisecond)
			startTime := time.Now()
			if err := scanPages(t.Context(), a, new(heldBytes), 1, 1000); err != nil || time.Since(startTime) > 11*time.Millisecond {
				t.Errorf("a small call returned %v after %v, expected no wait", err, time.Since(startTime))
			}
			if calls.Wait(); held.peak > limitBytes+pageCount*pageBytes || a.reads.usedBytes != 0 {
				t.Errorf("calls of %d pages held up to %d bytes and left %d, expected at most %d and one call, and 0",
					pageCount, held.peak, a.reads.usedBytes, limitBytes)
			}
		})
	}
}

func TestWaitForMemoryEndsAsOverloaded(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		a := newAdmission(1 << 20)
		expectCharge(t, a.newCharge(), scanRequest, 2<<20, nil)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		waiters := &a.reads.classes[len(sizeClassBounds)].waiters
		if err := scanPages(ctx, a, new(heldBytes), 1, 2<<20); !errors.Is(err, txn.ErrOverloaded) || len(*waiters) > 0 {
			t.Errorf("got %v with %d waiters left, expected ErrOverloaded and none", err, len(*waiters))
		}
	})
}

// Slow callers hold all that large reads may have, and further large reads wait.
func TestSlowReadersDoNotDelaySmallerReads(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		a := newAdmission(16 << 20)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		expectCharge(t, a.newCharge(), scanRequest, 18<<20, nil)
		if err := scanPages(ctx, a, new(heldBytes), 4, 1<<20); err != nil {
			t.Errorf("a large read beside one slow reader failed: %v", err)
		}
		for a.newCharge().chargeResponse(scanRequest, 2<<20) == nil {
		}
		var largeCalls, smallerCalls sync.WaitGroup
		for range 10 {
			largeCalls.Go(func() { _ = scanPages(ctx, a, new(heldBytes), 18, 1<<20) })
		}
		time.Sleep(time.Second)
		for _, pageBytes := range slices.Repeat([]int{1000, 40_000, 300_000}, 20) {
			smallerCalls.Go(func() {
				if err := scanPages(ctx, a, new(heldBytes), 1, pageBytes); err != nil {
					t.Errorf("a read of %d bytes failed: %v", pageBytes, err)
				}
			})
		}
		smallerCalls.Wait()
		if err := scanPages(ctx, a, new(heldBytes), 1, 1<<20); err != nil {
			t.Errorf("a read of the largest object failed: %v", err)
		}
		largeCalls.Wait()
	})
}

func TestStalledUploadsDoNotDelaySmallerRequests(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		const stallTime = time.Minute
		handler := newAdmission(maxRequestBytes).limitRequests(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			_, err := io.Copy(io.Discard, request.Body)
			switch isLarge := request.ContentLength > 2<<20; {
			case isLarge && err == nil:
				time.Sleep(stallTime)
			case !isLarge && err != nil:
				t.Errorf("a request of %d bytes failed: %v", request.ContentLength, err)
			}
		}))
		var calls sync.WaitGroup
		startUploads := func(count, byteCount int) {
			body := strings.Repeat("x", byteCount)
			for range count {
				calls.Go(func() {
					handler.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", strings.NewReader(body)))
				})
			}
			time.Sleep(time.Second)
		}
		startUploads(20, 15<<20)
		startUploads(20, 50_000)
		startUploads(20, 1_400_000)
		calls.Wait()
	})
}

func TestConcurrentRequestBodiesWaitForTheirMemory(t *testing.T) {
	const bodyBytes, chunkBytes, callCount = 20 << 20, 1 << 20, 20
	bubble.Run(t, func(t *testing.T) {
		body, held := strings.Repeat("x", bodyBytes), new(heldBytes)
		handler := newAdmission(maxRequestBytes).limitRequests(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			for range bodyBytes / chunkBytes {
				if _, err := io.CopyN(io.Discard, request.Body, chunkBytes); err != nil {
					t.Error(err)
				}
				held.add(chunkBytes)
				time.Sleep(time.Millisecond)
			}
			held.add(-bodyBytes)
		}))
		var calls sync.WaitGroup
		for range callCount {
			calls.Go(func() {
				handler.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", strings.NewReader(body)))
			})
		}
		if calls.Wait(); held.peak > maxRequestBytes+bodyBytes {
			t.Errorf("the requests held up to %d bytes, expected at most %d", held.peak, maxRequestBytes+bodyBytes)
		}
	})
}
