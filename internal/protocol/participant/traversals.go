package participant

import (
	"math"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/participant/readset"
	"github.com/dalmoor-freight/qgraph/internal/protocol/view"
	"github.com/dalmoor-freight/qgraph/internal/storage"
)

// localWalk is the result of a traversal of the committed objects of one shard. Its keys share the memory of
// stored bodies, which the next commit may overwrite.
type localWalk struct {
	items     []*wire.Item
	redirects []*wire.Redirect // of roots
	byteCount int
	// isComplete is set if items has every object that the traversal reaches.
	isComplete bool
	// hasWriters is set if an undecided vote changes one of items.
	hasWriters bool
}

// evaluateTraversal answers a read whose wire.ShardView follows references inside the shard. It walks again after
// each wait. A complete walk of the step COPY needs no validation (V3).
func (vr *viewReader) evaluateTraversal(r *request) {
	walk := vr.walkShard(r)
	if r.loadCount > 0 {
		return
	}
	isReady, isAtomic := true, walk.isComplete && r.message.View.Step == wire.ViewStep_VIEW_STEP_COPY
	if walk.hasWriters {
		if hasGrown := r.addViewItems(walk.items); isAtomic {
			isReady, isAtomic = vr.awaitCopy(r, hasGrown)
		} else {
			r.view.isSettled = false
			vr.unlockViewSet(r)
			isReady = vr.awaitEarlierWrites(r)
		}
	}
	cost := walk.byteCount
	if len(walk.items) >= largeItemCount {
		cost += itemCost * len(walk.items)
	}
	if !isReady || cost >= largeReadBytes && !vr.requests.chargeResponse(r, cost, walk.byteCount) {
		return
	}
	response := &wire.ShardResponse{Items: walk.items, Redirects: walk.redirects}
	if isAtomic {
		response.View = &wire.ShardViewResult{IsConfirmed: true}
		vr.objects.recordCopyUsage(walk.items)
	}
	vr.executor.Process.Counters.Redirects += uint64(len(walk.redirects))
	vr.sendViewResponse(r, response)
}

// recordCopyUsage is recordUsage for a view that is not validated.
func (t *objectTable) recordCopyUsage(items []*wire.Item) {
	t.accesses.AddEvents(len(items))
	for _, item := range items {
		t.executor.usage.RecordAccess(item.Key, true)
	}
}

// addViewItems adds items to the set of r, and reports whether any is new.
func (r *request) addViewItems(items []*wire.Item) (hasGrown bool) {
	if r.view == nil {
		r.view = &viewState{set: new(readset.Set)}
	}
	for _, item := range items {
		hasGrown = r.view.set.AddItem(readset.Name{Key: strings.Clone(item.Key)}) || hasGrown
	}
	return hasGrown
}

// walkShard starts the loads of the bodies that it lacks. Its result is valid only if there is none.
func (vr *viewReader) walkShard(r *request) (result localWalk) {
	roots, search := r.message.Read.Keys, r.message.View
	limit := max(min(int(search.Limit), view.SliceItems), len(roots))
	walk := view.NewWalk(roots, search.Labels, search.Depth, limit)
	hasGroup := false
	for index := 0; index < len(walk.Nodes); index++ {
		if result.byteCount > maxResponseBytes || r.loadCount >= maxParallelLoads {
			break
		}
		node, isRoot := walk.Nodes[index], index < len(roots)
		// The objects that a group's members refer to are likely to be in that group.
		body, found := vr.loader.findBody(r, node.Key, isRoot || hasGroup && keyspace.IsMovable(node.Key))
		if !found {
			continue
		}
		if shard, isElsewhere := vr.objects.findOtherShard(node.Key, body); isElsewhere {
			if isRoot {
				result.redirects = append(result.redirects, &wire.Redirect{Read: &wire.Read{Key: node.Key}, Shard: shard})
			}
			continue
		}
		if o := vr.objects.locks.Find(node.Key); o != nil && o.FindUndecidedWrite("", math.MaxUint64) != nil {
			result.hasWriters = true
		}
		result.items = append(result.items, vr.objects.fillBodyItem(new(wire.Item), node.Key, keyspace.HashKey(node.Key), &body, getSubscriber(r.message.Read, r.from)))
		result.byteCount += len(body.Content)
		hasGroup = hasGroup || len(body.Placement) > 0
		walk.ExpandNode(node, body.Content)
	}
	result.isComplete = len(result.items) == len(walk.Nodes) && (!walk.IsTruncated || limit == int(search.Limit))
	return result
}

// findBody returns the stored body of key if it is in memory. Otherwise it loads it for r's next evaluation,
// if isExpected is set or this shard is its directory.
func (ol *objectLoader) findBody(r *request, key string, isExpected bool) (body Body, found bool) {
	if o := ol.objects.locks.Find(key); o != nil && o.Data.isBodyKnown {
		return o.Data.body, true
	}
	stored, isCached := ol.partition.Get(storage.Bodies, key)
	if !isCached && (isExpected || ol.isDirectory(key)) {
		ol.load(r, ol.objects.locks.Open(r.lockOwner, strings.Clone(key)), storage.Bodies)
	}
	return mustDecodeBody(stored), isCached
}
