package participant

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// RaiseWatermark takes the chosen index that the state is at. The resolved watermark counts chosen decisions only (S5).
func (s *Shard) RaiseWatermark(index uint64) {
	watermark, previous := index, s.executor.watermarks[s.number]
	if len(s.undecided) > 0 {
		watermark = s.undecided[0].index - 1
	}
	if watermark <= previous {
		return
	}
	s.executor.watermarks[s.number] = watermark
	// Other shards wait only for votes that were undecided, and so have made the watermark lag.
	if index > previous+1 && !s.hasUnsharedWatermark {
		s.hasUnsharedWatermark = true
		s.executor.unsharedWatermarks = append(s.executor.unsharedWatermarks, s)
	}
}

// learnWatermark raises every executor's copy. A copy that lags only delays forgetting and the pruning of clocks.
func (h *Host) learnWatermark(shard uint32, watermark uint64) {
	h.Watermarks[shard] = max(h.Watermarks[shard], watermark)
	for _, n := range h.Executors {
		n.watermarks[shard] = max(n.watermarks[shard], watermark)
	}
}

// shareWatermarks passes those of this server's replicas to the other executors, and those of its leaders to the gossip.
func (h *Host) shareWatermarks() {
	for _, n := range h.Executors {
		for _, s := range n.unsharedWatermarks {
			s.hasUnsharedWatermark = false
			h.learnWatermark(s.number, n.watermarks[s.number])
			if s.leader != nil {
				h.gossip.addOwn(s.number)
			}
		}
		n.unsharedWatermarks = n.unsharedWatermarks[:0]
	}
}

func (h *Host) sendWatermarks(server uint32, shards []uint32) {
	batch := h.links.Send(server)
	batch.WatermarkShards, batch.Watermarks = append(batch.WatermarkShards, shards...), slices.Grow(batch.Watermarks, len(shards))
	for _, shard := range shards {
		batch.Watermarks = append(batch.Watermarks, h.Executors[h.ExecutorSet.GetIndex(shard)].watermarks[shard])
	}
}

// queryWatermarks asks for the watermarks that forgetting waits for, and that neither gossip nor
// vote replies have brought.
func (h *Host) queryWatermarks() {
	if h.process.Now-h.watermarksQueriedAt < h.LowWatermarkLag/6 {
		return
	}
	h.watermarksQueriedAt = h.process.Now
	for shard, isNeeded := range h.neededWatermarks {
		if !isNeeded {
			continue
		}
		h.neededWatermarks[shard] = false
		if server := h.Routes.FindLeader(uint32(shard)); server != 0 && server != h.process.Server {
			h.process.Counters.WatermarkQueries++
			batch := h.links.Send(server)
			batch.WatermarkQueries = append(batch.WatermarkQueries, uint32(shard))
		}
	}
}

func (h *Host) handleWatermarks(from uint32, batch *wire.PeerBatch) {
	if len(batch.WatermarkQueries)+len(batch.WatermarkShards) == 0 {
		return
	}
	queries, shards, watermarks := batch.WatermarkQueries, batch.WatermarkShards, batch.Watermarks
	h.ExecutorSet.RunExclusively(func() {
		if len(queries) > 0 {
			h.sendWatermarks(from, queries)
		}
		for i, shard := range shards {
			h.learnWatermark(shard, watermarks[i])
		}
		h.forwardWatermarks(from, shards)
	})
}
