package txn

import (
	"context"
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
	sequence  atomic.Uint32
	// refusalExcess is the number of refusals by saturated servers less that of other responses, within bounds.
	refusalExcess atomic.Int32
}

// Call implements Runtime.
func (r *admissionRuntime) Call(
	ctx context.Context, request *wire.Request, options CallOptions,
) (response *wire.Response, sent bool, err error) {
	switch request.Operation.(type) {
	case *wire.Request_Resolve, *wire.Request_Watch, *wire.Request_Lock, *wire.Request_Call:
		return r.Runtime.Call(ctx, request, options)
	}
	if request.IsBackground {
		return r.Runtime.Call(ctx, request, options)
	}
	r.describeRequest(request)
	if response, sent, err = r.Runtime.Call(ctx, request, options); err == nil {
		r.observeResponse(response, request.MaxQueueDelayMs)
	}
	return response, sent, err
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

func (r *admissionRuntime) observeResponse(response *wire.Response, maxQueueDelayMs uint32) {
	if maxQueueDelayMs != 0 && r.recordOutcome(response.Failure.GetIsSaturated()) {
		r.admission.recordServerRefusal(r.GetMonotonicTime(), time.Duration(maxQueueDelayMs)*time.Millisecond)
	}
	if limit := response.TransactionLimit; limit != 0 {
		r.admission.obeyLimit(r.GetMonotonicTime(), int64(limit), response.IsSaturated)
	}
}

// callServer is Runtime.Call. A large or background request may wait in its server, so it holds no foreground slot.
func (t *Tx) callServer(request *wire.Request, options CallOptions) (response *wire.Response, sent bool, err error) {
	runtime := t.engine.runtime
	request.IsBackground = t.options.IsBackground
	if !request.IsBackground && !workcost.IsLarge(request, workcost.EstimateRequestCost(request), workcost.LargeCost) {
		request.MaxQueueDelayMs = t.chooseRequestQueueDelayMs()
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
}

// releaseSlot lets another transaction start while this one waits, until resumeSlot.
func (t *admissionTicket) releaseSlot() {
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
