package server

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

// The helper takes the lock again as soon as it has released it, and must not starve the event loop.
func TestEventLoopGetsTheIOLockFromABusyHelper(t *testing.T) {
	var lock ioLock
	var isStopped atomic.Bool
	var helperTurnCount atomic.Int64
	var helper sync.WaitGroup
	defer helper.Wait()
	defer isStopped.Store(true)
	helper.Go(func() {
		for ; !isStopped.Load(); runtime.Gosched() {
			lock.runIfFree(func() bool {
				if helperTurnCount.Add(1); lock.isHeldByLoop {
					t.Error("the helper has the lock together with the event loop")
				}
				return true
			})
		}
	})
	waitUntil := func(isDone func() bool) {
		for !isDone() {
			runtime.Gosched()
		}
	}
	for range 200 {
		lock.acquire(waitUntil)
		lock.acquire(waitUntil)
		turnCount := helperTurnCount.Load()
		if runtime.Gosched(); helperTurnCount.Load() != turnCount {
			t.Error("the helper had a turn while the event loop held the lock")
		}
		lock.release()
		lock.release()
		waitUntil(func() bool { return helperTurnCount.Load() > turnCount })
	}
}
