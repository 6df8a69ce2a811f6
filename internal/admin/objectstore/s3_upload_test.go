package objectstore

import (
	"bytes"
	"context"
	"net/http"
	"sync"
	"testing"
	"time"
)

func TestBufferedContentIsUploadedInConcurrentParts(t *testing.T) {
	const content = "0123456789abcdefghijklmnopqrstuvwxy"
	bucket, store := startMockBucket(t, "s3.example.com")
	store.partBytes = 10
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	lastPartArrived := make(chan struct{})
	reportLastPart := sync.OnceFunc(func() { close(lastPartArrived) })
	bucket.intercept = func(response http.ResponseWriter, request *http.Request) http.ResponseWriter {
		switch request.URL.Query().Get("partNumber") {
		case "1":
			select {
			case <-lastPartArrived:
			case <-ctx.Done():
			}
		case "4":
			reportLastPart()
		}
		return response
	}
	requireNoError(t, store.Put(ctx, "changes/file", bytes.NewBufferString(content)))
	if text, err := downloadText(ctx, store, "changes/file"); text != content {
		t.Errorf("got %q and %v, expected %q", text, err, content)
	}
}
