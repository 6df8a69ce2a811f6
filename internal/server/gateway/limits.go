package gateway

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	qgraphv1 "github.com/dalmoor-freight/qgraph/api/v1"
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
	// Refusing a call costs about as much CPU as serving it, and its caller may send the next at once. So this many
	// calls wait for admission before any is refused.
	minQueueLength = maxActiveRequests / 2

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
}

type chargeKey struct{}

func (c *charge) add(share *int64, byteCount int) error {
	*share += int64(byteCount)
	if c.admission.byteCount.Add(int64(byteCount)) > maxActiveBytes {
		return fmt.Errorf("%w: the HTTP calls in progress hold more than %d MiB", txn.ErrOverloaded, maxActiveBytes>>20)
	}
	return nil
}

func (c *charge) addReadBytes(byteCount int) error {
	if err := c.add(&c.readBytes, byteCount); err != nil || c.readBytes <= maxReadBytes {
		return err
	}
	return errReadTooLarge
}

func (c *charge) resetReadBytes() {
	c.admission.byteCount.Add(-c.readBytes)
	c.readBytes = 0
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

// limitRequests refuses calls beyond the limits. A Watch is limited as a client connection instead.
func (a *admission) limitRequests(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == qgraphv1.GraphServiceWatchProcedure {
			request.Body = http.MaxBytesReader(writer, request.Body, maxWatchRequestBytes)
			next.ServeHTTP(writer, request)
			return
		}
		defer a.requestCount.Add(-1)
		if a.requestCount.Add(1) > maxActiveRequests {
			writeError(writer, request, connect.NewError(connect.CodeResourceExhausted, fmt.Errorf("more than %d calls are in progress", maxActiveRequests)))
			return
		}
		share := &charge{admission: a}
		defer func() { a.byteCount.Add(-share.requestBytes - share.readBytes) }()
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
