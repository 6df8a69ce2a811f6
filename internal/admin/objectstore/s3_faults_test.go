package objectstore

import (
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

const mockHost = "s3.test"

// interruptedWriter sends half of a body, and then calls interrupt.
type interruptedWriter struct {
	http.ResponseWriter
	interrupt func()
}

func (w interruptedWriter) Write(data []byte) (int, error) {
	count, err := w.ResponseWriter.Write(data[:len(data)/2])
	w.ResponseWriter.(http.Flusher).Flush()
	w.interrupt()
	return count, err
}

type fault = func(http.ResponseWriter, *http.Request) http.ResponseWriter

var transientFaults = map[string]fault{
	"status 503": func(response http.ResponseWriter, _ *http.Request) http.ResponseWriter {
		response.WriteHeader(http.StatusServiceUnavailable)
		return nil
	},
	"closed connection": func(response http.ResponseWriter, _ *http.Request) http.ResponseWriter {
		return interruptedWriter{response, func() { panic(http.ErrAbortHandler) }}
	},
	"stalled body": func(response http.ResponseWriter, request *http.Request) http.ResponseWriter {
		return interruptedWriter{response, func() { <-request.Context().Done() }}
	},
}

// injectFault applies injected to the next count requests.
func (b *mockBucket) injectFault(injected fault, count int64) {
	var requestCount atomic.Int64
	b.intercept = func(response http.ResponseWriter, request *http.Request) http.ResponseWriter {
		if requestCount.Add(1) > count {
			return response
		}
		return injected(response, request)
	}
}

func TestDownloadsAndListingsOutlastTransientFaults(t *testing.T) {
	expected := strings.Repeat("0123456789", 1000)
	for name, injected := range transientFaults {
		t.Run(name, func(t *testing.T) {
			bucket, store := startMockBucket(t, mockHost)
			requireNoError(t, store.Put(t.Context(), "full/a", strings.NewReader(expected)))
			store.stallTimeout = 200 * time.Millisecond
			bucket.injectFault(injected, 4)
			if actual, err := downloadText(t.Context(), store, "full/a"); err != nil || actual != expected {
				t.Errorf("downloaded %d bytes with the error %v, expected the %d uploaded ones", len(actual), err, len(expected))
			}
			bucket.injectFault(injected, 4)
			if names, err := store.List(t.Context(), "full", ""); err != nil || !slices.Equal(names, []string{"a"}) {
				t.Errorf("listed %q with the error %v, expected a", names, err)
			}
		})
	}
}

func TestLastingFaultOfADownloadIsNoEndOfFile(t *testing.T) {
	for name, injected := range transientFaults {
		t.Run(name, func(t *testing.T) {
			bucket, store := startMockBucket(t, mockHost)
			requireNoError(t, store.Put(t.Context(), "full/a", strings.NewReader("ab")))
			store.stallTimeout, store.retryTimeout = 50*time.Millisecond, 100*time.Millisecond
			bucket.injectFault(injected, 1000)
			if _, err := downloadText(t.Context(), store, "full/a"); err == nil || errors.Is(err, io.ErrUnexpectedEOF) || !strings.Contains(err.Error(), "requests to S3") {
				t.Errorf("got %v, expected that requests to S3 have failed", err)
			}
		})
	}
}

func TestDownloadNeverJoinsTwoVersionsOfAFile(t *testing.T) {
	bucket, store := startMockBucket(t, mockHost)
	requireNoError(t, store.Put(t.Context(), "full/a", strings.NewReader("first")))
	bucket.injectFault(transientFaults["closed connection"], 1)
	content, err := store.Open(t.Context(), "full/a")
	requireNoError(t, err)
	defer content.Close()
	requireNoError(t, store.Put(t.Context(), "full/a", strings.NewReader("other")))
	if data, err := io.ReadAll(content); !errors.Is(err, errFileReplaced) {
		t.Errorf("got %q and the error %v, expected %v", data, err, errFileReplaced)
	}
}

func TestRefusedRequestIsNotRepeated(t *testing.T) {
	bucket, store := startMockBucket(t, mockHost)
	var requestCount atomic.Int64
	bucket.intercept = func(response http.ResponseWriter, _ *http.Request) http.ResponseWriter {
		requestCount.Add(1)
		return response
	}
	if _, err := downloadText(t.Context(), store, "full/absent"); err == nil || requestCount.Load() != 1 {
		t.Errorf("got %v after %d requests, expected an error after 1", err, requestCount.Load())
	}
}

func TestStalledResponseCountsAsAnAnswerOfTheService(t *testing.T) {
	bucket, store := startMockBucket(t, mockHost)
	store.stallTimeout = firstRetryTimeout / 2
	bucket.injectFault(transientFaults["stalled body"], 3)
	if _, err := store.List(t.Context(), "full", ""); err != nil {
		t.Errorf("the first listing failed with %v, expected retries beyond %v", err, firstRetryTimeout)
	}
}
