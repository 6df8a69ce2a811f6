package frontend

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func (h *Frontend) read(op *operation, request *wire.ReadRequest) {
	request.ReferentLabels = wire.LimitLabels(request.ReferentLabels)
	op.calls = h.appendReadCalls(op.calls, request, op.getMemory())
	op.group = callGroup{session: op.session, subscribes: !request.SkipsCache, done: op.finish}
	if op.session.internal == nil { // a client only borrows the response
		op.group.itemOwner = op
	}
	h.startSpreadGroup(&op.group, op.calls, op.getBackgroundCost())
}

// splitRead returns one call for each shard of request's keys, on the heap.
func (h *Frontend) splitRead(request *wire.ReadRequest) []call {
	return h.appendReadCalls(nil, request, new(wire.Arena))
}

// appendReadCalls appends one call for each shard of request's keys. Their reads are in memory.
func (h *Frontend) appendReadCalls(calls []call, request *wire.ReadRequest, memory *wire.Arena) []call {
	// A position is a key's shard above its index, so sorting keeps the order within each shard.
	positions := make([]uint64, 0, 16)
	for index, key := range request.Keys {
		shard := h.chooseShard(key, request.GetLocation(index), request.NearbyLocation)
		positions = append(positions, uint64(shard)<<32|uint64(index))
	}
	slices.Sort(positions)
	for len(positions) > 0 {
		shard, keyCount := positions[0]>>32, 1
		for keyCount < len(positions) && positions[keyCount]>>32 == shard {
			keyCount++
		}
		read := memory.NewRead(keyCount, len(request.Counters) > 0)
		read.SetOptions(request)
		for index, position := range positions[:keyCount] {
			if read.Keys[index] = request.Keys[uint32(position)]; len(request.Counters) > 0 {
				read.Counters[index] = request.Counters[uint32(position)]
			}
		}
		calls, positions = appendCall(calls, uint32(shard)), positions[keyCount:]
		calls[len(calls)-1].request.Read = read
	}
	return calls
}

func (h *Frontend) scan(op *operation, request *wire.ScanRequest) {
	op.calls = appendCall(op.calls, request.Shard)
	op.calls[0].request.Scan = request
	h.startCalls(op.session, op.calls, false, op.finish)
}
