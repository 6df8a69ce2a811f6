package link

import (
	"time"

	"github.com/dalmoor-freight/qgraph/internal/wire"
)

const (
	// A link to a suspected server alternates between the direct path and a random relay at this interval.
	pathTrialInterval = 100 * time.Millisecond
	// A link that works through a relay tests the direct path at this interval.
	pathProbeInterval = 500 * time.Millisecond
)

// path is the way that a link's outgoing batches take. In a partial partition they pass through a
// third server. A change of path may reorder batches, which the receiver treats as a reset.
type path struct {
	relay         uint32 // 0: direct
	pathTestedAt  time.Duration
	wasSuspected  bool // at the last tick
	mustProbe     bool
	hasHeardProbe bool
}

func (t *Table) canRelay(l *link) bool {
	return l.isAlive() && l.relay == 0 && l.server != t.process.Server
}

func (t *Table) tickPath(l *link) {
	now, isSuspected := t.process.Now, t.IsSuspected(l.server)
	// Later changes must not postpone the trial: a server that cannot hear this one may cause a reset
	// with each of its pings.
	if isSuspected && !l.wasSuspected {
		l.pathTestedAt = max(l.changedAt, l.pathTestedAt)
	}
	l.wasSuspected = isSuspected
	switch {
	case isSuspected:
		if now-l.pathTestedAt < pathTrialInterval {
			return
		}
		if l.pathTestedAt = now; l.relay != 0 {
			l.relay = 0
		} else {
			l.relay = t.drawRelay()
		}
	case l.relay != 0 && now-l.pathTestedAt >= pathProbeInterval:
		l.pathTestedAt, l.mustProbe = now, true
		t.openBatch(l)
	}
}

// drawRelay returns 0 if no server can relay.
func (t *Table) drawRelay() uint32 {
	start := int(t.process.DrawID() % uint64(len(t.links)))
	for i := range t.links {
		if candidate := t.links[(start+i)%len(t.links)]; t.canRelay(candidate) {
			return candidate.server
		}
	}
	return 0
}

// updatePath follows a batch that has arrived through relay, or directly if relay is 0. A link that
// was down answers on the path that has worked, unless the other server is known not to hear it.
func (l *link) updatePath(batch *wire.PeerBatch, relay uint32, wasAlive bool) {
	if batch.HeardPathProbe {
		l.relay = 0
	} else if !wasAlive && (relay != 0 || !batch.Unreachable) {
		l.relay = relay
	}
}

// sendOnPath sends a numbered batch, or wraps it in the batch for the link's relay.
func (t *Table) sendOnPath(l *link, batch *wire.PeerBatch, send func(server uint32, batch *wire.PeerBatch)) {
	batch.HeardPathProbe, l.hasHeardProbe = l.hasHeardProbe, false
	if l.relay != 0 && !t.canRelay(t.get(l.relay)) {
		l.relay = t.drawRelay()
	}
	if l.relay == 0 {
		send(l.server, batch)
		return
	}
	if l.mustProbe {
		l.mustProbe = false
		send(l.server, &wire.PeerBatch{PathProbe: true})
	}
	outgoing := t.openBatch(t.get(l.relay))
	outgoing.Relayed = append(outgoing.Relayed, &wire.RelayedBatch{Source: t.process.Server, Target: l.server, Batch: batch.CloneVT()})
}

// Forward passes on a batch between two other servers, if this one reaches the target directly.
func (t *Table) Forward(relayed *wire.RelayedBatch) {
	if target := t.get(relayed.Target); t.canRelay(target) {
		t.process.Counters.RelayedBatches++
		outgoing := t.openBatch(target)
		outgoing.Relayed = append(outgoing.Relayed, relayed)
	}
}
