package frontend

import (
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/link"
	"github.com/dalmoor-freight/qgraph/internal/protocol/nodestate"
	"github.com/dalmoor-freight/qgraph/internal/protocol/route"
)

// A released client names each key's directory shard.
func TestValidationOfAMovedObjectEndsItsHoldsAfterAllCalls(t *testing.T) {
	const server, client, transaction = 1, 1, 7
	state := nodestate.NewState(server, 1, &wire.Layout{Shards: []*wire.ReplicaSet{{}, {}}})
	links := link.NewTable(state, nil)
	links.LocalLeaders = silentLeaders{}
	h := New(state, links, route.NewTable(state, links), nil, nil, Limits{SubscriptionEntries: 16})
	for shard := range uint32(2) {
		h.routes.HandleRoute(server, &wire.Route{Shard: shard, Leader: server, Round: 1})
	}
	h.OpenSession(client, Identity{})
	directory := h.locator.getShard("moved")
	h.locator.cache.RecordShard("moved", 1-directory)
	request := &wire.ValidateRequest{Transaction: transaction, Parts: []*wire.Part{{Shard: directory, Reads: []*wire.Read{{Key: "moved"}}}}}
	h.reads.validateReads(h.newOperation(h.sessions.byClient[client]), request, nil, func(*wire.Response) {})
	if first := h.calls.getOldestCall(); first.request.Transaction != 0 {
		t.Fatal("the first call ends the holds")
	}
	h.calls.finishCall(h.calls.getOldestCall(), &wire.ShardResponse{})
	if releases := links.Send(server).Releases; len(releases) != 2 || releases[0].Release.Transaction != transaction {
		t.Errorf("got the releases %v, expected one for each shard", releases)
	}
}
