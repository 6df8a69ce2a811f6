package node

import (
	"github.com/dalmoor-freight/qgraph/internal/prefetch"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// prefetchWindow is how many messages have their memory in flight together.
const prefetchWindow = 24

// prefetchMessages loads the state for the first messages of an encoded wire.Messages, and returns
// how many it has covered. See journal/commit-cpu.md for the gain.
func (n *Node) prefetchMessages(data []byte) (messageCount int) {
	var targets [prefetchWindow]struct {
		shard      uint32
		key        string
		isToLeader bool
	}
	targetCount := 0
	for ; len(data) > 0 && targetCount < len(targets); messageCount++ {
		kind, encoded, rest, err := wire.CutMessage(data)
		if data = rest; err != nil {
			return messageCount + 1
		}
		if shard, key, ok := wire.PeekTarget(kind, encoded); ok && int(shard) < len(n.replicas) {
			target := &targets[targetCount]
			target.shard, target.key, target.isToLeader = shard, key, kind != wire.KindAccept
			targetCount++
		}
	}
	for depth := range prefetch.DepthCount {
		for _, target := range targets[:targetCount] {
			if n.paxos.Prefetch(target.shard, depth); target.isToLeader {
				n.shards.Prefetch(target.shard, target.key, depth)
			}
		}
	}
	return messageCount
}
