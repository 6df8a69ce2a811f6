package connpool

import (
	"maps"
	"slices"
	"strings"
	"time"
)

// idleTimeout is how long a client keeps an unused direct connection or unused routes. A server that could not be
// reached is not dialed directly for as long.
const idleTimeout = 10 * time.Second

// directState is the part of a Pool that has the connections to servers other than the session server.
type directState struct {
	directConnections map[string]*Connection // by address; a closed one stays until it expires
}

// openDirectLocked returns the direct connection to address, in any state, or nil if the client may not have one.
func (p *Pool) openDirectLocked(address string, clusterID uint64) *Connection {
	c := p.directConnections[address]
	if c == nil {
		if p.config.DisableDiscovery || p.isClosed {
			return nil
		}
		if len(p.directConnections) == 0 {
			p.startTimer(routeLifetime, p.expireDirectLocked)
		}
		target := dialTarget{clusterID: clusterID, rejectsUnhealthySessionServer: true, isDirect: true}
		c = p.dialLocked(strings.Clone(address), target)
		p.directConnections[c.address] = c
	}
	if c.state != stateClosed {
		c.expiresAt = p.environment.GetMonotonicTime() + idleTimeout
	}
	return c
}

// expireDirectLocked removes the direct connections that are idle or closed. It runs periodically while any remain.
func (p *Pool) expireDirectLocked() {
	now := p.environment.GetMonotonicTime()
	for _, c := range slices.Clone(p.connections) {
		if p.directConnections[c.address] == c && now >= c.expiresAt {
			p.retireLocked(c)
		}
	}
	maps.DeleteFunc(p.directConnections, func(_ string, c *Connection) bool { return now >= c.expiresAt })
	if len(p.directConnections) > 0 {
		p.startTimer(routeLifetime, p.expireDirectLocked)
	}
}
