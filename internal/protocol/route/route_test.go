package route

import (
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/link"
	"github.com/dalmoor-freight/qgraph/internal/protocol/nodestate"
)

type observer struct{ routes *Table }

func (o *observer) HandleLinkChange(server uint32, isReset bool) {
	o.routes.HandleLinkChange(server, isReset)
}

func newTestTable(server uint32) *Table {
	servers := []uint32{1, 2, 3, 4, 5}
	layout := &wire.Layout{FaultTolerance: 2, Shards: []*wire.ReplicaSet{{Servers: servers}}}
	for _, id := range servers {
		layout.Servers = append(layout.Servers, &wire.ServerInfo{Id: id})
	}
	state, o := nodestate.NewState(server, uint64(server), layout), &observer{}
	state.Now = time.Second
	o.routes = NewTable(state, link.NewTable(state, o))
	o.routes.links.SetReplicationPeers(servers)
	return o.routes
}

func TestReconnectedServerWaitsForRoutesBeforeItRefuses(t *testing.T) {
	routes, peer := newTestTable(1), newTestTable(2)
	routes.FindLeader(0)
	routes.process.Now += timeouts.Outage
	if routes.links.Tick(); !routes.links.IsIsolated() || routes.CheckAvailability(0) == nil {
		t.Fatal("expected a server that hears no peer to be cut off, and to refuse")
	}

	peer.links.Ping(1)
	peer.links.Flush(func(server uint32, batch *wire.PeerBatch) {
		if server == 1 {
			routes.links.Receive(2, 0, batch.CloneVT())
		}
	})
	if failure := routes.CheckAvailability(0); failure != nil {
		t.Errorf("failure right after the first link returned = %v, expected none", failure)
	}
	if routes.process.Now += timeouts.Outage; routes.CheckAvailability(0) == nil {
		t.Errorf("no failure %v after the first link returned", timeouts.Outage)
	}
}

func TestMissingRouteIsQueriedAtFewServersAndAtTheSuggestedOne(t *testing.T) {
	const serverCount, suggested = 1000, 700
	routes := newTestTable(1)
	for id := uint32(6); id <= serverCount; id++ {
		routes.process.Layout.Servers = append(routes.process.Layout.Servers, &wire.ServerInfo{Id: id})
	}
	listTargets := func() (servers []uint32) {
		routes.Tick()
		routes.links.Flush(func(server uint32, _ *wire.PeerBatch) { servers = append(servers, server) })
		return servers
	}
	routes.FindLeader(0)
	routes.process.Now += timeouts.Outage
	if servers := listTargets(); len(servers) <= 4 || len(servers) > 4+maxUnlikelyTargetCount || slices.Contains(servers, suggested) {
		t.Errorf("the query went to %v, expected the 4 other replicas and up to %d more", servers, maxUnlikelyTargetCount)
	}
	routes.HandleRoute(20, &wire.Route{SuggestedLeader: suggested})
	if servers := listTargets(); !slices.Contains(servers, suggested) || routes.CheckAvailability(0) == nil {
		t.Errorf("the query went to %v, expected server %d, and a shard that is unavailable until that answers", servers, suggested)
	}
}
