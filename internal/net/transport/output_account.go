package transport

import (
	"sync"
	"sync/atomic"
)

// maxChargedOutputBytes keeps one slow receiver of a very large frame, such as a transaction of the change feed, from filling an account.
const maxChargedOutputBytes = 8 << 20

// OutputAccount sums the output that waits for its receivers, over any number of connections. It refuses nothing.
type OutputAccount struct{ usedBytes atomic.Int64 }

// GetUsedBytes omits the first UnchargedBytes of each connection.
func (a *OutputAccount) GetUsedBytes() int { return int(a.usedBytes.Load()) }

// charge is one part of an OutputAccount. A nil charge counts nothing.
type charge struct {
	account   *OutputAccount
	byteCount atomic.Int64 // changed only under mutex

	mutex    sync.Mutex
	isClosed bool
}

// setBytes records what the connection holds.
func (c *charge) setBytes(heldBytes int) {
	byteCount := int64(min(max(heldBytes-UnchargedBytes, 0), maxChargedOutputBytes))
	if c == nil || byteCount == c.byteCount.Load() {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isClosed {
		c.account.usedBytes.Add(byteCount - c.byteCount.Swap(byteCount))
	}
}

func (c *charge) close() {
	if c == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isClosed = true
	c.account.usedBytes.Add(-c.byteCount.Swap(0))
}

// outputCharges is one connection's share of an OutputAccount. The zero value charges nothing.
type outputCharges struct {
	queued, relayed *charge
	writeCount      atomic.Uint64
}

// ChargeOutput counts GetQueuedBytes in account. Call it before the first Send and before Attach.
func (c *Conn) ChargeOutput(account *OutputAccount) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.output.queued = &charge{account: account, isClosed: c.err != nil}
}

// ChargeRelayedFrames counts each received frame in account until the next Receive. Call it before the first.
func (c *Conn) ChargeRelayedFrames(account *OutputAccount) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.output.relayed = &charge{account: account, isClosed: c.err != nil}
}

// CountWrites returns a number that grows while the other side takes the connection's output.
func (c *Conn) CountWrites() uint64 { return c.output.writeCount.Load() }
