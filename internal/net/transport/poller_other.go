//go:build !linux

package transport

import (
	"runtime"
	"time"
)

// Poller is only the event loop's timer on this platform: each connection keeps its own goroutines.
type Poller struct {
	wakeup     chan struct{}
	sleepTimes SleepTimes
}

// polledConn is never created on this platform.
type polledConn struct{}

func (*polledConn) send(Message) error               { return nil }
func (*polledConn) receiveDeclined() ([]byte, error) { return nil, nil }
func (*polledConn) closeAfterOutput()                {}
func (*polledConn) getQueuedBytes() int              { return 0 }
func (*polledConn) forget()                          {}
func (*polledConn) setProgressHandler(func())        {}

// NewPoller returns a Poller.
func NewPoller() (*Poller, error) { return &Poller{wakeup: make(chan struct{}, 1)}, nil }

// Attach does nothing, so Receive returns every frame.
func (*Conn) Attach(*Poller, func(payload []byte) (isHandled bool)) {}

// Wake ends the current or else the next Wait.
func (p *Poller) Wake() { signal(p.wakeup) }

// GetWakeupDescriptor returns -1, because this platform has no eventfd.
func (*Poller) GetWakeupDescriptor() int { return -1 }

// Wait returns after Wake or timeout, but not before pause.
func (p *Poller) Wait(pause, timeout time.Duration) {
	start, expired := time.Now(), time.After(timeout)
	time.Sleep(min(pause, timeout))
	select {
	case <-p.wakeup:
	case <-expired:
	}
	p.sleepTimes.recordSleep(time.Since(start), timeout)
}

// SetIdle does nothing.
func (*Poller) SetIdle(bool) {}

// SetJobHandler does nothing.
func (*Poller) SetJobHandler(func()) {}

// SetQueueing does nothing.
func (*Poller) SetQueueing(bool) {}

// RunJob returns false.
func (*Poller) RunJob() bool { return false }

// RunJobsUntil waits until isDone reports true.
func (*Poller) RunJobsUntil(isDone func() bool) {
	for !isDone() {
		runtime.Gosched()
	}
}

// YieldCore yields to other goroutines.
func YieldCore() { runtime.Gosched() }

// SetBusyPolling does nothing.
func (*Poller) SetBusyPolling(bool) {}

// WaitActively returns after Wake, or once isOver reports true.
func (p *Poller) WaitActively(isOver func() bool) {
	p.RunJobsUntil(func() bool { return len(p.wakeup) > 0 || isOver() })
	p.Wait(0, 0)
}

// Poll returns false.
func (*Poller) Poll() bool { return false }

// Deliver does nothing.
func (*Poller) Deliver() {}

// Close does nothing.
func (*Poller) Close() {}
