package connpool

import (
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/accrual"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

type connectionState uint8

const (
	stateDialing connectionState = iota
	stateOpen
	stateClosed
)

// Connection multiplexes the calls of many goroutines over one Stream to a server.
type Connection struct {
	pool    *Pool
	stream  Stream
	address string
	target  dialTarget

	// HandleWelcome sets these.
	sessionServer       txn.SessionServer
	server              uint32 // its ID, or 0 if the server does not tell
	ancestorClusterIDs  []uint64
	term                uint64
	clusterChangeCount  uint64
	binaryVersion       wire.ClusterVersion
	isAddressAdvertised bool // address is a server's own, and not a load balancer's

	// Guarded by pool.mutex, which is locked before mutex.
	state     connectionState
	dialedAt  time.Duration
	expiresAt time.Duration // of an entry of Pool.directConnections
	detector  *accrual.Detector
	level     accrual.Level // as of the last tick, report or answer to a ping

	// Written under pool.mutex.
	isResponsive             atomic.Bool // it is a good choice for a request that any server can serve
	isProbed                 atomic.Bool // a ping is unanswered
	isUnhealthySessionServer atomic.Bool // as of the last batch

	// Until this monotonic time, the server has reported saturation too recently for work that another can do.
	avoidedUntil atomic.Int64

	receiveState
	batchState
}

// dialLocked returns a connection whose handshake has started.
func (p *Pool) dialLocked(address string, target dialTarget) *Connection {
	c := &Connection{
		pool: p, address: address, target: target,
		dialedAt: p.environment.GetMonotonicTime(), detector: p.monitor.NewDetector(),
	}
	c.pending, c.finishYield = map[uint64]*call{}, c.flushAfterYield
	c.stream = p.environment.Dial(c)
	p.connections = append(p.connections, c)
	return c
}

// GetAddress returns the address that is dialed.
func (c *Connection) GetAddress() string { return c.address }

// GetClusterID is valid once the connection has been opened.
func (c *Connection) GetClusterID() uint64 { return c.sessionServer.ClusterID }

// GetTerm returns the term of the server's cluster, as of the handshake.
func (c *Connection) GetTerm() uint64 { return c.term }

// GetClusterChangeCount returns how often the pool had changed its cluster when c became its session server connection.
func (c *Connection) GetClusterChangeCount() uint64 { return c.clusterChangeCount }

// GetStream returns the result of Environment.Dial.
func (c *Connection) GetStream() Stream { return c.stream }

// IsDirect reports whether c is only an alternative to the session server connection.
func (c *Connection) IsDirect() bool { return c.target.isDirect }

// NeedsUpgrade reports whether the server of c runs an earlier release. If it was drained while it was down, upgraded
// members refuse it, so it never learns that, and answers from its outdated layout and metadata.
func (c *Connection) NeedsUpgrade() bool { return c.binaryVersion < wire.BinaryVersion }

// HandleWelcome reports a successful handshake, which has taken duration.
func (c *Connection) HandleWelcome(welcome *wire.Welcome, duration time.Duration) {
	p := c.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if c.state != stateDialing {
		return
	}
	c.state, c.server, c.ancestorClusterIDs = stateOpen, welcome.Server, welcome.ListAncestors()
	c.binaryVersion, c.term = welcome.BinaryVersion, welcome.Term
	c.isAddressAdvertised = slices.Contains(welcome.Addresses, c.address)
	cacheBytes := p.config.CacheBytes
	if c.IsDirect() {
		cacheBytes = 0
	}
	c.sessionServer = txn.SessionServer{
		ClusterID: welcome.ClusterId, ShardCount: welcome.ShardCount, ClusterVersion: welcome.ClusterVersion,
		IdempotencyPrefix: strings.Clone(welcome.IdempotencyPrefix), Cache: txn.NewCache(cacheBytes),
	}
	c.detector.SetPath(duration/2, unreportedTimeout) // the TCP handshake and the Hello take a round trip each
	c.setLevelLocked(accrual.Responsive)
	if !c.IsDirect() {
		p.handleSearchResultLocked(c, welcome)
	}
	p.signalChangeLocked()
}

// HandleClose reports that the stream or its handshake has ended with cause.
func (c *Connection) HandleClose(cause error) {
	p := c.pool
	p.mutex.Lock()
	wasDialing := c.state == stateDialing
	p.closeLocked(c)
	if wasDialing && !c.IsDirect() {
		p.handleDialFailureLocked(cause)
	}
	p.mutex.Unlock()
	if !wasDialing && !c.IsDirect() {
		p.environment.WakeWatchers()
	}
}

// closeLocked closes c and fails its calls. If c is the session server connection, the next call reconnects, so that idle
// clients do not add to the load after a failure.
func (p *Pool) closeLocked(c *Connection) {
	switch c.state {
	case stateClosed:
		return
	case stateOpen:
		c.expiresAt = 0
	case stateDialing:
		c.expiresAt = p.environment.GetMonotonicTime() + idleTimeout
		p.signalChangeLocked()
	}
	c.state = stateClosed
	c.setLevelLocked(accrual.Failed)
	c.stream.Close()
	p.connections = slices.DeleteFunc(p.connections, func(other *Connection) bool { return other == c })
	if p.sessionServer.CompareAndSwap(c, nil) {
		p.scheduleRediscoveryLocked()
	}
	if p.standby == c {
		p.standby = nil
	}
	c.failCalls()
}

func (c *Connection) setLevelLocked(level accrual.Level) {
	c.level = level
	isResponsive := level == accrual.Responsive && !c.isUnhealthySessionServer.Load()
	if !c.isResponsive.Swap(isResponsive) && isResponsive {
		c.pool.signalChangeLocked() // for FindDetour
	}
}
