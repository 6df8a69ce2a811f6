// Package txn runs transaction functions optimistically against a cache, and commits, retries and
// resolves them.
//
// The package starts no goroutine, reads no clock and does not depend on the order of a map. It
// blocks only inside a Runtime, so the deterministic simulator runs the production code.
//
// clients/typescript is a port of this package: a change to its safety rules belongs there too.
package txn

import (
	"context"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// Home describes one connection to a home server. Its fields never change.
type Home struct {
	ClusterID  uint64
	ShardCount uint32
	// IdempotencyPrefix starts the keys of the principal's idempotency records. Empty means the constant.
	IdempotencyPrefix string
	// Cache is new for each connection, because subscriptions end with the connection. The
	// connection's reader passes each batch to Cache.Invalidate and to Engine.DeliverWatchFrames.
	Cache *Cache
}

// CallOptions is the destination of a request, and of its response.
type CallOptions struct {
	ClusterID uint64
	// PreferredAddress, unless it is "", is the server to use if that can be reached quickly.
	PreferredAddress string
	// Buffer may be nil, and the Runtime need not use it.
	Buffer *ResponseBuffer
}

// Runtime is an Engine's only access to the outside. No method uses a message argument after it has
// returned.
type Runtime interface {
	// GetHome returns the current connection, and waits for one if there is none.
	GetHome(ctx context.Context) (*Home, error)
	// ChangeHome reports that a request sent at sentAt found a shard unavailable. It returns true
	// if the next call will use another home server than that request did.
	ChangeHome(ctx context.Context, sentAt time.Duration) bool
	// Call sets the request's ID, sends it at most once to a server of options.ClusterID, and waits
	// for the response. With an error, sent is false only if no server can have received the
	// request. ErrConnectionLost is the only error that the Engine retries. Only the home server's
	// response has CODE_UNAVAILABLE, because another server may be the one that is cut off.
	Call(ctx context.Context, request *wire.Request, options CallOptions) (response *wire.Response, sent bool, err error)
	// PostAcknowledgement and PostRelease send their message without waiting, and may lose it.
	PostAcknowledgement(acknowledgement *wire.Acknowledge)
	PostRelease(release *wire.Release)
	// Sleep waits for duration, or returns the error of ctx or of a closed client. It may return
	// early once it can receive from wake, which may be nil.
	Sleep(ctx context.Context, duration time.Duration, wake <-chan struct{}) error
	// WithTimeout is context.WithTimeout on the clock of GetMonotonicTime.
	WithTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc)
	// GetMonotonicTime returns the time since any fixed instant.
	GetMonotonicTime() time.Duration
	// GetClusterTime returns an estimate of the cluster time, in microseconds.
	GetClusterTime() uint64
	// DrawRandom returns 64 random bits.
	DrawRandom() uint64
}
