package link

import (
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

const (
	// At pathTrialInterval, a link to a suspected server sends one batch both directly and through up to
	// trialRelayCount relays. The receiver answers on the path of the first copy, and drops the others.
	pathTrialInterval = 100 * time.Millisecond
	trialRelayCount   = 8
	// A trial waits for a batch of at most maxTrialBytes.
	maxTrialBytes = 16 << 10
	// maxRelayDepth limits how deeply relayed batches nest. It ends the loop that two servers form, until
	// their timeouts, if each relays through the other.
	maxRelayDepth = 8
)

// path is the way that a link's outgoing batches take. In a partial partition they travel inside the
// batches of two other links: the one to a relay, and the relay's to the target. Those may be relayed
// too, so reachability is transitive: the servers that can reach a leader's quorum can reach the leader.
// A change of path may reorder batches, which the receiver treats as a reset.
type path struct {
	relay         uint32 // 0: direct
	returnRound   uint64 // this server's next flush when the link last became alive
	pathTestedAt  time.Duration
	wasSuspected  bool // at the last tick
	isTrialDue    bool
	mustProbe     bool
	hasHeardProbe bool
}

// IsRelayed reports whether the link to server works, but only through another server.
func (t *Table) IsRelayed(server uint32) bool {
	l := t.get(server)
	return l.isAlive() && l.relay != 0
}

// canRelay reports whether the link to relay works, on a path that does not depend on l.
func (t *Table) canRelay(relay, l *link) bool {
	for range maxRelayDepth {
		if relay == l || !relay.isAlive() || relay.server == t.process.Server {
			return false
		}
		if relay.relay == 0 {
			return true
		}
		relay = t.get(relay.relay)
	}
	return false
}

// isPathConfirmed reports whether l, and each link that relays it, has completed a round trip since it became alive.
func (t *Table) isPathConfirmed(l *link) bool {
	for range maxRelayDepth {
		if !l.isAlive() || l.echoedRound < l.returnRound {
			return false
		}
		if l.relay == 0 {
			return true
		}
		l = t.get(l.relay)
	}
	return false
}

// listRelays returns up to trialRelayCount links that can relay for l. The selection advances every
// pathTrialInterval, and is the same for all links, so that their trials share frames.
func (t *Table) listRelays(l *link) (relays []*link) {
	start := int(t.process.Server) + int(t.process.Now/pathTrialInterval)*trialRelayCount
	for i := 0; i < len(t.links) && len(relays) < trialRelayCount; i++ {
		if candidate := t.links[(start+i)%len(t.links)]; t.canRelay(candidate, l) {
			relays = append(relays, candidate)
		}
	}
	return relays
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
		if now-l.pathTestedAt >= pathTrialInterval {
			l.pathTestedAt, l.isTrialDue = now, true
		}
	case l.relay != 0 && now-l.pathTestedAt >= timeouts.Stall: // tests the direct path
		l.pathTestedAt, l.mustProbe = now, true
		t.openBatch(l)
	}
}

// isNeedlessTrial reports whether the sender of a relayed batch has probably lost this server only because that has stalled.
// The direct copy is then on its way, behind other batches, and taking this one would reset the link.
func (t *Table) isNeedlessTrial(l *link, batch *wire.PeerBatch) bool {
	return batch.Unreachable && l.relay == 0 && !l.isSilent() && !l.isBroken && t.monitor.HasStalledWithin(t.process.Now, timeouts.Stall)
}

// updatePath follows a batch that has arrived through relay, or directly if relay is 0. If either end
// considered the link down, it answers through that relay.
func (l *link) updatePath(batch *wire.PeerBatch, relay uint32, wasAlive bool) {
	if batch.HeardPathProbe {
		l.relay = 0
	} else if relay != 0 && (!wasAlive || batch.Unreachable) {
		l.relay = relay
	}
}

// sendOnPath sends a numbered batch, or wraps it in the batch for the link's relay.
func (t *Table) sendOnPath(l *link, batch *wire.PeerBatch, send func(server uint32, batch *wire.PeerBatch)) {
	batch.HeardPathProbe, l.hasHeardProbe = l.hasHeardProbe, false
	if l.relay != 0 && !t.canRelay(t.get(l.relay), l) {
		l.relay = 0
		if relays := t.listRelays(l); len(relays) > 0 {
			l.relay = relays[0].server
		}
	}
	if l.isTrialDue = l.isTrialDue && !l.isAlive(); l.isTrialDue && batch.SizeVT() <= maxTrialBytes {
		l.isTrialDue, l.relay = false, 0
		for _, relay := range t.listRelays(l) {
			t.wrapBatch(relay, l, batch)
		}
	}
	if l.relay == 0 {
		send(l.server, batch)
		return
	}
	if l.mustProbe {
		l.mustProbe = false
		send(l.server, &wire.PeerBatch{PathProbe: true})
	}
	t.wrapBatch(t.get(l.relay), l, batch)
}

// wrapBatch adds a copy of batch, which is for target, to the next batch for relay.
func (t *Table) wrapBatch(relay, target *link, batch *wire.PeerBatch) {
	outgoing, relayed := t.openBatch(relay), &wire.RelayedBatch{Source: t.process.Server, Target: target.server}
	outgoing.Relayed, relayed.Batch = append(outgoing.Relayed, relayed), batch.CloneVT()
}

// Forward passes on a batch between two other servers, if this one's link to the target works.
func (t *Table) Forward(relayed *wire.RelayedBatch) {
	if target := t.get(relayed.Target); t.canRelay(target, t.get(relayed.Source)) {
		t.process.Counters.RelayedBatches++
		limitRelayDepth(relayed.Batch, maxRelayDepth)
		outgoing := t.openBatch(target)
		outgoing.Relayed = append(outgoing.Relayed, relayed)
	}
}

// limitRelayDepth drops the batches that are nested more than maxDepth levels inside batch.
func limitRelayDepth(batch *wire.PeerBatch, maxDepth int) {
	if maxDepth == 0 {
		batch.Relayed = nil
	}
	for _, relayed := range batch.Relayed {
		if relayed.Batch != nil {
			limitRelayDepth(relayed.Batch, maxDepth-1)
		}
	}
}
