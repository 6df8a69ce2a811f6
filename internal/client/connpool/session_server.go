package connpool

import (
	"context"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/accrual"
	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// sessionServerChangeBurst is how many session servers that report a shard unavailable a client may leave at once. It may leave
// one more per idleTimeout. So it escapes from two isolated servers, and a shard that is really down does not make it
// discard its cache continuously.
const sessionServerChangeBurst = 2

// sessionServerState is the part of a Pool that chooses the session server.
type sessionServerState struct {
	// standby is the result of a search while the session server is only late. It reports whether the other servers
	// suspect that one, and replaces it if it fails.
	standby *Connection

	search              *search // nil unless one is in progress
	failedSearch        *search // the last one, if it found no server for a disconnected client
	sessionServerSearch *search // the last one that succeeded

	clusterID, term    uint64
	ancestorClusterIDs []uint64
	clusterChangeCount uint64
	discovered         []string
	isRediscoveryDue   bool   // see scheduleRediscoveryLocked
	lastAddress        string // of the current or last session server
	reporterAddress    string // of the server that last reported the session server unresponsive

	adoptedAt               time.Duration
	isSessionServerRejected bool          // it has reported a shard unavailable
	burstAvailableAt        time.Duration // when the whole sessionServerChangeBurst is available again
	// Searches for the successor of a connected session server back off exponentially.
	nextSearchAt, searchDelay time.Duration
}

// GetAddress returns the address of the session server, or "" while there is none.
func (p *Pool) GetAddress() string {
	if c := p.sessionServer.Load(); c != nil {
		return c.address
	}
	return ""
}

// GetAncestorClusterIDs returns the cluster whose backup was restored into the pool's cluster, followed by
// that cluster's ancestors.
func (p *Pool) GetAncestorClusterIDs() []uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.ancestorClusterIDs
}

// GetSessionServer implements txn.Runtime.
func (p *Pool) GetSessionServer(ctx context.Context) (*txn.SessionServer, error) {
	c, err := p.GetSessionServerConnection(ctx)
	if err != nil {
		return nil, err
	}
	return &c.sessionServer, nil
}

// FindSessionServerConnection returns the connection to the session server, or nil.
func (p *Pool) FindSessionServerConnection() *Connection { return p.sessionServer.Load() }

// GetSessionServerConnection returns the connection to the session server, and waits for one if there is none.
func (p *Pool) GetSessionServerConnection(ctx context.Context) (*Connection, error) {
	for {
		if c := p.sessionServer.Load(); c != nil {
			return c, nil
		}
		if err := p.reconnect(ctx); err != nil {
			return nil, err
		}
	}
}

func (p *Pool) reconnect(ctx context.Context) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed {
		return txn.ErrClosed
	}
	p.updateSessionServerLocked()
	if p.sessionServer.Load() != nil {
		return nil
	}
	if p.search == nil {
		if failed := p.failedSearch; failed != nil && p.environment.GetMonotonicTime()-failed.endedAt < timeouts.Stall {
			return failed.err
		}
		p.startSearchLocked(nil)
	}
	return p.waitForSearchLocked(ctx, p.search.overdueAt)
}

// ChangeSessionServer implements txn.Runtime. Requests in flight finish on the former connection.
func (p *Pool) ChangeSessionServer(ctx context.Context, sentAt time.Duration) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	sessionServer, now := p.sessionServer.Load(), p.environment.GetMonotonicTime()
	if sessionServer == nil || p.adoptedAt > sentAt {
		return true
	}
	if p.search == nil && !sessionServer.isUnhealthySessionServer.Load() && p.burstAvailableAt-now <= (sessionServerChangeBurst-1)*idleTimeout {
		p.burstAvailableAt = max(p.burstAvailableAt, now) + idleTimeout
		p.isSessionServerRejected, p.nextSearchAt = true, 0
		p.updateSessionServerLocked()
	}
	// Usually the shard is down, and the request must fail fast. So it does not wait for a repeated search, nor for
	// dials of silent servers.
	if s, isFirstSearch := p.search, p.searchDelay == timeouts.Stall; s != nil && (p.isSessionServerRejected || isFirstSearch) {
		_ = p.waitForSearchLocked(ctx, s.startedAt+timeouts.Settling) // the session server shows the result
	}
	return p.sessionServer.Load() != sessionServer
}

