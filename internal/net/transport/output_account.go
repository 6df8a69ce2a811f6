package transport

import "sync/atomic"

// maxChargedOutputBytes keeps one slow receiver of a very large frame, such as a transaction of the change feed, from filling an account.
const maxChargedOutputBytes = 8 << 20

// OutputAccount sums the output that waits for its receivers, over any number of connections. It refuses nothing.
type OutputAccount struct{ counter byteCounter }

// GetUsedBytes omits the first UnchargedBytes of each connection.
func (a *OutputAccount) GetUsedBytes() int { return int(a.counter.usedBytes.Load()) }

// outputCharges is one connection's share of an OutputAccount. The zero value charges nothing.
type outputCharges struct {
	queued, relayed *charge
	writeCount      atomic.Uint64
}

// ChargeOutput counts GetQueuedBytes in account. Call it before the first Send and before Attach.
func (c *Conn) ChargeOutput(account *OutputAccount) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.output.queued = &charge{counter: &account.counter, maxBytes: maxChargedOutputBytes, isClosed: c.err != nil}
}

// ChargeRelayedFrames counts each received frame in account until the next Receive. Call it before the first.
func (c *Conn) ChargeRelayedFrames(account *OutputAccount) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.output.relayed = &charge{counter: &account.counter, maxBytes: maxChargedOutputBytes, isClosed: c.err != nil}
}

// CountWrites returns a number that grows while the other side takes the connection's output.
func (c *Conn) CountWrites() uint64 { return c.output.writeCount.Load() }
