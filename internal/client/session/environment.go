package session

import (
	"context"
	"runtime"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/connpool"
)

// environment implements connpool.Environment.
type environment struct{ *Session }

func (e environment) Dial(c *connpool.Connection) connpool.Stream {
	ctx, cancel := context.WithCancel(context.Background())
	opened := &stream{cancel: cancel}
	e.goroutines.Go(func() {
		defer cancel()
		c.HandleClose(e.runStream(ctx, opened, c))
	})
	return opened
}

func (environment) StartTimer(delay time.Duration, run func()) connpool.Timer {
	return time.AfterFunc(delay, run)
}

func (environment) RunAfterYield(run func()) {
	go func() {
		runtime.Gosched()
		run()
	}()
}

func (environment) Wait(ctx context.Context, done <-chan struct{}) error {
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (e environment) DeliverWatchFrames(batch *wire.ResponseBatch) {
	e.Engine.DeliverWatchFrames(batch)
}

func (e environment) WakeWatchers() { e.Engine.WakeWatchers() }
