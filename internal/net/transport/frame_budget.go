package transport

import (
	"errors"
	"slices"
	"sync"
	"time"
)

const (
	// UnchargedBytes is how much a connection may hold outside a budget, so that small frames pass while large ones have used it up.
	UnchargedBytes = 32 << 10
	// Frames up to maxMediumFrameBytes, which fits one object, have a Budget's second share.
	maxMediumFrameBytes = 2 << 20
	// budgetRetryInterval separates the attempts of a connection to reserve memory for its frame.
	budgetRetryInterval = 5 * time.Millisecond
	// A frame is slow once the receiver has waited for its sender for Options.FrameTimeout / slowFrameDivisor in total.
	slowFrameDivisor = 30
)

var errSlowFrameEvicted = errors.New("the server lacks the memory for a large frame that arrives slowly")

// Budget limits the memory for incomplete frames, over any number of connections. One that lacks memory is not read.
type Budget struct {
	mutex         sync.Mutex // also guards the frameCharges
	large, medium frameShare
}

// SetLimits gives large frames limitBytes, and slow ones slowBytes more. Medium frames get half of each. It precedes the first connection.
func (b *Budget) SetLimits(limitBytes, slowBytes int) {
	b.large.limitBytes, b.medium.limitBytes = limitBytes, limitBytes/2
	b.large.slowLimitBytes, b.medium.slowLimitBytes = slowBytes, slowBytes/2
}

// GetUsedBytes returns the memory that is charged now.
func (b *Budget) GetUsedBytes() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.large.usedBytes + b.medium.usedBytes
}

// frameShare is the part of a Budget for one range of sizes.
type frameShare struct {
	limitBytes, usedBytes int // a limit of 0 is none
	slowLimitBytes        int // for slowQueue, without its first frame
	// The queues have the frames that have met the limit. The first of each may exceed it, so that the largest frame
	// passes, incomplete ones cannot block each other, and slow ones do not block the others.
	fastQueue, slowQueue []*frameCharge
}

// getLimitedBytes omits the first slow frame, and up to slowLimitBytes of the others.
func (s *frameShare) getLimitedBytes() int {
	if len(s.slowQueue) > 0 {
		return s.usedBytes - s.slowQueue[0].byteCount - min(s.sumSlowBytes(), s.slowLimitBytes)
	}
	return s.usedBytes
}

// sumSlowBytes omits the first frame of slowQueue, which must exist.
func (s *frameShare) sumSlowBytes() (byteCount int) {
	for _, c := range s.slowQueue[1:] {
		byteCount += c.byteCount
	}
	return byteCount
}

// canGrow adds c to a queue if the limit has no room for increaseBytes.
func (s *frameShare) canGrow(c *frameCharge, increaseBytes int) bool {
	queue, limitBytes := &s.fastQueue, s.limitBytes
	isSlow := c.isSlow()
	if isSlow {
		queue, limitBytes = &s.slowQueue, limitBytes/4*3 // the rest is for new frames, whose speed is unknown
	}
	if s.limitBytes == 0 || s.getLimitedBytes()+increaseBytes <= limitBytes {
		return true
	}
	s.demoteSlowFrames()
	if len(s.fastQueue) > 0 && s.fastQueue[0] == c {
		return true
	}
	if c.queue != queue {
		c.moveToQueue(queue)
	}
	if !isSlow && s.fastQueue[0].isSlow() {
		s.fastQueue[0].evict()
	}
	return (*queue)[0] == c || isSlow && s.sumSlowBytes()+increaseBytes <= s.slowLimitBytes
}

// demoteSlowFrames moves slow frames from the start of fastQueue to slowQueue, while that keeps the share's bound.
func (s *frameShare) demoteSlowFrames() {
	for len(s.fastQueue) > 0 && s.fastQueue[0].isSlow() {
		if len(s.slowQueue) > 0 && s.getLimitedBytes() > s.limitBytes && s.sumSlowBytes()+s.fastQueue[0].byteCount > s.slowLimitBytes {
			return
		}
		s.fastQueue[0].moveToQueue(&s.slowQueue)
	}
}

