//go:build !linux

package transport

import (
	"math"
	"time"
)

// preciseTimer is a runtime timer; kqueue has no millisecond rounding.
type preciseTimer struct {
	timer  *time.Timer
	closed chan struct{}
}

func newPreciseTimer() (*preciseTimer, error) {
	return &preciseTimer{timer: time.NewTimer(math.MaxInt64), closed: make(chan struct{})}, nil
}

func (t *preciseTimer) reset(delay time.Duration) { t.timer.Reset(delay) }

func (t *preciseTimer) wait() bool {
	select {
	case <-t.timer.C:
		return true
	case <-t.closed:
		return false
	}
}

func (t *preciseTimer) close() { close(t.closed) }
