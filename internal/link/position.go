package link

import "time"

// A server is distant if its nearest peer is minDistantRoundTrip away, and distantFactor times as
// far as most of its peers are from their nearest.
const (
	minDistantRoundTrip = 25 * time.Millisecond
	distantFactor       = 4
)

// updatePosition compares this server's links with those of its replication peers.
func (t *Table) updatePosition() {
	var peerCount, aliveCount, closerCount int
	previous := t.nearestRoundTrip
	t.nearestRoundTrip = 0
	for _, l := range t.links {
		if !l.isReplicationPeer || l.server == t.process.Server {
			continue
		}
		if peerCount++; !l.isAlive() {
			continue
		}
		if aliveCount++; aliveCount == 1 || l.roundTrip < t.nearestRoundTrip {
			t.nearestRoundTrip = l.roundTrip
		}
		if l.peerNearestRoundTrip*distantFactor < previous {
			closerCount++
		}
	}
	t.isCutOff = aliveCount < min(peerCount, int(t.process.Layout.FaultTolerance))
	t.isDistant = t.nearestRoundTrip > minDistantRoundTrip && 2*closerCount > aliveCount
}

// IsCutOff reports whether this server reaches too few replication peers to be part of any quorum.
func (t *Table) IsCutOff() bool { return t.isCutOff }

// IsDistant reports whether this server's network is much slower than that of its peers.
func (t *Table) IsDistant() bool { return t.isDistant }

// outlierFactor is how many times as slow as its peers a server must be for a handover to help.
const outlierFactor = 4

// HasSlowerDiskThanPeers reports whether most live replication peers sync much faster than this server.
func (t *Table) HasSlowerDiskThanPeers() bool {
	return t.exceedsMostPeers(t.process.RecentSyncLatency, func(l *link) time.Duration { return l.peerSyncLatency })
}

// HasMoreTickLagThanPeers is HasSlowerDiskThanPeers for the CPU.
func (t *Table) HasMoreTickLagThanPeers() bool {
	return t.exceedsMostPeers(t.tickLag, func(l *link) time.Duration { return l.peerTickLag })
}

func (t *Table) exceedsMostPeers(own time.Duration, getPeerValue func(*link) time.Duration) bool {
	var aliveCount, fasterCount int
	for _, l := range t.links {
		if l.isReplicationPeer && l.isAlive() && l.server != t.process.Server {
			if aliveCount++; getPeerValue(l)*outlierFactor < own {
				fasterCount++
			}
		}
	}
	return 2*fasterCount > aliveCount
}
