package frontend

import (
	"strings"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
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

func (h *Frontend) validate(op operation, request *wire.ValidateRequest) {
	hasWait := h.addWait(op.session, request)
	request.UnchangedSince = request.UnchangedSince.Truncate(len(h.process.Layout.Servers)) // every call gets a copy
	done := func(response *wire.Response) {
		response.HasWait = hasWait
		h.finish(op, h.takeFirstPage(op.session, response))
	}
	if id := request.Refresh.GetContinuation(); id != 0 {
		done(h.takeContinuation(op.session, id))
	} else {
		h.validateReads(op, request, nil, done)
	}
}

// validateReads validates a read set (S8), and refreshes a stale one if the request asks for that (V1).
// evaluators, unless it is nil, has the queries of the set.
func (h *Frontend) validateReads(op operation, request *wire.ValidateRequest, evaluators []*query.Evaluator, done func(*wire.Response)) {
	s, sample := op.session, h.placer.DrawSample(request.Parts, op.contention)
	group, startedAt := &callGroup{session: s}, h.process.Now
	group.done = func(response *wire.Response) {
		needsRefresh := request.Refresh != nil && response.Failure.GetCode() == wire.Code_CODE_STALE
		if needsRefresh || response.Failure == nil {
			h.placer.SubmitSample(sample)
		}
		if !needsRefresh {
			done(response)
			return
		}
		locateKey := func(key string) (uint32, bool) { return h.locateReferent(s, key) }
		h.startRefresh(&refresh{session: s, refusal: response, done: done}, request, evaluators, func() *view.Refresh {
			return view.NewRefresh(h.process.DrawID(), request, locateKey, group.staleShards, startedAt, h.process.Now)
		})
	}
	h.deferRelease(request, group)
	calls := splitValidation(request)
	if request.Refresh != nil {
		markMainShard(calls)
	}
	h.startGroup(group, calls)
}

// deferRelease moves the end of request's advisory locks to the end of group, if a read names its directory although its
// object has moved. That read reaches its shard only after a redirect, and so after the call that would end the locks there.
func (h *Frontend) deferRelease(request *wire.ValidateRequest, group *callGroup) {
	if request.Transaction == 0 {
		return
	}
	release := &wire.Release{Transaction: request.Transaction}
	for _, part := range request.Parts {
		for _, read := range part.Reads {
			if shard, found := h.locations.FindShard(read.Key); found && shard != part.Shard && part.Shard == h.getShard(read.Key) {
				release.Shards = append(release.Shards, shard)
			}
		}
	}
	if len(release.Shards) == 0 {
		return
	}
	for _, part := range request.Parts {
		release.Shards = append(release.Shards, part.Shard)
	}
	done := group.done
	request.Transaction, group.done = 0, func(response *wire.Response) {
		h.forwardRelease(release)
		done(response)
	}
}

// splitValidation returns one call for each slice of request. A leader handles other requests between the slices.
// The last one ends the advisory locks.
func splitValidation(request *wire.ValidateRequest) []call {
	calls := make([]call, 0, len(request.Parts))
	for _, part := range request.Parts {
		for len(part.Reads) > view.SliceItems {
			slice := &wire.Part{Reads: part.Reads[:view.SliceItems]}
			calls = append(calls, call{request: wire.ShardRequest{Shard: part.Shard, Validate: slice}})
			part = &wire.Part{Shard: part.Shard, Reads: part.Reads[view.SliceItems:], Ranges: part.Ranges}
		}
		calls = append(calls, call{request: wire.ShardRequest{
			Shard: part.Shard, Validate: part, Transaction: request.Transaction, IsOnlyPart: len(request.Parts) == 1,
		}})
	}
	for i := range calls {
		calls[i].request.UnchangedSince, calls[i].request.HasWait = request.UnchangedSince, request.Wait != 0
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

// locateReferent is the view.Locator of session s.
func (h *Frontend) locateReferent(s *session, key string) (shard uint32, found bool) {
	shard = h.chooseShard(key, 0, 0)
	isReadable := !strings.HasPrefix(key, keyspace.SystemPrefix) && (s.canRead == nil || s.canRead(key))
	return shard, isReadable && h.routes.FindLeader(shard) != 0
}

// continueRefresh starts the next round of r, or ends it.
func (h *Frontend) continueRefresh(r *refresh) {
	requests := r.PlanRound(h.process.Now, h.process.GetClusterTime())
	if len(requests) == 0 {
		h.finishRefresh(r, r.IsComplete())
		return
	}
	if !r.HasConfirmation() {
		r.marker = h.links.BuildMarker()
	}
	calls := make([]call, len(requests))
	for i, request := range requests {
		calls[i].request.Shard, calls[i].request.View, calls[i].request.Scan = request.Shard, request.View, request.Scan
	}
	hasMemory := true
	takeResponse := func(request *wire.ShardRequest, response *wire.ShardResponse) {
		// A small refresh goes on regardless, as a read of that size would.
		if hasMemory = hasMemory && (h.refreshBytes <= h.limits.RequestBytes || r.byteCount <= maxResponseBytes); hasMemory {
			r.HandleResponse(request, response)
			h.refreshBytes += r.GetChangedBytes() - r.byteCount
			r.byteCount = r.GetChangedBytes()
		}
	}
	done := func(response *wire.Response) {
		if response.Failure != nil || !hasMemory {
			h.finishRefresh(r, false)
			return
		}
		r.FinishRound()
		h.continueRefresh(r)
	}
	h.startGroup(&callGroup{session: r.session, subscribes: true, takeResponse: takeResponse, done: done}, calls)
}

func (h *Frontend) finishRefresh(r *refresh, isComplete bool) {
	counters := &h.process.Counters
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
		h.leases = append(h.leases, viewLease{r.session, response.Refresh, h.process.Now + lease})
	}
	for _, shard := range r.ListShards() {
		h.sendRelease(shard, r.ID, lease)
	}
	h.refreshBytes -= r.byteCount
	r.done(response)
}
