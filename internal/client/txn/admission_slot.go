package txn

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
)

// slotID identifies the right of one transaction to run. 0 is none.
type slotID = uint64

// journal/view-outlasts-the-outage-limit.md explains the constants.
const (
	// An extended lease lasts latenciesPerLease times the mean latency, and at most maxLease.
	latenciesPerLease = 4
	maxLease          = 2 * timeouts.Backstop
	// The mean latency is that of about as many responses as there are held slots, and at least of this many.
	latencySampleCount = 16
)

// slotLeases has the slots of an admission. A slot expires after timeouts.Settling, because its transaction then waits
// for something other than capacity, such as a lost shard or its own function. That is not so if saturated servers take
// as long to serve a request, so the leases of as many slots as there are requests in progress may be extended.
type slotLeases struct {
	// These are used without the admission's mutex.
	count        atomic.Int64 // of the held slots
	requestCount atomic.Int64 // in progress, or waiting for a connection
	meanLatency  atomic.Int64 // a time.Duration

	// expiries[index] is that of slot baseID+index+1, or 0 once it is released. Those before oldestIndex are all 0.
	expiries    []time.Duration
	baseID      slotID
	oldestIndex int
}

func (l *slotLeases) acquire(now time.Duration) slotID {
	l.count.Add(1)
	l.expiries = append(l.expiries, now+timeouts.Settling)
	return l.baseID + slotID(len(l.expiries))
}

// release does nothing if slot has expired.
func (l *slotLeases) release(slot slotID) {
	if slot > l.baseID && l.expiries[slot-l.baseID-1] != 0 {
		l.expiries[slot-l.baseID-1] = 0
		l.count.Add(-1)
	}
}

// recordLatency follows a request that was served. A lost shard serves none. A concurrent call may overwrite the sample.
func (l *slotLeases) recordLatency(latency time.Duration) {
	mean := l.meanLatency.Load()
	l.meanLatency.Store(mean + (int64(latency)-mean)/max(l.count.Load(), latencySampleCount))
}

// expire takes the result of admission.getOverloadLatencyLocked.
func (l *slotLeases) expire(now, overloadLatency time.Duration) {
	extension := min(latenciesPerLease*overloadLatency, maxLease) - timeouts.Settling
	for ; l.oldestIndex < len(l.expiries) && l.expiries[l.oldestIndex] <= now; l.oldestIndex++ {
		if expiry := l.expiries[l.oldestIndex]; expiry != 0 && now < expiry+extension && l.count.Load() <= l.requestCount.Load() {
			break
		}
		l.release(l.baseID + slotID(l.oldestIndex) + 1)
	}
	if 2*l.oldestIndex > len(l.expiries) {
		l.expiries, l.baseID, l.oldestIndex = slices.Delete(l.expiries, 0, l.oldestIndex), l.baseID+slotID(l.oldestIndex), 0
	}
}

// getOldestAge follows expire.
func (l *slotLeases) getOldestAge(now time.Duration) time.Duration {
	if l.oldestIndex == len(l.expiries) || l.expiries[l.oldestIndex] == 0 {
		return 0
	}
	return now + timeouts.Settling - l.expiries[l.oldestIndex]
}

// Slot is the admission of a transaction that its Engine does not admit, such as a function call. It is safe for concurrent use.
type Slot interface {
	// Release lets another transaction start while this one waits. It may be repeated.
	Release()
	// Resume takes a slot again, without waiting.
	Resume()
}

// GetRuntime returns the Runtime whose requests count for the admission of e.
func (e *Engine) GetRuntime() Runtime { return e.runtime }

// admitTransaction returns the slot of a transaction with options, or 0 if they have a Slot.
func (e *Engine) admitTransaction(ctx context.Context, options *Options) (slot slotID, err error) {
	if options.Slot != nil {
		return 0, nil
	}
	if options.MaxQueueDelay > 0 {
		arrivedAt := e.runtime.GetMonotonicTime()
		defer func() { options.queuedFor = e.runtime.GetMonotonicTime() - arrivedAt }()
	}
	return e.getAdmission(options).admit(ctx, e.runtime, options.getMaxQueueDelay())
}
