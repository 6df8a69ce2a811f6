package qgraph

import (
	"context"
	"errors"
	"iter"
	"time"
)

// A deployed function has no network. This file declares the client's names, so that one package can both
// register functions and call them, without linking the client into its module.

var errNoClient = errors.New("qgraph: a deployed function cannot use a Client")

var (
	ErrIdempotencyKeyReused = errors.New("qgraph: idempotency key reused")
	ErrCursorExpired        = errors.New("qgraph: cursor expired")
)

type (
	Client struct{}
	Config struct {
		Addresses        []string
		TLS              any
		Token            string
		TokenSource      func(context.Context) (string, error)
		CacheBytes       int
		DisableDiscovery bool
		MaxQueueDelay    time.Duration
		Observers        []Observer
	}
	TxOption     func()
	Attempt      struct{}
	PendingError struct {
		Attempt Attempt
		Cause   error
	}
	Watcher struct{}
)

const (
	DefaultCacheBytes   = 128 << 20
	UnlimitedQueueDelay = time.Hour
)

func Connect(context.Context, Config) (*Client, error) { return nil, errNoClient }
func WithMaxQueueDelay(time.Duration) TxOption         { return nil }
func InBackground() TxOption                           { return nil }
func LogSlowTransactions(any, time.Duration) Observer  { return nil }
func WithAnnotation(string) TxOption                   { return nil }
func WithName(string) TxOption                         { return nil }
func WithStats(*Stats) TxOption                        { return nil }
func WithIdempotencyKey(string) TxOption               { return nil }

func (*Client) Close() error                                               { return nil }
func (*Client) Address() string                                            { return "" }
func (*Client) Update(context.Context, func(*Tx) error, ...TxOption) error { return errNoClient }
func (*Client) View(context.Context, func(*Tx) error, ...TxOption) error   { return errNoClient }
func (*Client) Resolve(context.Context, Attempt) (bool, error)             { return false, errNoClient }
func (*Client) Watch(context.Context, WatchOptions) (*Watcher, error)      { return nil, errNoClient }

func (*Client) Call(context.Context, string, string, []byte, ...TxOption) ([]byte, error) {
	return nil, errNoClient
}

func (*Client) ResolveCall(context.Context, Attempt) ([]byte, bool, error) {
	return nil, false, errNoClient
}

func (*Client) CreateIndex(context.Context, Index) error           { return errNoClient }
func (*Client) ListIndexes(context.Context) ([]IndexStatus, error) { return nil, errNoClient }
func (*Client) DropIndex(context.Context, string) error            { return errNoClient }

func (*Client) EnableChanges(context.Context, ChangeRetention) error { return errNoClient }
func (*Client) DisableChanges(context.Context) error                 { return errNoClient }
func (*Client) GetLatestCursor(context.Context) (string, error)      { return "", errNoClient }
func (*Client) ListConsumers(context.Context) ([]Consumer, error)    { return nil, errNoClient }
func (*Client) DeleteConsumer(context.Context, string) error         { return errNoClient }

func (*Client) ReadChanges(context.Context, ChangesOptions) (ChangePage, error) {
	return ChangePage{}, errNoClient
}

func (*Client) Changes(context.Context, ChangesOptions) iter.Seq2[CommittedTransaction, error] {
	return func(yield func(CommittedTransaction, error) bool) { yield(CommittedTransaction{}, errNoClient) }
}

func (*Client) CreateConsumer(context.Context, string, ConsumerOptions) (Consumer, error) {
	return Consumer{}, errNoClient
}

func (*Client) ResetConsumer(context.Context, string, ConsumerOptions) (Consumer, error) {
	return Consumer{}, errNoClient
}

func (*Client) Consume(context.Context, string, ConsumeOptions, func([]CommittedTransaction) error) error {
	return errNoClient
}

func (*Watcher) Next(context.Context) (Frame, error) { return Frame{}, errNoClient }
func (*Watcher) IsCurrent() bool                     { return false }
func (*Watcher) Close() error                        { return nil }

func (Attempt) String() string               { return "" }
func (Attempt) MarshalText() ([]byte, error) { return nil, errNoClient }
func (*Attempt) UnmarshalText([]byte) error  { return errNoClient }
func (*PendingError) Error() string          { return errNoClient.Error() }
