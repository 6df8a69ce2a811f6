package txn

import (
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
