package link

import (
	"cmp"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/accrual"
	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/health"
)

// TickInterval is the planned time between two calls of Tick.
const TickInterval = timeouts.Tick

// detector is the failure detector of one link. Only replication peers, servers that owe a reply
// and suspected servers are pinged.
type detector struct {
	isReplicationPeer bool
	isBroken          bool // the connection broke, and nothing has arrived since
	isUnreachable     bool // the server reports that it does not hear us
	isDegraded        bool
	isCatchingUp      bool
	healthScore       time.Duration
	stolenDelay       time.Duration
	syncLatency       time.Duration // of the server's log, as of its last ping

	probation           health.Probation
	wasHealthy          bool // at changedAt
	hadFailedRepeatedly bool // at the last tick

	// As of the last tick or batch. Failed lasts until the next batch.
	level                            accrual.Level
	roundTrip, retransmissionTimeout time.Duration

	heardAt, pingedAt, changedAt time.Duration
	lastBatchTime                uint64        // the highest cluster time at which the server has sent a received batch
	expectingSince               time.Duration // 0 if no reply is due
	progressAnsweredAt           time.Duration
	unansweredCount              int // the batches sent since heardAt
	// When the last batch with messages arrived, and the smoothed time between such batches.
	trafficAt, trafficInterval time.Duration

	sampleRound     uint64        // the ping being timed, or 0
	sampleSentAt    time.Duration // in the monitor's running time
	latestRoundTrip time.Duration
	minRoundTrip    time.Duration // 0 before the first sample
	// baseRoundTrip follows a shorter sample at once, and a longer one slowly.
	baseRoundTrip time.Duration
	// unloadedRoundTrip is the lowest sample since the last one that this server sent while unloaded. A longer route
	// raises the demand, but only after that ping has left.
	unloadedRoundTrip time.Duration
	isSampleUnloaded  bool
	distance          time.Duration // see GetDistance
}

func (d *detector) isSilent() bool { return d.level == accrual.Failed }

func (d *detector) isSuspected() bool { return d.isBroken || d.isSilent() || d.isUnreachable }

func (l *link) isAlive() bool { return l.incarnation != 0 && !l.isSuspected() }

func (d *detector) expectReply(now time.Duration) {
	if d.expectingSince == 0 {
		d.expectingSince = now
	}
}

// recordPing follows the sending of batch, and adds the parts of this server's health score to it.
func (t *Table) recordPing(l *link, batch *wire.PeerBatch) {
	now := t.process.Now
	l.pingedAt = now
	l.accrual.RecordProbe(now)
	if l.sampleRound == 0 {
		l.sampleRound, l.sampleSentAt = t.round, t.monitor.GetRunningTime(now)
		l.isSampleUnloaded = t.process.Scheduler.IsUnloaded()
	}
	batch.NearestRoundTripUs = uint32(t.nearestRoundTrip.Microseconds())
	batch.SyncLatencyMs = uint32(t.process.RecentSyncLatency.Milliseconds())
	batch.TickLagMs = uint32(t.getLocalDelay().Milliseconds())
	if t.process.Layout.HasVersion(wire.Version4) {
		batch.StolenDelayUs = uint32(t.GetStolenDelay().Microseconds())
	}
}

