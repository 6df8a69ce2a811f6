package watch

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// In a large cluster nearly every pair of servers has a stream, and most of a period's pushes are bare: they have resolved
// times, and no change. A leader sends those for a whole group of servers to one of them, which passes on those of all
// leaders together. So a period takes a few frames per server, instead of one per pair.
//
// A relayed push may be lost or reordered. It counts only if it follows the last direct push that its receiver has, and no later
// push has counted. The receiver thus sees the leader's pushes in order, without some that have no change (H5).
const (
	// serversPerRelay consecutive elements of Layout.Servers form a group.
	serversPerRelay = 32
	// directPushInterval keeps a stream's watches from stalling although its relay fails unnoticed.
	directPushInterval = maxFrontierLag / 2
)

func (p *Publisher) isRelayable(s *stream) bool {
	isBare := len(s.openPush().Changes) == 0 && !s.isUrgent
	return isBare && p.process.Now-s.directPushAt < directPushInterval && s.server != p.process.Server && p.process.Layout.HasVersion(wire.Version3)
}

// flushAllStreams ends a period.
func (p *Publisher) flushAllStreams() {
	servers := p.process.Layout.Servers
	groups := make([][]*stream, (len(servers)+serversPerRelay-1)/serversPerRelay)
	for _, s := range p.streams {
		index, found := slices.BinarySearchFunc(servers, s.server, func(info *wire.ServerInfo, id uint32) int { return int(info.Id) - int(id) })
		if found && p.isRelayable(s) {
			groups[index/serversPerRelay] = append(groups[index/serversPerRelay], s)
		} else {
			p.flushStream(s)
		}
	}
	for number, streams := range groups {
		relay := p.chooseRelay(servers[number*serversPerRelay : min((number+1)*serversPerRelay, len(servers))])
		// A cluster in which all servers are replication peers has too few links to gain from a relay.
		if relay == 0 || !slices.ContainsFunc(streams, func(s *stream) bool { return !p.links.IsReplicationPeer(s.server) }) {
			for _, s := range streams {
				p.flushStream(s)
			}
			continue
		}
		batch := p.links.Send(relay)
		for _, s := range streams {
			relayed := &wire.RelayedWatchPush{Source: p.process.Server, Target: s.server, DirectNumber: s.directNumber, Push: s.takePush()}
			batch.RelayedWatchPushes = append(batch.RelayedWatchPushes, relayed)
		}
	}
}

// chooseRelay returns the first healthy server of group, or 0. Leaders that disagree only cause more frames.
func (p *Publisher) chooseRelay(group []*wire.ServerInfo) uint32 {
	for _, server := range group {
		if p.links.CanTakeWork(server.Id) && !p.links.HasFailedRepeatedly(server.Id) && !p.process.Layout.IsForgotten(server.Id) {
			return server.Id
		}
	}
	return 0
}

// handleRelayedPush applies relayed, or passes it on.
func (h *Hub) handleRelayedPush(relayed *wire.RelayedWatchPush) {
	if relayed.Target != h.Process.Server {
		if h.Process.Layout.FindServer(relayed.Target) != nil && !h.Links.IsSuspected(relayed.Target) {
			h.Links.SendRelayedWatchPush(relayed)
		}
		return
	}
	u := h.findUpstream(relayed.Source)
	if u != nil && u.id == relayed.Push.GetStream() && relayed.DirectNumber == u.directNumber && relayed.Push.Number > u.lastNumber {
		h.applyPush(u, relayed.Push)
	}
}
