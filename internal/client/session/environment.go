package session

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/connpool"
)

// A process is busy while busyWaitingCount of its calls wait for a response. With fewer, it has a processor to spare, and
// deferring a write would only delay it.
var busyWaitingCount = int64(32 * runtime.GOMAXPROCS(0))

// All sessions share these, as they share the scheduler and the processors' caches.
var (
	waitingCount atomic.Int64
	flushes      yieldQueue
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

func (environment) RunAfterYield(run func()) { flushes.add(run) }

func (environment) Yield() { runtime.Gosched() }

func (environment) IsBusy() bool { return waitingCount.Load() >= busyWaitingCount }

func (environment) Wait(ctx context.Context, done <-chan struct{}) error {
	waitingCount.Add(1)
	defer waitingCount.Add(-1)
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
