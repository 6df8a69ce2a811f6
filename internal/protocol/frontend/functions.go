package frontend

import (
	"cmp"

	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/affinity"
)

// CallRunner starts a function call outside the node, and does not block. reply must be called once, like any
// other input of the node.
type CallRunner func(request *wire.CallRequest, reply func(*wire.Response))

// callFunction runs request here, or forwards it to the leader of its shard. It does so once (C1).
func (h *Frontend) callFunction(op *operation, request *wire.CallRequest) {
	// A redirect would tell a caller that may not read the key that the object exists, and its shard.
	hidesLocation := request.Caller.GetIsRestricted() && op.session.canRead != nil && !op.session.canRead(request.Key)
	request.IgnoresLocation = request.IgnoresLocation || hidesLocation
	reply := func(response *wire.Response) {
		h.locator.recordRedirects(response.Failure.GetRedirects())
		h.locator.recordRedirects(response.Redirects)
		if hidesLocation {
			response.Redirects = nil
		}
		if response.Failure != nil && op.session.canRead != nil {
			response.Failure = redactCallRefusal(response.Failure, request, op.session.canRead)
		}
		h.finish(op, response)
	}
	leader, failure := h.routeFunctionCall(request)
	if failure == nil && !hidesLocation {
		h.advisor.recordLeader(op.session, leader, callScore)
	}
	switch {
	case failure != nil:
		h.finish(op, &wire.Response{Failure: failure})
	case leader == h.process.Server:
		h.runFunction(request, reply)
	default:
		h.process.Counters.CallsForwarded++
		batch, id := h.links.SendRequest(leader), h.forwards.startForward(leader, 0, reply)
		h.forwards.byID[id].deadline += request.GetTimeout()
		batch.ForwardedCalls = append(batch.ForwardedCalls, &wire.ForwardedCall{Id: id, Call: request})
	}
}

func (h *Frontend) routeFunctionCall(request *wire.CallRequest) (leader uint32, failure *wire.Failure) {
	if request.AttemptTime > h.process.GetClusterTime()+uint64(wire.MaxTimestampOffset.Microseconds()) {
		return 0, wire.NewFailure(wire.Code_CODE_ATTEMPT_TIME,
			"attempt time %d is too far ahead of the cluster time", request.AttemptTime)
	}
	shard := request.Shard
	if shard == h.locator.getShard(request.Key) { // a client without a hint names the directory shard
		shard = h.locator.chooseShard(request.Key, h.locator.findLeadersLocation(request.Key), 0)
	}
	if shard != request.Shard && !request.IgnoresLocation {
		return 0, wire.NewCallRedirect(request.Key, shard)
	}
	if leader = h.routes.FindLeader(shard); leader == 0 {
		return 0, cmp.Or(h.routes.CheckAvailability(request.Shard),
			wire.NewFailure(wire.Code_CODE_NOT_LEADER, "shard %d has no leader", request.Shard))
	}
	return leader, nil
}

func (h *Frontend) runFunction(request *wire.CallRequest, reply func(*wire.Response)) {
	h.process.Counters.CallsRun++
	h.RunCall(request, func(response *wire.Response) {
		if response.Failure.GetCode() == wire.Code_CODE_OVERLOADED {
			h.process.Counters.OverloadRefusals++
			h.process.Counters.CallQueueRefusals++
		}
		reply(response)
	})
}

func (h *Frontend) handleForwardedCalls(from uint32, batch *wire.PeerBatch) {
	for _, forwarded := range batch.ForwardedCalls {
		h.runFunction(forwarded.Call, func(response *wire.Response) {
			response.Id = forwarded.Id
			if failure := response.Failure; failure.GetKey() != "" && failure.Code != wire.Code_CODE_BOUND && !h.process.Layout.HasVersion(wire.Version4) {
				failure.Key = "" // an older server would pass it on to any caller
			}
			outgoing := h.links.Send(from)
			outgoing.ForwardedResponses = append(outgoing.ForwardedResponses, response)
		})
	}
}

// findCallContention describes a commit with a contended key, which is a batch of calls, for automatic placement.
func findCallContention(commit *wire.Commit) affinity.Contention {
	contention := affinity.Contention{Key: commit.ContendedKey}
	for _, part := range commit.Parts {
		contention.TransactionCount += len(part.Calls)
	}
	return contention
}

// plannedPuts has, for each part of a commit, the key and the location of each body that it replaces.
type plannedPuts [][]*wire.Item

func listPlannedPuts(parts []*wire.Part) plannedPuts {
	puts := make(plannedPuts, len(parts))
	for i, part := range parts {
		for _, write := range part.Writes {
			if !write.Delete && write.Relocation.GetVersion() == 0 && !index.IsEntryKey(write.Key) {
				puts[i] = append(puts[i], &wire.Item{Key: write.Key, Location: wire.EncodeLocation(part.Shard)})
			}
		}
	}
	return puts
}

// buildItems returns the items for wire.Commit.ReturnsVersions. versions is parallel to p, or empty.
func (p plannedPuts) buildItems(versions []uint64) (items []*wire.Item) {
	for i := range min(len(p), len(versions)) {
		for _, item := range p[i] {
			item.Version, items = versions[i], append(items, item)
		}
	}
	return items
}
