package gateway_test

import (
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

func TestSessionAnswersAHelloWithALargeToken(t *testing.T) {
	hello := &wire.Hello{ProtocolVersion: wire.ProtocolVersion, Token: strings.Repeat("t", 64<<10)}
	socket := caller{url: clustertest.Start(t, oneServer).GetURL(0)}.openSocket(t, "/v1/session", wire.Encode(hello))
	_, encoded, err := socket.Read(t.Context())
	requireNoError(t, err)
	welcome := new(wire.Welcome)
	requireNoError(t, wire.Decode(encoded, welcome))
	if welcome.Failure != nil { // a server without TLS accepts any token
		t.Error(welcome.Failure)
	}
}
