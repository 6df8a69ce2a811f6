// Package connpool is the state machine of a client's connections. It chooses a session server, routes requests,
// detects failed servers and moves to another.
//
// Like package txn, it starts no goroutine, reads no clock and does not depend on the order of a map. Its inputs are
// the calls of txn.Runtime, timers, and the events of each Connection. Package session runs it on sockets, and the
// simulator on a simulated network.
package connpool

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// Config configures a Pool. Package qgraph documents the fields.
type Config struct {
	Addresses        []string
	CacheBytes       int // 0: no cache
	DisableDiscovery bool
	// ClusterID, unless 0, is the only cluster that the pool connects to.
	ClusterID uint64
}

// Pool implements the methods of txn.Runtime that need a server. It is safe for concurrent use.
type Pool struct {
	config        Config
	environment   Environment
	random        *rand.Rand                 // has no state of its own
	sessionServer atomic.Pointer[Connection] // written under mutex; nil while disconnected
	timeOffset    atomic.Int64               // cluster time minus monotonic time, in microseconds
	downloads     downloadHistory

	router
	// directCommits has, by nonce, the commits that the session server has not reported. A server accepts an
	// acknowledgement only from the committing session.
	directCommits connectionTable
	grants        connectionTable // by lock

	// mutex guards the remaining fields. A call to a responsive server does not lock it.
	mutex       sync.Mutex
	isClosed    bool
	connections []*Connection // that are open or in their handshake
	changed     chan struct{} // see waitForChangeLocked; nil if nobody waits
	sessionServerState
	preferredZoneState
	directState
	detectorState
}

// New returns a Pool that connects at its first call.
func New(config Config, environment Environment) *Pool {
	config.Addresses = slices.Clone(config.Addresses)
	p := &Pool{config: config, environment: environment, random: rand.New(randomSource{environment})}
	p.directConnections = map[string]*Connection{}
	return p
}

// SelectCluster makes a new pool, which has run no transaction, leave its cluster unless that has clusterID.
func (p *Pool) SelectCluster(clusterID uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.clusterID == clusterID {
		return
	}
	p.endSearchLocked(nil)
	for len(p.connections) > 0 {
		p.closeLocked(p.connections[0])
	}
	p.clusterID, p.discovered = clusterID, nil
}

// Close sends the queued acknowledgements of every connection, and ends all calls.
func (p *Pool) Close() {
	p.mutex.Lock()
	p.isClosed = true
	p.sessionServer.Store(nil)
	p.endSearchLocked(txn.ErrClosed)
	open := slices.DeleteFunc(slices.Clone(p.connections), func(c *Connection) bool { return c.state != stateOpen })
	p.mutex.Unlock()
	for _, c := range open {
		c.flushAndClose()
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for len(p.connections) > 0 {
		p.closeLocked(p.connections[0])
	}
}

// startTimer calls run after delay, with the mutex locked, unless the pool has closed. Go runs the goroutines of timers
// before those that wait for sockets. Without the yield, an overloaded process would blame servers for answers that it has not read.
func (p *Pool) startTimer(delay time.Duration, run func()) Timer {
	return p.environment.StartTimer(delay, func() {
		p.environment.Yield()
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if !p.isClosed {
			run()
		}
	})
}

// waitForChangeLocked unlocks the mutex until a handshake or a search ends, or for timeout.
func (p *Pool) waitForChangeLocked(ctx context.Context, timeout time.Duration) error {
	if p.changed == nil {
		p.changed = make(chan struct{})
	}
	changed := p.changed
	p.mutex.Unlock()
	defer p.mutex.Lock()
	return p.environment.Sleep(ctx, timeout, changed)
}

func (p *Pool) signalChangeLocked() {
	if p.changed != nil {
		close(p.changed)
		p.changed = nil
	}
}

// drawDelay returns a duration from 0 to limit.
func (p *Pool) drawDelay(limit time.Duration) time.Duration {
	return time.Duration(p.random.Int64N(int64(limit)))
}

// Call implements txn.Runtime.
func (p *Pool) Call(
	ctx context.Context, request *wire.Request, options txn.CallOptions,
) (response *wire.Response, sent bool, err error) {
	if err := ctx.Err(); err != nil {
		return nil, false, err
	}
	c, err := p.GetSessionServerConnection(ctx)
	if err != nil {
		return nil, false, err
	}
	if c.sessionServer.ClusterID != options.ClusterID {
		return nil, false, txn.NewClusterChangedError(options.ClusterID, c.sessionServer.ClusterID)
	}
	if options.Detour != "" {
		return p.findDetourConnection(c, options.Detour).call(ctx, request, options)
	}
	return p.routeCall(ctx, c, request, options)
}

// CallRaw sends one request to the session server, without retries. The caller checks Response.Failure.
func (p *Pool) CallRaw(ctx context.Context, request *wire.Request) (*wire.Response, error) {
	c, err := p.GetSessionServerConnection(ctx)
	if err != nil {
		return nil, err
	}
	return c.CallRaw(ctx, request)
}

// PostAcknowledgement implements txn.Runtime.
func (p *Pool) PostAcknowledgement(acknowledgement *wire.Acknowledge) {
	if direct := p.directCommits.findConnection(acknowledgement.AttemptNonce, true); direct != nil {
		direct.postAcknowledgement(acknowledgement)
	} else if c := p.sessionServer.Load(); c != nil {
		c.postAcknowledgement(acknowledgement)
	}
}

// PostRelease implements txn.Runtime.
func (p *Pool) PostRelease(release *wire.Release) {
	if c := cmp.Or(p.findGrantingConnection(release.Transaction, true), p.sessionServer.Load()); c != nil {
		c.postRelease(release)
	}
}

// GetClusterTime implements txn.Runtime.
func (p *Pool) GetClusterTime() uint64 {
	return uint64(max(p.timeOffset.Load()+p.environment.GetMonotonicTime().Microseconds(), 1))
}

// setClusterTime may move the estimate backwards, because cluster time stops while a cluster is down.
func (p *Pool) setClusterTime(clusterTime uint64) {
	p.timeOffset.Store(int64(clusterTime) - p.environment.GetMonotonicTime().Microseconds())
}
