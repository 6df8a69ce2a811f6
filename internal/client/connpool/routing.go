package connpool

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// Through its session server, a request takes two round trips. So a busy client learns the routes, and sends a
// request to the leader of its shard. Any server serves any request, so a stale route only costs the second
// round trip.
const (
	// A client is busy from this many calls per routeLifetime. The others keep a single connection.
	busyCallCount = 50
	routeLifetime = time.Second
	// Requests without locality bypass the session server only while at most this many are in flight. Beyond that, one
	// connection's larger batches are worth more than a round trip (journal/client-routing.md).
	maxScatteredCalls = 6
)

// router is the part of a Pool that chooses a server for a request.
type router struct {
	routes         atomic.Pointer[routeTable]
	callCount      atomic.Int64 // since refreshAt was set
	callRate       atomic.Int64 // per routeLifetime, before that
	scatteredCount atomic.Int64 // of the calls in flight
	refreshAt      atomic.Int64 // a monotonic time
	pause          routingPause
	correctedAt    atomic.Int64 // likewise
	requiredUntil  atomic.Int64 // likewise
}

// getRoutes returns nil if the request should go to the session server.
func (p *Pool) getRoutes(sessionServer *Connection, now int64) *routeTable {
	refreshAt := p.refreshAt.Load()
	callCount := p.callCount.Add(1)
	if now >= refreshAt && p.refreshAt.CompareAndSwap(refreshAt, now+int64(routeLifetime)) {
		p.callCount.Store(0)
		elapsed := now - refreshAt + int64(routeLifetime)
		callRate := callCount * int64(routeLifetime) / elapsed
		p.callRate.Store(callRate)
		isBusy := callRate >= busyCallCount || now < p.requiredUntil.Load()
		if p.config.DisableDiscovery || !isBusy {
			p.routes.Store(nil)
		} else {
			p.fetchRoutes(sessionServer)
		}
	}
	routes := p.routes.Load()
	if routes == nil || routes.clusterID != sessionServer.sessionServer.ClusterID {
		return nil
	}
	return routes
}

// requireRoutes makes the client keep routes for idleTimeout, and fetches them at once if it had none.
func (p *Pool) requireRoutes(sessionServer *Connection, now int64) {
	wasRequired := now < p.requiredUntil.Swap(now+int64(idleTimeout))
	if !wasRequired && !p.config.DisableDiscovery && p.routes.Load() == nil {
		p.fetchRoutes(sessionServer)
	}
}

// correctRoutes follows the redirect of a lock request, whose shard may have a new leader.
func (p *Pool) correctRoutes(sessionServer *Connection, now int64) {
	correctedAt := p.correctedAt.Load()
	if p.routes.Load() != nil && now >= correctedAt+int64(timeouts.Poll) && p.correctedAt.CompareAndSwap(correctedAt, now) {
		p.fetchRoutes(sessionServer)
	}
}

// fetchRoutes asks session server for the routes, and does not wait for them.
func (p *Pool) fetchRoutes(sessionServer *Connection) {
	request := &wire.Request{Operation: &wire.Request_Routes{Routes: true}}
	storeRoutes := func(response *wire.Response) {
		if routes := newRouteTable(response.Routes, sessionServer.sessionServer.ClusterID, sessionServer.sessionServer.ShardCount); routes != nil {
			p.routes.Store(routes)
		}
	}
	// After an error there are no routes, so the session server is used.
	_ = sessionServer.enqueue(&call{size: request.SizeVT(), handleResponse: storeRoutes}, request)
}

// omittedConnection stands for a server to which a client does not connect, because it has enough direct connections.
var omittedConnection = &Connection{}

// findConnection returns a usable connection to a server of routes, or nil. It does not wait for one.
//
// Unless isRequired, a client opens at most one connection per call and second. So a server's connections are bounded by
// its load, however many servers and clients there are.
func (p *Pool) findConnection(sessionServer *Connection, routes *routeTable, server uint32, isRequired bool) *Connection {
	if server == 0 || int(server) > len(routes.Addresses) {
		return nil
	}
	address := routes.Addresses[server-1]
	if address == sessionServer.address {
		return sessionServer
	}
	direct := routes.servers[server-1].Load()
	if direct == nil || direct == omittedConnection && isRequired {
		p.mutex.Lock()
		direct = omittedConnection
		if isRequired || p.directConnections[address] != nil || int64(len(p.directConnections)) < max(p.callRate.Load(), busyCallCount) {
			direct = p.openDirectLocked(address, routes.clusterID)
		}
		p.mutex.Unlock()
		routes.servers[server-1].Store(direct)
	}
	if direct == nil || !direct.isResponsive.Load() {
		return nil
	}
	return direct
}

func (c *Connection) isAvoided(now int64) bool { return c != nil && now < c.avoidedUntil.Load() }

