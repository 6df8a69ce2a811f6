package node

import (
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// On an idle shard, no other request would correct the stale route of a server that is rejoining.
func TestPositionRequestToAFormerLeaderWithdrawsTheRoute(t *testing.T) {
	const requester = 2
	s := newTestServer(t)
	request := &wire.Election{Kind: wire.ElectionKind_ELECTION_KIND_POSITION_REQUEST, Ballot: &wire.Ballot{Incarnation: 7}}
	s.node.dispatch(requester, &wire.PeerBatch{Elections: []*wire.Election{request}})
	if routes := s.node.links.Send(requester).Routes; len(routes) != 1 || routes[0].Leader != 0 {
		t.Errorf("the reply has the routes %v, expected one without a leader", routes)
	}
}
