package transport

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/buffer"
)

// jobs are the system calls, with their encryption, checksums and decoding, that any thread may take off the event loop.
type jobs struct {
	isQueueing atomic.Bool
	handleJob  func()

	// Frames that a connection gets while it waits in writes share one write.
	writes            connQueue
	overdueWriteCount uint64 // writes.addedCount at the last Wait; only the loop uses it

	// reads is empty, and all of them have finished, except during Deliver.
	reads             connQueue
	finishedReadCount atomic.Uint64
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

// SetQueueing makes Conn.Send queue its write, and Deliver the reads of clients' connections, for RunJob. The event loop does the
// jobs that no other thread takes: reads within Deliver, and writes before it sleeps or in the second Wait.
func (p *Poller) SetQueueing(isQueueing bool) {
	if p.jobs.isQueueing.Load() != isQueueing { // a store would take the cache line from the other threads
		p.jobs.isQueueing.Store(isQueueing)
	}
}

// RunJob does a queued read, which Deliver waits for, or else the oldest queued write. It reports whether there was one. Any
// goroutine may call it.
func (p *Poller) RunJob() bool { return p.runRead() || p.runWrite() }

func (p *Poller) runWrite() bool {
	conn := p.jobs.writes.take()
	if conn != nil {
		conn.writeQueuedOutput()
	}
	return conn != nil
}

func (p *Poller) runRead() bool {
	conn := p.jobs.reads.take()
	if conn != nil {
		scratch := buffer.Get(maxReadBufferBytes)
		conn.receiveInput(scratch[:maxReadBufferBytes])
		buffer.Put(scratch)
		p.jobs.finishedReadCount.Add(1)
	}
	return conn != nil
}

func (p *Poller) finishReads() {
	p.RunJobsUntil(func() bool { return p.jobs.finishedReadCount.Load() == p.jobs.reads.addedCount.Load() })
}

// RunJobsUntil makes the event loop wait for work that other threads have begun. It does not sleep, because it would wake late.
func (p *Poller) RunJobsUntil(isDone func() bool) {
	// After spinTimeout, another goroutine has probably preempted that work, which can then have this processor.
	const spinTimeout = 300 * time.Microsecond
	for start := getMonotonicTime(); !isDone(); {
		if !p.RunJob() && getMonotonicTime()-start > spinTimeout {
			runtime.Gosched()
		}
	}
}

func (p *Poller) runOverdueWrites() {
	for p.jobs.writes.takenCount.Load() < p.jobs.overdueWriteCount && p.runWrite() {
	}
	p.jobs.overdueWriteCount = p.jobs.writes.addedCount.Load()
}
