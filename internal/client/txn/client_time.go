package txn

import (
	"context"
	"sync/atomic"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// clientTimeRuntime passes the highest commit time of all responses to each request that ends a transaction.
// That orders the transaction after all that the client has seen, whichever servers it uses (H3).
type clientTimeRuntime struct {
	Runtime
	current atomic.Pointer[clientTime]
	// retainsChanges is wire.Response.RetainsChanges of the last response that had one.
	retainsChanges atomic.Bool
}

// clientTime is valid in one cluster only.
type clientTime struct {
	clusterID uint64
	highest   atomic.Uint64
}

// Call implements Runtime.
func (r *clientTimeRuntime) Call(
	ctx context.Context, request *wire.Request, options CallOptions,
) (response *wire.Response, sent bool, err error) {
	known := r.getClientTime(options.ClusterID)
	switch request.Operation.(type) {
	case *wire.Request_Commit, *wire.Request_Call, *wire.Request_Validate, *wire.Request_Traverse, *wire.Request_Query:
		request.ClientTime = max(request.ClientTime, known.highest.Load())
	case *wire.Request_Watch:
		if request.GetWatch().Query != nil || request.GetWatch().Held != nil {
			request.ClientTime = known.highest.Load()
		}
	}
	response, sent, err = r.Runtime.Call(ctx, request, options)
	known.observeTime(response.GetHighestCommitTime())
	response.UpdateRetainsChanges(&r.retainsChanges)
	return response, sent, err
}

// GetClientTime returns a commit time that all later commits of e in the cluster with clusterID exceed.
func (e *Engine) GetClientTime(clusterID uint64) uint64 {
	return e.clientTimes.getClientTime(clusterID).highest.Load()
}

// observeFrame keeps a live query that is opened later, or a watch that continues, from starting before frame.
func (r *clientTimeRuntime) observeFrame(clusterID uint64, frame *wire.WatchFrame) {
	if current := r.current.Load(); current != nil && current.clusterID == clusterID {
		current.observeTime(frame.HighestCommitTime)
	}
}

func (r *clientTimeRuntime) getClientTime(clusterID uint64) *clientTime {
	for {
		current := r.current.Load()
		if current != nil && current.clusterID == clusterID {
			return current
		}
		r.current.CompareAndSwap(current, &clientTime{clusterID: clusterID})
	}
}

func (t *clientTime) observeTime(observed uint64) {
	for {
		highest := t.highest.Load()
		if observed <= highest || t.highest.CompareAndSwap(highest, observed) {
			return
		}
	}
}