// routeCall sends request to the server that answers it soonest.
func (p *Pool) routeCall(ctx context.Context, sessionServer *Connection, request *wire.Request, options txn.CallOptions) (response *wire.Response, sent bool, err error) {
	now := int64(p.environment.GetMonotonicTime())
	if options.LeaderLocation != 0 {
		p.requireRoutes(sessionServer, now)
	}
	if request.GetLock().GetQueueKey() != "" {
		p.correctRoutes(sessionServer, now)
	}
	routes, prefersSessionServer := p.getRoutes(sessionServer, now), false
	if isScattered(request) {
		prefersSessionServer = p.scatteredCount.Add(1) > maxScatteredCalls
		defer p.scatteredCount.Add(-1)
	}
	chosen := p.chooseLockConnection(ctx, sessionServer, request, options)
	switch {
	case chosen != nil:
	case p.pause.includes(request, now):
	case routes == nil:
	case options.LeaderLocation != 0:
		chosen = p.findConnection(sessionServer, routes, routes.Leaders[wire.DecodeLocation(options.LeaderLocation, 0)], true)
	case !prefersSessionServer || sessionServer.isAvoided(now):
		isAvoided := func(server uint32) bool { return routes.isAvoided(sessionServer, server, now) }
		server, isSplit := routes.chooseServer(request, isAvoided)
		if isSplit {
			server = routes.Leaders[request.GetRead().FindShard(0, uint32(len(routes.Leaders)))]
		}
		if prefersSessionServer && isAvoided(server) { // saturated servers need the larger batches most
			break
		}
		if !isSplit {
			chosen = p.findConnection(sessionServer, routes, server, false)
		} else if response := p.readFromLeaders(ctx, sessionServer, routes, request.GetRead()); response != nil {
			return response, true, nil
		}
	}
	if chosen != nil && chosen != sessionServer && ctx.Err() == nil {
		_, _, isAttempt := request.FindAttempt()
		if response, sent, err = p.callDirect(ctx, chosen, request, options); response != nil || sent && isAttempt || errors.Is(err, txn.ErrWindowFull) {
			return response, sent, err
		}
	}
	if err := ctx.Err(); err != nil {
		return nil, sent, err
	}
	response, sent, err = sessionServer.call(ctx, request, options)
	p.checkUnavailable(response, true)
	return response, sent, err
}

// callDirect calls a server other than the session server. If that reports a shard unavailable, a commit's
// response says that it should be retried, and a read has none.
func (p *Pool) callDirect(ctx context.Context, c *Connection, request *wire.Request, options txn.CallOptions) (response *wire.Response, sent bool, err error) {
	response, sent, err = c.call(ctx, request, options)
	if p.checkUnavailable(response, false) {
		if _, _, isAttempt := request.FindAttempt(); !isAttempt {
			return nil, sent, nil
		}
		response.Failure.Code = wire.Code_CODE_NOT_LEADER
	}
	return response, sent, err
}

// checkUnavailable reports whether response has CODE_UNAVAILABLE, and records that in p.pause.
func (p *Pool) checkUnavailable(response *wire.Response, isFromSessionServer bool) bool {
	if response.GetFailure().GetCode() != wire.Code_CODE_UNAVAILABLE {
		return false
	}
	p.pause.recordRefusal(response.Failure, isFromSessionServer, int64(p.environment.GetMonotonicTime()))
	return true
}

// readFromLeaders sends each leader its keys. It returns nil if the session server should read them.
func (p *Pool) readFromLeaders(ctx context.Context, sessionServer *Connection, routes *routeTable, read *wire.ReadRequest) *wire.Response {
	var connections [maxSplitKeys]*Connection
	var parts [maxSplitKeys]*wire.ReadRequest
	partCount := 0
	for i, key := range read.Keys {
		c := p.findConnection(sessionServer, routes, routes.Leaders[read.FindShard(i, sessionServer.sessionServer.ShardCount)], false)
		if c == nil {
			c = sessionServer
		}
		index := slices.Index(connections[:partCount], c)
		if index < 0 {
			index, partCount = partCount, partCount+1
			connections[index], parts[index] = c, read.CopyOptions()
		}
		parts[index].Keys = append(parts[index].Keys, key)
		parts[index].Locations = append(parts[index].Locations, cmp.Or(read.GetLocation(i), read.NearbyLocation))
		if len(read.Counters) > 0 {
			parts[index].Counters = append(parts[index].Counters, read.Counters[i])
		}
	}
	if partCount == 1 && connections[0] == sessionServer {
		return nil
	}
	var calls [maxSplitKeys]*call
	for i, c := range connections[:partCount] {
		var err error
		if calls[i], err = c.startCall(&wire.Request{Operation: &wire.Request_Read{Read: parts[i]}}, nil); err != nil {
			return nil
		}
	}
	merged := &wire.Response{Items: make([]*wire.Item, 0, len(read.Keys))}
	for _, started := range calls[:partCount] {
		response, err := started.wait(ctx)
		if err != nil || p.checkUnavailable(response, false) {
			return nil
		}
		if response.Failure != nil {
			return response
		}
		merged.Items = append(merged.Items, response.Items...)
		merged.Referents = append(merged.Referents, response.Referents...)
		merged.HighestCommitTime = max(merged.HighestCommitTime, response.HighestCommitTime)
	}
	return merged
}
