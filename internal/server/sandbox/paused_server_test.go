package sandbox

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/bubble"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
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
	var violation error
	if failure := callWithPause(wire.MaxCallTime + time.Second); failure.GetCode() == wire.Code_CODE_TOO_LARGE {
		violation = fmt.Errorf("the call got %v, expected its result or an error that permits a retry", failure)
	}
	knownbug.ExpectFailure(t, violation)
}
