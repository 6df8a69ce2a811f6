package frontend

import (
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/affinity"
	"github.com/dalmoor-freight/qgraph/internal/protocol/query"
	"github.com/dalmoor-freight/qgraph/internal/protocol/view"
)

// refresh is a view.Refresh in progress.
type refresh struct {
	*view.Refresh
	session *session
	// refusal is the response to the validation, which the client gets if the refresh fails.
	refusal   *wire.Response
	marker    *wire.Marker
	byteCount int
	done      func(*wire.Response)
}

// pendingValidation is what the end of a validation needs.
type pendingValidation struct {
	request    *wire.ValidateRequest
	evaluators []*query.Evaluator
	sample     *affinity.Sample
	startedAt  time.Duration
	release    *wire.Release // see deferRelease
	done       func(*wire.Response)
}

func (rs *readService) validate(op *operation, request *wire.ValidateRequest) {
	op.hasWait = rs.addWait(op.session, request)
	request.UnchangedSince = request.UnchangedSince.Truncate(len(rs.process.Layout.Servers)) // every call gets a copy
	if id := request.Refresh.GetContinuation(); id != 0 {
		rs.sendValidation(op, rs.takeContinuation(op.session, id))
	} else {
		rs.validateReads(op, request, nil, op.sendValidation)
	}
}

func (rs *readService) sendValidation(op *operation, response *wire.Response) {
	response.HasWait = op.hasWait
	op.finish(rs.takeFirstPage(op.session, response))
}

// validateReads validates a read set (S8), and refreshes a stale one if the request asks for that (V1).
// evaluators, unless it is nil, has the queries of the set. An operation calls it at most once.
func (rs *readService) validateReads(op *operation, request *wire.ValidateRequest, evaluators []*query.Evaluator, done func(*wire.Response)) {
	op.validation = pendingValidation{
		request: request, evaluators: evaluators, sample: rs.placer.DrawSample(request.Parts, nil, op.contention),
		startedAt: rs.process.Now, release: rs.deferRelease(request), done: done,
	}
	op.group, op.calls = callGroup{session: op.session, done: op.finishValidation, expiresAt: op.expiresAt}, appendValidationCalls(op.calls, request)
	if request.Refresh != nil {
		markMainShard(op.calls)
	}
	rs.calls.startGroup(&op.group, op.calls)
}

func (rs *readService) finishValidation(op *operation, response *wire.Response) {
	s, pending, request := op.session, &op.validation, op.validation.request
	if pending.release != nil {
		rs.calls.forwardRelease(pending.release)
	}
	needsRefresh := request.Refresh != nil && response.Failure.GetCode() == wire.Code_CODE_STALE
	if needsRefresh || response.Failure == nil {
		rs.placer.SubmitSample(pending.sample)
	}
	if !needsRefresh {
		pending.done(response)
		return
	}
	followsRefs := len(request.Refresh.FollowedKeys)+len(request.Refresh.FollowedLabels) > 0 // otherwise only queries add keys
	locateKey := func(key string) (uint32, bool) { return rs.locator.locateReferent(s, key, !followsRefs) }
	rs.startRefresh(&refresh{session: s, refusal: response, done: pending.done}, request, pending.evaluators, func() *view.Refresh {
		return view.NewRefresh(rs.process.DrawID(), request, locateKey, op.group.staleShards, pending.startedAt, rs.process.Now)
	})
}

// deferRelease takes the end of the advisory locks out of request and returns it, if a read names its directory although its
// object has moved. That read reaches its shard only after a redirect, and so after the call that would end the locks there.
func (rs *readService) deferRelease(request *wire.ValidateRequest) *wire.Release {
	if request.Transaction == 0 {
		return nil
	}
	var shards []uint32
	for _, part := range request.Parts {
		for _, read := range part.Reads {
			if shard, found := rs.locator.cache.FindShard(read.Key); found && shard != part.Shard && part.Shard == rs.locator.getShard(read.Key) {
				shards = append(shards, shard)
			}
		}
	}
	if len(shards) == 0 {
		return nil
	}
	for _, part := range request.Parts {
		shards = append(shards, part.Shard)
	}
	release := &wire.Release{Transaction: request.Transaction, Shards: shards}
	request.Transaction = 0
	return release
}

