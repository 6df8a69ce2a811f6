package node

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// layoutConfirmation records that server had no later layout than this one at clusterTime.
type layoutConfirmation struct {
	server      uint32
	clusterTime uint64
}

// recordLayoutConfirmation keeps the confirmations of the last F servers that have sent a layout digest.
func (n *Node) recordLayoutConfirmation(from uint32, batch *wire.PeerBatch) {
	if batch.LayoutDigest>>32 > n.process.Layout.Version {
		n.layoutConfirmations = nil
		return
	}
	others := slices.DeleteFunc(n.layoutConfirmations, func(c layoutConfirmation) bool { return c.server == from })
	n.layoutConfirmations = append(others, layoutConfirmation{from, batch.Time})
	if len(n.layoutConfirmations) > int(n.process.Layout.FaultTolerance) {
		n.layoutConfirmations = slices.Delete(n.layoutConfirmations, 0, 1)
	}
}

// getLayoutConfirmedTime returns a cluster time at which F other servers had no later layout, or 0. With this server
// they are more than can have missed a change of the layout.
func (n *Node) getLayoutConfirmedTime() uint64 {
	if len(n.layoutConfirmations) < int(n.process.Layout.FaultTolerance) {
		return 0
	}
	confirmedTime := n.GetClusterTime()
	for _, confirmation := range n.layoutConfirmations {
		confirmedTime = min(confirmedTime, confirmation.clusterTime)
	}
	return confirmedTime
}
