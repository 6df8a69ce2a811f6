package connlimit

import (
	"crypto/tls"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/testing/bubble"
)

// handshakeCounter runs handshakes that stop within their key exchange until proceed is closed, and then fail.
type handshakeCounter struct {
	limiter                   *HandshakeLimiter
	proceed                   chan struct{}
	startedCount, failedCount atomic.Int64
}

// accept returns the client's end of a new connection.
func (c *handshakeCounter) accept(t *testing.T) net.Conn {
	clientSide, serverSide := net.Pipe()
	t.Cleanup(func() { clientSide.Close() })
	server := c.limiter.StartServer(serverSide, &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		c.startedCount.Add(1)
		<-c.proceed
		return nil, errors.New("no certificate")
	}})
	go func() {
		defer server.Close()
		if server.Handshake() != nil {
			c.failedCount.Add(1)
		}
	}()
	return clientSide
}

func (c *handshakeCounter) dial(t *testing.T, clientCount int) {
	for range clientCount {
		client := tls.Client(c.accept(t), &tls.Config{ServerName: "server"})
		go func() { _ = client.Handshake() }() // always fails
	}
}

func (c *handshakeCounter) expectCounts(t *testing.T, startedCount, failedCount int64) {
	t.Helper()
	if synctest.Wait(); c.startedCount.Load() != startedCount || c.failedCount.Load() != failedCount {
		t.Errorf("%d key exchanges have started and %d handshakes have failed, expected %d and %d",
			c.startedCount.Load(), c.failedCount.Load(), startedCount, failedCount)
	}
}

func runWithLimiter(t *testing.T, limit int, test func(*testing.T, *handshakeCounter)) {
	bubble.Run(t, func(t *testing.T) {
		test(t, &handshakeCounter{limiter: NewHandshakeLimiter(limit), proceed: make(chan struct{})})
	})
}

func TestKeyExchangesBeyondTheLimitWait(t *testing.T) {
	runWithLimiter(t, 2, func(t *testing.T, c *handshakeCounter) {
		c.dial(t, 10)
		c.expectCounts(t, 2, 0)
		close(c.proceed)
		c.expectCounts(t, 10, 10)
	})
}

func TestHandshakeThatWaitsTooLongFailsWithoutAKeyExchange(t *testing.T) {
	runWithLimiter(t, 1, func(t *testing.T, c *handshakeCounter) {
		c.dial(t, 3)
		time.Sleep(maxHandshakeWait + time.Millisecond)
		c.expectCounts(t, 1, 2)
		close(c.proceed)
	})
}

func TestSilentAndMalformedClientsHoldNoPermit(t *testing.T) {
	runWithLimiter(t, 1, func(t *testing.T, c *handshakeCounter) {
		c.accept(t)
		for _, input := range []string{"\x16\x03", "GET / HTTP/1.1\r\n\r\n"} { // a part of a record, and no TLS
			if _, err := c.accept(t).Write([]byte(input)); err != nil {
				t.Fatal(err)
			}
		}
		c.dial(t, 1)
		c.expectCounts(t, 1, 1)
		close(c.proceed)
	})
}