func (t *Table) recordReceipt(l *link, batch *wire.PeerBatch, isReset bool) {
	now := t.process.Now
	isNewConnection := l.isBroken || l.heardAt == 0
	if isNewConnection { // the silence was no delay
		l.accrual.Reset()
	} else if l.isSilent() {
		t.process.Counters.EndedSilences++
		t.recordSilence(l, true)
	}
	l.accrual.RecordMessage(now)
	if isNewConnection || isReset || l.isSilent() { // the timed ping may have been lost
		l.sampleRound = 0
	}
	if l.sampleRound != 0 && l.echoedRound >= l.sampleRound {
		l.sampleRound, l.latestRoundTrip = 0, t.monitor.GetRunningTime(now)-l.sampleSentAt
		if health.IsOutlier(l.latestRoundTrip, l.roundTrip) { // the cause may be this server's own network
			t.resamplesUntil = now + timeouts.Stall
		}
		l.minRoundTrip = min(cmp.Or(l.minRoundTrip, l.latestRoundTrip), l.latestRoundTrip)
		l.baseRoundTrip = min(l.latestRoundTrip, l.baseRoundTrip+(min(l.latestRoundTrip, accrual.MaxTimeout)-l.baseRoundTrip)/8)
		if l.isSampleUnloaded || l.latestRoundTrip < l.unloadedRoundTrip {
			l.unloadedRoundTrip = l.latestRoundTrip
		}
		l.accrual.RecordRoundTrip(l.latestRoundTrip)
		l.roundTrip, l.retransmissionTimeout = l.accrual.GetRoundTrip(), l.accrual.GetRetransmissionTimeout()
	}
	if len(batch.Messages) > 0 {
		l.trafficInterval += (min(now-l.trafficAt, timeouts.Poll) - l.trafficInterval) / 8
		l.trafficAt = now
	}
	l.heardAt, l.expectingSince, l.isBroken, l.level = now, 0, false, accrual.Responsive
	l.unansweredCount, l.lastBatchTime = 0, max(l.lastBatchTime, batch.Time)
	l.isUnreachable, l.isDegraded, l.isCatchingUp = batch.Unreachable, batch.Degraded, batch.CatchingUp
	if batch.Ping {
		l.syncLatency = time.Duration(batch.SyncLatencyMs) * time.Millisecond
		l.stolenDelay = time.Duration(batch.StolenDelayUs) * time.Microsecond
		l.healthScore = health.ComputeScore(time.Duration(batch.NearestRoundTripUs)*time.Microsecond,
			l.syncLatency, time.Duration(batch.TickLagMs)*time.Millisecond)
	}
}

// HandleProgress reports that a part of a frame from server has arrived, which answers a ping. That server's own pings
// may wait behind the frame, so it gets a batch per tick.
func (t *Table) HandleProgress(server uint32) {
	l := t.get(server)
	l.accrual.Reset()
	if now := t.process.Now; now-l.progressAnsweredAt >= TickInterval {
		l.progressAnsweredAt = now
		t.openBatch(l)
	}
}

// needsPing pings a monitored server after timeouts.Poll of silence, or after one tick while its batches are less than a
// tick apart. A replication peer is pinged at least every timeouts.Stall, which measures the round trip and carries the
// health score. With dense traffic, or after an unusual sample, that is every timeouts.Poll.
func (t *Table) needsPing(l *link) bool {
	now := t.process.Now
	hasDenseTraffic := l.trafficInterval < TickInterval && now-l.trafficAt < timeouts.Poll
	switch {
	case l.isReplicationPeer && hasDenseTraffic && now-l.heardAt >= TickInterval && !l.accrual.HasProbe():
		return true
	case now-l.pingedAt < timeouts.Poll:
		return false
	case t.isIdle && l.isReplicationPeer && !l.isSuspected() && l.expectingSince == 0:
		return l.needsIdlePing(now)
	case l.isSuspected(), l.isReplicationPeer && (hasDenseTraffic || now < t.resamplesUntil):
		return true
	case l.isReplicationPeer && (now-l.heardAt >= timeouts.Poll || now-l.pingedAt >= timeouts.Stall):
		return true
	}
	return l.expectingSince != 0 && now-l.expectingSince >= timeouts.Poll
}

// Tick pings and suspects servers.
func (t *Table) Tick() {
	now := t.process.Now
	t.tickLateness = t.monitor.Tick(now, TickInterval)
	t.updatePosition()
	t.updateLocalDelays(now - t.lastTick)
	t.updateProbations(now - t.lastTick)
	t.lastTick = now
	for _, l := range t.active {
		if l.server == t.process.Server {
			continue
		}
		t.tickPath(l)
		if l.deferredUntil != 0 && now >= l.deferredUntil {
			l.causes |= causeDeferral
			t.openBatch(l)
		}
		if t.needsPing(l) {
			t.probe(l)
		}
		if !l.isSilent() {
			t.updateLevel(l)
		}
	}
	t.updateUnresponsiveServers()
	t.deactivateLinks()
	t.silences, t.newSilences = t.newSilences, nil
}

