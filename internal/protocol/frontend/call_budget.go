package frontend

import (
	"github.com/dalmoor-freight/qgraph/internal/base/fairshare"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// These multiples of the free bytes give one function three quarters of a callBudget, and one client half for it.
const (
	maxFunctionShare = 3
	maxCallerShare   = 1
)

// callBudget bounds the function calls in progress. A call can wait for seconds, in tx.Wait or for its turn, and its own
// reads and commits are requests too. So calls take nothing from the budgets of other requests.
type callBudget struct {
	minCallBytes int // bounds the number of calls
	shares       *fairshare.Budget[callOwner]
}

// callOwner has no session if it stands for all callers of the function.
type callOwner struct {
	functionHash uint64
	session      *session
}

// newCallBudget gives one client's calls of one function the count and the bytes that all other requests have together.
func newCallBudget(limits *Limits) callBudget {
	return callBudget{limits.RequestBytes / max(limits.Requests, 1), fairshare.NewBudget[callOwner](2 * limits.RequestBytes)}
}

func (b *callBudget) check(op *operation) *wire.Failure {
	switch byteCount := max(op.bytes, b.minCallBytes); {
	case !b.shares.HasRoom(callOwner{op.functionHash, op.session}, byteCount, maxCallerShare):
		return wire.NewFailure(wire.Code_CODE_OVERLOADED, "the client's calls of this function have their share of the server's memory for calls in progress")
	case !b.shares.HasRoom(callOwner{op.functionHash, nil}, byteCount, maxFunctionShare):
		return wire.NewFailure(wire.Code_CODE_OVERLOADED, "the calls of this function have their share of the server's memory for calls in progress")
	}
	return nil
}

// add charges op if sign is 1, and reverses that if it is -1.
func (b *callBudget) add(op *operation, sign int) {
	b.shares.Add(sign*max(op.bytes, b.minCallBytes), callOwner{op.functionHash, op.session}, callOwner{op.functionHash, nil})
}
