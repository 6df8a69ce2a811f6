package gateway

import (
	"sync"
	"time"
)

// heartbeatInterval is below the idle timeouts of common proxies and load balancers, which start at 30 s.
const heartbeatInterval = 10 * time.Second

// heartbeat serializes the writes to a stream, and adds one of its own after each heartbeatInterval without any.
type heartbeat struct {
	mutex     sync.Mutex
	timer     *time.Timer
	isStopped bool
}

// startHeartbeat calls send on another goroutine. After an error, which ends the stream, it sends no more.
func startHeartbeat(send func() error) *heartbeat {
	h := new(heartbeat)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.timer = time.AfterFunc(heartbeatInterval, func() { _ = h.runWrite(send) })
	return h
}

// runWrite calls write while no heartbeat is being sent.
func (h *heartbeat) runWrite(write func() error) (err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !h.isStopped {
		if err = write(); err == nil {
			h.timer.Reset(heartbeatInterval)
		}
	}
	return err
}

// stop waits for a write in progress.
func (h *heartbeat) stop() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.isStopped = true
	h.timer.Stop()
}
