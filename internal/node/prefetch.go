package node

import (
	"github.com/dalmoor-freight/qgraph/internal/prefetch"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// prefetchWindow is how many messages have their memory in flight together.
const prefetchWindow = 24

// prefetchInputs loads the state that the inputs of a lane will need. See journal/commit-cpu.md for the gain.
func (n *Node) prefetchInputs(inputs []input) {
	for depth := range prefetch.DepthCount {
		for i := range inputs {
			in := &inputs[i]
			if depth == 0 {
				prefetch.Head(in.encoded, 512)
			}
			if n.paxos.Prefetch(in.shard, depth); in.kind != wire.KindAccept {
				n.shards.Prefetch(in.shard, in.key, depth)
			}
		}
	}
}
