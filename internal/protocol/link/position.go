package link

import (
	"time"

	"github.com/dalmoor-freight/qgraph/internal/protocol/health"
)

// updatePosition summarizes the links to the replication peers.
func (t *Table) updatePosition() {
	peerCount, confirmedCount, layout := 0, 0, t.process.Layout
	ownZone := layout.FindServer(t.process.Server).GetZone()
	t.nearestRoundTrip, t.peerScores = 0, t.peerScores[:0]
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
		t.peerScores = append(t.peerScores, l.healthScore)
		if t.isPathConfirmed(l) {
			confirmedCount++
		}
	}
	reachedCount := len(t.peerScores)
	if t.isIsolated { // a path trial makes a link seem alive for one timeout, even if no path works both ways
		reachedCount = confirmedCount
	}
	t.isIsolated = reachedCount < min(peerCount, int(t.process.Layout.FaultTolerance))
}

// updateProbations follows updatePosition.
func (t *Table) updateProbations(elapsed time.Duration) {
	for _, l := range t.active {
		if l.isReplicationPeer && l.server != t.process.Server && l.isAlive() && !l.isCatchingUp && (l.isDegraded || t.IsOnProbation(l.server)) {
			l.probation.RecordScore(t.process.Now, elapsed, l.healthScore, health.FindMedian(t.peerScores), l.isDegraded)
		}
	}
}

// GetDistance returns the lowest round trip so far to a replication peer in another zone, and 0 for any other server.
func (t *Table) GetDistance(server uint32) time.Duration { return t.get(server).distance }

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
