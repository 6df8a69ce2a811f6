package callworker

import (
	"slices"
	"strings"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/queuedelay"
)

// minLargeWriteLimit calls of a function may run at once however much they write.
const minLargeWriteLimit = 8

// functionQueue is the part of the admission for one function, so that its overload refuses no call of another.
type functionQueue struct {
	slots    slotCounts
	waiters  []admissionWaiter
	limiter  queuedelay.Limiter
	progress queueProgress
	// meanWrittenBytes is that of the recent ones of recordedCount calls. The size of a call's own writes is unknown at its admission.
	meanWrittenBytes, recordedCount float64
}

func (f *functionQueue) isIdle(now time.Duration) bool {
	return len(f.waiters) == 0 && f.slots.countHeld(now) == 0
}

// recordWrites takes those of one call, and averages over up to windowCount.
func (f *functionQueue) recordWrites(writtenBytes, windowCount float64) {
	f.recordedCount++
	f.meanWrittenBytes += (writtenBytes - f.meanWrittenBytes) / min(f.recordedCount, windowCount)
}

// functionTable has the functions that have calls in progress, or have completed any.
type functionTable struct {
	queues []*functionQueue
	names  []string // parallel to queues
	// maxWrittenBytes is scheduler.CallLoad.MaxWrittenBytes.
	maxWrittenBytes float64
}

// openQueue removes those of names that were never deployed when it adds one.
func (t *functionTable) openQueue(name string, now time.Duration) *functionQueue {
	if index := slices.Index(t.names, name); index >= 0 {
		return t.queues[index]
	}
	for index, f := range slices.Backward(t.queues) {
		if f.recordedCount == 0 && f.isIdle(now) {
			t.queues, t.names = slices.Delete(t.queues, index, index+1), slices.Delete(t.names, index, index+1)
		}
	}
	t.queues, t.names = append(t.queues, new(functionQueue)), append(t.names, strings.Clone(name))
	return t.queues[len(t.queues)-1]
}

// hasCommitMemory reports whether the writes of callCount calls of f fit in maxWrittenBytes, or in an equal share of it.
func (t *functionTable) hasCommitMemory(f *functionQueue, callCount int, now time.Duration) bool {
	ownBytes := float64(callCount) * f.meanWrittenBytes
	if callCount <= minLargeWriteLimit || ownBytes*float64(len(t.queues)) <= t.maxWrittenBytes {
		return true
	}
	totalBytes, activeCount := ownBytes, 1.0
	for _, other := range t.queues {
		if other != f && !other.isIdle(now) {
			totalBytes, activeCount = totalBytes+float64(other.slots.countHeld(now))*other.meanWrittenBytes, activeCount+1
		}
	}
	return min(totalBytes, ownBytes*activeCount) <= t.maxWrittenBytes
}
