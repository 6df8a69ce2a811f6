package session

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/transport"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

func TestBusyConnectionDelaysBatch(t *testing.T) {
	const pendingCount = 2 * minDelayedCalls
	read := func() *wire.Request { return &wire.Request{Read: &wire.ReadRequest{Keys: []string{"key"}}} }
	for name, test := range map[string]struct {
		action        func(c *connection, start func(*wire.Request))
		expectedDelay time.Duration
	}{
		"until the timeout": {func(*connection, func(*wire.Request)) {}, maxBatchDelay},
		"until it is full": {func(_ *connection, start func(*wire.Request)) {
			for range pendingCount / (batchesInFlight - 1) {
				start(read())
			}
		}, 0},
		"until a request holds a reservation": {func(_ *connection, start func(*wire.Request)) {
			start(&wire.Request{Commit: &wire.Commit{IsDirect: true}})
		}, 0},
		"until the other calls end": {func(c *connection, _ func(*wire.Request)) {
			var responses []encodedResponse
			for id := range uint64(pendingCount) {
				responses = append(responses, encodedResponse{id: id + 1})
			}
			c.takeCalls(responses)
		}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				clientEnd, serverEnd := net.Pipe()
				server := transport.NewConn(serverEnd, transport.Options{})
				defer server.Close()
				c := newConnection(&Session{}, dialResult{conn: transport.NewConn(clientEnd, transport.Options{}), welcome: &wire.Welcome{}}, 0)
				defer c.conn.Close()
				for range pendingCount {
					c.pending[c.lastID.Add(1)] = &call{}
				}
				start := func(request *wire.Request) {
					if _, err := c.startCall(t.Context(), request, nil); err != nil {
						t.Fatal(err)
					}
				}
				startedAt := time.Now()
				start(read())
				test.action(c, start)
				if err := server.Receive(new(wire.RequestBatch)); err != nil {
					t.Fatal(err)
				}
				if delay := time.Since(startedAt); delay != test.expectedDelay {
					t.Errorf("the batch was sent after %v, expected %v", delay, test.expectedDelay)
				}
			})
		})
	}
}
