package connpool

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
	"github.com/dalmoor-freight/qgraph/internal/testing/bubble"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

const lateServerAddress = "s1:7400"

// lateEnvironment has servers that answer every eighth ping late, but before it times out.
type lateEnvironment struct {
	stubEnvironment
	otherAddresses []string // of the servers besides lateServerAddress
	dialCount      atomic.Int64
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
	addresses := append([]string{lateServerAddress}, e.otherAddresses...)
	welcome := &wire.Welcome{ClusterId: 1, ShardCount: 1, Server: uint32(1 + max(slices.Index(addresses, c.address), 0)), Addresses: addresses}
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
	if dialCount := countFurtherDials(t, Config{Addresses: []string{lateServerAddress}, DisableDiscovery: true}); dialCount != 0 {
		t.Errorf("the client dialed %d more times, expected 0", dialCount)
	}
}

func TestSessionServerThatIsOftenLateCausesFewDials(t *testing.T) {
	const maxDialCount = 25
	var violation error
	if dialCount := countFurtherDials(t, Config{Addresses: []string{lateServerAddress}}, "s2:7400", "s3:7400"); dialCount > maxDialCount {
		violation = fmt.Errorf("the client dialed %d more times, expected at most %d", dialCount, maxDialCount)
	}
	knownbug.ExpectFailure(t, violation)
}

// countFurtherDials returns the number of dials in the two minutes after the first, during which a response is due.
func countFurtherDials(t *testing.T, config Config, otherAddresses ...string) (dialCount int64) {
	bubble.Run(t, func(t *testing.T) {
		environment := &lateEnvironment{otherAddresses: otherAddresses}
		p := New(config, environment)
		defer p.Close()
		c, err := p.GetSessionServerConnection(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		c.mutex.Lock()
		addPendingCalls(c, 1)
		c.mutex.Unlock()
		p.requestTick(tickInterval)
		time.Sleep(2 * time.Minute)
		if p.FindSessionServerConnection() != c {
			t.Error("the client left its session server, which has answered every ping in time")
		}
		dialCount = environment.dialCount.Load() - 1
	})
	return dialCount
}

// A call that is not a watcher's shortens the wait at once.
func TestWatchersAloneWaitLongerBeforeAPing(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		p := New(Config{Addresses: []string{lateServerAddress}, DisableDiscovery: true}, new(silentEnvironment))
		defer p.Close()
		c, err := p.GetSessionServerConnection(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		if _, err := c.startCall(&wire.Request{Operation: &wire.Request_Watch{Watch: &wire.WatchRequest{Id: 1}}}, nil); err != nil {
			t.Fatal(err)
		}
		if time.Sleep(watchTickInterval + tickInterval); c.isProbed.Load() {
			t.Errorf("a watcher's call was followed by a ping within %v", watchTickInterval+tickInterval)
		}
		if _, err := c.startCall(&wire.Request{}, nil); err != nil {
			t.Fatal(err)
		}
		if time.Sleep(tickInterval + time.Millisecond); !c.isProbed.Load() {
			t.Errorf("another call was not followed by a ping within %v", tickInterval)
		}
	})
}

// silentEnvironment has one server, which answers only the handshake.
type silentEnvironment struct{ lateEnvironment }

type silentStream struct{ stubStream }

func (silentStream) Send(*transport.Frame) {}

func (e *silentEnvironment) Dial(c *Connection) Stream {
	e.lateEnvironment.Dial(c)
	return silentStream{}
}

// overloadedEnvironment has a server that answers each ping at once, but its reader runs only when a timer yields.
type overloadedEnvironment struct {
	silentEnvironment
	connection atomic.Pointer[Connection]
}

func (e *overloadedEnvironment) Yield() {
	if c := e.connection.Load(); c != nil && c.isProbed.Load() {
		c.pool.handleHealth(c, false, nil)
	}
}

func TestUnreadAnswerCausesNoDial(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		environment := new(overloadedEnvironment)
		p := New(Config{Addresses: []string{lateServerAddress, "s2:7400"}}, environment)
		defer p.Close()
		c, err := p.GetSessionServerConnection(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		environment.connection.Store(c)
		if _, err := c.startCall(&wire.Request{}, nil); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Minute)
		if dialCount := environment.dialCount.Load(); dialCount != 1 {
			t.Errorf("the client dialed %d times, expected once", dialCount)
		}
	})
}