// probe pings the server. One that has left the layout cannot answer, and is suspected in the same time.
func (t *Table) probe(l *link) {
	l.accrual.RecordProbe(t.process.Now)
	if t.process.Layout.FindServer(l.server) != nil {
		t.sendPing(l, causeProbe)
	}
}

func (t *Table) updateLevel(l *link) {
	wasAlive := l.isAlive()
	l.level = l.accrual.GetLevel(t.process.Now)
	if !l.isSilent() {
		return
	}
	t.process.Counters.Suspicions++
	t.recordSilence(l, false)
	if wasAlive && l.isReplicationPeer && !l.accrual.IsReported() {
		t.shareSuspicion(l.server)
	}
	t.reportChange(l, false)
}

// IsAlive reports whether server has been heard and messages seem to flow both ways.
func (t *Table) IsAlive(server uint32) bool { return t.get(server).isAlive() }

// IsSuspected reports whether server was expected to answer and has not.
func (t *Table) IsSuspected(server uint32) bool { return t.get(server).isSuspected() }

// CanTakeWork reports whether server is neither suspected, degraded nor catching up.
func (t *Table) CanTakeWork(server uint32) bool {
	l := t.get(server)
	return !l.isSuspected() && !l.isDegraded && !l.isCatchingUp
}

// IsCatchingUp reports whether server has returned, and its replicas are not current yet.
func (t *Table) IsCatchingUp(server uint32) bool { return t.get(server).isCatchingUp }

// SetCatchingUp sets what IsCatchingUp reports for this server, here and on the others.
func (t *Table) SetCatchingUp(isCatchingUp bool) { t.get(t.process.Server).isCatchingUp = isCatchingUp }

// IsDegraded reports whether server has asked not to be given work.
func (t *Table) IsDegraded(server uint32) bool { return t.get(server).isDegraded }

// GetLastBatchTime returns the last cluster time at which server is known to have run, or 0.
func (t *Table) GetLastBatchTime(server uint32) uint64 { return t.get(server).lastBatchTime }

// GetStableDuration returns the time since the link to server last changed.
func (t *Table) GetStableDuration(server uint32) time.Duration {
	return t.process.Now - t.get(server).changedAt
}

// IsOnProbation reports whether server has not been healthy for long enough to get its shards back.
func (t *Table) IsOnProbation(server uint32) bool {
	return t.get(server).probation.IsRunning(t.process.Now, t.GetStableDuration(server))
}

// HasFailedRepeatedly reports whether server is on a probation that is longer than that after a first failure.
func (t *Table) HasFailedRepeatedly(server uint32) bool {
	return t.get(server).probation.IsLong(t.process.Now) && t.IsOnProbation(server)
}

// GetRoundTrip returns the smoothed round trip to server.
func (t *Table) GetRoundTrip(server uint32) time.Duration { return t.get(server).roundTrip }

// GetRetransmissionTimeout returns the time within which server nearly always answers a ping.
func (t *Table) GetRetransmissionTimeout(server uint32) time.Duration {
	return t.get(server).retransmissionTimeout
}

// GetSyncLatency returns the time that a sync of server's log takes, as of its last ping.
func (t *Table) GetSyncLatency(server uint32) time.Duration { return t.get(server).syncLatency }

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
	for _, l := range t.active {
		l.isReplicationPeer = false
	}
	for _, server := range servers {
		t.activate(server).isReplicationPeer = true
	}
}

// IsReplicationPeer reports whether server shares a replica set with this one.
func (t *Table) IsReplicationPeer(server uint32) bool { return t.get(server).isReplicationPeer }

// ExpectReply reports that a request to server is still unanswered, so that it is pinged, and
// suspected if it stays silent.
func (t *Table) ExpectReply(server uint32) { t.activate(server).expectReply(t.process.Now) }

// IsResponsive reports whether server is a good choice for work that any server can do.
func (t *Table) IsResponsive(server uint32) bool {
	l := t.get(server)
	return l.incarnation != 0 && l.level == accrual.Responsive && t.CanTakeWork(server) &&
		(l.expectingSince == 0 || t.process.Now-l.expectingSince < timeouts.Poll)
}
