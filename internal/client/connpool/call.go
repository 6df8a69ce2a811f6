package connpool

import (
	"cmp"
	"context"
	"fmt"
	"sync"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// call is a request that waits for its response.
type call struct {
	done chan struct{} // receives once response is final; nil if no caller waits
	// handleResponse, unless nil, gets the response instead of a caller.
	handleResponse func(*wire.Response)
	buffer         *txn.ResponseBuffer
	size           int
	lockMember     uint64 // of a wire.LockRequest, or 0
	isForWatch     bool
	response       []byte // encoded; nil if the connection closed or the call was abandoned

	connection *Connection
	id         uint64
}

var callPool = sync.Pool{New: func() any { return &call{done: make(chan struct{}, 1)} }}

// CallRaw sends one request on c, without retries. The caller checks Response.Failure.
func (c *Connection) CallRaw(ctx context.Context, request *wire.Request) (*wire.Response, error) {
	response, _, err := c.call(ctx, request, txn.CallOptions{})
	return response, err
}

func (c *Connection) call(ctx context.Context, request *wire.Request, options txn.CallOptions) (response *wire.Response, sent bool, err error) {
	if err := options.Ticket.EnterWindow(txn.Destination{Server: c.server, IsDirect: c != c.pool.sessionServer.Load()}, request); err != nil {
		return nil, false, err
	}
	started, err := c.startCall(request, options.Buffer)
	if err != nil {
		return nil, false, err
	}
	response, err = started.wait(ctx)
	if err == nil && c != c.pool.sessionServer.Load() {
		if id, _, isAttempt := request.FindAttempt(); isAttempt && response.ReportsCommit() {
			c.pool.directCommits.addConnection(id.Nonce, c, c.pool.environment.GetMonotonicTime())
		}
	}
	if grant := response.GetGrant(); len(grant.GetMembers()) > 0 {
		c.pool.grants.addConnection(grant.Lock, c, c.pool.environment.GetMonotonicTime())
	}
	return response, true, err
}

// startCall encodes request before it returns. Unless buffer is nil, the caller must call wait.
func (c *Connection) startCall(request *wire.Request, buffer *txn.ResponseBuffer) (*call, error) {
	request.Id = 0
	size := request.SizeVT()
	if size > maxRequestBytes {
		return nil, fmt.Errorf("%w: the request has %d bytes of keys and values; the limit is %d", txn.ErrTooLarge, size, maxRequestBytes)
	}
	started := callPool.Get().(*call)
	*started = call{done: started.done, buffer: buffer, size: size, lockMember: request.GetLock().GetMember(), connection: c}
	isForWatch := request.GetWatch() != nil || request.GetRead().GetThroughSessionServer() || request.GetScan().GetThroughSessionServer()
	started.isForWatch = isForWatch
	err := c.enqueue(started, request)
	c.pool.requestTick(selectTickInterval(isForWatch))
	return started, err
}

// wait may be called once.
func (c *call) wait(ctx context.Context) (*wire.Response, error) {
	c.waitOrAbandon(ctx)
	connection, buffer, encoded := c.connection, c.buffer, c.response
	if encoded == nil {
		return nil, cmp.Or(ctx.Err(), txn.ErrConnectionLost)
	}
	*c = call{done: c.done}
	callPool.Put(c)
	response, err := buffer.Decode(encoded)
	if err != nil {
		connection.stream.Close()
		return nil, txn.ErrConnectionLost
	}
	if response.IsSaturated {
		connection.avoidedUntil.Store(int64(connection.pool.environment.GetMonotonicTime() + idleTimeout))
	}
	return response, nil
}

func (c *call) waitOrAbandon(ctx context.Context) {
	if c.connection.pool.environment.Wait(ctx, c.done) != nil {
		c.connection.abandonCall(c)
		if c.lockMember != 0 { // the request would count for the length of its queue
			c.connection.postRelease(&wire.Release{Transaction: c.lockMember})
		}
		<-c.done // blocks only while a concurrent HandleBatch copies the response
	}
}

func (c *call) wakeCaller() {
	if c.done != nil {
		c.done <- struct{}{}
	}
}

// abandonCall ends a call, unless HandleBatch has taken it. A substitute stays pending, so that a
// silent server is still detected.
func (c *Connection) abandonCall(abandoned *call) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.pending[abandoned.id] == abandoned {
		substitute := &call{size: abandoned.size, isForWatch: abandoned.isForWatch}
		if abandoned.lockMember != 0 {
			substitute.handleResponse = c.releaseAbandonedGrant
		}
		c.pending[abandoned.id] = substitute
		abandoned.wakeCaller()
	}
}

// releaseAbandonedGrant ends an advisory lock that would block its objects for a whole lease. Only the response that
// lists the members can start a batch, so no other member uses that lock.
func (c *Connection) releaseAbandonedGrant(response *wire.Response) {
	if grant := response.Grant; len(grant.GetMembers()) > 0 {
		c.postRelease(&wire.Release{Transaction: grant.Lock, Shards: grant.Shards})
	}
}
