package frontend

import (
	"cmp"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func (h *Frontend) read(op operation, request *wire.ReadRequest) {
	request.ReferentLabels = wire.LimitLabels(request.ReferentLabels)
	done := func(response *wire.Response) { h.finish(op, response) }
	group := &callGroup{session: op.session, subscribes: !request.SkipsCache, done: done}
	h.startSpreadGroup(group, h.splitRead(request), op.getBackgroundCost())
}

// splitRead returns one call for each shard of request's keys.
func (h *Frontend) splitRead(request *wire.ReadRequest) []call {
	chooseShard := func(index int) uint32 {
		return h.chooseShard(request.Keys[index], request.GetLocation(index), request.NearbyLocation)
	}
	if len(request.Keys) == 1 {
		calls := make([]call, 1)
		calls[0].request.Shard, calls[0].request.Read = chooseShard(0), request
		return calls
	}
	type position struct{ shard, index uint32 }
	positions := make([]position, 0, 8)
	for i := range request.Keys {
		positions = append(positions, position{chooseShard(i), uint32(i)})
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

func (h *Frontend) scan(op operation, request *wire.ScanRequest) {
	calls := make([]call, 1)
	calls[0].request.Shard, calls[0].request.Scan = request.Shard, request
	h.startCalls(op.session, calls, false, func(response *wire.Response) { h.finish(op, response) })
}