// appendValidationCalls appends one call for each slice of request. A leader handles other requests between the slices.
// The last one ends the advisory locks.
func appendValidationCalls(calls []call, request *wire.ValidateRequest) []call {
	appendSlice := func(shard uint32, slice *wire.Part) *wire.ShardRequest {
		calls = appendCall(calls, shard)
		added := &calls[len(calls)-1].request
		added.Validate, added.UnchangedSince, added.HasWait = slice, request.UnchangedSince, request.Wait != 0
		return added
	}
	for _, part := range request.Parts {
		for len(part.Reads) > view.SliceItems {
			appendSlice(part.Shard, &wire.Part{Reads: part.Reads[:view.SliceItems]})
			part = &wire.Part{Shard: part.Shard, Reads: part.Reads[view.SliceItems:], Ranges: part.Ranges}
		}
		last := appendSlice(part.Shard, part)
		last.Transaction, last.IsOnlyPart = request.Transaction, len(request.Parts) == 1
	}
	return calls
}

// markMainShard lets a refresh start as soon as the call with most of the reads is stale.
func markMainShard(calls []call) {
	readCount := 0
	for i := range calls {
		readCount += len(calls[i].request.Validate.Reads)
	}
	for i := range calls {
		calls[i].endsGroupIfStale = 2*len(calls[i].request.Validate.Reads) > readCount
	}
}

// continueRefresh starts the next round of r, or ends it.
func (rs *readService) continueRefresh(r *refresh) {
	requests := r.PlanRound(rs.process.Now, rs.process.GetClusterTime())
	if len(requests) == 0 {
		rs.finishRefresh(r, r.IsComplete())
		return
	}
	if !r.HasConfirmation() {
		r.marker = rs.links.BuildMarker()
	}
	calls := make([]call, len(requests))
	for i, request := range requests {
		calls[i].request.Shard, calls[i].request.View, calls[i].request.Scan = request.Shard, request.View, request.Scan
	}
	hasMemory := true
	takeResponse := func(request *wire.ShardRequest, response *wire.ShardResponse) {
		// A small refresh goes on regardless, as a read of that size would.
		if hasMemory = hasMemory && (rs.refreshBytes <= rs.limits.RequestBytes || r.byteCount <= maxResponseBytes); hasMemory {
			r.HandleResponse(request, response)
			rs.refreshBytes += r.GetChangedBytes() - r.byteCount
			r.byteCount = r.GetChangedBytes()
		}
	}
	done := func(response *wire.Response) {
		if response.Failure != nil || !hasMemory {
			rs.finishRefresh(r, false)
			return
		}
		r.FinishRound()
		rs.continueRefresh(r)
	}
	rs.calls.startGroup(&callGroup{session: r.session, subscribes: true, takeResponse: takeResponse, done: done}, calls)
}

func (rs *readService) finishRefresh(r *refresh, isComplete bool) {
	counters := &rs.process.Counters
	response, lease := r.refusal, time.Duration(0)
	if isComplete {
		counters.ViewRefreshes++
		response, lease = r.BuildResponse()
		response.Refresh.Marker = r.marker
	} else {
		counters.ViewRefreshFailures++
	}
	if r.HasLocked() {
		counters.ViewLocks++
	}
	if lease != 0 {
		counters.ViewLeases++
		rs.leases = append(rs.leases, viewLease{r.session, response.Refresh, rs.process.Now + lease})
	}
	for _, shard := range r.ListShards() {
		rs.calls.sendRelease(shard, r.ID, lease)
	}
	rs.refreshBytes -= r.byteCount
	r.done(response)
}
