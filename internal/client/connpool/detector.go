package connpool

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/accrual"
	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
)

// A connection whose calls have had no response for a whole tick is pinged, and package accrual judges the ping. A
// client cannot tell a failed server from a lost packet. Other servers can, and list the unresponsive ones in each
// batch. So a client whose ping is late pings another server, and gives up a connection as soon as the two agree.
const (
	tickInterval = 25 * time.Millisecond
	// watchTickInterval applies while only watchers wait. If a process with thousands of them falls behind, their ticks
	// and pings would otherwise take the CPU time that it needs to catch up.
	watchTickInterval = 100 * time.Millisecond
	// unreportedTimeout is the least timeout of a server that no other reports. It outlasts one TCP retransmission.
	unreportedTimeout = 240 * time.Millisecond
	// uploadBytesPerTick postpones the ping, which would queue behind large requests.
	uploadBytesPerTick = 128 << 10
)

// detectorState is the part of a Pool that detects failed servers. It ticks only while a response is due.
type detectorState struct {
	monitor   accrual.Monitor
	tickTimer Timer
	tickDelay atomic.Int64 // the interval of the scheduled tick, or 0 without one; written under Pool.mutex
	// tickConnections is a reused copy of Pool.connections, from which a tick may delete.
	tickConnections []*Connection
}

func (p *Pool) hasTickWithin(interval time.Duration) bool {
	delay := time.Duration(p.tickDelay.Load())
	return delay != 0 && delay <= interval
}

// requestTick schedules a tick after interval, unless one is due by then.
func (p *Pool) requestTick(interval time.Duration) {
	if !p.hasTickWithin(interval) {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.requestTickLocked(interval)
	}
}

func (p *Pool) requestTickLocked(interval time.Duration) {
	if p.hasTickWithin(interval) {
		return
	}
	p.tickDelay.Store(int64(interval))
	p.monitor.Tick(p.environment.GetMonotonicTime(), interval)
	if p.tickTimer == nil {
		p.tickTimer = p.startTimer(interval, p.handleTickLocked)
	} else {
		p.tickTimer.Reset(interval)
	}
}

func selectTickInterval(isForWatch bool) time.Duration {
	if isForWatch {
		return watchTickInterval
	}
	return tickInterval
}

func (p *Pool) handleTickLocked() {
	p.monitor.Tick(p.environment.GetMonotonicTime(), 0)
	p.tickConnections = append(p.tickConnections[:0], p.connections...)
	for _, c := range p.tickConnections {
		if c.state == stateOpen {
			p.tickConnectionLocked(c)
		}
	}
	clear(p.tickConnections)
	p.tickDelay.Store(0) // before the check, so that a concurrent call is seen there or restarts the ticks itself
	for _, c := range p.connections {
		if c.needsTicks() {
			p.requestTickLocked(selectTickInterval(c.servesOnlyWatches()))
		}
	}
}

func (p *Pool) tickConnectionLocked(c *Connection) {
	isSilent, isDrained := c.countTick()
	if isDrained {
		p.closeLocked(c)
		return
	}
	if isSilent {
		p.probeLocked(c)
	}
	p.judgeLocked(c)
	if c.level == accrual.Late {
		p.requestReportLocked(c)
	}
}

// probeLocked pings the server of c, unless a ping is unanswered.
func (p *Pool) probeLocked(c *Connection) {
	if !c.isProbed.Swap(true) {
		c.detector.RecordProbe(p.environment.GetMonotonicTime())
		c.sendPing()
		p.requestTickLocked(selectTickInterval(c.servesOnlyWatches()))
	}
}

// judgeLocked updates the level of c, and gives c up if its server has failed. A session server connection without a successor
// stays open for timeouts.Outage.
func (p *Pool) judgeLocked(c *Connection) {
	if c.state != stateOpen || !c.isProbed.Load() {
		return
	}
	now := p.environment.GetMonotonicTime()
	c.setLevelLocked(c.detector.GetLevel(now))
	switch {
	case c.level != accrual.Failed:
	case c == p.sessionServer.Load() && c.detector.GetSilence(now) < timeouts.Outage:
		p.updateSessionServerLocked()
	default:
		p.closeLocked(c)
	}
}

