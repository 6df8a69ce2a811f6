//go:build !wasip1

// Package qgraph is the client of qgraph, a replicated store that gives applications strictly
// serializable transactions over a graph of objects.
//
// [Connect] returns a [Client]. [Client.Update] and [Client.View] run a function as a transaction:
// it reads from the client's cache where it can, and it is rerun if it read stale data.
package qgraph

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/queuedelay"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// DefaultCacheBytes is the default of Config.CacheBytes.
const DefaultCacheBytes = 128 << 20

// UnlimitedQueueDelay is the MaxQueueDelay that leaves only the last quarter of the time until a deadline for running.
const UnlimitedQueueDelay = queuedelay.Unlimited

// Config configures a Client. Only Addresses is required.
type Config struct {
	// Addresses are the HOST:PORT addresses of some servers of one cluster. The client connects to
	// a random one, and learns the others from it. A host name may resolve to several servers.
	Addresses []string
	// TLS secures connections. Nil means plain TCP.
	TLS *tls.Config
	// Token authenticates the client. Empty means none.
	Token string
	// TokenSource replaces Token if tokens expire. It is called, concurrently, before each connection and whenever half
	// of a connection's remaining lifetime has passed, so it should cache its token, as an oauth2.TokenSource does.
	// A new token with the same name and rights keeps the connection, its cache and its watches. An error counts as
	// an unreachable cluster.
	TokenSource func(context.Context) (string, error)
	// CacheBytes bounds the cache, which grows as it is used. Zero means DefaultCacheBytes, and a
	// negative value disables the cache.
	CacheBytes int
	// DisableDiscovery restricts all connections to Addresses. Set it if the client reaches the servers
	// through proxies.
	DisableDiscovery bool
	// MaxQueueDelay bounds each wait of a transaction or call in a queue of saturated servers or of a hot object. One that
	// would wait longer fails with ErrOverloaded. Zero admits what is expected to start within half of the time until its
	// deadline. Interactive callers should set about 100 ms. WithMaxQueueDelay overrides it.
	MaxQueueDelay time.Duration
	// Observers are told about each finished transaction. See LogSlowTransactions and package qgraphotel.
	Observers []Observer
}

// Client runs transactions on one cluster. It is safe for concurrent use, and one is enough for a
// process: its transactions share one cache and their connections. It has one connection until it is
// busy, and then connects to the leaders that it reads from, which saves round trips.
type Client struct {
	session       *session.Session
	observers     []Observer
	maxQueueDelay time.Duration
}

// Connect returns a Client once a server has accepted it. It fails with ErrUnavailable if none of
// config.Addresses does, and with ErrInvalid if they lead to unrelated clusters, unlike a primary and its standby.
// ctx bounds only this call.
func Connect(ctx context.Context, config Config) (*Client, error) {
	if config.MaxQueueDelay < 0 {
		return nil, fmt.Errorf("%w: MaxQueueDelay is %v, expected 0, a positive duration or UnlimitedQueueDelay", ErrInvalid, config.MaxQueueDelay)
	}
	connected, err := session.Connect(ctx, session.Config{
		Addresses:        config.Addresses,
		TLS:              config.TLS,
		Token:            config.Token,
		TokenSource:      config.TokenSource,
		CacheBytes:       max(cmp.Or(config.CacheBytes, DefaultCacheBytes), 0),
		DisableDiscovery: config.DisableDiscovery,
	})
	if err != nil {
		return nil, err
	}
	return &Client{session: connected, observers: slices.Clone(config.Observers), maxQueueDelay: config.MaxQueueDelay}, nil
}

// Close disconnects. Transactions in progress fail with ErrClosed, or with a *PendingError if their
// commit was sent. The result is always nil.
func (c *Client) Close() error {
	c.session.Close()
	return nil
}

// Address returns the address of the server that the client is connected to, or "" if there is none.
func (c *Client) Address() string { return c.session.GetAddress() }

// Update runs fn as a read-write transaction, and commits its writes if it returns nil. fn is rerun
// after a conflict, so it must have no side effects.
//
// The result is nil if the transaction committed durably, and a *PendingError if ctx ended while the
// outcome was unknown. After any other error it has not committed, and never will. An error or a
// panic of fn reaches the caller only if fn read current data.
func (c *Client) Update(ctx context.Context, fn func(*Tx) error, opts ...TxOption) error {
	return c.runTransaction(ctx, "Update", &txn.Options{}, opts, fn)
}

// View runs fn as a read-only transaction. fn may see inconsistent copies, but then it is rerun: use
// what it computed only after View has returned.
func (c *Client) View(ctx context.Context, fn func(*Tx) error, opts ...TxOption) error {
	return c.runTransaction(ctx, "View", &txn.Options{ReadOnly: true}, opts, fn)
}

func (c *Client) runTransaction(ctx context.Context, operation string, options *txn.Options, opts []TxOption, fn func(*Tx) error) error {
	c.applyOptions(options, opts)
	err := c.session.Engine.Run(ctx, *options, func(tx *txn.Tx) error { return fn((*Tx)(tx)) })
	return c.finishTransaction(ctx, operation, options, err)
}

// Resolve returns the outcome of the Attempt of a PendingError, from any client of the cluster. It
// blocks until the outcome is known. An outcome is kept for 24 hours; after that the error is
// ErrOutcomeExpired.
func (c *Client) Resolve(ctx context.Context, attempt Attempt) (committed bool, err error) {
	return c.session.Engine.Resolve(ctx, txn.Attempt(attempt))
}

// TxOption configures one call of Update or View.
type TxOption = txn.Option

// WithStats stores the transaction's statistics in stats when it ends, with or without an error.
func WithStats(stats *Stats) TxOption {
	return func(options *txn.Options) { options.Stats, options.IsTraced = txn.Reinterpret[*txn.Stats](stats), true }
}

// WithName gives the transaction a name for Config.Observers, such as "reassign". It should not contain an ID.
func WithName(name string) TxOption {
	return func(options *txn.Options) { options.Name = name }
}

// InBackground makes an Update, View or Call use only the capacity that other transactions leave, apart from a small
// guaranteed share. Large transactions are treated so without it.
func InBackground() TxOption {
	return func(options *txn.Options) { options.IsBackground = true }
}

// WithMaxQueueDelay replaces Config.MaxQueueDelay for one Update, View or Call. A delay under 1 ms means 1 ms.
func WithMaxQueueDelay(delay time.Duration) TxOption {
	return func(options *txn.Options) { options.MaxQueueDelay = max(delay, time.Millisecond) }
}

// WithAnnotation gives an Update or Call a text of up to 1,024 bytes, such as the end user, which the change feed shows with it.
func WithAnnotation(annotation string) TxOption {
	return func(options *txn.Options) { options.Annotation = annotation }
}

// WithIdempotencyKey makes an Update commit at most once for key. For 24 hours after a commit, an
// Update with the same key, from any client with the same identity, returns nil without running its function. So it is
// safe to repeat such an Update after a *PendingError or a crash. View ignores this option.
func WithIdempotencyKey(key string) TxOption {
	return func(options *txn.Options) { options.IdempotencyKey, options.HasIdempotencyKey = key, true }
}
