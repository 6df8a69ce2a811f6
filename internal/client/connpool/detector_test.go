package connpool

import "testing"

// The number of ticks during a call grows with its latency, and its allocations must not.
func TestTickDoesNotAllocate(t *testing.T) {
	runWithConnection(t, func(t *testing.T, c *Connection) {
		c.pool.mutex.Lock()
		defer c.pool.mutex.Unlock()
		addPendingCalls(c, 1)
		defer clear(c.pending)
		if allocationCount := testing.AllocsPerRun(100, c.pool.handleTickLocked); allocationCount != 0 {
			t.Errorf("a tick allocates %.0f times, expected 0", allocationCount)
		}
	})
}
