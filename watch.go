//go:build !wasip1

package qgraph

import (
	"context"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// Watcher follows a set of objects. Applying its frames in order gives a sequence of serializable
// snapshots of that set: a frame holds whole transactions, all that they depend on, and all earlier
// ones of the same Client. Independent transactions of different clients may appear out of real-time
// order.
//
// A frame may merge many transactions, so a slow reader skips versions and never builds a backlog. A
// Watcher resumes by itself after a lost connection, a failover or a shard move.
type Watcher txn.Watcher

// Watch starts a Watcher, which the caller must close. ctx bounds only this call.
func (c *Client) Watch(ctx context.Context, options WatchOptions) (*Watcher, error) {
	watcher, err := c.session.Watch(ctx, txn.Reinterpret[txn.WatchOptions](options))
	return (*Watcher)(watcher), err
}

// Next blocks until the next frame. The first includes every transaction that committed before
// Watch was called or, for a live query, every one that this Client had committed or read. Next waits
// while servers are unavailable, and may be called again after ctx has ended, which loses no progress.
// Only one goroutine at a time may call it.
func (w *Watcher) Next(ctx context.Context) (Frame, error) {
	frame, err := (*txn.Watcher)(w).Next(ctx)
	return txn.Reinterpret[Frame](frame), err
}

// IsCurrent reports whether changes are arriving. It is false before the first frame, and from a few
// seconds into an outage until the Watcher has caught up. Any goroutine may call it.
func (w *Watcher) IsCurrent() bool { return (*txn.Watcher)(w).IsCurrent() }

// Close ends the watch, and makes Next return ErrClosed. Any goroutine may call it. The result is
// always nil.
func (w *Watcher) Close() error {
	(*txn.Watcher)(w).Close()
	return nil
}
