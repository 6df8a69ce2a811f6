package txn

import (
	"context"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// overloadedQueueTimeout bounds a transaction's wait for a hot object while its client refuses others.
// That queue would otherwise keep growing, and outlast the overload.
const overloadedQueueTimeout = time.Second

// meteredRuntime reports the calls of a Runtime to an admission.
type meteredRuntime struct {
	Runtime
	admission *admission
}

func (r *meteredRuntime) Call(ctx context.Context, request *wire.Request, options CallOptions) (*wire.Response, bool, error) {
	started := r.beginCall(request)
	response, sent, err := r.Runtime.Call(ctx, request, options)
	if isOutage(response, err) {
		r.admission.recordOutage(r.GetMonotonicTime())
	}
	r.endCall(started, response)
	return response, sent, err
}

type meteredCall struct {
	sentAt              time.Duration
	isCommit, isCounted bool
}

func (r *meteredRuntime) beginCall(request *wire.Request) meteredCall {
	const timeoutMs = uint32(overloadedQueueTimeout / time.Millisecond)
	if read := request.Read; read.GetMode() == wire.ReadMode_READ_MODE_RESERVE && r.admission.isRefusing.Load() && (read.TimeoutMs == 0 || read.TimeoutMs > timeoutMs) {
		read.TimeoutMs = timeoutMs
	}
	return meteredCall{sentAt: r.GetMonotonicTime(), isCommit: request.Commit != nil, isCounted: request.Resolve == nil && request.Watch == nil}
}

// endCall omits the calls that have waited for a hot object or a failed server.
func (r *meteredRuntime) endCall(call meteredCall, response *wire.Response) {
	if response == nil || !call.isCounted {
		return
	}
	isConflict := call.isCommit && response.Failure.IsConflict()
	if response.Failure != nil && !isConflict || slices.ContainsFunc(response.Items, (*wire.Item).GetHot) {
		return
	}
	now := r.GetMonotonicTime()
	if call.isCommit {
		r.admission.meter.recordCommit(now-call.sentAt, isConflict)
	} else {
		r.admission.meter.recordRead(now - call.sentAt)
	}
	r.admission.updateIfDue(now)
}
