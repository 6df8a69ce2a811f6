package gateway

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/testing/bubble"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// delayedPeer takes delay for each write of a response, and for the end of a request's body.
type delayedPeer struct {
	http.ResponseWriter
	delay time.Duration
}

func (p delayedPeer) Write(data []byte) (int, error) {
	time.Sleep(p.delay)
	return len(data), nil
}

func (p delayedPeer) Read([]byte) (int, error) {
	time.Sleep(p.delay)
	return 0, io.EOF
}

// runSlowCalls starts calls that take a minute to transfer 18 MiB, and then a fast one. It returns what the slow ones held.
func runSlowCalls(t *testing.T, limitBytes int, isUpload bool) (slowBytes int) {
	const callBytes = 18 << 20
	a, text, response := newAdmission(limitBytes), strings.Repeat("x", callBytes), make([]byte, 1<<20)
	handler := a.limitRequests(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		ctx, cancel := context.WithTimeout(request.Context(), defaultTimeout)
		defer cancel()
		_, err := io.Copy(io.Discard, request.Body)
		if share := ctx.Value(chargeKey{}).(*charge); !isUpload {
			err = share.runWithinReadBudget(ctx, func() error { return share.raiseReadBytes(callBytes) })
			_, _ = writer.Write(response)
		}
		if err != nil {
			t.Errorf("a call with isUpload = %v failed: %v", isUpload, err)
		}
	}))
	var calls sync.WaitGroup
	for _, delay := range []time.Duration{time.Minute, time.Minute, time.Minute, time.Minute, time.Minute, 0} {
		peer, body := delayedPeer{httptest.NewRecorder(), delay}, io.Reader(http.NoBody)
		if isUpload {
			body = io.MultiReader(strings.NewReader(text), peer)
		}
		calls.Go(func() {
			handler.ServeHTTP(peer, httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", body))
		})
		time.Sleep(2 * slowTransferTime)
	}
	sumBytes := func() (byteCount int) {
		for _, budget := range []*byteBudget{a.reads, a.requests} {
			budget.mutex.Lock()
			byteCount += budget.usedBytes + budget.slowBytes
			budget.mutex.Unlock()
		}
		return byteCount
	}
	slowBytes = sumBytes()
	if calls.Wait(); sumBytes() != 0 {
		t.Errorf("%d bytes remain charged, expected 0", sumBytes())
	}
	return slowBytes
}

func TestSlowCallersDoNotBlockLargeCalls(t *testing.T) {
	for _, isUpload := range []bool{false, true} {
		bubble.Run(t, func(t *testing.T) { runSlowCalls(t, 16<<20, isUpload) })
	}
}

func TestSlowCallersStayWithinTheirShareOfMemory(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		const limitBytes = 16 << 20
		var violation error
		if slowBytes := runSlowCalls(t, limitBytes, false); slowBytes > 4*limitBytes {
			violation = fmt.Errorf("the slow callers hold %d bytes, expected at most 4 times %d", slowBytes, limitBytes)
		}
		knownbug.ExpectFailure(t, violation)
	})
}

// measureFastReadLatency starts 20 reads of 10 MiB, whose responses each take transferTime, and then times a fast one of 3 MiB.
func measureFastReadLatency(t *testing.T, transferTime time.Duration) time.Duration {
	a, response := newAdmission(16<<20), make([]byte, 1<<20)
	serveRead := func(byteCount int, delay time.Duration) {
		a.limitRequests(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			ctx, cancel := context.WithTimeout(request.Context(), time.Minute)
			defer cancel()
			share := ctx.Value(chargeKey{}).(*charge)
			if err := share.runWithinReadBudget(ctx, func() error { return share.raiseReadBytes(byteCount) }); err != nil {
				t.Errorf("a read of %d bytes failed: %v", byteCount, err)
			}
			_, _ = writer.Write(response)
		})).ServeHTTP(delayedPeer{httptest.NewRecorder(), delay}, httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", http.NoBody))
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	for range 20 {
		calls.Go(func() { serveRead(10<<20, transferTime) })
		time.Sleep(time.Millisecond)
	}
	startTime := time.Now()
	serveRead(3<<20, 0)
	return time.Since(startTime)
}

func TestManySlowReadersDoNotDelayALargeRead(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		const maxLatency = 2 * slowTransferTime
		if latency := measureFastReadLatency(t, 50*time.Millisecond); latency > maxLatency {
			t.Fatalf("beside fast readers, a read took %v, expected at most %v", latency, maxLatency)
		}
		var violation error
		if latency := measureFastReadLatency(t, 5*time.Second); latency > maxLatency {
			violation = fmt.Errorf("beside slow readers, a read took %v, expected at most %v", latency, maxLatency)
		}
		knownbug.ExpectFailure(t, violation)
	})
}

func TestLongUploadWaitsForItsMemory(t *testing.T) {
	for busyTime, isRefused := range map[time.Duration]bool{defaultTimeout / 2: false, 2 * defaultTimeout: true} {
		bubble.Run(t, func(t *testing.T) {
			const pauseTime = 2 * defaultTimeout
			a := newAdmission(maxRequestBytes)
			for _, share := range []*charge{a.newCharge(), a.newCharge()} {
				share.request.resize(maxRequestBytes)
				share.request.tryGrow(maxRequestBytes + 1) // the first becomes exempt
				defer time.AfterFunc(pauseTime+busyTime, share.releaseBytes).Stop()
			}
			body := io.MultiReader(delayedPeer{delay: pauseTime}, strings.NewReader(strings.Repeat("x", 4<<20)))
			a.limitRequests(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
				if _, err := io.Copy(io.Discard, request.Body); (err != nil) != isRefused {
					t.Errorf("with a budget that is full for %v more, the upload returned %v, expected isRefused = %t", busyTime, err, isRefused)
				}
			})).ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", body))
		})
	}
}
