package connpool

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
	"github.com/dalmoor-freight/qgraph/internal/testing/bubble"
)

const lateServerAddress = "s1:7400"

// lateEnvironment has one server, which answers every eighth ping late, but before it times out.
type lateEnvironment struct {
	stubEnvironment
	dialCount atomic.Int64
}

type lateStream struct {
	stubStream
	connection *Connection
	pingCount  int
}

func (s *lateStream) Send(*transport.Frame) {
	delay := time.Millisecond
	if s.pingCount++; s.pingCount%8 == 0 {
		delay = unreportedTimeout - tickInterval
	}
	time.AfterFunc(delay, func() { s.connection.pool.handleHealth(s.connection, false, nil) })
}

func (e *lateEnvironment) Dial(c *Connection) Stream {
	e.dialCount.Add(1)
	welcome := &wire.Welcome{ClusterId: 1, ShardCount: 1, Server: 1, Addresses: []string{lateServerAddress}}
	time.AfterFunc(time.Millisecond, func() {
		if err := c.CheckWelcome(welcome); err != nil {
			c.HandleClose(err)
		} else {
			c.HandleWelcome(welcome, time.Millisecond)
		}
	})
	return &lateStream{connection: c}
}

// Each dial is a TLS handshake, so those of thousands of clients would keep a busy server late.
func TestLateServerIsNotDialedAgainAtItsOwnAddress(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		environment := new(lateEnvironment)
		p := New(Config{Addresses: []string{lateServerAddress}, DisableDiscovery: true}, environment)
		defer p.Close()
		c, err := p.GetSessionServerConnection(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		c.mutex.Lock()
		addPendingCalls(c, 1)
		c.mutex.Unlock()
		p.startTicks()
		time.Sleep(2 * time.Minute)
		if dialCount := environment.dialCount.Load(); dialCount != 1 {
			t.Errorf("the client dialed %d times, expected once", dialCount)
		}
	})
}
