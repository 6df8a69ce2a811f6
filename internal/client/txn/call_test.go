package txn

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func TestRepeatedCallKeepsItsPriority(t *testing.T) {
	client, runtime := newScriptedEngine(t)
	runtime.now += time.Second
	var priorities []uint64
	runtime.intercept = func(request *wire.Request) (*wire.Response, error) {
		runtime.now += time.Second
		if priorities = append(priorities, request.GetCall().Priority); len(priorities) == 1 {
			return newFailureResponse(wire.Code_CODE_RETRY), nil
		}
		return &wire.Response{Call: &wire.CallResult{}}, nil
	}
	_, err := client.Call(t.Context(), Options{}, "f", "a", nil)
	if err != nil || priorities[0] == 0 || priorities[1] != priorities[0] {
		t.Fatalf("got %v and the priorities %v, expected the same twice", err, priorities)
	}

	worker, runtime := newScriptedEngine(t)
	runtime.now += time.Minute
	runtime.setObject("a", "", 1).Hot = true
	err = worker.Run(t.Context(), Options{Priority: priorities[0]}, rewriteKeys("a"))
	if locks := collectRequests(runtime, (*wire.Request).GetLock); err != nil || locks[0].Priority != priorities[0] {
		t.Errorf("got %v and the lock requests %v, expected priority %d", err, locks, priorities[0])
	}
}

func TestCallKeepsItsLocationIfAnotherShardIsUnavailable(t *testing.T) {
	client, runtime := newScriptedEngine(t)
	var shards []uint32
	runtime.intercept = func(request *wire.Request) (*wire.Response, error) {
		if shards = append(shards, request.GetCall().Shard); len(shards) == 1 {
			redirect := &wire.Redirect{Read: &wire.Read{Key: "a"}, Shard: shards[0] ^ 1}
			return &wire.Response{Failure: &wire.Failure{Code: wire.Code_CODE_STALE, Redirects: []*wire.Redirect{redirect}}}, nil
		}
		return newFailureResponse(wire.Code_CODE_UNAVAILABLE), nil
	}
	_, err := client.Call(t.Context(), Options{}, "f", "a", nil)
	if !errors.Is(err, ErrUnavailable) || slices.Contains(shards[1:], shards[0]) {
		t.Errorf("got %v after requests to the shards %v, expected ErrUnavailable and no return to the directory", err, shards)
	}
}
