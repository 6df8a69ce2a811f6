package connpool

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
	"github.com/dalmoor-freight/qgraph/internal/testing/bubble"
)

var lateServerAddresses = []string{"s1:7400", "s2:7400", "s3:7400"}

// lateEnvironment has servers that answer every eighth ping late, but before it times out.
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
	welcome := &wire.Welcome{ClusterId: 1, ShardCount: 1, Server: uint32(1 + slices.Index(lateServerAddresses, c.address)), Addresses: lateServerAddresses}
	time.AfterFunc(time.Millisecond, func() {
		if err := c.CheckWelcome(welcome); err != nil {
			c.HandleClose(err)
		} else {
			c.HandleWelcome(welcome, time.Millisecond)
		}
	})
	return &lateStream{connection: c}
}

// Each dial is a TLS handshake, so those of thousands of clients would keep busy servers late.
func TestSessionServerThatIsOftenLateCausesFewDials(t *testing.T) {
	for name, test := range map[string]struct {
		config             Config
		minDials, maxDials int64
	}{
		"discovery":                 {Config{Addresses: lateServerAddresses[:1]}, 1, 25},
		"only the server's address": {Config{Addresses: lateServerAddresses[:1], DisableDiscovery: true}, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Run(t, func(t *testing.T) {
				environment := new(lateEnvironment)
				p := New(test.config, environment)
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
				if dialCount := environment.dialCount.Load() - 1; dialCount < test.minDials || dialCount > test.maxDials {
					t.Errorf("the client dialed %d more times, expected %d to %d", dialCount, test.minDials, test.maxDials)
				}
				if p.FindSessionServerConnection() != c {
					t.Error("the client left its session server, which has answered every ping in time")
				}
			})
		})
	}
}
