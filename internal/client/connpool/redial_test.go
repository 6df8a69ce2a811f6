package connpool

import (
	"errors"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
	"github.com/dalmoor-freight/qgraph/internal/testing/bubble"
)

const restartingAddress = "restarting:7400"

// restartEnvironment has one server that accepts or refuses dials. Dials of any other address time out.
type restartEnvironment struct {
	stubEnvironment
	isRunning atomic.Bool
	dialCount atomic.Int64 // of restartingAddress
}

// dialStream cancels its dial when it is closed.
type dialStream struct {
	stubStream
	timer *time.Timer
}

func (s dialStream) Close() { s.timer.Stop() }

func (e *restartEnvironment) Dial(c *Connection) Stream {
	delay, finishDial := transport.HandshakeTimeout, func() { c.HandleClose(errors.New("handshake timeout")) }
	if c.address == restartingAddress {
		e.dialCount.Add(1)
		delay, finishDial = time.Millisecond, func() { c.HandleClose(errors.New("connection refused")) }
		if e.isRunning.Load() {
			finishDial = func() { c.HandleWelcome(&wire.Welcome{ClusterId: 1, ShardCount: 1, Server: 1}, delay) }
		}
	}
	return dialStream{make(stubStream, 64), time.AfterFunc(delay, finishDial)}
}

func runWithSilentServers(t *testing.T, test func(t *testing.T, p *Pool, environment *restartEnvironment)) {
	bubble.Run(t, func(t *testing.T) {
		environment := new(restartEnvironment)
		p := New(Config{Addresses: []string{"silent1:7400", "silent2:7400", restartingAddress}}, environment)
		defer p.Close()
		test(t, p, environment)
	})
}

func TestSilentServersDoNotHideAServerThatReturns(t *testing.T) {
	runWithSilentServers(t, func(t *testing.T, p *Pool, environment *restartEnvironment) {
		environment.isRunning.Store(true)
		c, err := p.GetSessionServerConnection(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		environment.isRunning.Store(false)
		c.HandleClose(io.EOF)
		time.AfterFunc(time.Second, func() { environment.isRunning.Store(true) })
		if _, err := p.GetSessionServerConnection(t.Context()); err != nil {
			t.Errorf("got %v, expected a connection to the server that has returned after 1s", err)
		}
	})
}

func TestSearchAmongSilentAndRefusingServersEnds(t *testing.T) {
	runWithSilentServers(t, func(t *testing.T, p *Pool, environment *restartEnvironment) {
		const timeLimit, dialLimit = transport.HandshakeTimeout + time.Second, 25
		start := time.Now()
		_, err := p.GetSessionServerConnection(t.Context())
		if duration := time.Since(start); !errors.Is(err, txn.ErrUnavailable) || duration > timeLimit {
			t.Errorf("got %v after %v, expected ErrUnavailable within %v", err, duration, timeLimit)
		}
		if dialCount := environment.dialCount.Load(); dialCount > dialLimit {
			t.Errorf("the refusing server was dialed %d times, expected at most %d", dialCount, dialLimit)
		}
	})
}
