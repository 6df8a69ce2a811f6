// Package connlimit bounds the accepted connections of a server, over all its listeners.
//
// A connection is pinned while it does authenticated work. When the limit is reached, a new connection
// evicts the least recently used one that is not pinned, so idle connections lock nobody out.
package connlimit

import (
	"container/list"
	"fmt"
	"io"
	"net"
	"sync"
	"time"
)

const (
	// maxUnauthenticatedCount bounds the memory of the connections that have shown no credential.
	maxUnauthenticatedCount = 4096
	// evictionGracePeriod protects a connection after it was accepted or used, so that a flood of new
	// connections cannot evict it during its handshake.
	evictionGracePeriod = 100 * time.Millisecond
)

// Limiter counts connections. It is safe for concurrent use.
type Limiter struct {
	capacity int
	// reservedCount is the part of capacity that authenticated connections cannot take from new ones.
	reservedCount int

	mutex sync.Mutex
	// unauthenticated and idle hold the slots that are not pinned, the least recently used first.
	unauthenticated, idle list.List
	pinnedCount           int
	evictionCount         uint64
}

// Slot is one connection's share of a Limiter. A nil Slot belongs to a connection that is not limited.
type Slot struct {
	limiter *Limiter
	socket  io.Closer

	// Limiter.mutex guards these.
	queue      *list.List // nil while pinned or released
	element    *list.Element
	queuedAt   time.Time
	pinCount   int
	isReleased bool
}

// New returns a Limiter for capacity connections, which must be at least 4.
func New(capacity int) *Limiter {
	return &Limiter{capacity: capacity, reservedCount: min(capacity/4, maxUnauthenticatedCount)}
}

// GetMaxPinnedCount returns how many connections can be pinned at once.
func (l *Limiter) GetMaxPinnedCount() int { return l.capacity - l.reservedCount }

// GetEvictionCount returns how many connections were closed to admit others.
func (l *Limiter) GetEvictionCount() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.evictionCount
}

// Admit returns the slot of a new connection. If the Limiter is full, it first closes another
// connection, and may wait for the end of that one's evictionGracePeriod.
func (l *Limiter) Admit(socket io.Closer) *Slot {
	l.mutex.Lock()
	if victim := l.findVictimLocked(); victim != nil {
		delay := evictionGracePeriod - time.Since(victim.queuedAt)
		l.mutex.Unlock()
		time.Sleep(delay)
		l.mutex.Lock()
	}
	victim := l.findVictimLocked()
	if victim != nil {
		victim.releaseLocked()
		l.evictionCount++
	}
	slot := &Slot{limiter: l, socket: socket}
	slot.enqueueLocked(&l.unauthenticated)
	l.mutex.Unlock()
	if victim != nil {
		_ = victim.socket.Close() // fails only if its owner has just closed it
	}
	return slot
}

// findVictimLocked returns the slot that a new connection evicts, or nil if there is room.
func (l *Limiter) findVictimLocked() *Slot {
	count := l.unauthenticated.Len()
	switch isFull := count+l.idle.Len()+l.pinnedCount >= l.capacity; {
	case count >= maxUnauthenticatedCount, isFull && count >= l.reservedCount:
		return l.unauthenticated.Front().Value.(*Slot)
	case isFull:
		return l.idle.Front().Value.(*Slot)
	default:
		return nil
	}
}

// Pin protects an authenticated connection from eviction until the matching Unpin. It fails if too
// many connections are pinned, or if this one has been evicted.
func (s *Slot) Pin() error {
	if s == nil {
		return nil
	}
	l := s.limiter
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if s.isReleased {
		return net.ErrClosed
	}
	if s.pinCount == 0 {
		if l.pinnedCount >= l.GetMaxPinnedCount() {
			return fmt.Errorf("%d connections are active, the most that RLIMIT_NOFILE and --max-connections allow",
				l.pinnedCount)
		}
		s.dequeueLocked()
		l.pinnedCount++
	}
	s.pinCount++
	return nil
}

// Unpin undoes one successful Pin.
func (s *Slot) Unpin() {
	if s == nil {
		return
	}
	s.limiter.mutex.Lock()
	defer s.limiter.mutex.Unlock()
	s.pinCount--
	if s.pinCount == 0 && !s.isReleased {
		s.limiter.pinnedCount--
		s.enqueueLocked(&s.limiter.idle)
	}
}

// Release stops counting the connection, without closing it. It may be called repeatedly.
func (s *Slot) Release() {
	if s == nil {
		return
	}
	s.limiter.mutex.Lock()
	defer s.limiter.mutex.Unlock()
	s.releaseLocked()
}

func (s *Slot) releaseLocked() {
	switch {
	case s.isReleased:
	case s.pinCount > 0:
		s.limiter.pinnedCount--
	default:
		s.dequeueLocked()
	}
	s.isReleased = true
}

func (s *Slot) enqueueLocked(queue *list.List) {
	s.queue, s.element, s.queuedAt = queue, queue.PushBack(s), time.Now()
}

func (s *Slot) dequeueLocked() {
	s.queue.Remove(s.element)
	s.queue, s.element = nil, nil
}
