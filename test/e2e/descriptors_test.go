package e2e

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"
)

// openIdleConnection sends request to address, and returns the first line of the response. An empty
// request skips the TLS handshake too. The connection stays open until the test ends.
func (c *securedCluster) openIdleConnection(t *testing.T, address, request string) string {
	socket, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
	requireNoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	if request == "" {
		return ""
	}
	requireNoError(t, socket.SetDeadline(time.Now().Add(5*time.Second)))
	config := c.clientTLS.Clone()
	config.ServerName = "127.0.0.1"
	stream := tls.Client(socket, config)
	_, err = fmt.Fprint(stream, request)
	requireNoError(t, err)
	line, err := bufio.NewReader(stream).ReadString('\n')
	requireNoError(t, err)
	return line
}

func TestIdleConnectionsLockNobodyOut(t *testing.T) {
	c := startSecuredCluster(t)
	server, token := c.servers[0], c.issueToken(t, "alice")
	for name, test := range map[string]struct{ address, request string }{
		"silent on the client port": {server.address, ""},
		"silent on the HTTP port":   {server.httpAddress, ""},
		"after a health check":      {server.httpAddress, "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n"},
		"after an authenticated request": {
			server.httpAddress, "GET /v1/status HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer " + token + "\r\n\r\n",
		},
	} {
		t.Run(name, func(t *testing.T) {
			for range 2 * securedDescriptorLimit {
				c.openIdleConnection(t, test.address, test.request)
			}
			// A second of writes includes a checkpoint, which opens files.
			for startTime := time.Now(); time.Since(startTime) < time.Second; {
				requireNoError(t, c.checkResponse(t, 0, "/healthz", "", "200 OK"))
				expectSuccess(t, c.addCredentials("put", "key", name, "--address", server.address, "--timeout", "4s")...)
			}
		})
	}
}

func TestActiveConnectionsLeaveRoomForHealthChecksAndPeers(t *testing.T) {
	c := startSecuredCluster(t)
	token := c.issueToken(t, "alice")
	const body = `{"keys": ["key"]}`
	watch := fmt.Sprintf("POST /v1/watch HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n"+
		"Content-Length: %d\r\n\r\n%s", token, len(body), body)
	var statusLine string
	var err error
	for range securedDescriptorLimit {
		statusLine = c.openIdleConnection(t, c.servers[0].httpAddress, watch)
		_, err = c.dial(t, 0, token)
	}
	if !strings.Contains(statusLine, "429") || !strings.Contains(fmt.Sprint(err), "RLIMIT_NOFILE") {
		t.Fatalf("the last connections got %q and %v, expected refusals that name the limit", statusLine, err)
	}
	requireNoError(t, c.checkResponse(t, 0, "/healthz", "", "200 OK"))
	requireNoError(t, c.checkResponse(t, 0, "/metrics", token, "200 OK"))

	// The last write needs a new connection between servers 0 and 1.
	c.servers[1].kill()
	c.servers[1].start(t)
	c.waitForResponse(t, 1, "/metrics", token, "\nqgraph_ready 1\n")
	c.servers[2].kill()
	expectSuccess(t, c.addCredentials("put", "key", "value", "--address", c.servers[1].address)...)
}
