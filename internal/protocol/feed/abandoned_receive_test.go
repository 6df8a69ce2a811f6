package feed

import (
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/link"
	"github.com/dalmoor-freight/qgraph/internal/protocol/nodestate"
	"github.com/dalmoor-freight/qgraph/internal/protocol/route"
)

// The consumer has lease 7 under the receipt of the abandoned receive. Unless the page has that lease, another copy has got it.
func TestAbandonedReceiveReleasesOnlyItsOwnLease(t *testing.T) {
	for name, test := range map[string]struct {
		page               *wire.FeedPage
		isResent           bool
		expectedLeaseCount int
	}{
		"own lease":     {&wire.FeedPage{Lease: 7}, false, 0},
		"resent lease":  {&wire.FeedPage{Lease: 7}, true, 1},
		"earlier lease": {&wire.FeedPage{Lease: 6}, false, 1},
		"no lease":      {&wire.FeedPage{HasMore: true}, false, 1},
	} {
		process := nodestate.NewState(1, 1, &wire.Layout{Shards: []*wire.ReplicaSet{{}}})
		routes := route.NewTable(process, link.NewTable(process, nil))
		routes.HandleRoute(1, &wire.Route{Leader: 1, Round: 1})
		s := NewService(Config{Process: process, Routes: routes})
		c := &consumer{table: &s.table, stored: &wire.Consumer{}, leases: []*lease{{id: 7, receipt: 1, isResent: test.isResent}}}
		s.SendRequest = func(_ uint32, request *wire.PeerFeedRequest, _ time.Duration, reply func(*wire.Response)) {
			if settlement := request.Consumer.Settle; settlement != nil {
				c.settle(settlement)
			} else {
				reply(&wire.Response{Feed: &wire.FeedResponse{Page: wire.Encode(test.page)}})
			}
		}
		s.HandleRequest(&wire.FeedRequest{Receive: &wire.ReceiveRequest{Receipt: 1}}, func() bool { return true }, func(*wire.Response) {})
		if s.RunContinuations(); len(c.leases) != test.expectedLeaseCount {
			t.Errorf("%s: the consumer has %d leases, expected %d", name, len(c.leases), test.expectedLeaseCount)
		}
	}
}
