package participant

import "github.com/dalmoor-freight/qgraph/internal/base/wire"

// shareWatermarks merges the executors' copies of the watermarks, once per round of gossip. A copy that lags only delays forgetting
// and the pruning of clocks.
func (h *Host) shareWatermarks() {
	period := h.process.GetPeriodNumber()
	if len(h.Executors) == 1 || period == h.watermarksSharedIn {
		return
	}
	h.watermarksSharedIn = period
	for shard, highest := range h.Watermarks {
		h.Watermarks[shard] = max(highest, h.Executors[h.ExecutorSet.GetIndex(uint32(shard))].watermarks[shard])
	}
	for _, l := range h.Executors {
		copy(l.watermarks, h.Watermarks)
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
	for _, shard := range batch.WatermarkQueries {
		reply := h.links.Send(from)
		reply.WatermarkShards = append(reply.WatermarkShards, shard)
		reply.Watermarks = append(reply.Watermarks, h.Watermarks[shard])
	}
	for i, shard := range batch.WatermarkShards {
		h.Watermarks[shard] = max(h.Watermarks[shard], batch.Watermarks[i])
	}
}
