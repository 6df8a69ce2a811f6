package gateway

import (
	"sync"
	"sync/atomic"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// watchCharge is one watch's share of the bytes that watches are loading or sending. The responses of a load arrive concurrently.
type watchCharge struct {
	mutex        sync.Mutex
	reservation  reservation
	loadingBytes int // of the load in progress
	heldBytes    int // of the last load, or of the frame that is being sent

	// These are read without the mutex.
	responseCount atomic.Int64 // of the accepted responses of loads
	isRefused     atomic.Bool  // the last such response exceeded the budget
}

func newWatchCharge(budget *byteBudget) *watchCharge {
	return &watchCharge{reservation: reservation{budget: budget}}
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
	if loadingBytes > unchargedMessageBytes && !c.reservation.tryGrow(loadingBytes+c.heldBytes) {
		c.isRefused.Store(true)
		return c.reservation.budget.errFull // the watcher repeats the request after a backoff
	}
	c.isRefused.Store(false)
	c.responseCount.Add(1)
	c.setBytesLocked(loadingBytes, c.heldBytes)
	return nil
}
