package frontend

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/view"
)

// traversal is an admitted wire.TraverseRequest.
type traversal struct {
	*operation
	*view.Traversal
	request       *wire.TraverseRequest
	rights        *session // see restrictRights
	checkedCount  int      // the reached keys that the client may read
	responseCount int      // the leaders' responses that had items
	isCopied      bool
}

func (rs *readService) traverse(op *operation, request *wire.TraverseRequest) {
	rs.continueTraversal(&traversal{
		operation: op, Traversal: view.NewTraversal(request, maxResponseBytes), request: request, rights: op.session.restrictRights(request.CallerRights),
	})
}

// continueTraversal starts the next round of t, or ends it.
func (rs *readService) continueTraversal(t *traversal) {
	// These reads are not validated, and lack the transaction's writes, so only the client's own walk can be denied (A1).
	if t.reachesUnreadableKey() {
		// Which other items have arrived depends on the shard of the forbidden object.
		t.finish(&wire.Response{Items: t.Items[:min(len(t.Items), 1)], Truncated: true})
		return
	}
	keys, search := t.PlanRound()
	if len(keys) == 0 {
		rs.finishTraversal(t)
		return
	}
	read := &wire.ReadRequest{Keys: keys, SkipsCache: t.request.SkipsCache}
	if t.responseCount == 0 && len(keys) == len(t.request.Locations) {
		read.Locations = t.request.Locations
	}
	calls := rs.locator.splitRead(read)
	if t.request.PrefersAtomic && t.responseCount == 0 && len(calls) == 1 {
		search.Id, search.Priority = rs.process.DrawID(), rs.process.GetClusterTime()
		search.Step, search.LockUs = wire.ViewStep_VIEW_STEP_COPY, uint32(view.MinLockTimeout.Microseconds())
	}
	if search.Depth > 0 || search.Step == wire.ViewStep_VIEW_STEP_COPY {
		for i := range calls {
			calls[i].request.View = search
		}
	}
	done := func(response *wire.Response) {
		if response.Failure != nil {
			t.finish(response)
		} else {
			rs.continueTraversal(t)
		}
	}
	rs.calls.startGroup(&callGroup{session: t.session, subscribes: !read.SkipsCache, takeResponse: t.takeResponse, done: done}, calls)
}

func (t *traversal) reachesUnreadableKey() bool {
	nodes := t.GetNodes()
	for ; t.rights.canRead != nil && t.checkedCount < len(nodes); t.checkedCount++ {
		if !t.rights.canRead(nodes[t.checkedCount].Key) {
			return true
		}
	}
	return false
}

func (t *traversal) takeResponse(request *wire.ShardRequest, response *wire.ShardResponse) {
	if t.rights != t.session { // the callGroup applies only the session's rights, and still uses the items
		response.Items = t.rights.selectTraversed(slices.Clone(response.Items), request.Read.GetKeys())
	}
	if len(response.Items) > 0 {
		t.responseCount++
		t.isCopied = t.responseCount == 1 && response.View.GetIsConfirmed()
		t.AddItems(response.Items)
	}
}

// finishTraversal makes the result consistent if the client asks for that, unless one leader has copied it (V3).
func (rs *readService) finishTraversal(t *traversal) {
	response := &wire.Response{Items: t.Items, Truncated: t.IsTruncated(), IsAtomic: t.isCopied}
	if !t.request.PrefersAtomic || t.isCopied || !t.IsComplete() {
		t.finish(response)
		return
	}
	request := t.BuildValidation(uint32(len(rs.process.Layout.Shards)))
	request.Refresh.RunUs = uint32((rs.process.Now - t.startedAt).Microseconds())
	rs.validateReads(t.operation, request, nil, func(validation *wire.Response) {
		if validation.Failure == nil && countPageItems(validation.Items) == len(validation.Items) {
			response.Items, response.IsAtomic = t.MergeChanges(validation.Items), true
		}
		t.finish(response)
	})
}
