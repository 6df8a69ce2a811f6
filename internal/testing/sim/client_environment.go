package sim

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/connpool"
)

// getPool returns the client's connections. Its first call fixes the client's configuration: the addresses of all
// servers, future ones included, or else those of proxies to sessionServers.
func (c *client) getPool() *connpool.Pool {
	if c.pool != nil {
		return c.pool
	}
	if c.ownProcess != nil {
		c.sessionServers = []*server{c.ownProcess.server}
	}
	for index := range c.sessionServers {
		c.proxyAddresses = append(c.proxyAddresses, fmt.Sprint("proxy", index))
	}
	config := connpool.Config{Addresses: c.proxyAddresses, CacheBytes: c.cacheBytes, DisableDiscovery: true}
	if len(c.sessionServers) == 0 {
		config.DisableDiscovery = false
		for index := range c.simulation.links {
			config.Addresses = append(config.Addresses, formatAddress(uint32(index+1)))
		}
	}
	c.pool = connpool.New(config, c)
	return c.pool
}

func formatAddress(server uint32) string { return fmt.Sprint("address", server) }

// resolveAddress returns the server that a dial of address reaches, or nil.
func (c *client) resolveAddress(address string) *server {
	s := c.simulation
	if index := slices.Index(c.proxyAddresses, address); index >= 0 {
		return c.sessionServers[index%len(c.sessionServers)]
	}
	var id uint32
	_, _ = fmt.Sscanf(address, "address%d", &id) // the address of a server that has joined leaves it 0
	for _, v := range s.servers {
		if s.layout.FindServer(v.id).GetAddress() == address || v.id == id {
			return v
		}
	}
	return nil
}

// findSessionServerConnection returns nil between connections.
func (c *client) findSessionServerConnection() *connection {
	if c.pool == nil || c.pool.FindSessionServerConnection() == nil {
		return nil
	}
	return c.pool.FindSessionServerConnection().GetStream().(*connection)
}

// runAfter schedules an input of the client's pool.
func (c *client) runAfter(delay time.Duration, run func()) {
	c.simulation.runAfter(delay, func() {
		run()
		c.wakeSignalledSleepers()
	})
}

// clientTimer implements connpool.Timer.
type clientTimer struct {
	client     *client
	run        func()
	isActive   bool
	resetCount int
}

// StartTimer implements connpool.Environment.
func (c *client) StartTimer(delay time.Duration, run func()) connpool.Timer {
	timer := &clientTimer{client: c, run: run}
	timer.Reset(delay)
	return timer
}

func (t *clientTimer) Reset(delay time.Duration) (wasActive bool) {
	wasActive, t.isActive = t.isActive, true
	t.resetCount++
	resetCount := t.resetCount
	t.client.runAfter(delay, func() {
		if t.resetCount == resetCount && t.Stop() {
			t.run()
		}
	})
	return wasActive
}

func (t *clientTimer) Stop() (wasActive bool) {
	wasActive, t.isActive = t.isActive, false
	return wasActive
}

// Yield implements connpool.Environment.
func (*client) Yield() {}

// IsBusy implements connpool.Environment.
func (*client) IsBusy() bool { return false }

// RunAfterYield implements connpool.Environment.
func (c *client) RunAfterYield(run func()) { c.simulation.runAfter(time.Microsecond, run) }

// Wait implements connpool.Environment.
func (c *client) Wait(ctx context.Context, done <-chan struct{}) error {
	return c.Sleep(ctx, never-c.simulation.now, done)
}

// DeliverWatchFrames implements connpool.Environment.
func (c *client) DeliverWatchFrames(batch *wire.ResponseBatch) { c.engine.DeliverWatchFrames(batch) }

// WakeWatchers implements connpool.Environment.
func (c *client) WakeWatchers() { c.engine.WakeWatchers() }
