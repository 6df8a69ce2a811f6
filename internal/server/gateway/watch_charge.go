package gateway

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// watchBudget counts the bytes that watches are loading or sending. Calls do not share it, so no watch makes one fail.
type watchBudget struct {
	limitBytes int
	byteCount  atomic.Int64
	// exemptCharge may load beyond limitBytes. Otherwise partial loads could block each other.
	exemptCharge atomic.Pointer[watchCharge]
}

// watchCharge is one watch's share of a watchBudget. The responses of a load arrive concurrently.
type watchCharge struct {
	budget *watchBudget

	mutex        sync.Mutex
	loadingBytes int // of the load in progress
	heldBytes    int // of the last load, or of the frame that is being sent

	// These are read without the mutex.
	responseCount atomic.Int64 // of the accepted responses of loads
	isRefused     atomic.Bool  // the last such response exceeded the budget
}

var errWatchesOverloaded = fmt.Errorf("%w: the HTTP watches that are loading or sending have their share of the server's memory", txn.ErrOverloaded)

func (c *watchCharge) setBytes(loadingBytes, heldBytes int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.setBytesLocked(loadingBytes, heldBytes)
}

func (c *watchCharge) setBytesLocked(loadingBytes, heldBytes int) {
	c.budget.byteCount.Add(int64(loadingBytes + heldBytes - c.loadingBytes - c.heldBytes))
	if c.loadingBytes, c.heldBytes = loadingBytes, heldBytes; loadingBytes+heldBytes == 0 {
		c.budget.exemptCharge.CompareAndSwap(c, nil)
	}
}

func (c *watchCharge) releaseBytes() { c.setBytes(0, 0) }

// chargeResponse implements responseCharger. A watcher sends a WatchRequest after each load, and each second while it
// is idle. So a reload that finds no change, and causes no frame, is released by the second such request.
func (c *watchCharge) chargeResponse(request *wire.Request, byteCount int) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	loadingBytes, budget := c.loadingBytes+byteCount, c.budget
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
	fits := loadingBytes <= unchargedMessageBytes || budget.byteCount.Load()+int64(byteCount) <= int64(budget.limitBytes)
	if !fits && budget.exemptCharge.Load() != c && !budget.exemptCharge.CompareAndSwap(nil, c) {
		c.isRefused.Store(true)
		return errWatchesOverloaded // the watcher repeats the request after a backoff
	}
	c.isRefused.Store(false)
	c.responseCount.Add(1)
	c.setBytesLocked(loadingBytes, c.heldBytes)
	return nil
}
