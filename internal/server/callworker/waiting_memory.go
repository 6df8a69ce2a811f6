package callworker

import (
	"sync"

	"github.com/dalmoor-freight/qgraph/internal/base/fairshare"
)

// waitingMemory bounds the reads and writes of the calls that wait for an advisory lock, a batch or a change.
type waitingMemory struct {
	unchargedBytes int // of each call

	mutex      sync.Mutex
	byFunction *fairshare.Budget[string]
}

// waitingReservation is the txn.WaitingMemory of one call.
type waitingReservation struct {
	memory       *waitingMemory
	functionName string
	byteCount    int
}

// Reserve implements txn.WaitingMemory. Contents that could be read again leave room for what is required.
func (r *waitingReservation) Reserve(byteCount int, isRequired bool) bool {
	m, maxMultiple := r.memory, 1
	if byteCount <= m.unchargedBytes || isRequired && byteCount <= callOverheadBytes {
		return true
	} else if isRequired {
		maxMultiple = maxShareOfRest
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	hasRoom := m.byFunction.HasRoom(r.functionName, byteCount, maxMultiple)
	if hasRoom {
		m.byFunction.Add(byteCount, r.functionName)
		r.byteCount += byteCount
	}
	return hasRoom
}

// Release implements txn.WaitingMemory.
func (r *waitingReservation) Release() {
	if r.byteCount > 0 {
		r.memory.mutex.Lock()
		defer r.memory.mutex.Unlock()
		r.memory.byFunction.Add(-r.byteCount, r.functionName)
		r.byteCount = 0
	}
}
