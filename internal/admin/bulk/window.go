package bulk

import (
	"sync"
	"time"
)

const (
	minWindowBytes     = maxBatchBytes
	initialWindowBytes = 4 * maxBatchBytes
	maxWindowBytes     = maxUnfinishedBatches * maxBatchBytes
	// targetBatchLatency is far below retryTimeout, because servers abort an attempt that arrives long after its timestamp.
	targetBatchLatency = 2 * time.Second
)

// congestionWindow limits the batches in flight to about the bytes that the link and the cluster
// commit in targetBatchLatency. Batches start in FIFO order, so that small ones cannot starve a large one.
type congestionWindow struct {
	mutex         sync.Mutex
	changed       sync.Cond
	limitBytes    int
	inFlightBytes int
	queuedCount   uint64 // including the started batches
	startedCount  uint64
}

func newCongestionWindow() *congestionWindow {
	w := &congestionWindow{limitBytes: initialWindowBytes}
	w.changed.L = &w.mutex
	return w
}

// runBatch calls write once sizeBytes fit in the window or no batch is in flight.
func (w *congestionWindow) runBatch(sizeBytes int, write func() error) error {
	w.acquireBytes(sizeBytes)
	startedAt := time.Now()
	err := write()
	w.releaseBytes(sizeBytes, time.Since(startedAt))
	return err
}

func (w *congestionWindow) acquireBytes(sizeBytes int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	sequenceNumber := w.queuedCount
	w.queuedCount++
	for sequenceNumber != w.startedCount || w.inFlightBytes > 0 && w.inFlightBytes+sizeBytes > w.limitBytes {
		w.changed.Wait()
	}
	w.startedCount++
	w.inFlightBytes += sizeBytes
	w.changed.Broadcast()
}

func (w *congestionWindow) releaseBytes(sizeBytes int, latency time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.inFlightBytes -= sizeBytes
	switch {
	case latency > targetBatchLatency: // a window of slow batches halves the limit
		w.limitBytes = max(w.limitBytes-sizeBytes/2, minWindowBytes)
	case w.queuedCount > w.startedCount: // a limit that delays no batch has not been tested
		w.limitBytes = min(w.limitBytes+sizeBytes, maxWindowBytes)
	}
	w.changed.Broadcast()
}
