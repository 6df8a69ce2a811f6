package transport

import (
	"context"
	"errors"
	"io"
	"strings"
	"sync"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// Each request gets many frames in one iteration, so the event loop, two helpers and the session's goroutine all write.
func TestQueuedFramesArriveInOrderBeforeTheClose(t *testing.T) {
	const connCount, requestCount, framesPerRequest = 8, 20, 40
	buildFrame := func(number uint32) *wire.Hello {
		return &wire.Hello{ProtocolVersion: number, Token: strings.Repeat("x", 1<<(number%15))}
	}
	serverTLS, clientTLS := newTestTLS(t)
	for name, options := range map[string]struct{ server, client Options }{"plain": {}, "TLS": {Options{TLS: serverTLS}, Options{TLS: clientTLS}}} {
		t.Run(name, func(t *testing.T) {
			poller := startPoller(t)
			var helpers sync.WaitGroup
			defer helpers.Wait()
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			wakeup := make(chan struct{}, 1)
			for range 2 {
				helpers.Go(func() {
					for ctx.Err() == nil {
						select {
						case <-wakeup:
							poller.RunJob()
						case <-ctx.Done():
						}
					}
				})
			}
			poller.SetJobHandler(func() { signal(wakeup) })
			poller.SetQueueing(true)
			listener, _ := startListener(t, options.server, func(conn *Conn, _ *wire.Hello) {
				var sentCount uint32
				conn.Attach(poller, func(payload []byte) bool {
					for range framesPerRequest {
						sentCount++
						_ = conn.Send(buildFrame(sentCount)) // the client misses a frame that fails
					}
					return sentCount < requestCount*framesPerRequest
				})
				if conn.SendWelcome(new(wire.Welcome)) == nil && conn.Receive(new(wire.Hello)) == nil {
					conn.polled.Load().closeAfterOutput()
					<-conn.Done()
				}
			})
			var conns []*Conn
			for range connCount {
				conn, _, err := Dial(t.Context(), listener.Addr().String(), "", options.client)
				requireNoError(t, err)
				defer conn.Close()
				conns = append(conns, conn)
			}
			for index := range requestCount * connCount {
				requireNoError(t, conns[index%connCount].Send(new(wire.Hello)))
			}
			for _, conn := range conns {
				for number := range uint32(requestCount * framesPerRequest) {
					expectEcho(t, conn, buildFrame(number+1))
				}
				if err := conn.Receive(new(wire.Hello)); !errors.Is(err, io.EOF) {
					t.Errorf("the connection ended with %v, expected io.EOF", err)
				}
			}
		})
	}
}

func TestEventLoopWritesWhatNoHelperTakes(t *testing.T) {
	poller := startPoller(t)
	poller.SetJobHandler(func() {})
	poller.SetQueueing(true)
	listener, _ := startListener(t, Options{}, func(conn *Conn, _ *wire.Hello) {
		conn.Attach(poller, func([]byte) bool {
			for number := range uint32(3) {
				_ = conn.Send(&wire.Hello{ProtocolVersion: number}) // the client misses a frame that fails
			}
			return true
		})
		if conn.SendWelcome(new(wire.Welcome)) == nil {
			_ = conn.Receive(new(wire.Hello)) // ends with the connection
		}
	})
	conn, _, err := Dial(t.Context(), listener.Addr().String(), "", Options{})
	requireNoError(t, err)
	defer conn.Close()
	requireNoError(t, conn.Send(new(wire.Hello)))
	for number := range uint32(3) {
		expectEcho(t, conn, &wire.Hello{ProtocolVersion: number})
	}
}
