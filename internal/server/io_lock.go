package server

import (
	"sync"
	"sync/atomic"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// maxReadAheadBytes of inputs may wait for the event loop before a helper stops reading.
const maxReadAheadBytes = 256 << 10

// ioLock lets one thread at a time read the sockets and use the write-ahead log. The event loop holds it, except while a helper
// is awake to do that work (journal/helper-threads.md).
type ioLock struct {
	mutex        sync.Mutex
	isRequested  atomic.Bool // by the event loop
	isHeldByLoop bool        // only the event loop writes it, and only while it holds mutex
}

// acquire does nothing if the event loop has the lock already. It passes a condition to waitUntil, which must not sleep.
func (l *ioLock) acquire(waitUntil func(isDone func() bool)) {
	if !l.isHeldByLoop {
		l.isRequested.Store(true)
		waitUntil(l.mutex.TryLock)
		l.isRequested.Store(false)
		l.isHeldByLoop = true
	}
}

// release does nothing unless the event loop has the lock.
func (l *ioLock) release() {
	if l.isHeldByLoop {
		l.isHeldByLoop = false
		l.mutex.Unlock()
	}
}

// runIfFree calls work with the lock and returns its result, or returns false if the event loop has or needs the lock.
func (l *ioLock) runIfFree(work func() bool) bool {
	if l.isRequested.Load() || !l.mutex.TryLock() {
		return false
	}
	defer l.mutex.Unlock()
	return work()
}

func (i *instance) acquireIO() { i.io.acquire(i.poller.RunJobsUntil) }

func (i *instance) canDelegateIO() bool {
	return i.parallelism.shouldUseHelpers() && i.pacer.interval == 0 && i.helpers.isPolling()
}

// pollForLoop runs on a helper, and reports whether it found work. It leaves the inputs in the sockets while the event loop is behind.
func (i *instance) pollForLoop() bool {
	return i.io.runIfFree(func() bool {
		i.startSync()
		return i.peerEvents.getWeight()+i.clientEvents.getWeight() < maxReadAheadBytes && i.poller.Poll()
	})
}

// receivePolledBatch borrows batch and batch.Messages.
func (i *instance) receivePolledBatch(from uint32, batch *wire.PeerBatch) {
	if i.io.isHeldByLoop {
		i.node.HandlePeerBatch(from, batch)
	} else {
		i.peerEvents.pushWeighted(event{source: from, batch: batch.TakeOver(), ownsBatch: true}, len(batch.Messages)+eventOverheadBytes)
	}
}

func (i *instance) receivePolledProgress(from uint32) {
	if i.io.isHeldByLoop {
		i.node.HandleLinkProgress(from)
	} else {
		i.peerEvents.pushWeighted(event{call: func() { i.node.HandleLinkProgress(from) }}, eventOverheadBytes)
	}
}
