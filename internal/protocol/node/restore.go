package node

import "github.com/dalmoor-freight/qgraph/internal/base/wire"

// During a restore, a server that has missed its start must learn of it before it handles any message from a
// server that knows. It could otherwise return half-restored data, or vote for an application's commit. So each
// batch carries the layout until the receiving process has shown that it has it. The same holds in a standby, and in a
// primary that is paused or fenced (R1, R2).

// attachRestoreLayout adds the layout to a batch for server, if that may not know that the cluster refuses writes.
func (n *Node) attachRestoreLayout(server uint32, batch *wire.PeerBatch) {
	if !n.process.Layout.RefusesWrites() || batch.PathProbe {
		return
	}
	if incarnation := n.informedIncarnations[server]; incarnation == 0 || incarnation != batch.TargetIncarnation {
		batch.Layout, batch.LayoutDigest = n.process.Layout, n.layoutDigest
	}
}

// confirmRestoreLayout records whether the sender of batch has the layout, and tells it that this server has.
func (n *Node) confirmRestoreLayout(from uint32, batch *wire.PeerBatch) {
	if !n.process.Layout.RefusesWrites() || batch.LayoutDigest != n.layoutDigest {
		return
	}
	if n.informedIncarnations == nil {
		n.informedIncarnations = map[uint32]uint64{}
	}
	n.informedIncarnations[from] = batch.Incarnation
	if batch.Layout != nil {
		n.links.Send(from).LayoutDigest = n.layoutDigest
	}
}
