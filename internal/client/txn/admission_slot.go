package txn

import (
	"context"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// Slot is the admission of a transaction that takes several calls of Engine.Run, as a function call does. Each of them
// borrows it through Options.Slot. The zero value holds nothing.
type Slot struct {
	admission *admission // nil unless the transaction has been admitted and has not been counted as complete
	cohort    *cohort
}

// TryAdmit is Admit if that need not wait, and otherwise returns false.
func (e *Engine) TryAdmit(slot *Slot) bool {
	a := e.admission
	if a.queuedCount.Load() > 0 {
		return false
	}
	if slot.cohort = a.acquireSlot(); slot.cohort != nil {
		slot.admission = a
		a.arrivalCount.Add(1)
	}
	return slot.cohort != nil
}

// Admit fills slot once a transaction may start. In an overload it fails with ErrOverloaded.
func (e *Engine) Admit(ctx context.Context, slot *Slot) (err error) {
	if slot.cohort, err = e.admission.admit(ctx, e.runtime, 0); err == nil {
		slot.admission = e.admission
	}
	return err
}

// ReleaseSlot lets another transaction start. It may be repeated, but not during a run that has borrowed slot.
func (e *Engine) ReleaseSlot(slot *Slot) {
	if slot.admission != nil {
		slot.admission.completionCount.Add(1)
	}
	e.admission.release(slot.cohort)
	*slot = Slot{}
}

// GetRuntime returns the Runtime whose requests count for the admission of e.
func (e *Engine) GetRuntime() Runtime { return e.runtime }

// admitTransaction returns the slot of a transaction with options, which may be nil if it has borrowed one.
func (e *Engine) admitTransaction(ctx context.Context, options *Options) (slot *cohort, err error) {
	if options.Slot != nil {
		slot, options.Slot.cohort = options.Slot.cohort, nil
		return slot, nil
	}
	return e.getAdmission(options).admit(ctx, e.runtime, options.MinQueueLength)
}

// DescribeRequest tells the servers' schedulers, through a foreground request, how many transactions are running.
func (e *Engine) DescribeRequest(request *wire.Request) { e.runtime.describeRequest(request) }

// ObserveResponse passes the limits in the response to such a request, which had no timeout, to the admission.
func (e *Engine) ObserveResponse(response *wire.Response) { e.runtime.observeResponse(response, false) }
