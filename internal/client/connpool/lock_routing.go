package connpool

import (
	"context"

	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// A turn on a hot object takes one round trip only if its client talks to the object's leader, and several through any
// other server. The routes do not ensure that: they lag behind an election, and omit the servers that seem slow.

// chooseLockConnection returns the connection that has granted the lock of options, or one to the leader that a
// redirect has named. It returns nil if there is none.
func (p *Pool) chooseLockConnection(ctx context.Context, sessionServer *Connection, request *wire.Request, options txn.CallOptions) *Connection {
	switch {
	case options.Lock != 0:
		commit := request.GetCommit()
		return p.findGrantingConnection(options.Lock, commit != nil && !commit.KeepsAdvisoryLock || request.GetValidate().GetTransaction() != 0)
	case options.LeaderAddress == "":
		return nil
	case options.LeaderAddress == sessionServer.address:
		return sessionServer
	}
	leader := p.connectToLeader(ctx, sessionServer, options.LeaderAddress)
	if leader == nil {
		request.GetLock().FollowsRedirect = false
	}
	return leader
}

func (p *Pool) findGrantingConnection(lock uint64, endsLock bool) *Connection {
	if c := p.grants.findConnection(lock, endsLock); c != nil && c.isResponsive.Load() {
		return c
	}
	return nil
}

// connectToLeader waits for a handshake or a ping, and returns nil if address does not answer in time.
func (p *Pool) connectToLeader(ctx context.Context, sessionServer *Connection, address string) *Connection {
	p.mutex.Lock()
	if c := p.directConnections[address]; c != nil && c.state == stateClosed &&
		(c.expiresAt == 0 || p.environment.GetMonotonicTime() > c.dialedAt+timeouts.Stall) {
		delete(p.directConnections, address) // its server has answered another since, and may have been restarted
	}
	p.mutex.Unlock()
	if p.FindDetour(ctx, []*wire.Endpoint{{Address: address}}, p.environment.GetMonotonicTime()) == "" {
		return nil
	}
	return p.findDetourConnection(sessionServer, address)
}
