package txn

import (
	"cmp"
	"context"
	"errors"
	"math"
	"sync/atomic"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/queuedelay"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/base/workcost"
)

// admissionRuntime tells the servers' schedulers about the client's transactions, and passes their limits to
// an admission.
type admissionRuntime struct {
	Runtime
	admission *admission
	grants    grantTable
	sequence  atomic.Uint32
	// refusalExcess is the number of refusals by saturated servers less that of other responses, within bounds.
	refusalExcess atomic.Int32
}

// Call implements Runtime.
func (r *admissionRuntime) Call(
	ctx context.Context, request *wire.Request, options CallOptions,
) (response *wire.Response, sent bool, err error) {
	if request.IsBackground || request.GetWatch() != nil || request.GetCall() != nil {
		return r.Runtime.Call(ctx, request, options)
	}
	r.admission.slots.requestCount.Add(1)
	defer r.admission.slots.requestCount.Add(-1)
	if request.GetResolve() != nil || request.GetLock() != nil {
		return r.Runtime.Call(ctx, request, options)
	}
	r.describeRequest(request)
	sentAt := r.GetMonotonicTime()
	if response, sent, err = r.Runtime.Call(ctx, request, options); err == nil && response.Failure == nil {
		r.admission.slots.recordServedRequest(sentAt, r.GetMonotonicTime())
	}
	switch {
	case err == nil && options.Ticket != nil:
		r.observeResponse(options.Ticket.server, response, request.MaxQueueDelayMs)
	case err == nil:
		r.observeResponse(Destination{}, response, request.MaxQueueDelayMs)
	case errors.Is(err, ErrConnectionLost) && (options.Ticket == nil || !options.Ticket.server.IsDirect):
		r.admission.slots.lastSentAt.Store(0) // the next session server may be much slower
	case errors.Is(err, ErrWindowFull):
		r.sequence.Add(math.MaxUint32) // the servers would count the request as one to another server
	}
	return response, sent, err
}

// GetSessionServer implements Runtime.
func (r *admissionRuntime) GetSessionServer(ctx context.Context) (*SessionServer, error) {
	r.admission.slots.requestCount.Add(1)
	defer r.admission.slots.requestCount.Add(-1)
	return r.Runtime.GetSessionServer(ctx)
}

func (r *admissionRuntime) describeRequest(request *wire.Request) {
	request.RunningCount = uint32(max(r.admission.slots.count.Load(), 1))
	request.Sequence = r.sequence.Add(1) % workcost.SequenceModulus
}

// recordOutcome reports whether a server has refused this request, and most of the recent ones. Only then would the
// waiting transactions be refused too: otherwise they are likely to go to servers that have capacity.
func (r *admissionRuntime) recordOutcome(isRefused bool) bool {
	const maxExcess = 16
	switch excess := r.refusalExcess.Load(); {
	case isRefused && excess < maxExcess:
		return r.refusalExcess.Add(1) > 0
	case !isRefused && excess > -maxExcess:
		r.refusalExcess.Add(-1)
	}
	return isRefused
}

func (r *admissionRuntime) observeResponse(server Destination, response *wire.Response, maxQueueDelayMs uint32) {
	now := r.GetMonotonicTime()
	if maxQueueDelayMs != 0 && r.recordOutcome(response.Failure.GetIsSaturated()) {
		refusing := r.admission
		if window := r.grants.findWindow(server); window != nil {
			refusing = window.admission
		}
		refusing.recordServerRefusal(now, time.Duration(maxQueueDelayMs)*time.Millisecond)
	}
	if response.TransactionLimit != 0 {
		limit, isSaturated := r.grants.recordGrant(now, server, response)
		r.admission.obeyLimit(now, limit, isSaturated)
	}
}

