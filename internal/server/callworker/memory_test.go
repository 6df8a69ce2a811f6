package callworker

import (
	"bytes"
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/buffer"
	"github.com/dalmoor-freight/qgraph/internal/base/fairshare"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/protocol/scheduler"
	"github.com/dalmoor-freight/qgraph/internal/protocol/sequencer"
	"github.com/dalmoor-freight/qgraph/internal/testing/bubble"
)

const hotKey = "board"

// blockingServer leads one shard with the hot object hotKey. It answers no request until isAnswering is closed, and grants no lock.
type blockingServer struct {
	txn.Runtime
	Replicas
	sessionServer txn.SessionServer
	content       []byte
	isAnswering   chan struct{}
	blockedCount  atomic.Int32
	lastRandom    atomic.Uint64
	committed     sync.Map // the contents that commits have written
}

func (s *blockingServer) GetSessionServer(context.Context) (*txn.SessionServer, error) {
	return &s.sessionServer, nil
}

func (*blockingServer) WithTimeout(ctx context.Context, _ time.Duration) (context.Context, context.CancelFunc) {
	return context.WithCancel(ctx)
}

func (*blockingServer) GetRemainingTime(context.Context) (time.Duration, bool) {
	return time.Minute, true
}
func (*blockingServer) PostAcknowledgement(*wire.Acknowledge)           {}
func (*blockingServer) GetMonotonicTime() time.Duration                 { return time.Second }
func (*blockingServer) GetClusterTime() uint64                          { return 1 }
func (s *blockingServer) DrawRandom() uint64                            { return s.lastRandom.Add(2) }
func (*blockingServer) FindVotedVersion(uint32, uint64) uint64          { return 0 }
func (*blockingServer) InspectCall(uint32, wire.AttemptID) (bool, bool) { return true, false }
func (*blockingServer) IsBlockedByOutage([]txn.Access) bool             { return false }
func (*blockingServer) GetCallLoad() scheduler.CallLoad {
	return scheduler.CallLoad{MaxWrittenBytes: 1 << 30}
}

func (*blockingServer) Sleep(ctx context.Context, _ time.Duration, _ <-chan struct{}) error {
	<-ctx.Done()
	return ctx.Err()
}

func (s *blockingServer) ReadConcurrently(_ uint32, key string, _, _ uint64, memory *buffer.Arena, item *wire.Item) bool {
	*item = wire.Item{Key: key, Version: 1, Content: memory.Clone(s.content), Hot: true}
	return true
}

func (s *blockingServer) Call(ctx context.Context, request *wire.Request, _ txn.CallOptions) (*wire.Response, bool, error) {
	s.blockedCount.Add(1)
	select {
	case <-ctx.Done():
		return nil, true, ctx.Err()
	case <-s.isAnswering:
	}
	response := new(wire.Response)
	if request.GetRead() != nil {
		response.Items = []*wire.Item{{Key: hotKey, Version: 1, Content: s.content, Hot: true}}
	}
	for _, part := range request.GetCommit().GetParts() {
		s.committed.Store(string(part.Writes[0].Content), true)
	}
	return response, true, nil
}

// startBlockedCalls returns once callCount calls of function are waiting for s.
func startBlockedCalls(t *testing.T, s *blockingServer, callCount int, function Linked, reply func(*wire.Response)) {
	s.sessionServer, s.isAnswering = txn.SessionServer{ShardCount: 1, Cache: txn.NewCache(0)}, make(chan struct{})
	worker := New(Config{
		Runtime: s, Replicas: s, ShardCount: 1, WaitingBytes: 8 << 20,
		AcquireFunction: func(context.Context, *wire.CallRequest) (Function, error) { return function, nil },
		StartTask:       func(task func(context.Context)) { go task(t.Context()) },
	})
	for range callCount {
		worker.StartCall(&wire.CallRequest{Name: "function", Key: hotKey, TimeoutMs: 10_000}, reply)
		synctest.Wait()
	}
	if blockedCount := int(s.blockedCount.Load()); blockedCount != callCount {
		t.Fatalf("%d calls are waiting, expected %d", blockedCount, callCount)
	}
}

func measureLiveBytes() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // empties the pools
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

