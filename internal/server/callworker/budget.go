package callworker

import "github.com/dalmoor-freight/qgraph/internal/base/wire"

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
	freeBytes, minCallBytes int
	bytesByFunction         map[string]int
}

// NewBudget returns a Budget of limitBytes.
func NewBudget(limitBytes int) *Budget {
	return &Budget{limitBytes, limitBytes / maxCallCount, map[string]int{}}
}

func (b *Budget) measureCall(request *wire.CallRequest) int {
	return max(callOverheadBytes+len(request.Argument), b.minCallBytes)
}

// Acquire reports whether request may start. If so, Release must follow.
func (b *Budget) Acquire(request *wire.CallRequest) bool {
	if b.bytesByFunction[request.Name] >= maxShareOfRest*b.freeBytes {
		return false
	}
	b.addBytes(request.Name, b.measureCall(request))
	return true
}

// Release ends an Acquire.
func (b *Budget) Release(request *wire.CallRequest) {
	b.addBytes(request.Name, -b.measureCall(request))
}

func (b *Budget) addBytes(name string, byteCount int) {
	b.freeBytes -= byteCount
	if b.bytesByFunction[name] += byteCount; b.bytesByFunction[name] == 0 {
		delete(b.bytesByFunction, name)
	}
}
