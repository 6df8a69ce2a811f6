package transport

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// jobs are the socket writes, with their encryption, that any thread may take off the event loop.
type jobs struct {
	isQueueing atomic.Bool
	handleJob  func()

	// Frames that a connection gets while it waits in writes share one write.
	writes            connQueue
	overdueWriteCount uint64 // writes.addedCount at the last Wait; only the loop uses it
}

// connQueue is safe for concurrent use.
type connQueue struct {
	addedCount, takenCount atomic.Uint64 // changed under mutex

	mutex     sync.Mutex
	conns     []*polledConn // from nextIndex on
	nextIndex int
}

// lock spins, because the mutex is held for a few instructions, and a parked event loop would wake late.
func (q *connQueue) lock() {
	const maxAttemptCount = 2000
	for range maxAttemptCount {
		if q.mutex.TryLock() {
			return
		}
	}
	q.mutex.Lock()
}

func (q *connQueue) add(conn *polledConn) {
	q.lock()
	defer q.mutex.Unlock()
	q.conns = append(q.conns, conn)
	q.addedCount.Add(1)
}

func (q *connQueue) isEmpty() bool { return q.takenCount.Load() == q.addedCount.Load() }

// take returns nil if q is empty.
func (q *connQueue) take() *polledConn {
	if q.isEmpty() {
		return nil
	}
	q.lock()
	defer q.mutex.Unlock()
	if q.nextIndex == len(q.conns) {
		return nil
	}
	conn := q.conns[q.nextIndex]
	q.nextIndex++
	q.takenCount.Add(1)
	if 2*q.nextIndex >= len(q.conns) {
		q.conns, q.nextIndex = slices.Delete(q.conns, 0, q.nextIndex), 0
	}
	return conn
}

// SetJobHandler precedes SetQueueing. Any goroutine calls handle after it has queued a job.
func (p *Poller) SetJobHandler(handle func()) { p.jobs.handleJob = handle }

// SetQueueing makes Conn.Send queue its write for RunJob. The event loop does those that no other thread takes, before it sleeps
// or in its second wait.
func (p *Poller) SetQueueing(isQueueing bool) {
	if p.jobs.isQueueing.Load() != isQueueing { // a store would take the cache line from the other threads
		p.jobs.isQueueing.Store(isQueueing)
	}
}

// RunJob does the oldest queued write, and reports whether there was one. Any goroutine may call it.
func (p *Poller) RunJob() bool {
	conn := p.jobs.writes.take()
	if conn != nil {
		conn.writeQueuedOutput()
	}
	return conn != nil
}

// WaitActively replaces Wait while another thread calls Poll. It returns after Wake, or once isOver reports true.
func (p *Poller) WaitActively(isOver func() bool) {
	p.runOverdueWrites()
	p.RunJobsUntil(func() bool { return p.isWoken.Load() || isOver() })
	p.isWoken.Store(false)
}

// RunJobsUntil makes the event loop wait for other threads. It does not sleep, because it would wake late.
func (p *Poller) RunJobsUntil(isDone func() bool) {
	// After coreTimeout the awaited thread may be waiting for this core, and after processorTimeout its goroutine for this processor.
	const coreTimeout, processorTimeout = 30 * time.Microsecond, 2 * time.Millisecond
	for start := getMonotonicTime(); !isDone(); {
		if p.RunJob() {
			continue
		}
		if elapsed := getMonotonicTime() - start; elapsed > processorTimeout {
			runtime.Gosched()
		} else if elapsed > coreTimeout {
			YieldCore()
		}
	}
}

// YieldCore lets a thread run that the kernel has queued behind the calling one. A thread that spins without this call delays
// such a thread by a time slice of several milliseconds.
func YieldCore() { _, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) } // cannot fail

func (p *Poller) runOverdueWrites() {
	for p.jobs.writes.takenCount.Load() < p.jobs.overdueWriteCount && p.RunJob() {
	}
	p.jobs.overdueWriteCount = p.jobs.writes.addedCount.Load()
}
