package txn

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// slotID identifies the right of one transaction to run. 0 is none.
type slotID = uint64

// slotLeases has the slots of an admission. A slot expires after timeouts.Settling, because its transaction then waits
// for something other than capacity, such as a lost shard or its own function.
type slotLeases struct {
	count atomic.Int64 // of the held slots; it may be read without the admission's mutex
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

func (l *slotLeases) expire(now time.Duration) {
	for ; l.oldestIndex < len(l.expiries) && l.expiries[l.oldestIndex] <= now; l.oldestIndex++ {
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

// Slot is the admission of a transaction that takes several calls of Engine.Run, as a function call does. Each of them
// borrows it through Options.Slot. The zero value holds nothing.
type Slot struct{ id slotID }

// SetMinLimit lets limit foreground transactions run at once, whatever the servers grant. It precedes the first one.
func (e *Engine) SetMinLimit(limit int) { e.admission.minLimit = int64(limit) }

// TryAdmit is Admit if that need not wait, and otherwise returns false.
func (e *Engine) TryAdmit(slot *Slot) bool {
	slot.id = e.admission.tryAdmit(e.runtime.GetMonotonicTime())
	return slot.id != 0
}

// Admit fills slot once a transaction may start. In an overload it fails with ErrOverloaded, within delays.Max.
func (e *Engine) Admit(ctx context.Context, slot *Slot, delays QueueDelays) (err error) {
	slot.id, err = e.admission.admitWithin(ctx, e.runtime, func() QueueDelays { return delays })
	return err
}

// ReleaseSlot lets another transaction start. It may be repeated, but not during a run that has borrowed slot.
func (e *Engine) ReleaseSlot(slot *Slot) {
	e.admission.release(e.runtime, slot.id)
	slot.id = 0
}

// GetRuntime returns the Runtime whose requests count for the admission of e.
func (e *Engine) GetRuntime() Runtime { return e.runtime }

// admitTransaction returns the slot of a transaction with options, which may be 0 if it has borrowed one.
func (e *Engine) admitTransaction(ctx context.Context, options *Options) (slot slotID, err error) {
	if options.Slot != nil {
		slot, options.Slot.id = options.Slot.id, 0
		return slot, nil
	}
	return e.getAdmission(options).admit(ctx, e.runtime, options.getMaxQueueDelay())
}

// DescribeRequest tells the servers' schedulers, through a foreground request, how many transactions are running.
func (e *Engine) DescribeRequest(request *wire.Request) { e.runtime.describeRequest(request) }

// ObserveResponse passes the limit in the response to such a request to the admission.
func (e *Engine) ObserveResponse(response *wire.Response) { e.runtime.observeResponse(response, 0) }
