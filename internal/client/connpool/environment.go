package connpool

import (
	"context"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
)

// Environment is a Pool's only access to the outside. Only Sleep, Wait and Yield block, and no method calls the Pool before
// it returns.
type Environment interface {
	// Dial starts a handshake with c.GetAddress(). If c.CheckWelcome accepts the server, the Environment calls
	// c.HandleWelcome, and then c.HandleBatch for each frame. In any case its last call is c.HandleClose.
	Dial(c *Connection) Stream
	// StartTimer is time.AfterFunc on the clock of GetMonotonicTime.
	StartTimer(delay time.Duration, run func()) Timer
	// RunAfterYield calls run once the callers that are runnable now have had the chance to run.
	RunAfterYield(run func())
	// Yield lets the readers of the input that has arrived run first.
	Yield()
	// IsBusy reports whether other callers are likely to be runnable.
	IsBusy() bool
	// Wait receives from done, unless ctx ends first.
	Wait(ctx context.Context, done <-chan struct{}) error

	// These are the methods of txn.Runtime.
	Sleep(ctx context.Context, duration time.Duration, wake <-chan struct{}) error
	GetMonotonicTime() time.Duration
	DrawRandom() uint64

	// These are the methods of txn.Engine.
	DeliverWatchFrames(batch *wire.ResponseBatch)
	WakeWatchers()
}

// Stream is the transport of one Connection.
type Stream interface {
	// Send queues an encoded wire.RequestBatch. An error closes the stream.
	Send(batch *transport.Frame)
	// Close ends the stream or its handshake, and may drop queued batches.
	Close()
	// FlushAndClose is Close after the queued batches have been written. It may block.
	FlushAndClose()
}

// Timer has the methods of a time.Timer.
type Timer interface {
	Reset(delay time.Duration) bool
	Stop() bool
}

// randomSource adapts an Environment to rand.Source.
type randomSource struct{ Environment }

func (r randomSource) Uint64() uint64 { return r.DrawRandom() }
