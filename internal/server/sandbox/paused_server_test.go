package sandbox

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/bubble"
)

// pausingFunction lets duration pass at the start of each run, as a pause of the process does.
type pausingFunction struct {
	unreleasedFunction
	duration time.Duration
}

func (f pausingFunction) Run(ctx context.Context, tx *txn.Tx, caller string, argument []byte) ([]byte, error) {
	time.Sleep(f.duration)
	return f.Function.Run(ctx, tx, caller, argument)
}

func TestCallOnAPausedServerIsNotTooLarge(t *testing.T) {
	module, err := loadSampleModule()
	requireNoError(t, err)
	callWithPause := func(duration time.Duration) (failure *wire.Failure) {
		bubble.Run(t, func(t *testing.T) {
			_, worker := startWorkerWith(t, pausingFunction{unreleasedFunction{newFunction(module, "append-references")}, duration})
			responses := make(chan *wire.Response, 1)
			request := &wire.CallRequest{Name: "read", Key: "{tag}", Argument: []byte("{other}"), TimeoutMs: 100_000}
			worker.StartCall(request, func(response *wire.Response) { responses <- response })
			failure = (<-responses).Failure
		})
		return failure
	}
	if failure := callWithPause(time.Second); failure != nil {
		t.Fatalf("after a short pause the call got %v, expected its result", failure)
	}
	for _, duration := range []time.Duration{wire.MaxCallTime - slowReadTime/2, wire.MaxCallTime + time.Second, time.Minute} {
		if failure := callWithPause(duration); failure.GetCode() == wire.Code_CODE_TOO_LARGE {
			t.Errorf("after a pause of %v the call got %v, expected its result or an error that permits a retry", duration, failure)
		}
	}
}

// readingFunction reads one key after another until ctx ends, and lets pause pass after each.
type readingFunction struct{ pause time.Duration }

func (readingFunction) Release() {}

func (f readingFunction) Run(ctx context.Context, tx *txn.Tx, _ string, _ []byte) ([]byte, error) {
	for index := 0; ctx.Err() == nil; index++ {
		if _, err := tx.Get(fmt.Sprint("{other}", index)); err != nil {
			return nil, err
		}
		time.Sleep(f.pause)
	}
	return nil, ctx.Err()
}

func TestOnlyARunWhoseOwnReadsReachTheTimeLimitIsTooLarge(t *testing.T) {
	for pause, expected := range map[time.Duration]wire.Code{0: wire.Code_CODE_TOO_LARGE, 3 * time.Second: wire.Code_CODE_RETRY} {
		bubble.Run(t, func(t *testing.T) {
			_, worker := startWorkerWith(t, readingFunction{pause})
			responses := make(chan *wire.Response, 1)
			worker.StartCall(&wire.CallRequest{Name: "read", Key: "{tag}", TimeoutMs: 100_000}, func(response *wire.Response) { responses <- response })
			if failure := (<-responses).Failure; failure.GetCode() != expected {
				t.Errorf("with pauses of %v the call got %v, expected %v", pause, failure, expected)
			}
		})
	}
}

func TestSecondAttemptThatReachesTheTimeLimitIsTooLarge(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		_, worker := startWorkerWith(t, readingFunction{3 * time.Second})
		request := &wire.CallRequest{Name: "read", Key: "{tag}", TimeoutMs: 100_000, Priority: 1, AttemptTime: 1 + uint64(wire.MaxCallTime.Microseconds())}
		responses := make(chan *wire.Response, 1)
		worker.StartCall(request, func(response *wire.Response) { responses <- response })
		if failure := (<-responses).Failure; failure.GetCode() != wire.Code_CODE_TOO_LARGE {
			t.Errorf("the call got %v, expected %v", failure, wire.Code_CODE_TOO_LARGE)
		}
	})
}
