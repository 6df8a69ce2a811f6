package participant

import (
	"math/bits"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// watermarkGossip spreads the watermarks before forgetting needs them, with one batch per server and
// round. Queries alone cost a busy cluster two batches per pair of servers (journal/frames-per-commit.md).
//
// In successive rounds a server sends to those 1, 2, 4, ... positions after it in the layout, so a
// change reaches all N servers in log2(N) rounds.
type watermarkGossip struct {
	round   uint64
	entries []gossipEntry // by shard

	// The result of takeChanges.
	shards     []uint32
	watermarks []uint64
}

type gossipEntry struct {
	watermark       uint64
	remainingRounds int // in which it is still to be sent
}

// gossipWatermarks sends nothing while no watermark changes.
func (h *Host) gossipWatermarks() {
	g, servers := &h.gossip, h.process.Layout.Servers
	round := h.process.GetPeriodNumber()
	if round == g.round || h.process.Layout.IsFullyReplicated() {
		return
	}
	g.round = round
	roundCount := bits.Len(uint(len(servers) - 1))
	shards, watermarks := g.takeChanges(h.Watermarks, roundCount)
	position := slices.IndexFunc(servers, func(server *wire.ServerInfo) bool { return server.Id == h.process.Server })
	target := servers[(position+1<<(round%uint64(roundCount)))%len(servers)].Id
	if len(shards) > 0 && !h.links.IsSuspected(target) {
		batch := h.links.Send(target)
		batch.WatermarkShards, batch.Watermarks = append(batch.WatermarkShards, shards...), append(batch.Watermarks, watermarks...)
	}
}

// takeChanges returns the elements of current that have changed in the last roundCount calls.
func (g *watermarkGossip) takeChanges(current []uint64, roundCount int) (shards []uint32, watermarks []uint64) {
	if g.entries == nil {
		g.entries = make([]gossipEntry, len(current))
	}
	g.shards, g.watermarks = g.shards[:0], g.watermarks[:0]
	for shard, watermark := range current {
		entry := &g.entries[shard]
		if watermark != entry.watermark {
			*entry = gossipEntry{watermark, roundCount}
		}
		if entry.remainingRounds > 0 {
			entry.remainingRounds--
			g.shards, g.watermarks = append(g.shards, uint32(shard)), append(g.watermarks, watermark)
		}
	}
	return g.shards, g.watermarks
}
