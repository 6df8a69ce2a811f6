package link

import "time"

// The silence timeout follows the longest recent delay of a reply to a ping, on any link. So it is
// short while replies are prompt, and a busy or lossy cluster does not flap: a wrong suspicion restores
// silenceTimeout.
const (
	minSilenceTimeout = 40 * time.Millisecond
	// A delay is forgotten by a factor of e in delayMemory.
	delayMemory = 5 * time.Second
	// For busyPeriod after a replication peer's last message, it is pinged as soon as it falls silent.
	busyPeriod = 100 * time.Millisecond

	// The tick lag is the mean by which the gaps between ticks exceed normalTickGap, over tickLagMemory.
	normalTickGap = 20 * time.Millisecond
	maxTickGap    = 500 * time.Millisecond
	tickLagMemory = 2 * time.Second
)

// adaptiveTimeout is the part of a detector that suspects a server before silenceTimeout.
type adaptiveTimeout struct {
	timeout          time.Duration // of the whole table, at the last tick
	peakDelay        time.Duration // on the link to this server itself, that of its ticks
	unansweredPingAt time.Duration // the first ping since the server was last heard, or 0
	busyUntil        time.Duration
	isReported       bool // another server has suspected it since it was last heard
}

func (a *adaptiveTimeout) recordDelay(delay time.Duration) {
	a.peakDelay = max(a.peakDelay, min(delay, silenceTimeout))
}

// updateTimeout ages the delays by tickGap, and returns the timeout.
func (t *Table) updateTimeout(tickGap time.Duration) time.Duration {
	if t.lastTick != 0 {
		t.recordTickGap(tickGap)
	}
	timeout := minSilenceTimeout
	for _, l := range t.links {
		timeout = max(timeout, 2*l.peakDelay)
		l.peakDelay -= l.peakDelay * min(tickGap, pauseThreshold) / delayMemory
	}
	return min(timeout, silenceTimeout)
}

// recordTickGap weighs a gap by its length, as a message that arrives at a random time does.
func (t *Table) recordTickGap(gap time.Duration) {
	t.get(t.process.Server).recordDelay(gap)
	gap = min(gap, maxTickGap)
	t.tickLag += (max(gap-normalTickGap, 0) - t.tickLag) * gap / tickLagMemory
}

// hasTimedOut reports whether l, which owes a reply, has been silent too long. Only the delays of
// replication peers are sampled often enough for the adaptive timeout, so it takes a report by one of
// those to suspect another server early.
func (t *Table) hasTimedOut(l *link) bool {
	// If both servers are short of CPU, so is any successor, and a failover would only add to the load.
	now := t.process.Now - 4*min(t.tickLag, l.peerTickLag)
	switch {
	case now-l.expectingSince > silenceTimeout+4*l.roundTrip:
		return true
	case l.timeout == silenceTimeout || l.unansweredPingAt == 0 || !l.isAlive():
		return false
	case l.isReported:
		return now-l.unansweredPingAt > l.timeout/4+2*max(l.roundTrip, t.nearestRoundTrip)
	}
	return l.isReplicationPeer && now-l.unansweredPingAt > l.timeout+2*l.roundTrip
}

// isLate reports whether the server may have failed, although it is not suspected yet.
func (d *detector) isLate(now time.Duration) bool {
	return d.isReported || d.unansweredPingAt != 0 && now-d.unansweredPingAt >= d.timeout/4+2*d.roundTrip
}
