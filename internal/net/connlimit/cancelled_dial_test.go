package connlimit

import (
	"bytes"
	"crypto/tls"
	"errors"
	"net"
	"testing"
	"testing/synctest"

	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// closedConn has received all that its peer sent before it closed the connection.
type closedConn struct {
	net.Conn
	received *bytes.Buffer
}

func (c closedConn) Read(buffer []byte) (int, error) { return c.received.Read(buffer) }

// Such key exchanges prolong the recovery from a storm of handshakes. TestKeyExchangesBeyondTheLimitWait is the control.
func TestCancelledDialGetsNoKeyExchange(t *testing.T) {
	runWithLimiter(t, 1, func(t *testing.T, c *handshakeCounter) {
		c.dial(t, 1)
		c.expectCounts(t, 1, 0)
		clientSide, serverSide := net.Pipe()
		go func() { _ = tls.Client(clientSide, &tls.Config{ServerName: "server"}).Handshake() }() // always fails
		hello := make([]byte, 16<<10)
		count, err := serverSide.Read(hello)
		if err = errors.Join(err, clientSide.Close()); err != nil {
			t.Fatal(err)
		}
		var violation error
		config := &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			violation = errors.New("a key exchange has started for a connection that its client closed while it waited")
			return nil, violation
		}}
		server := c.limiter.StartServer(closedConn{serverSide, bytes.NewBuffer(hello[:count])}, config)
		go func() { _ = errors.Join(server.Handshake(), server.Close()) }() // always fails
		synctest.Wait()
		close(c.proceed)
		synctest.Wait()
		knownbug.ExpectFailure(t, violation)
	})
}
