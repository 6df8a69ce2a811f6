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
	servedCount  atomic.Int64 // of the requests since checkedAt
	lastSentAt   atomic.Int64 // of the last served request, or 0 if the session server has been lost since

	checkedAt time.Duration // by expireOvertaken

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

// recordServedRequest follows a successful response. A lost shard gives none. A concurrent call may overwrite the sample.
func (l *slotLeases) recordServedRequest(sentAt, now time.Duration) {
	mean := l.meanLatency.Load()
	l.meanLatency.Store(mean + (int64(now-sentAt)-mean)/max(l.count.Load(), latencySampleCount))
	l.servedCount.Add(1)
	l.lastSentAt.Store(int64(sentAt))
}

// expireOvertaken ends the leases that began before the last served request was sent, if most slots have had no response
// within the mean latency. A queue in a server would have served them first. Among few slots, that order may be chance.
func (l *slotLeases) expireOvertaken(now time.Duration) {
	if now-l.checkedAt < max(silenceTimeout, time.Duration(l.meanLatency.Load())) {
		return
	}
	overtakenAt := min(time.Duration(l.lastSentAt.Load()), l.checkedAt)
	l.checkedAt = now
	if slotCount := l.count.Load(); 2*l.servedCount.Swap(0) >= slotCount || slotCount < latencySampleCount {
		return
	}
	for ; l.oldestIndex < len(l.expiries) && l.expiries[l.oldestIndex] < overtakenAt+timeouts.Settling; l.oldestIndex++ {
		l.release(l.baseID + slotID(l.oldestIndex) + 1)
	}
}

// wasServedPromptly reports whether the latency is known, and that of healthy servers.
func (l *slotLeases) wasServedPromptly() bool {
	return l.lastSentAt.Load() != 0 && time.Duration(l.meanLatency.Load()) < timeouts.Poll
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
