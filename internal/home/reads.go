package home

import (
	"cmp"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

func (h *Home) read(op operation, request *wire.ReadRequest) {
	h.startCalls(op.session, h.splitRead(request), !request.SkipsCache, func(response *wire.Response) { h.finish(op, response) })
}

// splitRead returns one call for each shard of request's keys.
func (h *Home) splitRead(request *wire.ReadRequest) []call {
	if len(request.Keys) == 1 {
		calls := make([]call, 1)
		calls[0].request.Shard, calls[0].request.Read = h.getShard(request.Keys[0]), request
		return calls
	}
	type position struct{ shard, index uint32 }
	positions := make([]position, 0, 8)
	for i, key := range request.Keys {
		positions = append(positions, position{h.getShard(key), uint32(i)})
	}
	slices.SortFunc(positions, func(a, b position) int { return cmp.Or(cmp.Compare(a.shard, b.shard), cmp.Compare(a.index, b.index)) })
	keys, counters := make([]string, len(positions)), make([]string, len(request.Counters))
	shardCount := 0
	for i, p := range positions {
		if keys[i] = request.Keys[p.index]; len(counters) > 0 {
			counters[i] = request.Counters[p.index]
		}
		if i == 0 || p.shard != positions[i-1].shard {
			shardCount++
		}
	}
	calls, reads := make([]call, shardCount), make([]wire.ReadRequest, shardCount)
	start := 0
	for i := range calls {
		end := start + 1
		for end < len(positions) && positions[end].shard == positions[start].shard {
			end++
		}
		read := &reads[i]
		read.Keys = keys[start:end]
		read.SetOptions(request)
		if len(counters) > 0 {
			read.Counters = counters[start:end]
		}
		calls[i].request.Shard, calls[i].request.Read = positions[start].shard, read
		start = end
	}
	return calls
}

func (h *Home) validate(op operation, request *wire.ValidateRequest) {
	calls := make([]call, len(request.Parts))
	for i, part := range request.Parts {
		calls[i].request.Shard, calls[i].request.Validate, calls[i].request.Transaction = part.Shard, part, request.Transaction
	}
	h.startCalls(op.session, calls, false, func(response *wire.Response) { h.finish(op, response) })
}

func (h *Home) scan(op operation, request *wire.ScanRequest) {
	calls := make([]call, 1)
	calls[0].request.Shard, calls[0].request.Scan = request.Shard, request
	h.startCalls(op.session, calls, false, func(response *wire.Response) { h.finish(op, response) })
}

// traversal is a breadth-first search that reads one level per round.
type traversal struct {
	operation
	request    *wire.TraverseRequest
	response   *wire.Response
	limit      int
	isVisited  map[string]bool
	bytes      int
	atomicRead *atomicRead // nil unless the client prefers one
}

func (h *Home) traverse(op operation, request *wire.TraverseRequest) {
	t := &traversal{operation: op, request: request, response: &wire.Response{}, limit: keyspace.MaxKeysPerRead, isVisited: map[string]bool{}}
	if request.Limit != 0 {
		t.limit = min(t.limit, int(request.Limit))
	}
	var level []string
	for _, key := range request.Keys {
		level = t.visit(level, key)
	}
	if request.PrefersAtomic {
		t.atomicRead = h.startAtomicRead()
	}
	h.readLevel(t, level, 0)
}

func (t *traversal) visit(level []string, key string) []string {
	switch {
	case t.isVisited[key]:
	case len(t.isVisited) == t.limit:
		t.response.Truncated = true
	case t.session.canRead != nil && !t.session.canRead(key):
		t.response.Failure = wire.NewFailure(wire.Code_CODE_PERMISSION_DENIED, "the traversal reaches %q, which the client may not read", key)
	default:
		t.isVisited[key] = true
		return append(level, key)
	}
	return level
}

func (h *Home) readLevel(t *traversal, level []string, depth uint32) {
	if t.response.Failure != nil {
		h.finish(t.operation, &wire.Response{Failure: t.response.Failure})
		return
	}
	calls := h.splitRead(&wire.ReadRequest{Keys: level})
	calls = t.atomicRead.planRound(calls, depth == 0 && len(level) == 1, depth == t.request.Depth || len(level) == 0)
	if len(calls) == 0 {
		t.response.IsAtomic = t.atomicRead.isIntact()
		h.finish(t.operation, t.response)
		return
	}
	h.startGroup(&callGroup{session: t.session, subscribes: true, atomicRead: t.atomicRead, done: func(response *wire.Response) {
		t.response.Failure = response.Failure
		h.readLevel(t, t.expand(level, response.Items, depth < t.request.Depth), depth+1)
	}}, calls)
}

// expand adds a level's items to the response in the level's order, and returns the next level.
func (t *traversal) expand(level []string, items []*wire.Item, followsRefs bool) (next []string) {
	itemsByKey := make(map[string]*wire.Item, len(items))
	for _, item := range items {
		itemsByKey[item.Key] = item
	}
	for _, key := range level {
		item := itemsByKey[key]
		if item == nil || t.bytes > maxResponseBytes {
			t.response.Truncated = true
			return nil
		}
		t.response.Items = append(t.response.Items, item)
		t.bytes += len(item.Content)
		var content wire.Content
		if !followsRefs || content.UnmarshalVTUnsafe(item.Content) != nil { // content was checked when it was written
			continue
		}
		for _, ref := range content.Refs {
			if len(t.request.Labels) == 0 || slices.Contains(t.request.Labels, ref.Label) {
				next = t.visit(next, ref.Key)
			}
		}
	}
	return next
}
