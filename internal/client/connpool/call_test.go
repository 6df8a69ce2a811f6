package connpool

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

func TestCallEndsWithItsContext(t *testing.T) {
	const timeout = time.Millisecond
	for name, test := range map[string]struct {
		pendingCount  int
		hasDeadline   bool
		expectedDelay time.Duration
	}{
		"cancelled":                      {0, false, timeout},
		"cancelled on a busy connection": {minDelayedCalls, false, timeout},
		"deadline on a busy connection":  {minDelayedCalls, true, timeout},
	} {
		t.Run(name, func(t *testing.T) {
			runWithConnection(t, func(t *testing.T, c *Connection) {
				addPendingCalls(c, test.pendingCount)
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				if test.hasDeadline {
					ctx, cancel = context.WithTimeout(ctx, timeout)
					defer cancel()
				} else {
					time.AfterFunc(timeout, cancel)
				}
				startedAt := time.Now()
				_, sent, err := c.call(ctx, &wire.Request{Operation: &wire.Request_Routes{Routes: true}}, txn.CallOptions{Buffer: new(txn.ResponseBuffer)})
				if delay := time.Since(startedAt); !sent || err == nil || !errors.Is(err, ctx.Err()) || delay != test.expectedDelay {
					t.Errorf("got error %v after %v (sent: %t), expected the context's after %v", err, delay, sent, test.expectedDelay)
				}
				late := []encodedResponse{{id: c.lastID}}
				if c.takeCalls(late); late[0].call == nil || late[0].call.buffer != nil {
					t.Errorf("a late response found the call %+v, expected one without a buffer", late[0].call)
				}
			})
		})
	}
}
