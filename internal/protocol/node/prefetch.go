package node

import (
	"github.com/dalmoor-freight/qgraph/internal/base/prefetch"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// prefetchInputs loads the state that the inputs of an executor will need. See journal/commit-cpu.md for the gain.
func (n *Node) prefetchInputs(inputs []input) {
	for depth := range prefetch.DepthCount {
		for i := range inputs {
			in := &inputs[i]
			if depth == 0 {
				prefetch.Head(in.encoded)
			}
			switch n.paxos.Prefetch(in.shard, in.kind, depth); in.kind {
			case wire.KindPrepare:
				n.shards.PrefetchPrepare(in.prepare, depth)
			case wire.KindShardRequest:
				n.shards.PrefetchShardRequest(in.request, depth)
			case wire.KindDecisionRequest, wire.KindAcknowledge:
				n.shards.PrefetchAttempt(in.shard, in.kind, in.encoded, depth)
			}
		}
	}
}

// prefetchFrontendInputs loads the rows that replies name in their first field.
func (n *Node) prefetchFrontendInputs(inputs []input) {
	for depth := range prefetch.Depth(3) {
		for i := range inputs {
			switch in := &inputs[i]; {
			case in.kind == wire.KindShardResponse:
				n.frontend.Prefetch(wire.PeekFixed64(in.encoded, 1), depth)
			case (in.kind == wire.KindVoteReply || in.kind == wire.KindAnswer) && depth < 2:
				n.commits.Prefetch(wire.PeekFixed64(in.encoded, 1), depth)
			}
		}
	}
}