// requestReportLocked pings a server other than that of late. If late is the only connection, it seeks a standby. A late
// standby suggests that all servers are slow, so it then waits until one of the two has failed.
func (p *Pool) requestReportLocked(late *Connection) {
	others := slices.DeleteFunc(slices.Clone(p.connections), func(c *Connection) bool {
		return !c.isResponsive.Load()
	})
	if len(others) > 0 {
		p.probeLocked(others[p.random.IntN(len(others))])
	} else if late == p.sessionServer.Load() && p.standby == nil && !late.servesOnlyWatches() {
		p.seekSuccessorLocked(late)
	}
}

// servesOnlyWatches reports whether c has pending calls, and all are those of watchers. Each of a server's thousands of
// watchers calls once a second, so all of them notice a short stall. Their dials would prolong it.
func (c *Connection) servesOnlyWatches() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, pending := range c.pending { // the order has no effect
		if !pending.isForWatch {
			return false
		}
	}
	return len(c.pending) > 0
}

// handleHealth takes a batch of c that answers a ping, or that has news about any server. newlyListed has the
// unresponsive servers that the previous batch did not list. A report counts only once, because a server that
// answers although it is reported may be in another part of a split cluster.
func (p *Pool) handleHealth(c *Connection, isUnhealthySessionServer bool, newlyListed []uint32) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if c.state != stateOpen {
		return
	}
	now := p.environment.GetMonotonicTime()
	if c.isProbed.Swap(false) {
		roundTrip := c.detector.GetSilence(now)
		c.detector.RecordMessage(now)
		c.detector.RecordRoundTrip(roundTrip)
	}
	c.isUnhealthySessionServer.Store(isUnhealthySessionServer)
	c.setLevelLocked(accrual.Responsive)
	switch {
	case !isUnhealthySessionServer:
		p.recordReportsLocked(c, newlyListed)
	case c != p.sessionServer.Load():
		p.closeLocked(c) // its calls would wait for leaders that the server cannot reach
	}
	p.updateSessionServerLocked()
}

// HandleProgress reports that a part of a batch has arrived. The answer to a ping would wait behind the remainder.
func (c *Connection) HandleProgress() {
	c.recordPartialBatch()
	c.mutex.Lock()
	c.silentTicks = 0
	c.mutex.Unlock()
	if !c.isProbed.Load() {
		return
	}
	p := c.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if c.state == stateOpen && c.isProbed.Swap(false) {
		c.detector.RecordMessage(p.environment.GetMonotonicTime())
		c.setLevelLocked(accrual.Responsive)
		p.updateSessionServerLocked()
	}
}

// recordReportsLocked shortens the timeout of each connection to one of servers.
func (p *Pool) recordReportsLocked(reporter *Connection, servers []uint32) {
	now := p.environment.GetMonotonicTime()
	for _, c := range p.connections {
		isListed := c.state == stateOpen && slices.Contains(servers, c.server)
		if !isListed || c.sessionServer.ClusterID != reporter.sessionServer.ClusterID || c.detector.IsReported() || c.isUploading() {
			continue
		}
		if c == p.sessionServer.Load() {
			p.reporterAddress = reporter.address
		}
		p.probeLocked(c)
		c.detector.RecordReport()
		c.setLevelLocked(max(c.level, accrual.Late))
		remaining := c.detector.GetTimeout(now, accrual.Failed) - c.detector.GetSilence(now)
		p.startTimer(remaining+time.Nanosecond, func() { p.judgeLocked(c) })
	}
}

// estimateHandshakeTimeLocked returns the time within which a server as distant as that of c should accept a client.
func (c *Connection) estimateHandshakeTimeLocked() time.Duration {
	const handshakeRoundTrips = 4 // TCP, TLS and the Hello, with one to spare
	return tickInterval + handshakeRoundTrips*c.detector.GetRoundTrip()
}
