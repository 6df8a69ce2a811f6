package txn

import (
	"fmt"
	"sync"
	"sync/atomic"
)

var errConcurrentUse = fmt.Errorf("%w: several goroutines use one Tx at the same time", ErrInvalid)

// usageGuard detects overlapping calls of a Tx, so that such a run fails instead of committing a part of
// its writes.
type usageGuard struct {
	// mutex is held during each call by the transaction function, and guards Tx.running.
	mutex      sync.Mutex
	hasOverlap atomic.Bool
	readMeter  ReadMeter // nil outside a deployed function
}

// beginCall starts a call by the transaction function. Unless it returns an error, endCall must follow.
func (t *Tx) beginCall() error {
	if !t.guard.mutex.TryLock() {
		t.guard.hasOverlap.Store(true)
		return errConcurrentUse
	}
	err := ErrTxDone
	if t.running {
		err = t.runError
	}
	if err != nil {
		t.endCall()
	}
	return err
}

func (t *Tx) endCall() { t.guard.mutex.Unlock() }

// stopRunning is called when the function has returned. If one of its goroutines is still in a call, it
// waits for that call and fails the run.
func (t *Tx) stopRunning() {
	if !t.guard.mutex.TryLock() {
		t.guard.hasOverlap.Store(true)
		t.guard.mutex.Lock()
	}
	defer t.guard.mutex.Unlock()
	t.running = false
	if t.guard.hasOverlap.Load() || (t.runError == nil && t.nestingDepth > 0) {
		t.runError = errConcurrentUse
	}
}
