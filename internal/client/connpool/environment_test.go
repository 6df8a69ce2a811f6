package connpool

import (
	"context"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
	"github.com/dalmoor-freight/qgraph/internal/testing/bubble"
)

// stubEnvironment is an Environment on the clock of a bubble. The test plays the servers.
type stubEnvironment struct{}

func (stubEnvironment) Dial(*Connection) Stream { return make(stubStream, 64) }
func (stubEnvironment) StartTimer(delay time.Duration, run func()) Timer {
	return time.AfterFunc(delay, run)
}
func (stubEnvironment) RunAfterYield(run func())               { go run() }
func (stubEnvironment) GetMonotonicTime() time.Duration        { return time.Duration(time.Now().UnixNano()) }
func (stubEnvironment) Yield()                                 {}
func (stubEnvironment) IsBusy() bool                           { return false }
func (stubEnvironment) DrawRandom() uint64                     { return rand.Uint64() }
func (stubEnvironment) DeliverWatchFrames(*wire.ResponseBatch) {}
func (stubEnvironment) WakeWatchers()                          {}

func (e stubEnvironment) Wait(ctx context.Context, done <-chan struct{}) error {
	return e.Sleep(ctx, time.Hour, done)
}

func (stubEnvironment) Sleep(ctx context.Context, duration time.Duration, wake <-chan struct{}) error {
	select {
	case <-time.After(duration):
	case <-wake:
	case <-ctx.Done():
		return ctx.Err()
	}
	return nil
}

// stubStream has the payloads that the client has sent.
type stubStream chan []byte

func (s stubStream) Send(batch *transport.Frame) { s <- batch.TakePayload() }
func (stubStream) Close()                        {}
func (stubStream) FlushAndClose()                {}

// runWithConnection calls test in a bubble, with an open direct connection.
func runWithConnection(t *testing.T, test func(t *testing.T, c *Connection)) {
	runWithConnectionIn(t, stubEnvironment{}, test)
}

func runWithConnectionIn(t *testing.T, environment Environment, test func(t *testing.T, c *Connection)) {
	defer emptyCallPool()
	bubble.Run(t, func(t *testing.T) {
		p := New(Config{}, environment)
		defer p.Close()
		p.mutex.Lock()
		c := p.openDirectLocked("server:7400", 1)
		p.mutex.Unlock()
		c.HandleWelcome(&wire.Welcome{ClusterId: 1, ShardCount: 1}, 0)
		test(t, c)
	})
}

// emptyCallPool drops the pooled channels, which cannot be used outside their bubble.
func emptyCallPool() {
	runtime.GC()
	runtime.GC()
}

func addPendingCalls(c *Connection, count int) {
	for range count {
		c.lastID++
		c.pending[c.lastID] = &call{}
	}
}

func receiveBatch(t *testing.T, c *Connection) *wire.RequestBatch {
	batch := new(wire.RequestBatch)
	if err := batch.UnmarshalVTUnsafe(<-c.stream.(stubStream)); err != nil {
		t.Fatal(err)
	}
	return batch
}

func newRead() *wire.Request {
	return &wire.Request{Operation: &wire.Request_Read{Read: &wire.ReadRequest{Keys: []string{"key"}}}}
}
