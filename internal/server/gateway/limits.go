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
	// maxActiveRequests and maxActiveBytes limit the unary calls in progress on one server.
	maxActiveRequests = 16_384
	maxActiveBytes    = 256 << 20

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

// admission counts the unary calls in progress and their bytes.
type admission struct{ requestCount, byteCount atomic.Int64 }

// charge is one call's share of admission.byteCount. One goroutine uses it at a time.
type charge struct {
	admission               *admission
	requestBytes, readBytes int64
	// rerunBytes are the objects that a validation or a lock has returned for the next run. They repeat readBytes.
	rerunBytes int64
}

// chargeKey is the context key of a responseCharger.
type chargeKey struct{}

// responseCharger limits the objects that a call or a watch reads from the cluster.
type responseCharger interface {
	chargeResponse(request *wire.Request, byteCount int) error
}

func (c *charge) add(share *int64, byteCount int) error {
	*share += int64(byteCount)
	if c.admission.byteCount.Add(int64(byteCount)) > maxActiveBytes {
		return fmt.Errorf("%w: the HTTP calls in progress hold more than %d MiB", txn.ErrOverloaded, maxActiveBytes>>20)
	}
	return nil
}

func (c *charge) chargeResponse(request *wire.Request, byteCount int) error {
	switch {
	case byteCount == 0:
		return nil
	case request.GetValidate() != nil || request.GetLock() != nil:
		return c.add(&c.rerunBytes, byteCount)
	}
	if err := c.add(&c.readBytes, byteCount); err != nil || c.readBytes <= maxReadBytes {
		return err
	}
	return errReadTooLarge
}

func (c *charge) resetReadBytes() {
	c.admission.byteCount.Add(-c.readBytes - c.rerunBytes)
	c.readBytes, c.rerunBytes = 0, 0
}

func (c *charge) releaseBytes() {
	c.resetReadBytes()
	c.admission.byteCount.Add(-c.requestBytes)
	c.requestBytes = 0
}

type chargedBody struct {
	io.ReadCloser
	charge *charge
}

func (b chargedBody) Read(buffer []byte) (int, error) {
	byteCount, err := b.ReadCloser.Read(buffer)
	if overload := b.charge.add(&b.charge.requestBytes, byteCount); overload != nil {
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
		share, controller := &charge{admission: &g.watchRequests}, http.NewResponseController(writer)
		defer share.releaseBytes()
		_ = controller.SetReadDeadline(time.Now().Add(transferTimeout)) // fails only if the connection is closed
		request = request.WithContext(context.WithValue(request.Context(), requestKey{}, request))
		request.Body = watchBody{chargedBody{request.Body, share}, controller}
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
		share := &charge{admission: a}
		defer share.releaseBytes()
		controller, deadline := http.NewResponseController(writer), time.Now().Add(transferTimeout+maxTimeout)
		_, _ = controller.SetReadDeadline(deadline), controller.SetWriteDeadline(deadline) // fail only if the connection is closed
		request = request.WithContext(context.WithValue(request.Context(), chargeKey{}, share))
		request.Body = chargedBody{request.Body, share}
		next.ServeHTTP(writer, request)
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
