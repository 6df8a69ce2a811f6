package session

import (
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/wire"
)

func TestHomeServerCoordinatesWhileEveryServerIsDegraded(t *testing.T) {
	home := &connection{}
	routes := &routeTable{Routes: &wire.Routes{Leaders: make([]uint32, 2), Replicas: make([]uint32, 10), ReplicaCount: 5}}
	if new(Session).chooseCoordinator(home, routes, &wire.Commit{Parts: []*wire.Part{{Shard: 0}, {Shard: 1}}}) != home {
		t.Error("expected the home server, because the routes list no other")
	}
}
