package qgraph

import (
	"context"

	"github.com/dalmoor-freight/qgraph/internal/txn"
)

// WatchOptions selects the objects to watch: Keys, which need not exist, and Prefixes, each with a
// whole {tag}; 10,000 of both at most. Interval is the least time between frames; zero means 100 ms.
type WatchOptions = txn.WatchOptions

// Frame is one step of a watch. Its field Objects has the objects that changed, in key order; a
// deleted one has Exists == false. The first frame has Initial set, and has all watched objects.
type Frame = txn.Frame

// Watcher follows a set of objects. Applying its frames in order gives a sequence of serializable
// snapshots of that set: a frame holds whole transactions, and all that they depend on. Counters are
// not watched.
//
// A frame may merge many transactions, so a slow reader skips versions and never builds a backlog. A
// Watcher resumes by itself after a lost connection, a failover or a shard move.
type Watcher txn.Watcher

// Watch starts a Watcher, which the caller must close. ctx bounds only this call.
func (c *Client) Watch(ctx context.Context, options WatchOptions) (*Watcher, error) {
	watcher, err := c.session.Engine.Watch(ctx, options)
	return (*Watcher)(watcher), err
}

// Next blocks until the next frame. The first includes every transaction that committed before
// Watch was called. Next waits while servers are unavailable, and may be called again after ctx has
// ended. Only one goroutine at a time may call it.
func (w *Watcher) Next(ctx context.Context) (Frame, error) { return (*txn.Watcher)(w).Next(ctx) }

// IsCurrent reports whether changes are arriving. It is false before the first frame, and from a few
// seconds into an outage until the Watcher has caught up. Any goroutine may call it.
func (w *Watcher) IsCurrent() bool { return (*txn.Watcher)(w).IsCurrent() }

// Close ends the watch, and makes Next return ErrClosed. Any goroutine may call it. The result is
// always nil.
func (w *Watcher) Close() error {
	(*txn.Watcher)(w).Close()
	return nil
}
