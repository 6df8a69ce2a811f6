package link

import (
	"testing"
	"time"
)

// While a large frame from a to b is in transit, none of a's later batches arrives.
func TestFrameInTransitIsNoSilence(t *testing.T) {
	a, b := newEndpoint(1, 11), newEndpoint(2, 22)
	b.Receive(1, 0, a.buildPing(2))
	a.Receive(2, 0, b.flush())
	runFor := func(duration time.Duration, hasProgress bool) {
		for range duration / TickInterval {
			a.process.Now, b.process.Now = a.process.Now+TickInterval, b.process.Now+TickInterval
			if a.ExpectReply(2); hasProgress {
				b.HandleProgress(1)
			}
			a.Tick()
			a.flush()
			b.Tick()
			if batch := b.flush(); batch != nil {
				a.Receive(2, 0, batch)
			}
			if hasProgress && (!a.IsAlive(2) || !b.IsAlive(1)) {
				t.Fatalf("at %v, the sender's link is alive: %t, and the receiver's: %t; expected both", a.process.Now, a.IsAlive(2), b.IsAlive(1))
			}
		}
	}
	runFor(time.Second, true)
	b.SetReplicationPeers([]uint32{1})
	runFor(time.Second, true)
	if runFor(200*time.Millisecond, false); b.IsAlive(1) {
		t.Error("the sender is alive 200 ms after its last byte")
	}
}
