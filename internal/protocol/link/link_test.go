package link

import (
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/health"
	"github.com/dalmoor-freight/qgraph/internal/protocol/nodestate"
)

type endpoint struct {
	*Table
	resetCount int
	health     health.Tracker
}

func (e *endpoint) HandleLinkChange(_ uint32, isReset bool) {
	if isReset {
		e.resetCount++
	}
}

func newEndpoint(server uint32, incarnation uint64) *endpoint {
	e := &endpoint{}
	e.Table = NewTable(nodestate.NewState(server, incarnation, &wire.Layout{Servers: []*wire.ServerInfo{{Id: 1}, {Id: 2}}}), e)
	return e
}

func (e *endpoint) flush() (sent *wire.PeerBatch) {
	e.Flush(func(_ uint32, batch *wire.PeerBatch) { sent = batch.CloneVT() })
	return sent
}

func (e *endpoint) buildPing(server uint32) *wire.PeerBatch {
	e.Ping(server)
	return e.flush()
}

func TestDuplicateIsDroppedAndGapResetsBothEnds(t *testing.T) {
	a, b := newEndpoint(1, 11), newEndpoint(2, 22)
	first, lost, third := a.buildPing(2), a.buildPing(2), a.buildPing(2)
	if !b.Receive(1, 0, first) || b.Receive(1, 0, first) || b.resetCount != 0 {
		t.Fatal("expected the first batch to be delivered exactly once, without a reset")
	}
	if !b.Receive(1, 0, third) || b.resetCount != 1 || b.Receive(1, 0, lost) {
		t.Fatal("expected a reset at the gap, and the late batch to be dropped")
	}
	if a.Receive(2, 0, b.flush()); a.resetCount != 1 || a.GetEchoedRound(2) != third.Round {
		t.Fatalf("the sender has %d resets and echo %d, expected 1 and %d", a.resetCount, a.GetEchoedRound(2), third.Round)
	}
}

func TestBatchForEarlierIncarnationConfirmsNothing(t *testing.T) {
	a, b := newEndpoint(1, 11), newEndpoint(2, 22)
	b.Receive(1, 0, a.buildPing(2))
	restarted := newEndpoint(1, 12)
	if restarted.Receive(2, 0, b.flush()) || restarted.GetEchoedRound(2) != 0 {
		t.Fatal("a restarted server used a batch for its previous incarnation")
	}
}

func TestSilenceIsSuspectedButOwnPauseIsNot(t *testing.T) {
	a, b := newEndpoint(1, 11), newEndpoint(2, 22)
	a.Receive(2, 0, b.buildPing(1))
	a.SendRequest(2)
	a.process.Now += 5 * time.Second
	if a.Tick(); !a.IsAlive(2) {
		t.Fatal("the server's own pause made it suspect its peer")
	}
	for range 25 {
		a.process.Now += 10 * time.Millisecond
		a.Tick()
	}
	if a.IsAlive(2) {
		t.Fatal("a peer that was silent for 250 ms is still alive")
	}
}

func TestDeferredBatchLeavesAtItsEarliestTimeout(t *testing.T) {
	a := newEndpoint(1, 11)
	flushAfter := func(delay time.Duration) *wire.PeerBatch {
		a.process.Now += delay
		a.Tick()
		return a.flush()
	}
	if a.SendAcknowledge(2, &wire.Acknowledge{}); flushAfter(2*deferralTimeout) != nil {
		t.Fatal("an acknowledgement left before cleanupDeferralTimeout")
	}
	a.SendInvalidation(2, &wire.Invalidation{})
	if a.SendAcknowledge(2, &wire.Acknowledge{}); len(flushAfter(deferralTimeout).GetMessages()) == 0 {
		t.Fatal("an invalidation did not leave after deferralTimeout")
	}
}
