package sandbox

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/buffer"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/protocol/scheduler"
	"github.com/dalmoor-freight/qgraph/internal/server/callworker"
	"github.com/dalmoor-freight/qgraph/internal/testing/bubble"
)

const slowReadTime = 300 * time.Millisecond

// emptyServer leads one shard without objects, and accepts every request. It uses the clock of package synctest.
type emptyServer struct {
	txn.Runtime
	sessionServer txn.SessionServer
	startedAt     time.Time
}

func (s *emptyServer) GetSessionServer(context.Context) (*txn.SessionServer, error) {
	return &s.sessionServer, nil
}

// Call takes slowReadTime for a read, and finds an empty object.
func (*emptyServer) Call(_ context.Context, request *wire.Request, _ txn.CallOptions) (*wire.Response, bool, error) {
	response := new(wire.Response)
	for _, key := range request.GetRead().GetKeys() {
		time.Sleep(slowReadTime)
		response.Items = append(response.Items, &wire.Item{Key: key, Version: 1})
	}
	return response, true, nil
}

func (*emptyServer) WithTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, timeout)
}

func (*emptyServer) GetRemainingTime(ctx context.Context) (time.Duration, bool) {
	deadline, hasDeadline := ctx.Deadline()
	return time.Until(deadline), hasDeadline
}

func (*emptyServer) Sleep(ctx context.Context, duration time.Duration, wake <-chan struct{}) error {
	select {
	case <-time.After(duration):
	case <-wake:
	case <-ctx.Done():
	}
	return ctx.Err()
}

func (s *emptyServer) GetMonotonicTime() time.Duration               { return time.Since(s.startedAt) }
func (*emptyServer) PostAcknowledgement(*wire.Acknowledge)           {}
func (*emptyServer) GetClusterTime() uint64                          { return 1 }
func (*emptyServer) DrawRandom() uint64                              { return 1 }
func (*emptyServer) FindVotedVersion(uint32, uint64) uint64          { return 0 }
func (*emptyServer) GetCallLoad() scheduler.CallLoad                 { return scheduler.CallLoad{} }
func (*emptyServer) IsBlockedByOutage([]txn.Access) bool             { return false }
func (*emptyServer) InspectCall(uint32, wire.AttemptID) (bool, bool) { return true, false }

func (*emptyServer) ReadConcurrently(uint32, string, uint64, uint64, *buffer.Arena, *wire.Item) bool {
	return false
}

// unreleasedFunction has no reference to its module, which the tests share.
type unreleasedFunction struct{ *Function }

func (unreleasedFunction) Release() {}

func startWorker(t *testing.T, function *Function) (*emptyServer, *callworker.Worker) {
	return startWorkerWith(t, unreleasedFunction{function})
}

func startWorkerWith(t *testing.T, function callworker.Function) (*emptyServer, *callworker.Worker) {
	server := &emptyServer{sessionServer: txn.SessionServer{ShardCount: 1, Cache: txn.NewCache(1 << 20)}, startedAt: time.Now()}
	worker := callworker.New(callworker.Config{
		Runtime: server, Replicas: server, ShardCount: 1,
		AcquireFunction: func(context.Context, *wire.CallRequest) (callworker.Function, error) {
			return function, nil
		},
		StartTask: func(task func(context.Context)) { go task(t.Context()) },
		Submit:    func(_ *wire.Request, done func(*wire.Response)) { go done(new(wire.Response)) },
	})
	return server, worker
}

