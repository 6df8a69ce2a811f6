package connpool

import (
	"context"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// FindDetour implements txn.Runtime. Usually the servers are down, and the request must fail fast. So it waits
// only for dials and pings that have just begun, and longer only if the request was slow anyway.
func (p *Pool) FindDetour(ctx context.Context, servers []*wire.Endpoint, sentAt time.Duration) string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	sessionServer := p.sessionServer.Load()
	if sessionServer == nil {
		return ""
	}
	dialTimeout := 2*sessionServer.estimateHandshakeTimeLocked() + (p.environment.GetMonotonicTime()-sentAt)/4
	for order := p.random.Perm(len(servers)); ; {
		var remaining time.Duration
		for _, index := range order {
			switch c := p.openDirectLocked(servers[index].Address, sessionServer.sessionServer.ClusterID); {
			case c == nil:
			case c.isResponsive.Load():
				return c.address
			case c.state == stateDialing:
				remaining = max(remaining, c.dialedAt+dialTimeout-p.environment.GetMonotonicTime())
			case c.state == stateOpen && c.isProbed.Load(): // a server of another part may have just reported it
				remaining = max(remaining, dialTimeout-c.detector.GetSilence(p.environment.GetMonotonicTime()))
			}
		}
		if remaining == 0 || p.waitForChangeLocked(ctx, remaining) != nil {
			return ""
		}
	}
}

// findDetourConnection returns the connection to address, or session server if that has ended.
func (p *Pool) findDetourConnection(sessionServer *Connection, address string) *Connection {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	c := p.openDirectLocked(address, sessionServer.sessionServer.ClusterID)
	if c == nil || c.state != stateOpen || c.sessionServer.ClusterID != sessionServer.sessionServer.ClusterID {
		return sessionServer
	}
	return c
}
