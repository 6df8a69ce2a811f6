package pebblestore

import (
	"sync/atomic"
	"time"
)

// readMonitor measures stalled reads of table files, without a lock or a clock reading per read. Reads count
// towards one of two epochs, and the epoch changes only when the other has no running read.
type readMonitor struct {
	epoch         atomic.Uint32
	runningCounts [2]atomic.Int64
	epochStart    time.Duration
}

// startRead returns the counter that the caller decrements when its read ends.
func (m *readMonitor) startRead() *atomic.Int64 {
	count := &m.runningCounts[m.epoch.Load()]
	count.Add(1)
	return count
}

// MeasureReadDelay returns a lower bound of how long the oldest running read of a table file has taken. One goroutine
// calls it periodically with a monotonic clock.
func (s *Store) MeasureReadDelay(now time.Duration) time.Duration {
	m := &s.reads
	if other := 1 - m.epoch.Load(); m.runningCounts[other].Load() == 0 {
		m.epoch.Store(other)
		m.epochStart = now
	}
	return now - m.epochStart
}
