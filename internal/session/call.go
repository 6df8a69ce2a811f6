package session

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/prefetch"
	"github.com/dalmoor-freight/qgraph/internal/txn"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

const (
	// callerStackBytes covers the frames of this client and of a typical transaction function.
	callerStackBytes = 3 << 10
	// A call whose deadline is nearer than minPolledTimeout watches its context itself.
	minPolledTimeout = time.Second
)

// call is a request that waits for its response.
type call struct {
	done     chan struct{} // receives once response is final
	buffer   *txn.ResponseBuffer
	size     int
	response []byte // encoded; nil if the connection closed or the call was abandoned

	connection *connection
	id         uint64
	// polledContext, unless it is nil, is checked on each tick of the connection. With many calls in
	// flight, that is cheaper than a select in each (journal/client-cpu.md).
	polledContext context.Context
	isPolled      bool
}

var callPool = sync.Pool{New: func() any { return &call{done: make(chan struct{}, 1)} }}

func (c *connection) call(ctx context.Context, request *wire.Request, buffer *txn.ResponseBuffer) (response *wire.Response, sent bool, err error) {
	started, err := c.startCall(ctx, request, buffer)
	if err != nil {
		return nil, false, err
	}
	response, err = started.wait(ctx)
	return response, true, err
}

// startCall encodes request before it returns. Unless buffer is nil, the caller must call wait.
func (c *connection) startCall(ctx context.Context, request *wire.Request, buffer *txn.ResponseBuffer) (*call, error) {
	request.Id = c.lastID.Add(1)
	size := request.SizeVT()
	if size > maxRequestBytes {
		return nil, fmt.Errorf("%w: the request has %d bytes of keys and values; the limit is %d", txn.ErrTooLarge, size, maxRequestBytes)
	}
	started := callPool.Get().(*call)
	*started = call{done: started.done, buffer: buffer, size: size, connection: c, id: request.Id}
	if deadline, hasDeadline := ctx.Deadline(); !hasDeadline || time.Until(deadline) > minPolledTimeout {
		started.polledContext = ctx
	}
	return started, c.enqueue(started, request)
}

// wait may be called once, with the context of startCall.
func (c *call) wait(ctx context.Context) (*wire.Response, error) {
	if c.isPolled {
		<-c.done
	} else {
		c.waitOrAbandon(ctx)
	}
	prefetch.Stack(callerStackBytes)
	connection, buffer, encoded := c.connection, c.buffer, c.response
	if encoded == nil {
		return nil, cmp.Or(ctx.Err(), txn.ErrConnectionLost)
	}
	*c = call{done: c.done}
	callPool.Put(c)
	response, err := buffer.Decode(encoded)
	if err != nil {
		connection.conn.Close()
		return nil, txn.ErrConnectionLost
	}
	return response, nil
}

func (c *call) waitOrAbandon(ctx context.Context) {
	select {
	case <-c.done:
	case <-ctx.Done():
		c.connection.mutex.Lock()
		c.connection.abandonLocked(c)
		c.connection.mutex.Unlock()
		<-c.done
	}
}

// abandonLocked ends a call, unless the reader has taken it. A substitute stays pending, so that a
// silent server is still detected.
func (c *connection) abandonLocked(abandoned *call) {
	if c.pending[abandoned.id] == abandoned {
		c.pending[abandoned.id] = &call{done: make(chan struct{}, 1), size: abandoned.size}
		abandoned.done <- struct{}{}
	}
}

// abandonCancelledLocked ends the polled calls whose context has ended.
func (c *connection) abandonCancelledLocked() {
	for _, waiting := range c.pending {
		if waiting.isPolled && waiting.polledContext.Err() != nil {
			c.abandonLocked(waiting)
		}
	}
}
