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
