package transport

import (
	"slices"
	"sync"
	"sync/atomic"
)

// writeQueue has the connections whose socket writes, and their encryption, any thread may take off the event loop. Frames that
// a connection gets while it waits here share one write.
type writeQueue struct {
	isEnabled   atomic.Bool
	handleWrite func()

	addedCount, takenCount atomic.Uint64 // changed under mutex
	overdueCount           uint64        // addedCount at the last Wait; only the loop uses it

	mutex     sync.Mutex
	conns     []*polledConn // those from nextIndex on have output
	nextIndex int
}

func (q *writeQueue) add(conn *polledConn) {
	q.mutex.Lock()
	q.conns = append(q.conns, conn)
	q.addedCount.Add(1)
	q.mutex.Unlock()
	q.handleWrite()
}

func (q *writeQueue) isEmpty() bool { return q.takenCount.Load() == q.addedCount.Load() }

// take returns nil if q is empty.
func (q *writeQueue) take() *polledConn {
	if q.isEmpty() {
		return nil
	}
	q.mutex.Lock()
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

// SetWriteHandler precedes SetWriteQueueing. Any goroutine calls handle after it has queued a write.
func (p *Poller) SetWriteHandler(handle func()) { p.writes.handleWrite = handle }

// SetWriteQueueing makes Conn.Send leave its write to WriteQueued. Wait does the writes that are left before it sleeps, and those
// that the previous Wait has left.
func (p *Poller) SetWriteQueueing(isQueueing bool) {
	if p.writes.isEnabled.Load() != isQueueing {
		p.writes.isEnabled.Store(isQueueing)
	}
}

// WriteQueued does the oldest queued write, and reports whether there was one. Any goroutine may call it.
func (p *Poller) WriteQueued() bool {
	conn := p.writes.take()
	if conn != nil {
		conn.writeQueuedOutput()
	}
	return conn != nil
}

func (p *Poller) writeOverdue() {
	for p.writes.takenCount.Load() < p.writes.overdueCount && p.WriteQueued() {
	}
	p.writes.overdueCount = p.writes.addedCount.Load()
}
