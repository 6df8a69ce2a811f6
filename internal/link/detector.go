package link

import (
	"time"

	"github.com/dalmoor-freight/qgraph/internal/wire"
)

const (
	pingInterval = 50 * time.Millisecond
	// A server is suspected when it leaves a request or ping unanswered for silenceTimeout plus
	// four round trips, or sooner if replies have been prompt; see timeout.go.
	silenceTimeout          = 200 * time.Millisecond
	roundTripSampleInterval = 250 * time.Millisecond
	maxRoundTripSample      = 500 * time.Millisecond
	// A longer gap between ticks means that this process was paused, which says nothing about others.
	pauseThreshold = 100 * time.Millisecond
)

// detector is the failure detector of one link. Only replication peers, servers that owe a reply
// and suspected servers are pinged.
type detector struct {
	isReplicationPeer bool
	isBroken          bool // the connection broke, and nothing has arrived since
	isSilent          bool
	isUnreachable     bool // the server reports that it does not hear us
	isDegraded        bool

	heardAt, pingedAt, changedAt time.Duration
	expectingSince               time.Duration // 0 if no reply is due

	roundTrip      time.Duration // smoothed
	sampleRound    uint64        // the ping being timed, or 0
	sampleSentTime time.Duration

	peerNearestRoundTrip, peerSyncLatency, peerTickLag time.Duration

	adaptiveTimeout
}

func (l *link) isAlive() bool {
	return l.incarnation != 0 && !l.isBroken && !l.isSilent && !l.isUnreachable
}

func (d *detector) expectReply(now time.Duration) {
	if d.expectingSince == 0 {
		d.expectingSince = now
	}
}

func (d *detector) recordPing(now time.Duration, round uint64) {
	if d.pingedAt = now; d.unansweredPingAt == 0 {
		d.unansweredPingAt = now
	}
	if d.sampleRound == 0 {
		d.sampleRound, d.sampleSentTime = round, now
	}
}

func (d *detector) recordReceipt(now time.Duration, batch *wire.PeerBatch, echoedRound uint64, isReset bool) {
	switch {
	case d.isBroken || d.heardAt == 0:
	case d.isSilent:
		d.recordDelay(silenceTimeout)
	case d.unansweredPingAt != 0:
		d.recordDelay(now - d.unansweredPingAt - d.roundTrip)
	}
	if d.unansweredPingAt, d.isReported = 0, false; len(batch.Messages) > 0 {
		d.busyUntil = now + busyPeriod
	}
	if isReset || d.heardAt == 0 {
		d.sampleRound = 0
	} else if d.sampleRound != 0 && echoedRound >= d.sampleRound {
		d.roundTrip += (min(now-d.sampleSentTime, maxRoundTripSample) - d.roundTrip) / 8
		d.sampleRound = 0
	}
	d.heardAt, d.expectingSince, d.isBroken, d.isSilent = now, 0, false, false
	d.isUnreachable, d.isDegraded = batch.Unreachable, batch.Degraded
	if batch.Ping {
		d.peerNearestRoundTrip = time.Duration(batch.NearestRoundTripUs) * time.Microsecond
		d.peerSyncLatency = time.Duration(batch.SyncLatencyMs) * time.Millisecond
		d.peerTickLag = time.Duration(batch.TickLagMs) * time.Millisecond
	}
}

func (d *detector) needsPing(now time.Duration) bool {
	switch {
	case d.isReplicationPeer && d.unansweredPingAt == 0 && now < d.busyUntil && now-d.heardAt >= d.timeout/4:
		return true
	case now-d.pingedAt < pingInterval:
		return false
	case d.isBroken || d.isSilent || d.isUnreachable:
		return true
	case d.isReplicationPeer && (now-d.heardAt >= pingInterval || now-d.pingedAt >= roundTripSampleInterval):
		return true
	}
	return d.expectingSince != 0 && now-d.expectingSince >= pingInterval
}

// Tick pings and suspects servers.
func (t *Table) Tick() {
	now := t.process.Now
	wasPaused := now-t.lastTick > pauseThreshold
	timeout := t.updateTimeout(now - t.lastTick)
	t.lastTick = now
	t.updatePosition()
	for _, l := range t.links {
		if l.server == t.process.Server {
			continue
		}
		if l.timeout = timeout; wasPaused && l.expectingSince != 0 {
			l.expectingSince, l.sampleRound, l.unansweredPingAt = now, 0, 0
		}
		t.tickPath(l)
		if l.deferredUntil != 0 && now >= l.deferredUntil {
			t.openBatch(l)
		}
		if l.needsPing(now) && t.process.Layout.FindServer(l.server) != nil {
			t.Ping(l.server)
		}
		if !l.isSilent && l.expectingSince != 0 && t.hasTimedOut(l) {
			t.suspect(l)
		}
	}
	t.updateUnresponsiveServers()
}

func (t *Table) suspect(l *link) {
	wasAlive := l.isAlive()
	l.isSilent = true
	t.process.Counters.Suspicions++
	if wasAlive && l.isReplicationPeer && !l.isReported {
		t.shareSuspicion(l.server)
	}
	t.reportChange(l, false)
}

// IsAlive reports whether server has been heard and messages seem to flow both ways.
func (t *Table) IsAlive(server uint32) bool { return t.get(server).isAlive() }

// IsSuspected reports whether server was expected to answer and has not.
func (t *Table) IsSuspected(server uint32) bool {
	l := t.get(server)
	return l.isBroken || l.isSilent || l.isUnreachable
}

// IsDegraded reports whether server has asked not to be given work.
func (t *Table) IsDegraded(server uint32) bool { return t.get(server).isDegraded }

// GetStableDuration returns the time since the link to server last changed.
func (t *Table) GetStableDuration(server uint32) time.Duration {
	return t.process.Now - t.get(server).changedAt
}

// GetRoundTrip returns the smoothed round trip to server.
func (t *Table) GetRoundTrip(server uint32) time.Duration { return t.get(server).roundTrip }

// SetDegraded sets what this server tells the others about itself.
func (t *Table) SetDegraded(isDegraded bool) {
	if isDegraded != t.isDegraded {
		self := t.get(t.process.Server)
		t.isDegraded, self.isDegraded = isDegraded, isDegraded
		t.reportChange(self, false)
	}
}

// SetReplicationPeers names the servers that are monitored even when no work is in flight.
func (t *Table) SetReplicationPeers(servers []uint32) {
	for _, l := range t.links {
		l.isReplicationPeer = false
	}
	for _, server := range servers {
		t.get(server).isReplicationPeer = true
	}
}

// IsReplicationPeer reports whether server shares a replica set with this one.
func (t *Table) IsReplicationPeer(server uint32) bool { return t.get(server).isReplicationPeer }

// ExpectReply reports that a request to server is still unanswered, so that it is pinged, and
// suspected if it stays silent.
func (t *Table) ExpectReply(server uint32) { t.get(server).expectReply(t.process.Now) }

// IsResponsive reports whether server is a good choice for work that any server can do.
func (t *Table) IsResponsive(server uint32) bool {
	l := t.get(server)
	return l.isAlive() && !l.isDegraded && !l.isLate(t.process.Now) && (l.expectingSince == 0 || t.process.Now-l.expectingSince < pingInterval)
}
