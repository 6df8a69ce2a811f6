package frontend

import (
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/link"
	"github.com/dalmoor-freight/qgraph/internal/protocol/nodestate"
	"github.com/dalmoor-freight/qgraph/internal/protocol/relocation"
	"github.com/dalmoor-freight/qgraph/internal/protocol/route"
)

func TestBoundRefusalOfAMoveWaitsForTheValidationOfItsCounters(t *testing.T) {
	const server, client = 1, 1
	for expected, validationFailure := range map[wire.Code]*wire.Failure{
		wire.Code_CODE_BOUND: nil, wire.Code_CODE_STALE: {Code: wire.Code_CODE_STALE},
	} {
		state := nodestate.NewState(server, 1, &wire.Layout{Shards: []*wire.ReplicaSet{{}}})
		links := link.NewTable(state, nil)
		links.LocalLeaders = silentLeaders{}
		h := New(state, links, route.NewTable(state, links), nil, nil, Limits{})
		h.routes.HandleRoute(server, &wire.Route{Leader: server, Round: 1})
		h.OpenSession(client, Identity{})
		s, reads := h.sessions.byClient[client], []*wire.Part{{Reads: []*wire.Read{{Key: "a", Counter: wire.WholeObject}}}}
		op := h.newOperation(s)
		op.commit.plan = relocation.Result{MoveReads: reads}
		h.commits.finishCommit(op, &wire.Response{Failure: &wire.Failure{Code: wire.Code_CODE_BOUND}})
		if s.outgoing != nil {
			t.Fatalf("the client got %v before the validation", s.outgoing)
		}
		h.calls.finishCall(h.calls.getOldestCall(), &wire.ShardResponse{Failure: validationFailure})
		if actual := s.outgoing.Responses[0].Failure.GetCode(); actual != expected {
			t.Errorf("the client got %v, expected %v", actual, expected)
		}
	}
}
