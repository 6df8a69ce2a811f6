package controller

import (
	"context"
	"math/rand/v2"
	"time"
)

// Runtime is the controller's only source of time, concurrency and randomness, so that the simulator
// can run it deterministically. No mutex may be held during a call of Runtime, Network or Store.
type Runtime interface {
	// GetTime returns the time of a monotonic clock.
	GetTime() time.Time
	// Sleep returns after duration, or when ctx ends.
	Sleep(ctx context.Context, duration time.Duration)
	// WithTimeout is context.WithTimeout. Only the calling task and those that it starts use the result.
	WithTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc)
	// StartTask calls run concurrently, with a context that ends when ctx does. wait blocks until run has returned.
	StartTask(ctx context.Context, run func(context.Context)) (wait func())
	// DrawRandom returns a uniformly distributed number.
	DrawRandom() uint64
}

// systemRuntime is the Runtime of a real server.
type systemRuntime struct{}

func (systemRuntime) GetTime() time.Time { return time.Now() }

func (systemRuntime) Sleep(ctx context.Context, duration time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
}

func (systemRuntime) WithTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, timeout)
}

func (systemRuntime) StartTask(ctx context.Context, run func(context.Context)) (wait func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		run(ctx)
	}()
	return func() { <-done }
}

func (systemRuntime) DrawRandom() uint64 { return rand.Uint64() }

func (c *Controller) getTimeSince(start time.Time) time.Duration {
	return c.Runtime.GetTime().Sub(start)
}
