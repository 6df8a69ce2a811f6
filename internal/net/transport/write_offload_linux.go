package transport

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// directWriteCount is how many frames of each iteration the event loop writes itself. They take about as long as another
	// thread needs to wake up.
	directWriteCount = 8
	// writerStartTimeout is several times the delay with which an idle processor takes a goroutine. None is idle during a
	// garbage collection.
	writerStartTimeout = 300 * time.Microsecond
)

// writeOffloader takes socket writes, and their encryption, off an event loop that sends to many connections. Frames that a
// connection gets while it waits here share one write.
type writeOffloader struct {
	isEnabled  atomic.Bool
	writeCount atomic.Int32 // in the current iteration
	wakeup     chan struct{}

	mutex     sync.Mutex
	conns     []*polledConn // those from nextIndex on have output
	nextIndex int
	isRunning bool          // the goroutine will take the rest of conns
	wokenAt   time.Duration // 0 unless the goroutine has been woken and has not started
}

// shouldTake counts a write, and reports whether to pass it to add.
func (w *writeOffloader) shouldTake() bool {
	return w.isEnabled.Load() && w.writeCount.Add(1) > directWriteCount
}

func (w *writeOffloader) add(conn *polledConn) {
	w.mutex.Lock()
	w.conns = append(w.conns, conn)
	needsWakeup := !w.isRunning && w.wokenAt == 0
	if needsWakeup {
		w.wokenAt = getMonotonicTime()
	}
	w.mutex.Unlock()
	if needsWakeup {
		signal(w.wakeup)
	}
}

func (w *writeOffloader) takeLocked() *polledConn {
	if w.nextIndex == len(w.conns) {
		return nil
	}
	conn := w.conns[w.nextIndex]
	w.nextIndex++
	if 2*w.nextIndex >= len(w.conns) {
		w.conns, w.nextIndex = slices.Delete(w.conns, 0, w.nextIndex), 0
	}
	return conn
}

func (w *writeOffloader) run(done <-chan struct{}) {
	for {
		w.mutex.Lock()
		conn := w.takeLocked()
		w.isRunning, w.wokenAt = conn != nil, 0
		w.mutex.Unlock()
		if conn != nil {
			conn.writeOffloaded()
			continue
		}
		select {
		case <-w.wakeup:
		case <-done:
			return
		}
	}
}

// getState reports whether a connection waits, and whether the goroutine is late.
func (w *writeOffloader) getState(now time.Duration) (hasWork, isLate bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	hasWork = w.nextIndex < len(w.conns)
	return hasWork, hasWork && w.wokenAt != 0 && now-w.wokenAt > writerStartTimeout
}

// writeNext does one write on the calling goroutine, if any is left.
func (w *writeOffloader) writeNext() {
	w.mutex.Lock()
	conn := w.takeLocked()
	w.mutex.Unlock()
	if conn != nil {
		conn.writeOffloaded()
	}
}