// callServer is Runtime.Call. A large or background request may wait in its server, so it holds no foreground slot.
// After a wait in a window, a commit gets ErrWindowFull, because its attempt needs a new timestamp.
func (t *Tx) callServer(request *wire.Request, options CallOptions) (response *wire.Response, sent bool, err error) {
	runtime := t.engine.runtime
	request.IsBackground = t.options.IsBackground
	isSmall := !request.IsBackground && !workcost.IsLarge(request, workcost.EstimateRequestCost(request), workcost.LargeCost)
	// Others wait for a transaction that has an advisory lock, or runs a call.
	t.ticket.runtime, t.ticket.isExempt = runtime, !isSmall || t.lock != nil || t.member != nil || t.options.Slot != nil
	if options.Ticket = &t.ticket; isSmall {
		request.MaxQueueDelayMs = t.chooseRequestQueueDelayMs()
		if response, sent, err = runtime.Call(t.ctx, request, options); !errors.Is(err, ErrWindowFull) {
			return response, sent, err
		}
		if err = t.waitForWindow(); err != nil || request.GetCommit() != nil {
			return nil, sent, cmp.Or(err, ErrWindowFull)
		}
		return runtime.Call(t.ctx, request, options)
	}
	if !request.IsBackground && (t.slot.Load() != 0 || t.options.Slot != nil) {
		t.releaseSlot()
		defer t.resumeSlot()
	}
	request.TimeoutMs = t.getTimeoutMs()
	sentAt := runtime.GetMonotonicTime()
	if response, sent, err = runtime.Call(t.ctx, request, options); err == nil {
		latency := min(runtime.GetMonotonicTime()-sentAt, wire.MaxTimestampOffset/8)
		t.engine.backgroundLatency.Store(max(int64(latency), t.engine.backgroundLatency.Load()/8*7))
	}
	return response, sent, err
}

// chooseRequestQueueDelayMs applies the caller's limit to the first request only. The refusal of a later one would be
// late, and would waste the work of the earlier ones.
func (t *Tx) chooseRequestQueueDelayMs() uint32 {
	requested := t.options.MaxQueueDelay
	if t.hasSentRequest {
		requested = queuedelay.Unlimited
	}
	t.hasSentRequest = true
	return convertQueueDelay(chooseMaxQueueDelay(t.ctx, t.engine.runtime, requested))
}

// admissionTicket is a transaction's part in an admission. It is safe for concurrent use.
type admissionTicket struct {
	admission      *admission
	clock          Runtime
	externalSlot   Slot          // Options.Slot
	hasSentRequest bool          // only the transaction's own goroutine uses this
	slot           atomic.Uint64 // a slotID
	ticket         Ticket        // only its own goroutine uses this, except for leaveWindow
}

// releaseSlot lets another transaction start while this one waits, until resumeSlot.
func (t *admissionTicket) releaseSlot() {
	t.ticket.leaveWindow(t.clock)
	if t.externalSlot != nil {
		t.externalSlot.Release()
	} else {
		t.admission.release(t.clock, t.slot.Swap(0))
	}
}

// resumeSlot takes a slot without waiting.
func (t *admissionTicket) resumeSlot() {
	if t.externalSlot != nil {
		t.externalSlot.Resume()
	} else {
		t.admission.release(t.clock, t.slot.Swap(t.admission.resume(t.clock.GetMonotonicTime())))
	}
}

// waitForSlot follows releaseSlot, and queues like a new transaction. It does nothing with an Options.Slot.
func (t *Tx) waitForSlot() error {
	if t.externalSlot != nil {
		return nil
	}
	slot, err := t.admission.admit(t.ctx, t.clock, queuedelay.Unlimited)
	t.admission.release(t.clock, t.slot.Swap(slot))
	return err
}

// getAdmission returns the admission of a transaction. Background transactions have one of their own, so that they
// never delay the client's others.
func (e *Engine) getAdmission(options *Options) *admission {
	if options.IsBackground {
		return e.backgroundAdmission
	}
	return e.admission
}

func (t *Tx) leaveAdmission() {
	if t.options.Slot != nil {
		return
	}
	if t.options.IsBackground { // servers regulate its rate, and grant it no limit
		t.admission.obeyLimit(t.engine.runtime.GetMonotonicTime(), workcost.InitialLimit, false)
	}
	t.releaseSlot()
}