// frameCharge is one connection's part of a Budget. A nil one has no limit.
type frameCharge struct {
	budget *Budget
	conn   *Conn
	// share is nil between frames. Only the connection's reader changes it.
	share     *frameShare
	queue     *[]*frameCharge // of share, or nil
	byteCount int
	// inputWaitTime is how long the current frame has waited for its sender, without the wait since inputWaitStart, which may be 0.
	inputWaitTime, inputWaitStart time.Duration
	isClosed, isEvicted           bool
}

func (c *frameCharge) getInputWaitTime() time.Duration {
	if c.inputWaitStart == 0 {
		return c.inputWaitTime
	}
	return c.inputWaitTime + getMonotonicTime() - c.inputWaitStart
}

func (c *frameCharge) getSlowWaitTime() time.Duration {
	return c.conn.options.FrameTimeout / slowFrameDivisor
}

func (c *frameCharge) isSlow() bool {
	return c.getSlowWaitTime() > 0 && c.getInputWaitTime() > c.getSlowWaitTime()
}

// moveToQueue takes nil for none.
func (c *frameCharge) moveToQueue(queue *[]*frameCharge) {
	if c.queue != nil {
		*c.queue = slices.DeleteFunc(*c.queue, func(other *frameCharge) bool { return other == c })
	}
	if c.queue = queue; queue == nil {
		return
	}
	// Frames that will prove slow would each delay c by that much, so it passes those whose senders have been clearly slower.
	index, maxWaitTime := len(*queue), c.getInputWaitTime()+c.getSlowWaitTime()/10
	for queue == &c.share.fastQueue && index > 1 && (*queue)[index-1].getInputWaitTime() > maxWaitTime {
		index--
	}
	*queue = slices.Insert(*queue, index, c)
}

func (c *frameCharge) evict() {
	if !c.isEvicted {
		c.isEvicted = true
		go c.conn.reject(errSlowFrameEvicted) //nolint:errcheck // Receive returns the error
	}
}

// reserve reports whether the connection may hold capacity bytes of a frame of frameBytes. It ends a wait for input.
func (c *frameCharge) reserve(capacity, frameBytes int) bool {
	if c == nil || capacity <= UnchargedBytes {
		return true
	}
	c.budget.mutex.Lock()
	defer c.budget.mutex.Unlock()
	if c.isClosed {
		return true
	}
	if c.share = &c.budget.large; frameBytes <= maxMediumFrameBytes {
		c.share = &c.budget.medium
	}
	c.inputWaitTime, c.inputWaitStart = c.getInputWaitTime(), 0
	increaseBytes := capacity - UnchargedBytes - c.byteCount
	if increaseBytes > 0 && !c.share.canGrow(c, increaseBytes) {
		return false
	}
	c.share.usedBytes += increaseBytes
	c.byteCount += increaseBytes
	return true
}

// startInputWait reports that the connection's reader waits for the rest of a frame.
func (c *frameCharge) startInputWait() {
	if c == nil {
		return
	}
	if c.share != nil { // otherwise no queue has c
		c.budget.mutex.Lock()
		defer c.budget.mutex.Unlock()
	}
	c.inputWaitTime, c.inputWaitStart = c.getInputWaitTime(), getMonotonicTime()
}

// release follows each frame.
func (c *frameCharge) release() {
	if c == nil {
		return
	}
	if c.share != nil {
		c.budget.mutex.Lock()
		defer c.budget.mutex.Unlock()
		c.releaseLocked()
		c.share = nil
	}
	c.inputWaitTime, c.inputWaitStart = 0, 0
}

func (c *frameCharge) releaseLocked() {
	if c.moveToQueue(nil); c.share != nil {
		c.share.usedBytes -= c.byteCount
	}
	c.byteCount = 0
}

// close may be called by any goroutine.
func (c *frameCharge) close() {
	if c != nil {
		c.budget.mutex.Lock()
		defer c.budget.mutex.Unlock()
		c.isClosed = true
		c.releaseLocked()
	}
}