func incrementFirstByte(tx *txn.Tx, _ []byte) ([]byte, error) {
	object, err := tx.Get(hotKey)
	if err != nil {
		return nil, err
	}
	object.Value[0]++
	return nil, tx.Put(hotKey, object.Value)
}

func waitForChange(tx *txn.Tx, _ []byte) ([]byte, error) {
	if _, err := tx.Get(hotKey); err != nil {
		return nil, err
	}
	return nil, tx.Wait()
}

func TestWaitingCallsKeepABoundedAmountOfContents(t *testing.T) {
	const callCount, valueBytes, maxLiveBytes = 100, 500_000, 16 << 20
	for name, function := range map[string]Linked{"change": waitForChange, "lock": incrementFirstByte} {
		bubble.Run(t, func(t *testing.T) {
			earlierBytes := measureLiveBytes()
			s := &blockingServer{content: wire.Encode(&wire.Content{Value: make([]byte, valueBytes)})}
			startBlockedCalls(t, s, callCount, function, func(*wire.Response) {})
			if liveBytes := measureLiveBytes() - earlierBytes; liveBytes > maxLiveBytes {
				t.Errorf("%d calls that wait for a %s hold %d bytes, expected at most %d", callCount, name, liveBytes, maxLiveBytes)
			}
		})
	}
}

func TestCallThatHasDiscardedItsRunCommitsWithoutALock(t *testing.T) {
	const callCount = 20
	bubble.Run(t, func(t *testing.T) {
		value := bytes.Repeat([]byte{7}, 500_000)
		s := &blockingServer{content: wire.Encode(&wire.Content{Value: value})}
		var commitCount, repeatedCount atomic.Int32
		startBlockedCalls(t, s, callCount, incrementFirstByte, func(response *wire.Response) {
			if response.Call.GetIsCommitted() {
				commitCount.Add(1)
				repeatedCount.Add(int32(response.Call.RunCount) - 1)
			}
		})
		close(s.isAnswering)
		if synctest.Wait(); commitCount.Load() != callCount || repeatedCount.Load() == 0 || repeatedCount.Load() >= callCount {
			t.Errorf("%d of %d calls committed, with %d reruns; expected all, and one rerun for some", commitCount.Load(), callCount, repeatedCount.Load())
		}
		value[0]++
		for content := range s.committed.Range {
			if content != string(wire.Encode(&wire.Content{Value: value})) {
				t.Error("a call has committed another value than its function has written")
			}
		}
	})
}

func TestWaitingCallsOfOneFunctionLeaveMemoryForAnother(t *testing.T) {
	const readSetBytes = 1 << 20
	memory := &waitingMemory{byFunction: fairshare.NewBudget[string](32 << 20)}
	greedy, reservedCount := &waitingReservation{memory: memory, functionName: "greedy"}, 0
	for ; reservedCount < 100 && greedy.Reserve(readSetBytes, true); reservedCount++ {
	}
	if other := (&waitingReservation{memory: memory, functionName: "other"}); reservedCount != 24 || !other.Reserve(readSetBytes, true) {
		t.Errorf("one function has reserved %d MiB, expected 24 and room for another", reservedCount)
	}
	if greedy.Release(); !greedy.Reserve(readSetBytes, true) {
		t.Error("released memory cannot be reserved again")
	}
}

func TestGrantKeepsNoKeyOfABorrowedResponse(t *testing.T) {
	var requests []*wire.Request
	var answer func(*wire.Response)
	worker := New(Config{Runtime: new(blockingServer), ShardCount: 1, Submit: func(request *wire.Request, done func(*wire.Response)) {
		requests, answer = append(requests, request), done
	}})
	worker.queues[0].RequestLock(&sequencer.Lock{Request: new(wire.LockRequest)})
	encoded, response := wire.Encode(&wire.Response{Items: []*wire.Item{{Key: hotKey, SpeculativeBallot: 1}}}), new(wire.Response)
	wire.MustDecode(encoded, response)
	answer(response)
	if buffer.Poison(encoded); requests[1].GetRead().Keys[0] != hotKey {
		t.Errorf("the worker has kept the key %q, expected %q", requests[1].GetRead().Keys[0], hotKey)
	}
}
