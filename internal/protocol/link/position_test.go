package link

import (
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func TestOnlyAPingThatLeftBeforeTheLoadRaisesTheUnloadedRoundTrip(t *testing.T) {
	const distance = 20 * time.Millisecond
	a, b := newEndpoint(1, 11), newEndpoint(2, 22)
	a.SetReplicationPeers([]uint32{2})
	a.Receive(2, 0, b.buildPing(1))
	checkPing := func(ping *wire.PeerBatch, roundTrip, expected time.Duration) {
		t.Helper()
		b.Receive(1, 0, ping)
		for end := a.process.Now + roundTrip; a.process.Now < end; a.Tick() {
			a.process.Now += time.Millisecond
		}
		a.Receive(2, 0, b.flush())
		if unloaded, _ := a.FindLongestRoundTrips(); unloaded != expected {
			t.Errorf("after a round trip of %v the unloaded one is %v, expected %v", roundTrip, unloaded, expected)
		}
	}
	checkPing(a.buildPing(2), time.Millisecond, time.Millisecond)
	ping, scheduler := a.buildPing(2), a.process.Scheduler
	scheduler.NewClient("", "").RecordRequest(&wire.Request{RunningCount: 500}, 0)
	scheduler.Run(timeouts.Poll, 0)
	scheduler.Tick(0)
	checkPing(ping, distance, distance)
	checkPing(a.buildPing(2), 2*distance, distance)
	checkPing(a.buildPing(2), distance/2, distance/2)
}
