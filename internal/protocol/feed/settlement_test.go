package feed

import (
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/nodestate"
)

func TestRenewalByReceiptKeepsTheReceiveAndExtendsItsLease(t *testing.T) {
	process := nodestate.NewState(1, 1, &wire.Layout{})
	c := &consumer{table: &consumerTable{environment: &environment{Config: Config{Process: process}}}, stored: &wire.Consumer{}, isReading: true}
	c.failover.storedMaxLease = wire.DefaultLease
	renewal := &wire.SettleRequest{Consumer: "jobs", Receipt: 1, Settlement: wire.Settlement_SETTLEMENT_RENEW}
	if failure := wire.CheckRequest(&wire.Request{Operation: &wire.Request_Feed{Feed: &wire.FeedRequest{Settle: renewal}}}, 1); failure != nil {
		t.Fatal(failure)
	}
	c.handleReceive(&wire.FeedRequest{Receive: &wire.ReceiveRequest{Receipt: 1, WaitMs: 10_000}}, func(*wire.Response) {})
	if c.settle(renewal); len(c.waiting) != 1 {
		t.Fatal("the renewal has cancelled the waiting receive")
	}
	c.window = []*delivery{{}}
	c.dispatch()
	process.Now += time.Second
	if expected := process.Now + wire.DefaultLease; !c.settle(renewal) || c.leases[0].expiresAt != expected {
		t.Errorf("the lease expires at %v, expected %v", c.leases[0].expiresAt, expected)
	}
}

// A server releases by receipt once its client has left, although that client may have repeated the receive elsewhere.
func TestReleaseByReceiptEndsOnlyALeaseThatWasSentOnce(t *testing.T) {
	for copyCount, expectedLeaseCount := range map[int]int{1: 0, 2: 1} {
		process := nodestate.NewState(1, 1, &wire.Layout{})
		c := &consumer{table: &consumerTable{environment: &environment{Config: Config{Process: process}}}, stored: &wire.Consumer{}, isReading: true}
		c.failover.storedMaxLease, c.window = wire.DefaultLease, []*delivery{{}}
		var page wire.FeedPage
		for range copyCount {
			c.handleReceive(&wire.FeedRequest{Receive: &wire.ReceiveRequest{Receipt: 1}}, func(response *wire.Response) {
				wire.MustDecode(response.Feed.Page, &page)
			})
		}
		if page.Lease == 0 {
			t.Fatal("the receive got no lease")
		}
		if c.settle(&wire.SettleRequest{Receipt: 1, Settlement: wire.Settlement_SETTLEMENT_RELEASE}); len(c.leases) != expectedLeaseCount {
			t.Errorf("after %d copies of a receive, a release by receipt leaves %d leases, expected %d", copyCount, len(c.leases), expectedLeaseCount)
		}
		if c.settle(&wire.SettleRequest{Lease: page.Lease, Settlement: wire.Settlement_SETTLEMENT_RELEASE}); len(c.leases) != 0 {
			t.Errorf("after %d copies of a receive, the worker cannot release its lease", copyCount)
		}
	}
}
