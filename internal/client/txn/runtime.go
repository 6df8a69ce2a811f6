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

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// Session server describes one connection to a session server. Its fields never change.
type SessionServer struct {
	ClusterID  uint64
	ShardCount uint32
	// ClusterVersion is a lower bound, as of the start of the connection.
	ClusterVersion wire.ClusterVersion
	// IdempotencyPrefix starts the keys of the principal's idempotency records. Empty means the constant.
	IdempotencyPrefix string
	// Cache is new for each connection, because subscriptions end with the connection. The
	// connection's reader passes each batch to Cache.Invalidate and to Engine.DeliverWatchFrames.
	Cache *Cache
}

// CallOptions is the destination of a request, and of its response.
type CallOptions struct {
	ClusterID uint64
	// LeaderLocation, unless it is 0, is the wire.EncodeLocation of a shard whose leader others wait for. The request goes there if possible.
	LeaderLocation uint32
	// LeaderAddress, unless it is empty, is that of the redirect that a lock request follows. If the client cannot reach it,
	// the Runtime clears the request's FollowsRedirect.
	LeaderAddress string
	// Lock, unless it is 0, is the advisory lock of the request, which goes to the server that has granted it if possible.
	Lock uint64
	// Detour, unless it is empty, is a result of Runtime.FindDetour. The request goes there if possible.
	Detour string
	// Ticket may be nil. A Runtime that chooses among servers calls its EnterWindow.
	Ticket *Ticket
	// Buffer may be nil, and the Runtime need not use it.
	Buffer *ResponseBuffer
	// Members lists, in serial order, the transactions that a commit or a final validation carries. It is empty
	// for a single transaction without Options.Tag.
	Members []Member
	// IsTransferred promises that the request is valid, and that the caller neither reads it again nor changes its memory.
	IsTransferred bool
}

// DownloadClock is an optional part of a Runtime.
type DownloadClock interface {
	// MeasureDownloadTime returns how long large or slow responses have been arriving since the monotonic time start.
	MeasureDownloadTime(start time.Duration) time.Duration
}

// Runtime is an Engine's only access to the outside. No method uses a message argument after it has
// returned.
type Runtime interface {
	// GetSessionServer returns the current connection, and waits for one if there is none.
	GetSessionServer(ctx context.Context) (*SessionServer, error)
	// ChangeSessionServer reports that a request sent at sentAt found a shard unavailable. It returns true
	// if the next call will use another session server than that request did.
	ChangeSessionServer(ctx context.Context, sentAt time.Duration) bool
	// FindDetour returns the address of one of servers that the client reaches, or "". Another server has reported
	// them as unreachable, in the response to a request that was sent at sentAt.
	FindDetour(ctx context.Context, servers []*wire.Endpoint, sentAt time.Duration) string
	// Call sets the request's ID, sends it at most once to a server of options.ClusterID, and waits
	// for the response. With an error, sent is false only if no server can have received the
	// request. ErrConnectionLost is the only error that the Engine retries. Only the session server's
	// or a detour's response has CODE_UNAVAILABLE, because another server may be the one that is cut off.
	Call(ctx context.Context, request *wire.Request, options CallOptions) (response *wire.Response, sent bool, err error)
	// PostAcknowledgement and PostRelease send their message without waiting, and may lose it.
	PostAcknowledgement(acknowledgement *wire.Acknowledge)
	PostRelease(release *wire.Release)
	// Sleep waits for duration, or returns the error of ctx or of a closed client. It may return
	// early once it can receive from wake, which may be nil.
	Sleep(ctx context.Context, duration time.Duration, wake <-chan struct{}) error
	// WithTimeout is context.WithTimeout on the clock of GetMonotonicTime.
	WithTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc)
	// GetRemainingTime returns the time until the deadline of ctx, if it has one.
	GetRemainingTime(ctx context.Context) (remaining time.Duration, hasDeadline bool)
	// GetMonotonicTime returns the time since any fixed instant.
	GetMonotonicTime() time.Duration
	// GetClusterTime returns a positive estimate of the cluster time, in microseconds.
	GetClusterTime() uint64
	// DrawRandom returns 64 random bits.
	DrawRandom() uint64
}
