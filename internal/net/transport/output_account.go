package transport

import (
	"math"
	"sync/atomic"
)

// OutputAccount sums the output that waits for its receivers, over any number of connections. It refuses nothing.
type OutputAccount struct{ budget Budget }

// NewOutputAccount returns an account without connections.
func NewOutputAccount() *OutputAccount { return &OutputAccount{Budget{LimitBytes: math.MaxInt}} }

// GetUsedBytes omits the first UnchargedBytes of each connection.
func (a *OutputAccount) GetUsedBytes() int { return a.budget.GetUsedBytes() }

// outputCharges is one connection's share of an OutputAccount. The zero value charges nothing.
type outputCharges struct {
	queued, relayed *charge
	writeCount      atomic.Uint64
}

func (o *outputCharges) setQueuedBytes(byteCount int)  { _ = o.queued.setBytes(byteCount) }  // it has no limit
func (o *outputCharges) setRelayedBytes(byteCount int) { _ = o.relayed.setBytes(byteCount) } // it has no limit

// ChargeOutput counts GetQueuedBytes in account. Call it before the first Send and before Attach.
func (c *Conn) ChargeOutput(account *OutputAccount) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.output.queued = &charge{budget: &account.budget, isClosed: c.err != nil}
}

// ChargeRelayedFrames counts each received frame in account until the next Receive. Call it before the first.
func (c *Conn) ChargeRelayedFrames(account *OutputAccount) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.output.relayed = &charge{budget: &account.budget, isClosed: c.err != nil}
}

// CountWrites returns a number that grows while the other side takes the connection's output.
func (c *Conn) CountWrites() uint64 { return c.output.writeCount.Load() }
