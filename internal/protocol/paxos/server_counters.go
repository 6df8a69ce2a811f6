package paxos

import (
	"maps"
	"sync/atomic"
)

// serverCounters has one counter per server, which all executors share. The map is copied on each insertion.
type serverCounters struct {
	byServer atomic.Pointer[map[uint32]*atomic.Int64]
}

// getCounter returns the counter of server, and creates it on first use.
func (c *serverCounters) getCounter(server uint32) *atomic.Int64 {
	c.byServer.CompareAndSwap(nil, &map[uint32]*atomic.Int64{})
	for {
		current := c.byServer.Load()
		if counter := (*current)[server]; counter != nil {
			return counter
		}
		next := maps.Clone(*current)
		next[server] = new(atomic.Int64)
		c.byServer.CompareAndSwap(current, &next)
	}
}
