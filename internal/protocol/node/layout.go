package node

import (
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// A new layout is announced along a tree, in which each server has this many children.
const layoutFanOut = 32

// maxLayoutBaseCount is the number of earlier versions from which a server can send a delta.
const maxLayoutBaseCount = 4

// layoutGossip spreads the layout. A server sends its digest with each ping, and of two servers whose digests differ,
// the one with the newer layout sends that, or its delta. A change starts such pings.
type layoutGossip struct {
	layoutDigest uint64
	layoutSentAt map[uint32]time.Duration
	layoutBases  []layoutBase // oldest first
	// informedIncarnations has, by server and only while the cluster refuses writes, the process known to have this layout.
	informedIncarnations map[uint32]uint64
	// postponedServers lack the layout, but were sent one a moment ago. They are pinged at announceAt.
	postponedServers []uint32
	announceAt       time.Duration
	// Servers that share no shard exchange nothing when idle, so each server pings all in turn.
	gossipAt    time.Duration
	gossipIndex int
}

// layoutBase is an earlier layout of this process.
type layoutBase struct {
	layout *wire.Layout
	delta  *wire.LayoutDelta // to the current layout; nil until a server needs it
}

// computeLayoutDigest puts the version in the upper half, so that digests can be ordered by it.
func computeLayoutDigest(layout *wire.Layout) uint64 {
	forgotten := 1 + uint32(layout.Fence.GetTerm())
	for _, server := range layout.Forgotten {
		forgotten = forgotten*1_000_003 + server
	}
	return layout.Version<<32 | uint64(forgotten)
}

// GetLayout returns the newest layout that the node knows.
func (n *Node) GetLayout() *wire.Layout { return n.process.Layout }

// MergeLayout adopts a newer version, more forgotten servers or a higher fence, and tells the other servers.
func (n *Node) MergeLayout(layout *wire.Layout) {
	n.joinExecutors()
	if n.mergeLayout(layout.CloneVT()) {
		n.pingLayoutChildren(-1)
	}
}

// mergeLayout keeps the messages of other.
func (n *Node) mergeLayout(other *wire.Layout) (isChanged bool) {
	current := n.process.Layout
	if other.GetClusterId() != current.ClusterId || len(other.Shards) != len(current.Shards) {
		return false
	}
	forgotten := slices.Compact(slices.Sorted(slices.Values(slices.Concat(current.Forgotten, other.Forgotten))))
	fence := current.MergeFence(other.Fence)
	if other.Version <= current.Version && len(forgotten) == len(current.Forgotten) && fence == current.Fence {
		return false
	}
	if other.Version > current.Version {
		n.layoutBases = append(slices.Delete(n.layoutBases, 0, len(n.layoutBases)/maxLayoutBaseCount), layoutBase{layout: current})
		current = other
	}
	for index := range n.layoutBases {
		n.layoutBases[index].delta = nil
	}
	merged := current.WithForgotten(forgotten)
	merged.Fence = fence
	n.process.SetLayout(merged)
	n.layoutDigest = computeLayoutDigest(merged)
	n.informedIncarnations = nil
	n.env.SaveLayout(merged)
	n.paxos.HandleLayoutChange()
	if position := merged.FindPosition(n.process.Server); position >= 0 {
		n.pingLayoutChildren(position)
	}
	return true
}

// pingLayoutChildren takes a position in the layout, or -1 for the root. The children of a server that is down get the
// layout with their other pings.
func (n *Node) pingLayoutChildren(position int) {
	servers, first := n.process.Layout.Servers, (position+1)*layoutFanOut
	for _, server := range servers[min(first, len(servers)):min(first+layoutFanOut, len(servers))] {
		n.links.Ping(server.Id)
	}
}

// pingAllServers pings every server, which compares layouts and incarnations with it.
func (n *Node) pingAllServers() {
	for _, server := range n.process.Layout.Servers {
		n.links.Ping(server.Id)
	}
}

// tickLayout repairs lost announcements. It also repeats those that were postponed.
func (n *Node) tickLayout() {
	const gossipInterval = time.Second
	if servers := n.process.Layout.Servers; n.process.Now >= n.gossipAt {
		n.gossipAt, n.gossipIndex = n.process.Now+gossipInterval, n.gossipIndex+1
		if server := servers[(int(n.process.Server)+n.gossipIndex)%len(servers)].Id; !n.process.Layout.IsForgotten(server) {
			n.links.Ping(server)
		}
	}
	if n.announceAt != 0 && n.process.Now >= n.announceAt {
		for _, server := range n.postponedServers {
			n.links.Ping(server)
		}
		n.announceAt, n.postponedServers = 0, nil
	}
}

func (n *Node) handleLayout(from uint32, batch *wire.PeerBatch) {
	const minSendInterval = 200 * time.Millisecond
	if batch.Layout != nil {
		n.mergeLayout(batch.Layout.CloneVT())
	}
	if batch.LayoutDelta != nil {
		n.mergeLayout(batch.LayoutDelta.CloneVT().Apply(n.process.Layout))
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
		if !slices.Contains(n.postponedServers, from) {
			n.postponedServers = append(n.postponedServers, from)
		}
	default:
		if n.layoutSentAt == nil {
			n.layoutSentAt = map[uint32]time.Duration{}
		}
		n.layoutSentAt[from] = n.process.Now
		n.sendLayout(from, batch.LayoutDigest>>32)
	}
}

// sendLayout sends a delta if this process has had knownVersion, which server has.
func (n *Node) sendLayout(server uint32, knownVersion uint64) {
	batch, layout := n.links.Send(server), n.process.Layout
	batch.LayoutDigest = n.layoutDigest
	index := slices.IndexFunc(n.layoutBases, func(base layoutBase) bool { return base.layout.Version == knownVersion })
	if index < 0 || !n.layoutBases[index].layout.HasVersion(wire.Version3) {
		batch.Layout = layout
		return
	}
	base := &n.layoutBases[index]
	if base.delta == nil {
		base.delta = wire.NewLayoutDelta(base.layout, layout)
	}
	batch.LayoutDelta = base.delta
}