// updateSessionServerLocked replaces a session server that has failed, is unhealthy or is rejected, or else starts a search for its
// successor. One that is only late is kept, because that keeps the cache.
func (p *Pool) updateSessionServerLocked() {
	sessionServer := p.sessionServer.Load()
	if s := p.search; s != nil && s.target.rejectsUnhealthySessionServer && (sessionServer == nil || sessionServer.level == accrual.Failed) {
		p.widenSearchLocked()
	}
	switch {
	case p.isClosed:
	case sessionServer != nil && sessionServer.level != accrual.Failed && !sessionServer.isUnhealthySessionServer.Load() && !p.isSessionServerRejected &&
		!p.isStandbyPreferredLocked(sessionServer):
		p.searchDelay = 0
	case p.standby != nil && p.standby.isResponsive.Load():
		p.adoptStandbyLocked()
	case sessionServer != nil:
		p.seekSuccessorLocked(sessionServer)
	}
}

// seekSuccessorLocked starts a search for a server that can replace session server, unless one has started recently.
func (p *Pool) seekSuccessorLocked(sessionServer *Connection) {
	now := p.environment.GetMonotonicTime()
	if p.search == nil && now >= p.nextSearchAt {
		p.searchDelay = min(max(2*p.searchDelay, timeouts.Stall), timeouts.Outage)
		p.nextSearchAt = now + p.searchDelay/2 + p.drawDelay(p.searchDelay)
		p.startSearchLocked(sessionServer)
	}
}

// handleSearchResultLocked ends the search that has opened c, and makes c the standby for timeouts.Outage.
func (p *Pool) handleSearchResultLocked(c *Connection, welcome *wire.Welcome) {
	p.sessionServerSearch, p.failedSearch = p.search, nil
	p.endSearchLocked(nil)
	p.setClusterTime(welcome.Time)
	p.setDiscoveredLocked(welcome.Addresses)
	p.setPreferredZoneLocked(welcome.PreferredZone)
	if p.standby != nil {
		p.closeLocked(p.standby)
	}
	p.standby = c
	p.updateSessionServerLocked()
	if p.standby == c {
		p.probeLocked(c)
		p.startTimer(timeouts.Outage, func() {
			if p.standby == c {
				p.closeLocked(c)
			}
		})
	}
}

// adoptStandbyLocked makes the standby the session server connection, and retires the previous one.
func (p *Pool) adoptStandbyLocked() {
	c, moveDelay := p.standby, idleTimeout // after a failure, the preferred zone may be the cause
	if p.lastAddress == "" {
		moveDelay = 0
	}
	p.standby, p.lastAddress, p.reporterAddress = nil, c.address, ""
	if p.clusterID != c.sessionServer.ClusterID {
		p.clusterChangeCount++
	}
	c.clusterChangeCount = p.clusterChangeCount
	p.clusterID, p.term, p.ancestorClusterIDs = c.sessionServer.ClusterID, c.term, c.ancestorClusterIDs
	p.adoptedAt, p.isSessionServerRejected = p.environment.GetMonotonicTime(), false
	p.nextSearchAt, p.searchDelay, p.advisedServer = 0, 0, 0
	if previous := p.sessionServer.Swap(c); previous != nil {
		p.retireLocked(previous)
		p.environment.WakeWatchers() // else the next frame would wake one, and then wait for the watch to reopen
	}
	p.scheduleZoneMoveLocked(moveDelay)
}

// retireLocked closes c now if its calls cannot succeed, and otherwise once they have ended.
func (p *Pool) retireLocked(c *Connection) {
	if c.state != stateOpen || c.level == accrual.Failed || c.isUnhealthySessionServer.Load() {
		p.closeLocked(c)
		return
	}
	c.refuseCalls()
	p.requestTickLocked(tickInterval)
}
