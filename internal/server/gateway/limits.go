package gateway

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

const (
	// maxRequestBytes fits the largest commit, 16 MiB of values, in base64.
	maxRequestBytes = 32 << 20
	// maxReadBytes limits the objects that one call reads from the cluster.
	maxReadBytes = 64 << 20
	// maxActiveRequests limits the unary calls in progress on one server.
	maxActiveRequests = 16_384
	// readGrowthFactor times the bytes that a run could not keep are reserved for its repetition.
	readGrowthFactor = 4

	defaultPageSize = 1000
	maxPageSize     = 10_000

	defaultTimeout = 10 * time.Second
	maxTimeout     = time.Minute
	// transferTimeout is the time that a caller has to send a request and to read a response.
	transferTimeout = 30 * time.Second
	// responseMargin ends a call before the caller's deadline, so that a pending attempt reaches it. It must
	// cover connecting and a round trip, because the caller's timeout includes both.
	responseMargin = 500 * time.Millisecond
)

var errReadTooLarge = fmt.Errorf("%w: the call reads more than %d MiB; ask for fewer objects", txn.ErrTooLarge, maxReadBytes>>20)

// admission counts the unary calls in progress and their bytes. A call waits for reads while it holds its request, so they
// have separate budgets.
type admission struct {
	requestCount    atomic.Int64
	requests, reads *byteBudget
}

func newAdmission(limitBytes int) *admission {
	return &admission{
		requests: newByteBudget(max(limitBytes, maxRequestBytes), "the requests of the HTTP calls in progress"),
		reads:    newByteBudget(limitBytes, "the reads of the HTTP calls in progress"),
	}
}

// charge is one call's share of an admission. One goroutine uses it at a time.
type charge struct {
	request, reads          reservation
	requestBytes, readBytes int
	// rerunBytes are the objects that a validation or a lock has returned for the next run. They repeat readBytes.
	rerunBytes int
	waitTime   time.Duration // spent in waitForRequestBytes
}

func (a *admission) newCharge() *charge {
	return &charge{request: reservation{budget: a.requests}, reads: reservation{budget: a.reads}}
}

// chargeKey is the context key of a responseCharger.
type chargeKey struct{}

// responseCharger limits the objects that a call or a watch reads from the cluster.
type responseCharger interface {
	chargeResponse(request *wire.Request, byteCount int) error
}

func (c *charge) addRequestBytes(byteCount int) error {
	if c.requestBytes += byteCount; !c.request.tryGrow(c.requestBytes) {
		return c.request.budget.errFull
	}
	return nil
}

// waitForRequestBytes is addRequestBytes that waits, for up to maxWaitTime in all of its calls.
func (c *charge) waitForRequestBytes(ctx context.Context, maxWaitTime time.Duration, byteCount int) error {
	if c.addRequestBytes(byteCount) == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, maxWaitTime-c.waitTime)
	defer cancel()
	defer func(startTime time.Time) { c.waitTime += time.Since(startTime) }(time.Now())
	return c.request.grow(ctx, c.requestBytes)
}

func (c *charge) chargeResponse(request *wire.Request, byteCount int) error {
	if request.GetValidate() != nil || request.GetLock() != nil {
		c.rerunBytes += byteCount
		c.reads.tryGrow(c.readBytes + c.rerunBytes) // a dropped grant would block others, so only the next read can fail
		return nil
	}
	return c.raiseReadBytes(c.readBytes + byteCount)
}

// raiseReadBytes counts at least byteCount for the current run.
func (c *charge) raiseReadBytes(byteCount int) error {
	if c.readBytes = max(c.readBytes, byteCount); c.readBytes > maxReadBytes {
		return errReadTooLarge
	}
	if !c.reads.tryGrow(c.readBytes + c.rerunBytes) {
		return c.reads.budget.errFull
	}
	return nil
}

// runWithinReadBudget repeats transaction while its reads do not fit. It waits in between, when it holds no object and no lock.
func (c *charge) runWithinReadBudget(ctx context.Context, transaction func() error) error {
	for {
		err, heldBytes := transaction(), c.readBytes+c.rerunBytes
		if _, isPending := errors.AsType[*txn.PendingError](err); isPending || !errors.Is(err, c.reads.budget.errFull) {
			c.reads.shrink(heldBytes)
			return err
		}
		c.reads.shrink(0)
		if err := c.reads.growForRepetition(ctx, heldBytes); err != nil {
			return err
		}
	}
}

