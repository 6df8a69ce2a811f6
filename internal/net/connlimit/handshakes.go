package connlimit

import (
	"crypto/tls"
	"fmt"
	"net"
	"sync/atomic"
	"time"
)

// maxHandshakeWait is half of a client's timeout, so that the key exchanges of a long queue are not for clients that have left.
const maxHandshakeWait = 2500 * time.Millisecond

// HandshakeLimiter bounds the TLS key exchanges that compute at once. The Go scheduler would otherwise queue a server's event
// loop behind thousands of them, and the clients that it fails to answer would dial too (journal/handshake-storm.md).
type HandshakeLimiter struct{ permits chan struct{} }

// NewHandshakeLimiter returns a limiter for limit key exchanges.
func NewHandshakeLimiter(limit int) *HandshakeLimiter {
	return &HandshakeLimiter{make(chan struct{}, limit)}
}

// StartServer is tls.Server. The caller must close the result, and not only socket, if the handshake fails.
func (l *HandshakeLimiter) StartServer(socket net.Conn, config *tls.Config) *tls.Conn {
	return tls.Server(&handshakeConn{Conn: socket, permits: l.permits}, config)
}

// WrapListener is tls.NewListener.
func (l *HandshakeLimiter) WrapListener(listener net.Listener, config *tls.Config) net.Listener {
	return handshakeListener{listener, l, config}
}

type handshakeListener struct {
	net.Listener
	limiter *HandshakeLimiter
	config  *tls.Config
}

func (l handshakeListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.limiter.StartServer(socket, l.config), nil
}

// handshakeConn has a permit from the arrival of the ClientHello until the answer, and never while it waits for the network.
type handshakeConn struct {
	net.Conn
	permits             chan struct{}
	hasPermit, hasEnded atomic.Bool
}

// NetConn returns the socket.
func (c *handshakeConn) NetConn() net.Conn { return c.Conn }

func (c *handshakeConn) Read(buffer []byte) (int, error) {
	if c.hasEnded.Load() {
		return c.Conn.Read(buffer)
	}
	c.releasePermit()
	count, err := c.Conn.Read(buffer)
	if err != nil {
		return count, err
	}
	select {
	case c.permits <- struct{}{}:
	case <-time.After(maxHandshakeWait):
		return 0, fmt.Errorf("other TLS handshakes have delayed this one for %v", maxHandshakeWait)
	}
	if c.hasPermit.Store(true); c.hasEnded.Load() { // by a concurrent Close
		c.releasePermit()
	}
	return count, nil
}

func (c *handshakeConn) Write(buffer []byte) (int, error) {
	c.endKeyExchange()
	return c.Conn.Write(buffer)
}

func (c *handshakeConn) Close() error {
	c.endKeyExchange()
	return c.Conn.Close()
}

func (c *handshakeConn) endKeyExchange() {
	if !c.hasEnded.Load() {
		c.hasEnded.Store(true)
		c.releasePermit()
	}
}

func (c *handshakeConn) releasePermit() {
	if c.hasPermit.Swap(false) {
		<-c.permits
	}
}

// GetSocket returns the connection below the TLS of conn, or conn if it has none.
func GetSocket(conn net.Conn) net.Conn {
	for {
		wrapper, isWrapper := conn.(interface{ NetConn() net.Conn })
		if !isWrapper {
			return conn
		}
		conn = wrapper.NetConn()
	}
}
