package transport

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// UnchargedBytes is how much a connection may hold outside a budget, so that small frames pass while large ones have used it up.
	UnchargedBytes = 32 << 10
	// Frames up to maxMediumFrameBytes, which fits one object, have a Budget's second share.
	maxMediumFrameBytes = 2 << 20
	// budgetRetryInterval separates the attempts of a connection to reserve memory for its frame.
	budgetRetryInterval = 5 * time.Millisecond
)

// Budget limits the memory for incomplete frames, over any number of connections. One that lacks memory is not read.
type Budget struct{ large, medium byteCounter }

// SetLimit gives large frames limitBytes, and medium ones half as much. It precedes the first connection.
func (b *Budget) SetLimit(limitBytes int) {
	b.large.limitBytes, b.medium.limitBytes = int64(limitBytes), int64(limitBytes/2)
}

// GetUsedBytes returns the memory that is charged now.
func (b *Budget) GetUsedBytes() int { return int(b.large.usedBytes.Load() + b.medium.usedBytes.Load()) }

// byteCounter sums the charges of connections.
type byteCounter struct {
	limitBytes int64 // 0 is no limit
	usedBytes  atomic.Int64

	mutex sync.Mutex
	// overLimit has the charges that have met the limit during their current frame. The first may exceed it, so that the
	// largest frame passes, and incomplete ones cannot block each other.
	overLimit []*charge
}

// mayExceedLimit adds c to overLimit if necessary. The caller holds the mutex of c.
func (b *byteCounter) mayExceedLimit(c *charge) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !c.hasMetLimit {
		c.hasMetLimit, b.overLimit = true, append(b.overLimit, c)
	}
	return b.overLimit[0] == c
}

func (b *byteCounter) removeOverLimit(c *charge) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	c.hasMetLimit, b.overLimit = false, slices.DeleteFunc(b.overLimit, func(other *charge) bool { return other == c })
}

// charge is one connection's part of a byteCounter. A nil charge has no limit.
type charge struct {
	counter   *byteCounter
	maxBytes  int64        // more is not counted
	byteCount atomic.Int64 // changed only under mutex

	mutex                 sync.Mutex
	isClosed, hasMetLimit bool
}

// setBytes records what the connection holds. It returns false, and changes nothing, if an increase has no room.
func (c *charge) setBytes(heldBytes int) bool {
	if c == nil {
		return true
	}
	byteCount := min(int64(max(heldBytes-UnchargedBytes, 0)), c.maxBytes)
	if byteCount == c.byteCount.Load() {
		return true
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.isClosed || c.setBytesLocked(byteCount)
}

func (c *charge) setBytesLocked(byteCount int64) bool {
	counter, increase := c.counter, byteCount-c.byteCount.Load()
	isOverLimit := counter.limitBytes > 0 && increase > 0 && counter.usedBytes.Load()+increase > counter.limitBytes
	if isOverLimit && !counter.mayExceedLimit(c) {
		return false
	}
	counter.usedBytes.Add(increase)
	if c.byteCount.Store(byteCount); byteCount == 0 && c.hasMetLimit {
		counter.removeOverLimit(c)
	}
	return true
}

func (c *charge) close() {
	if c == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isClosed = true
	c.setBytesLocked(0)
}

// frameCharge is one connection's part of a Budget. The zero value has no limit.
type frameCharge struct{ large, medium *charge }

func (b *Budget) newCharge(isClosed bool) frameCharge {
	return frameCharge{
		&charge{counter: &b.large, maxBytes: math.MaxInt64, isClosed: isClosed}, &charge{counter: &b.medium, maxBytes: math.MaxInt64, isClosed: isClosed},
	}
}

// reserve reports whether the connection may hold capacity bytes of a frame of frameBytes.
func (c frameCharge) reserve(capacity, frameBytes int) bool {
	if frameBytes <= maxMediumFrameBytes {
		return c.medium.setBytes(capacity)
	}
	return c.large.setBytes(capacity)
}

func (c frameCharge) release() {
	c.large.setBytes(0)
	c.medium.setBytes(0)
}

func (c frameCharge) close() {
	c.large.close()
	c.medium.close()
}
