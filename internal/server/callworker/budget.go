package callworker

import (
	"github.com/dalmoor-freight/qgraph/internal/base/fairshare"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

const (
	// maxCallCount is below the requests that a node admits from one session.
	maxCallCount = 4000
	// callOverheadBytes estimates the memory of a running call, apart from its argument.
	callOverheadBytes = 16 << 10
	// A function may use this multiple of what is left, so that a slow one cannot keep the others from starting.
	maxShareOfRest = 3
)

// Budget bounds the number and the memory of the calls in progress. It is not safe for concurrent use.
type Budget struct {
	minCallBytes int
	byFunction   *fairshare.Budget[string]
}

// NewBudget returns a Budget of limitBytes.
func NewBudget(limitBytes int) *Budget {
	return &Budget{limitBytes / maxCallCount, fairshare.NewBudget[string](limitBytes)}
}

func (b *Budget) measureCall(request *wire.CallRequest) int {
	return max(callOverheadBytes+len(request.Argument), b.minCallBytes)
}

// Acquire reports whether request may start. If so, Release must follow.
func (b *Budget) Acquire(request *wire.CallRequest) bool {
	byteCount := b.measureCall(request)
	hasRoom := b.byFunction.HasRoom(request.Name, byteCount, maxShareOfRest)
	if hasRoom {
		b.byFunction.Add(byteCount, request.Name)
	}
	return hasRoom
}

// Release ends an Acquire.
func (b *Budget) Release(request *wire.CallRequest) {
	b.byFunction.Add(-b.measureCall(request), request.Name)
}
