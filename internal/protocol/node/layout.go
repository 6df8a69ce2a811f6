package node

import (
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// layoutGossip spreads the layout. A server announces its digest to all when the layout changes
// and with each ping, and two servers whose digests differ exchange their layouts.
type layoutGossip struct {
	layoutDigest uint64
	layoutSentAt map[uint32]time.Duration
	// informedIncarnations has, by server and only during a restore, the process known to have this layout.
	informedIncarnations map[uint32]uint64
	// announceAt is when to tell every server the digest; 0 if nothing is due.
	announceAt time.Duration
	// Servers that share no shard exchange nothing when idle, so each server pings all in turn.
	gossipAt    time.Duration
	gossipIndex int
}

// computeLayoutDigest puts the version in the upper half, so that digests can be ordered by it.
func computeLayoutDigest(layout *wire.Layout) uint64 {
	forgotten := uint32(1)
	for _, server := range layout.Forgotten {
		forgotten = forgotten*1_000_003 + server
	}
	return layout.Version<<32 | uint64(forgotten)
}

// GetLayout returns the newest layout that the node knows.
func (n *Node) GetLayout() *wire.Layout { return n.process.Layout }

// MergeLayout adopts a newer version or more forgotten servers, and tells the other servers.
func (n *Node) MergeLayout(layout *wire.Layout) {
	n.joinExecutors()
	if n.mergeLayout(layout) {
		n.pingAllServers()
	}
}

func (n *Node) mergeLayout(other *wire.Layout) (isChanged bool) {
	current := n.process.Layout
	if other.ClusterId != current.ClusterId || len(other.Shards) != len(current.Shards) {
		return false
	}
	forgotten := slices.Compact(slices.Sorted(slices.Values(slices.Concat(current.Forgotten, other.Forgotten))))
	if other.Version <= current.Version && len(forgotten) == len(current.Forgotten) {
		return false
	}
	if other.Version > current.Version {
		current = other
	}
	merged := current.CloneVT()
	merged.Forgotten = forgotten
	n.process.Layout = merged
	n.layoutDigest = computeLayoutDigest(merged)
	n.informedIncarnations = nil
	n.env.SaveLayout(merged)
	n.paxos.HandleLayoutChange()
	return true
}

// pingAllServers pings every server, which compares layouts and incarnations with it.
func (n *Node) pingAllServers() {
	for _, server := range n.process.Layout.Servers {
		n.links.Ping(server.Id)
	}
}

// tickLayout repairs lost announcements. It also repeats a recent one once, for the servers that were
// sent an earlier layout a moment before.
func (n *Node) tickLayout() {
	const gossipInterval = time.Second
	if servers := n.process.Layout.Servers; n.process.Now >= n.gossipAt {
		n.gossipAt, n.gossipIndex = n.process.Now+gossipInterval, n.gossipIndex+1
		if server := servers[(int(n.process.Server)+n.gossipIndex)%len(servers)].Id; !n.process.Layout.IsForgotten(server) {
			n.links.Ping(server)
		}
	}
	if n.announceAt != 0 && n.process.Now >= n.announceAt {
		n.announceAt = 0
		n.pingAllServers()
	}
}

func (n *Node) handleLayout(from uint32, batch *wire.PeerBatch) {
	const minSendInterval = 200 * time.Millisecond
	if batch.Layout != nil {
		n.mergeLayout(batch.Layout)
	}
	n.confirmRestoreLayout(from, batch)
	if batch.LayoutDigest == 0 {
		return
	}
	if batch.LayoutDigest == n.layoutDigest {
		return
	}
	sentAt, wasSent := n.layoutSentAt[from]
	switch {
	case batch.LayoutDigest>>32 > n.process.Layout.Version:
		n.links.Send(from).LayoutDigest = n.layoutDigest // the other server answers with its layout
	case wasSent && n.process.Now-sentAt < minSendInterval:
		n.announceAt = max(n.announceAt, sentAt+minSendInterval)
	default:
		if n.layoutSentAt == nil {
			n.layoutSentAt = map[uint32]time.Duration{}
		}
		n.layoutSentAt[from] = n.process.Now
		reply := n.links.Send(from)
		reply.Layout, reply.LayoutDigest = n.process.Layout, n.layoutDigest
	}
}
