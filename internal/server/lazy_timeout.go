package server

import (
	"context"
	"sync"
	"time"
)

// lazyTimeout is context.WithTimeout, except that it starts its timer only once something waits for it. Most runs of a
// function wait for nothing.
type lazyTimeout struct {
	parent   context.Context
	deadline time.Time

	mutex       sync.Mutex
	isCancelled bool
	timed       context.Context // nil until startTimerLocked
	stopTimer   context.CancelFunc
}

func withLazyTimeout(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	c := &lazyTimeout{parent: parent, deadline: time.Now().Add(timeout)}
	if earlier, hasDeadline := parent.Deadline(); hasDeadline && earlier.Before(c.deadline) {
		c.deadline = earlier
	}
	return c, c.cancel
}

func (c *lazyTimeout) startTimerLocked() context.Context {
	if c.timed == nil {
		if c.timed, c.stopTimer = context.WithDeadline(c.parent, c.deadline); c.isCancelled {
			c.stopTimer()
		}
	}
	return c.timed
}

func (c *lazyTimeout) cancel() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isCancelled = true; c.timed != nil {
		c.stopTimer()
	}
}

func (c *lazyTimeout) Deadline() (time.Time, bool) { return c.deadline, true }

func (c *lazyTimeout) Done() <-chan struct{} {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.startTimerLocked().Done()
}

func (c *lazyTimeout) Err() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.timed == nil && !c.isCancelled && c.parent.Err() == nil && time.Until(c.deadline) > 0 {
		return nil
	}
	return c.startTimerLocked().Err()
}

// Value prefers the timed context, so that a derived one registers with that instead of starting a goroutine.
func (c *lazyTimeout) Value(key any) any {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.timed != nil {
		return c.timed.Value(key)
	}
	return c.parent.Value(key)
}
