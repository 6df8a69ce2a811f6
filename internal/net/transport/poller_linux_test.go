package transport

import (
	"errors"
	"io"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// startPolledEchoServer returns each Hello that it receives. Those with an odd protocol version pass
// through Receive, and the others through the handler. The channel reports how each session ended.
func startPolledEchoServer(t *testing.T, options Options) (string, <-chan error) {
	poller, results := startPoller(t), make(chan error, 1)
	listener, _ := startListener(t, options, func(conn *Conn, _ *wire.Hello) {
		conn.Attach(poller, func(payload []byte) bool {
			var message wire.Hello
			return message.UnmarshalVTUnsafe(payload) == nil && message.ProtocolVersion%2 == 0 && conn.Send(&message) == nil
		})
		err := conn.SendWelcome(new(wire.Welcome))
		for err == nil {
			var message wire.Hello
			if err = conn.Receive(&message); err == nil {
				err = conn.Send(&message)
			}
			if message.Token == "close" {
				conn.FlushAndClose()
			}
		}
		results <- err
	})
	return listener.Addr().String(), results
}

func expectEcho(t *testing.T, conn *Conn, expected *wire.Hello) {
	t.Helper()
	var message wire.Hello
	requireNoError(t, conn.SetReadDeadline(time.Now().Add(testTimeout)))
	requireNoError(t, conn.Receive(&message))
	if message.ProtocolVersion != expected.ProtocolVersion || message.Token != expected.Token {
		t.Fatalf("got frame %d with %d bytes, expected frame %d with %d", message.ProtocolVersion, len(message.Token), expected.ProtocolVersion, len(expected.Token))
	}
}

func TestPolledFramesKeepTheirOrderThroughFullSockets(t *testing.T) {
	serverTLS, clientTLS := newTestTLS(t)
	injector := newTestInjector(t, Conditions{Latency: time.Millisecond, Jitter: time.Millisecond})
	for name, options := range map[string]struct{ server, client Options }{
		"plain":       {},
		"TLS":         {Options{TLS: serverTLS}, Options{TLS: clientTLS}},
		"delayed TLS": {Options{TLS: serverTLS, Injector: injector}, Options{TLS: clientTLS}},
	} {
		t.Run(name, func(t *testing.T) {
			address, results := startPolledEchoServer(t, options.server)
			conn, _, err := Dial(t.Context(), address, "", options.client)
			requireNoError(t, err)
			defer conn.Close()
			random := rand.New(rand.NewPCG(1, 2))
			var messages []*wire.Hello
			for range 600 { // about 30 MB, before any is read
				messages = append(messages, &wire.Hello{ProtocolVersion: random.Uint32(), Token: strings.Repeat("x", random.IntN(1<<random.IntN(21)))})
				requireNoError(t, conn.Send(messages[len(messages)-1]))
			}
			for _, message := range messages {
				expectEcho(t, conn, message)
			}
			conn.Close()
			if err := <-results; !errors.Is(err, io.EOF) {
				t.Errorf("the session ended with %v, expected io.EOF", err)
			}
		})
	}
}

func TestPolledConnectionDelaysHoldsAndFlushesFrames(t *testing.T) {
	const latency = 20 * time.Millisecond
	injector := newTestInjector(t, Conditions{Latency: latency})
	address, _ := startPolledEchoServer(t, Options{Injector: injector})
	conn := dialEchoServer(t, address)
	exchange := func(message *wire.Hello, minDuration time.Duration) {
		start := time.Now()
		requireNoError(t, conn.Send(message))
		if expectEcho(t, conn, message); time.Since(start) < minDuration-time.Millisecond {
			t.Errorf("the round trip took %v, expected at least %v", time.Since(start), minDuration)
		}
	}
	exchange(&wire.Hello{ProtocolVersion: 2}, 2*latency)

	requireNoError(t, injector.SetFaults(Faults{CutClients: true}))
	healTime := time.Now().Add(10 * latency)
	time.AfterFunc(10*latency, func() { _ = injector.SetFaults(Faults{}) })
	if exchange(&wire.Hello{ProtocolVersion: 4}, 0); time.Now().Before(healTime) {
		t.Error("a frame passed while clients were cut off")
	}

	exchange(&wire.Hello{ProtocolVersion: 1, Token: "close"}, 2*latency)
	if err := conn.Receive(new(wire.Hello)); !errors.Is(err, io.EOF) {
		t.Errorf("Receive returned %v, expected io.EOF", err)
	}
}

func TestPauseIgnoresWakeWithoutLosingIt(t *testing.T) {
	const pause = 30 * time.Millisecond
	poller, err := NewPoller()
	requireNoError(t, err)
	defer poller.Close()
	start := time.Now()
	poller.Wake()
	if poller.Wait(pause, testTimeout); time.Since(start) < pause-time.Millisecond || time.Since(start) > testTimeout/2 {
		t.Errorf("Wait took %v with a pause of %v", time.Since(start), pause)
	}
}
