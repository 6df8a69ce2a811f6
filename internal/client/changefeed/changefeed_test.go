package changefeed

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// failingRuntime answers failureCount requests with failure, each after callDuration, and then succeeds.
type failingRuntime struct {
	txn.Runtime
	now, callDuration time.Duration
	failure           *wire.Response
	failureCount      int
}

func (*failingRuntime) GetSessionServer(context.Context) (*txn.SessionServer, error) {
	return new(txn.SessionServer), nil
}

func (r *failingRuntime) GetMonotonicTime() time.Duration { return r.now }
func (*failingRuntime) DrawRandom() uint64                { return 1 }

func (r *failingRuntime) Sleep(_ context.Context, duration time.Duration, _ <-chan struct{}) error {
	r.now += duration
	return nil
}

func (r *failingRuntime) Call(context.Context, *wire.Request, txn.CallOptions) (*wire.Response, bool, error) {
	if r.now += r.callDuration; r.failureCount == 0 {
		return &wire.Response{Feed: new(wire.FeedResponse)}, true, nil
	}
	r.failureCount--
	return r.failure, true, nil
}

func TestOnlyALastingFailureEndsAPoll(t *testing.T) {
	retry := wire.NewFailure(wire.Code_CODE_RETRY, "the server is stopping")
	for name, test := range map[string]struct {
		callDuration        time.Duration
		isDeferred, isEnded bool
	}{
		"refusals":                {callDuration: time.Second, isEnded: true},
		"failovers of long polls": {callDuration: 5 * time.Second},
		"deferred pages":          {callDuration: time.Second, isDeferred: true},
	} {
		failure := &wire.Response{Failure: retry, Feed: &wire.FeedResponse{IsDeferred: test.isDeferred}}
		client := Client{&failingRuntime{callDuration: test.callDuration, failure: failure, failureCount: 5}}
		if _, err := client.ReadPage(t.Context(), &wire.ReadFeedRequest{After: "earliest", WaitMs: 20_000}); (err != nil) != test.isEnded {
			t.Errorf("%s: the read returned %v, expected an error: %t", name, err, test.isEnded)
		}
	}
}

// recordingRuntime answers each read with an empty page.
type recordingRuntime struct {
	failingRuntime
	reads []string
}

func (r *recordingRuntime) Call(_ context.Context, request *wire.Request, _ txn.CallOptions) (*wire.Response, bool, error) {
	read := request.GetFeed().Read
	r.reads = append(r.reads, fmt.Sprint(read.After, " ", read.WaitMs))
	return &wire.Response{Feed: &wire.FeedResponse{Page: wire.Encode(&wire.FeedPage{Cursor: "cursor"})}}, true, nil
}

func TestReadAfterLatestWaitsAtAFixedCursor(t *testing.T) {
	runtime := new(recordingRuntime)
	_, err := Client{runtime}.ReadPage(t.Context(), &wire.ReadFeedRequest{After: "latest", WaitMs: 20_000})
	if expected := []string{"latest 0", "cursor 20000"}; err != nil || !slices.Equal(runtime.reads, expected) {
		t.Errorf("ReadPage returned %v after the requests %q, expected %q", err, runtime.reads, expected)
	}
}