// growForRepetition waits for the memory of a read that has been refused at refusedBytes.
func (r *reservation) growForRepetition(ctx context.Context, refusedBytes int) error {
	return r.grow(ctx, max(min(readGrowthFactor*refusedBytes, r.budget.sharedBytes), refusedBytes))
}

// resetReadBytes precedes each run, which takes over the reservation of the last.
func (c *charge) resetReadBytes() { c.readBytes, c.rerunBytes = 0, 0 }

func (c *charge) releaseBytes() {
	c.reads.shrink(0)
	c.request.shrink(0)
	c.requestBytes = 0
}

// chargedBody waits for memory for up to maxWaitTime, which may be zero.
type chargedBody struct {
	io.ReadCloser
	charge      *charge
	ctx         context.Context
	maxWaitTime time.Duration
}

// newChargedBody returns one that does not wait under HTTP/2: its unread bytes would fill the connection's window, and so
// stop the requests whose memory it waits for.
func newChargedBody(request *http.Request, share *charge) chargedBody {
	body := chargedBody{ReadCloser: request.Body, charge: share, ctx: request.Context()}
	if share.request.expectedBytes = int(request.ContentLength); request.ProtoMajor == 1 {
		body.maxWaitTime = defaultTimeout
	}
	return body
}

func (b chargedBody) Read(buffer []byte) (byteCount int, err error) {
	b.charge.request.runTransfer(func() { byteCount, err = b.ReadCloser.Read(buffer) })
	if overload := b.charge.waitForRequestBytes(b.ctx, b.maxWaitTime, byteCount); overload != nil {
		return byteCount, convertError(overload)
	}
	return byteCount, err
}

// watchBody releases its charge and its read deadline at its end, because a watch outlives both.
type watchBody struct {
	chargedBody
	controller *http.ResponseController
}

func (b watchBody) Read(buffer []byte) (int, error) {
	byteCount, err := b.chargedBody.Read(buffer)
	if errors.Is(err, txn.ErrOverloaded) && b.charge.requestBytes <= unchargedMessageBytes {
		err = nil // the next read repeats an error of the body
	}
	if errors.Is(err, io.EOF) {
		b.charge.releaseBytes()
		_ = b.controller.SetReadDeadline(time.Time{}) // fails only if the connection is closed
	}
	return byteCount, err
}

// limitWatchRequests bounds the size and the transfer time of a watch's request, and the time of each write of its
// stream. The number of watches is limited as that of client connections.
func (g *Gateway) limitWatchRequests(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		share, controller := g.watchRequests.newCharge(), http.NewResponseController(writer)
		defer share.releaseBytes()
		_ = controller.SetReadDeadline(time.Now().Add(transferTimeout)) // fails only if the connection is closed
		request = request.WithContext(context.WithValue(request.Context(), requestKey{}, request))
		request.Body = watchBody{chargedBody{ReadCloser: request.Body, charge: share, ctx: request.Context()}, controller}
		next.ServeHTTP(streamWriter{writer}, request)
	})
}

// limitRequests refuses calls beyond the limits.
func (a *admission) limitRequests(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		defer a.requestCount.Add(-1)
		if a.requestCount.Add(1) > maxActiveRequests {
			writeError(writer, request, connect.NewError(connect.CodeResourceExhausted, fmt.Errorf("more than %d calls are in progress", maxActiveRequests)))
			return
		}
		share := a.newCharge()
		defer share.releaseBytes()
		controller, deadline := http.NewResponseController(writer), time.Now().Add(transferTimeout+maxTimeout)
		_, _ = controller.SetReadDeadline(deadline), controller.SetWriteDeadline(deadline) // fail only if the connection is closed
		request = request.WithContext(context.WithValue(request.Context(), chargeKey{}, share))
		request.Body = newChargedBody(request, share)
		next.ServeHTTP(chargedWriter{writer, &share.reads}, request)
	})
}

// limitTime applies the caller's timeout, within maxTimeout, or else defaultTimeout.
func limitTime(ctx context.Context) (context.Context, context.CancelFunc) {
	timeout := defaultTimeout
	if deadline, found := ctx.Deadline(); found {
		remaining := time.Until(deadline)
		timeout = min(remaining-min(responseMargin, remaining/10), maxTimeout)
	}
	return context.WithTimeout(ctx, timeout)
}

func resolvePageSize(limit uint32) (int, error) {
	if limit > maxPageSize {
		return 0, fmt.Errorf("%w: limit is %d, over the maximum of %d", txn.ErrTooLarge, limit, maxPageSize)
	}
	if limit == 0 {
		return defaultPageSize, nil
	}
	return int(limit), nil
}
