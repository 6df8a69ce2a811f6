package server

import (
	"math"
	"runtime"
	"sync/atomic"
	"time"
)

// handoffTimeout is several times the delay with which an idle processor takes a goroutine.
const handoffTimeout = 300 * time.Microsecond

// handoffMonitor makes the event loop yield to the goroutines that it has made runnable, if they do not
// start otherwise. They wait in the run queue of the loop's processor. During a garbage collection no
// other processor is idle to take them, so they would wait for the next tick (journal/tail-latency.md).
type handoffMonitor struct {
	requestedCount, startedCount atomic.Uint64

	// Only the event loop uses these.
	awaitedCount uint64
	deadline     time.Duration // for startedCount to reach awaitedCount
}

// recordRequest precedes making a goroutine runnable, which then calls recordStart.
func (m *handoffMonitor) recordRequest() { m.requestedCount.Add(1) }

func (m *handoffMonitor) recordStart() { m.startedCount.Add(1) }

// isPending reports whether such a goroutine has yet to start.
func (m *handoffMonitor) isPending() bool { return m.startedCount.Load() < m.requestedCount.Load() }

// yieldIfOverdue runs on the event loop, and returns when it has to run again.
func (m *handoffMonitor) yieldIfOverdue(now time.Duration) (deadline time.Duration) {
	isWaiting := m.startedCount.Load() < m.awaitedCount
	if isWaiting && now < m.deadline {
		return m.deadline
	}
	if isWaiting {
		runtime.Gosched()
	}
	m.awaitedCount, m.deadline = m.requestedCount.Load(), now+handoffTimeout
	if m.startedCount.Load() >= m.awaitedCount {
		return math.MaxInt64
	}
	return m.deadline
}