// callBehindOtherRuns passes request to a callworker.Worker, whose function has no free run slot for busyTime. Runs have
// waited for a heavy slot for heavyDelays.
func callBehindOtherRuns(
	t *testing.T, request *wire.CallRequest, busyTime time.Duration, heavyDelays ...time.Duration,
) (failure *wire.Failure, latency time.Duration) {
	module, err := loadSampleModule()
	requireNoError(t, err)
	bubble.Run(t, func(t *testing.T) {
		function, slotCount := newFunction(module, "add"), int64(0)
		for function.runSlots.TryAcquire(1) {
			slotCount++
		}
		for _, delay := range heavyDelays {
			function.heavySlots[heavyTimeLevel].addWaiter(time.Since(processStart)-delay, time.Hour, 0)
		}
		defer time.AfterFunc(busyTime, func() { function.runSlots.Release(slotCount) }).Stop()
		server, worker := startWorker(t, function)
		responses := make(chan *wire.Response, 1)
		worker.StartCall(request, func(response *wire.Response) { responses <- response })
		failure, latency = (<-responses).Failure, server.GetMonotonicTime()
	})
	return failure, latency
}

func TestCallThatWaitsForARunSlotIsRefusedWithinItsQueueDelay(t *testing.T) {
	request := &wire.CallRequest{Name: "add", Key: "{tag}", TimeoutMs: 5000, MaxQueueDelayMs: 100}
	if failure, _ := callBehindOtherRuns(t, request, 20*time.Millisecond); failure != nil {
		t.Fatalf("a call with a short wait got %v, expected its result", failure)
	}
	if failure, latency := callBehindOtherRuns(t, request, time.Minute); failure.GetCode() != wire.Code_CODE_OVERLOADED || latency > time.Second {
		t.Errorf("the call got %v after %v, expected CODE_OVERLOADED after %v", failure, latency, request.GetMaxQueueDelay())
	}
}

// It would compute until it is heavy, and then expire.
func TestCallThatCannotPassTheQueueOfHeavyRunsIsRefusedBeforeItRuns(t *testing.T) {
	request := &wire.CallRequest{Name: "add", Key: "{tag}", TimeoutMs: 3000}
	if failure, _ := callBehindOtherRuns(t, request, time.Second, 100*time.Millisecond); failure != nil {
		t.Fatalf("a call behind a short queue got %v, expected its result", failure)
	}
	failure, latency := callBehindOtherRuns(t, request, time.Second, 1500*time.Millisecond)
	if failure.GetCode() != wire.Code_CODE_OVERLOADED || !failure.IsSaturated || latency > 0 {
		t.Errorf("the call got %v after %v, expected CODE_OVERLOADED from a saturated server at once", failure, latency)
	}
}

func TestCallThatOnlyWaitsForARunSlotIsNotTooLarge(t *testing.T) {
	request := &wire.CallRequest{Name: "add", Key: "{tag}", TimeoutMs: 100_000}
	if failure, _ := callBehindOtherRuns(t, request, time.Second); failure != nil {
		t.Fatalf("a call with a short wait got %v, expected its result", failure)
	}
	if failure, latency := callBehindOtherRuns(t, request, 2*wire.MaxCallTime); failure.GetCode() == wire.Code_CODE_TOO_LARGE {
		t.Errorf("the call got %v after %v, expected its result or an error that permits a retry", failure, latency)
	}
}

func TestCallsThatWaitForReadsLeaveInstancesToOthers(t *testing.T) {
	module, err := loadSampleModule()
	requireNoError(t, err)
	bubble.Run(t, func(t *testing.T) {
		const callCount = 50 // several times the instances
		server, worker := startWorker(t, newFunction(module, "append-references"))
		responses := make(chan *wire.Response, callCount)
		for index := range callCount {
			request := &wire.CallRequest{Name: "read", Key: fmt.Sprint("{tag}", index), Argument: fmt.Append(nil, "{other}", index), TimeoutMs: 10_000}
			worker.StartCall(request, func(response *wire.Response) { responses <- response })
			time.Sleep(time.Millisecond)
		}
		for range callCount {
			if response := <-responses; response.Call == nil || response.Call.Error != nil {
				t.Fatalf("a call got %v, expected its result", response)
			}
		}
		if elapsed := server.GetMonotonicTime(); elapsed >= 2*slowReadTime {
			t.Errorf("%d calls with one read of %v each took %v, expected all reads to overlap", callCount, slowReadTime, elapsed)
		}
	})
}
