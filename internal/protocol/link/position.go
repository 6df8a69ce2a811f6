package link

import (
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/health"
)

// updatePosition summarizes the links to the replication peers.
func (t *Table) updatePosition() {
	peerCount, reachedCount, layout := 0, 0, t.process.Layout
	ownZone := layout.FindServer(t.process.Server).GetZone()
	t.nearestRoundTrip, t.peerScores, t.peerStolenDelays = 0, t.peerScores[:0], t.peerStolenDelays[:0]
	for _, l := range t.active {
		if !l.isReplicationPeer || l.server == t.process.Server {
			continue
		}
		peerCount++
		if !l.isAlive() {
			continue
		}
		if l.distance = 0; layout.FindServer(l.server).GetZone() != ownZone { // distance is not ill health
			l.distance = l.minRoundTrip
		}
		if roundTrip := max(l.latestRoundTrip-l.distance, 0); len(t.peerScores) == 0 || roundTrip < t.nearestRoundTrip {
			t.nearestRoundTrip = roundTrip
		}
		t.peerScores, t.peerStolenDelays = append(t.peerScores, l.healthScore), append(t.peerStolenDelays, l.stolenDelay)
		// Any batch, such as a path trial, makes a link seem alive for one timeout, even if no path works both ways.
		if l.echoedRound >= l.minEchoedRound && (!t.isIsolated || t.isPathConfirmed(l)) {
			reachedCount++
		}
	}
	t.isIsolated = reachedCount < min(peerCount, int(t.process.Layout.FaultTolerance))
}

// SetLoopTimes precedes each Tick.
func (t *Table) SetLoopTimes(times health.LoopTimes) { t.loopTimes = times }

// updateLocalDelays follows updatePosition. It keeps the server's own work out of its health.
func (t *Table) updateLocalDelays(elapsed time.Duration) {
	stolenLateness := min(t.tickLateness, t.loopTimes.Stolen)
	t.tickLag = health.SmoothTickLag(t.tickLag, elapsed, stolenLateness)
	t.starvation.RecordTick(elapsed, stolenLateness)
	if t.process.Layout.HasVersion(wire.Version4) { // an earlier peer reports no stolen delay
		t.starvation.CompareWithPeers(t.process.Now, t.peerStolenDelays)
	}
	if t.loopTimes.IsBacklogged(elapsed) {
		t.nearestRoundTrip = 0
	}
}

// IsStarved reports whether this server's machine takes far more time from it than those of its replication peers do.
func (t *Table) IsStarved() bool { return t.starvation.IsStarved(t.process.Now) }

// GetStolenDelay is health.Starvation.GetStolenDelay.
func (t *Table) GetStolenDelay() time.Duration { return t.starvation.GetStolenDelay() }

// updateProbations follows updatePosition.
func (t *Table) updateProbations(elapsed time.Duration) {
	for _, l := range t.active {
		if !l.isReplicationPeer || l.server == t.process.Server || !l.isAlive() {
			continue
		}
		if !l.isCatchingUp && (l.isDegraded || t.IsOnProbation(l.server)) {
			l.probation.RecordScore(t.process.Now, elapsed, l.healthScore, health.FindMedian(t.peerScores), l.isDegraded)
			l.probation.RecordStolenDelay(t.process.Now, l.stolenDelay, health.FindMedian(t.peerStolenDelays), l.isDegraded)
		}
		if hasFailed := t.HasFailedRepeatedly(l.server) && !l.isDegraded; hasFailed != l.hadFailedRepeatedly {
			l.hadFailedRepeatedly = hasFailed
			t.observer.HandleLinkChange(l.server, false)
		}
	}
}

// GetDistance returns the lowest round trip so far to a replication peer in another zone, and 0 for any other server.
func (t *Table) GetDistance(server uint32) time.Duration { return t.get(server).distance }

// FindLongestRoundTrips returns the maxima, over the live replication peers, of the round trip without load and of the recent lowest one.
func (t *Table) FindLongestRoundTrips() (unloaded, recent time.Duration) {
	for _, l := range t.active {
		if l.isReplicationPeer && l.isAlive() {
			unloaded, recent = max(unloaded, l.minRoundTrip, l.unloadedRoundTrip), max(recent, l.baseRoundTrip)
		}
	}
	return unloaded, recent
}

// IsIsolated reports whether this server reaches too few replication peers to be part of any quorum.
func (t *Table) IsIsolated() bool { return t.isIsolated }

// GetHealthScores returns the score of this server, whose current sync has taken syncDelay so far, and those
// of its live replication peers. The caller may reorder peerScores, which is valid until the next tick.
func (t *Table) GetHealthScores(syncDelay time.Duration) (score time.Duration, peerScores []time.Duration) {
	return health.ComputeScore(t.nearestRoundTrip, syncDelay, t.getLocalDelay()), t.peerScores
}

// GetScoreParts returns the parts of this server's health score that are not due to its log.
func (t *Table) GetScoreParts() (nearestRoundTrip, tickLag, storageDelay time.Duration) {
	return t.nearestRoundTrip, t.tickLag, t.storageDelay
}

// SetStorageDelay sets the result of health.ComputeStorageDelay.
func (t *Table) SetStorageDelay(delay time.Duration) { t.storageDelay = delay }

func (t *Table) getLocalDelay() time.Duration { return t.tickLag + t.storageDelay }
