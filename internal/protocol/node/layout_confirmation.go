package node

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// layoutConfirmations has, by server ID, the last cluster time at which that server had no later layout than this one.
type layoutConfirmations map[uint32]uint64

func (n *Node) recordLayoutConfirmation(from uint32, batch *wire.PeerBatch) {
	if batch.LayoutDigest>>32 > n.process.Layout.Version {
		clear(n.layoutConfirmations)
		return
	}
	if n.layoutConfirmations == nil {
		n.layoutConfirmations = layoutConfirmations{}
	}
	n.layoutConfirmations[from] = batch.Time
}

// getLayoutConfirmedTime returns a cluster time at which most servers of shard 0 had no later layout, or 0. That shard
// stores the layout, so most of its servers are in any partition that changes it.
func (n *Node) getLayoutConfirmedTime() uint64 {
	times := make([]uint64, 0, 8)
	for _, server := range n.process.Layout.Shards[0].Servers {
		if server == n.process.Server {
			times = append(times, n.GetClusterTime())
		} else {
			times = append(times, n.layoutConfirmations[server])
		}
	}
	slices.Sort(times)
	return times[(len(times)-1)/2]
}
