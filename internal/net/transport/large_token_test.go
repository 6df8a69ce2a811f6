package transport

import (
	"errors"
	"net"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func TestLargeTokenArrivesOrIsRefusedForItsSize(t *testing.T) {
	for tokenBytes, expectedRefusal := range map[int]string{64 << 10: "", 64<<10 + 1: "the token has 65537 bytes"} {
		client, server := net.Pipe()
		go func() {
			if conn, hello, err := Accept(t.Context(), server, Options{}); err == nil && len(hello.Token) == tokenBytes {
				_ = conn.SendWelcome(new(wire.Welcome)) // the client reports a failure
				conn.FlushAndClose()
			}
		}()
		hello := &wire.Hello{ProtocolVersion: wire.ProtocolVersion, Token: strings.Repeat("t", tokenBytes)}
		conn, _, err := sendHello(t.Context(), client, "server:1", hello, Options{})
		refusal, isRefused := errors.AsType[*RefusedError](err)
		if err == nil {
			conn.Close()
		}
		if expectedRefusal == "" && err != nil || expectedRefusal != "" && (!isRefused || !strings.Contains(refusal.Failure.Message, expectedRefusal)) {
			t.Errorf("a token of %d bytes gave %v, expected the refusal %q", tokenBytes, err, expectedRefusal)
		}
	}
}
