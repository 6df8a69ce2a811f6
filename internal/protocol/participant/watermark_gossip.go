package participant

import (
	"math/bits"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// cyclesPerLowWatermarkLag lets a watermark wait for one cycle, and travel for another, before forgetting asks for it.
const cyclesPerLowWatermarkLag = 5

// watermarkGossip spreads the watermarks before forgetting needs them, with one batch per server and
// round. Queries alone cost a busy cluster two batches per pair of servers (journal/frames-per-commit.md).
//
// A cycle has log2(N) rounds. In round r a server sends to the one 2^r positions after it in the layout: the watermarks
// of its own shards, and those that it has received in the cycle's earlier rounds. So every server receives a watermark
// about once (Bruck's all-gather; journal/cluster-size.md). One that arrives late travels on in the next cycle.
type watermarkGossip struct {
	roundNumber uint64     // of the last round, counted from cluster time 0
	own         []uint32   // shards whose watermarks start in the next cycle
	queues      [][]uint32 // by round: the shards to send
	queuedIn    []uint16   // by shard: bit r is set while queues[r] has it, and ownBit while own has it
}

const ownBit = 1 << 15

func countGossipRounds(layout *wire.Layout) int { return bits.Len(uint(len(layout.Servers) - 1)) }

// addOwn queues the watermark of a shard that this server leads.
func (g *watermarkGossip) addOwn(shard uint32) {
	if g.queuedIn[shard]&ownBit == 0 {
		g.queuedIn[shard] |= ownBit
		g.own = append(g.own, shard)
	}
}

// enqueue adds shards to the rounds in [firstRound, roundCount).
func (g *watermarkGossip) enqueue(shards []uint32, firstRound, roundCount int) {
	for len(g.queues) < roundCount {
		g.queues = append(g.queues, nil)
	}
	for round := firstRound; round < roundCount; round++ {
		for _, shard := range shards {
			if g.queuedIn[shard]&(1<<round) == 0 {
				g.queuedIn[shard] |= 1 << round
				g.queues[round] = append(g.queues[round], shard)
			}
		}
	}
}

// forwardWatermarks queues the shards of a batch for the later rounds, if from is the sender of a round.
func (h *Host) forwardWatermarks(from uint32, shards []uint32) {
	layout := h.process.Layout
	distance := uint(layout.FindPosition(h.process.Server)-layout.FindPosition(from)+len(layout.Servers)) % uint(len(layout.Servers))
	if bits.OnesCount(distance) == 1 && !layout.IsFullyReplicated() {
		h.gossip.enqueue(shards, bits.Len(distance), countGossipRounds(layout))
	}
}

// gossipWatermarks runs the rounds that have begun since the last tick. It sends nothing while no watermark changes.
func (h *Host) gossipWatermarks() {
	g, layout := &h.gossip, h.process.Layout
	if layout.IsFullyReplicated() {
		return
	}
	roundCount := uint64(countGossipRounds(layout))
	roundNumber := h.process.GetClusterTime() * roundCount * cyclesPerLowWatermarkLag / uint64(h.LowWatermarkLag.Microseconds())
	for missedCount := min(roundNumber-g.roundNumber, roundCount); missedCount > 0; missedCount-- {
		h.runGossipRound(int((roundNumber + 1 - missedCount) % roundCount))
	}
	g.roundNumber = roundNumber
}

func (h *Host) runGossipRound(round int) {
	g, layout := &h.gossip, h.process.Layout
	if round == 0 {
		g.enqueue(g.own, 0, countGossipRounds(layout))
		for _, shard := range g.own {
			g.queuedIn[shard] &^= ownBit
		}
		g.own = g.own[:0]
	}
	if round >= len(g.queues) || len(g.queues[round]) == 0 {
		return
	}
	shards := g.queues[round]
	g.queues[round] = shards[:0]
	for _, shard := range shards {
		g.queuedIn[shard] &^= 1 << round
	}
	target := layout.Servers[(layout.FindPosition(h.process.Server)+1<<round)%len(layout.Servers)].Id
	if !h.links.IsSuspected(target) {
		h.sendWatermarks(target, shards)
	}
}
