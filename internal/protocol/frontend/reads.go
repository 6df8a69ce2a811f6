package frontend

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// maxGuessedKeys bounds the reads whose keys are expected to share a group.
const maxGuessedKeys = 8

func (h *Frontend) read(op *operation, request *wire.ReadRequest) {
	request.ReferentLabels = wire.LimitLabels(request.ReferentLabels)
	op.group = callGroup{session: op.session, subscribes: !request.SkipsCache, done: op.finish}
	if op.session.internal == nil { // a client only borrows the response
		op.group.itemOwner = op
	}
	if shard, needsProbe := h.guessNearbyLocation(request); needsProbe {
		op.calls = appendCall(op.calls, shard)
		op.calls[0].request.Read, op.calls[0].probedRead = copyKeys(request, []uint64{0}, op.getMemory()), request
	} else {
		op.calls = h.appendReadCalls(op.calls, request, op.getMemory())
	}
	h.startSpreadGroup(&op.group, op.calls, op.getBackgroundCost())
}

// guessNearbyLocation takes a read whose client expects a group but knows no location, and sets its NearbyLocation to that
// of any of its keys. If it knows none either and leads the first key's directory, it returns that shard. Asking there
// first costs no round trip, and then one request usually finds all keys, instead of two for each.
func (h *Frontend) guessNearbyLocation(request *wire.ReadRequest) (directory uint32, needsProbe bool) {
	if len(request.Keys) == 1 || len(request.Keys) > maxGuessedKeys || request.ThroughSessionServer || !request.LacksLocations() {
		return 0, false
	}
	for _, key := range request.Keys {
		if shard, found := h.locations.FindShard(key); found {
			request.NearbyLocation = wire.EncodeLocation(shard)
			return 0, false
		}
	}
	directory = h.chooseShard(request.Keys[0], 0, 0)
	return directory, h.routes.FindLeader(directory) == h.process.Server
}

// followProbe returns the calls for the rest of probe.probedRead, after the response for its first key.
func (h *Frontend) followProbe(probe *call, response *wire.ShardResponse) []call {
	request := probe.probedRead
	if len(response.Redirects) > 0 {
		request.Locations[0] = wire.EncodeLocation(response.Redirects[0].Shard)
		request.NearbyLocation = request.Locations[0]
	} else {
		request.Keys, request.Locations, request.Counters = request.Keys[1:], nil, request.Counters[min(len(request.Counters), 1):]
		for _, item := range response.Items {
			request.NearbyLocation = item.Location
		}
	}
	return h.appendReadCalls(nil, request, probe.group.getMemory())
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
		calls = appendCall(calls, uint32(shard))
		calls[len(calls)-1].request.Read, positions = copyKeys(request, positions[:keyCount], memory), positions[keyCount:]
	}
	return calls
}

// copyKeys returns a read like request of the keys whose indexes are in the low halves of positions.
func copyKeys(request *wire.ReadRequest, positions []uint64, memory *wire.Arena) *wire.ReadRequest {
	read := memory.NewRead(len(positions), len(request.Counters) > 0)
	read.SetOptions(request)
	for index, position := range positions {
		if read.Keys[index] = request.Keys[uint32(position)]; len(request.Counters) > 0 {
			read.Counters[index] = request.Counters[uint32(position)]
		}
	}
	return read
}

func (h *Frontend) scan(op *operation, request *wire.ScanRequest) {
	op.calls = appendCall(op.calls, request.Shard)
	op.calls[0].request.Scan = request
	h.startCalls(op.session, op.calls, false, op.finish)
}
