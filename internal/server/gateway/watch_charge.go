package gateway

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// watchCharge is one watch's share of the bytes that watches are loading or sending. The responses of a load arrive concurrently.
type watchCharge struct {
	waitSlot chan struct{} // full during waitForMemory

	mutex        sync.Mutex
	isWaiting    bool // waitForMemory has the exclusive use of reservation
	refusedBytes int  // what the last refused response needed, until waitForMemory has reserved that
	reservation  reservation
	loadingBytes int // of the load in progress
	heldBytes    int // of the last load, or of the frame that is being sent

	// These are read without the mutex.
	responseCount atomic.Int64 // of the accepted responses of loads
	isRefused     atomic.Bool  // the last such response exceeded the budget
}

func newWatchCharge(budget *byteBudget) *watchCharge {
	return &watchCharge{waitSlot: make(chan struct{}, 1), reservation: reservation{budget: budget}}
}

func (c *watchCharge) setBytes(loadingBytes, heldBytes int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.setBytesLocked(loadingBytes, heldBytes)
}

func (c *watchCharge) setBytesLocked(loadingBytes, heldBytes int) {
	c.loadingBytes, c.heldBytes = loadingBytes, heldBytes
	c.reservation.resize(loadingBytes + heldBytes)
}

func (c *watchCharge) releaseBytes() { c.setBytes(0, 0) }

// chargeResponse implements responseCharger. A watcher sends a WatchRequest after each load, and each second while it
// is idle. So a reload that finds no change, and causes no frame, is released by the second such request.
func (c *watchCharge) chargeResponse(request *wire.Request, byteCount int) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	loadingBytes := c.loadingBytes + byteCount
	switch {
	case request.GetWatch() != nil:
		c.setBytesLocked(0, c.loadingBytes)
		return nil
	case byteCount == 0:
		c.responseCount.Add(1)
		return nil
	case loadingBytes > maxReadBytes:
		return errReadTooLarge
	}
	neededBytes := loadingBytes + c.heldBytes
	if c.isWaiting || loadingBytes > unchargedMessageBytes && !c.reservation.tryGrow(neededBytes) {
		c.refusedBytes = max(c.refusedBytes, neededBytes)
		c.isRefused.Store(true)
		return c.reservation.budget.errFull
	}
	c.isRefused.Store(false)
	c.responseCount.Add(1)
	c.loadingBytes = loadingBytes
	c.reservation.resize(max(neededBytes, c.reservation.byteCount))
	return nil
}

// waitForMemory precedes the repetition of a request whose response has been refused.
func (c *watchCharge) waitForMemory(ctx context.Context) error {
	c.waitSlot <- struct{}{}
	defer func() { <-c.waitSlot }()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	refusedBytes := c.refusedBytes
	if c.refusedBytes = 0; refusedBytes <= c.reservation.byteCount {
		return nil
	}
	c.isWaiting = true
	c.mutex.Unlock() // concurrent responses are dropped meanwhile
	err := c.reservation.growForRepetition(ctx, refusedBytes)
	c.mutex.Lock()
	c.isWaiting = false
	return err
}
