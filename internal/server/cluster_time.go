package server

import (
	"sync/atomic"
	"time"
)

// maxTimeExtrapolation covers the gap between an idle server's flushes, and hides a jump of the local clock.
const maxTimeExtrapolation = 500 * time.Millisecond

var processStartTime = time.Now()

// sharedClusterTime lets any goroutine estimate the cluster time from that of the last flush.
type sharedClusterTime struct {
	microseconds atomic.Uint64
	storedAt     atomic.Int64 // since processStartTime
}

// Store runs on the event loop.
func (t *sharedClusterTime) Store(microseconds uint64) {
	t.storedAt.Store(int64(time.Since(processStartTime)))
	t.microseconds.Store(microseconds)
}

// Load reads in the opposite order of Store, so that a concurrent call only lowers its result.
func (t *sharedClusterTime) Load() uint64 {
	microseconds := t.microseconds.Load()
	elapsed := time.Since(processStartTime) - time.Duration(t.storedAt.Load())
	return microseconds + uint64(min(max(elapsed, 0), maxTimeExtrapolation).Microseconds())
}
