package txn

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

const (
	defaultWatchInterval = 100 * time.Millisecond
	maxWatchInterval     = time.Hour
	// keepaliveInterval is how long a watcher waits for a frame before it asks its home server for
	// the state of the watch, which also detects a silent server.
	keepaliveInterval = time.Second
	// reportedPositions is how far the consumed frames may run ahead of the last report.
	reportedPositions = wire.WatchWindow / 2
)

// Opening a watch reads all its keys, so watchers that keep losing their watches in an overload would
// prolong it. Each opening within stableWatchDuration of the last waits longer, and so does each
// change of the home server while a watch stays stalled.
var (
	watchBackoff      = backoff{50 * time.Millisecond, time.Second}
	reopenBackoff     = backoff{100 * time.Millisecond, 4 * time.Second}
	homeChangeBackoff = backoff{4 * time.Second, 16 * time.Second}
)

const stableWatchDuration = 10 * time.Second

// errWatchLost reports that the home server does not have the watch.
var errWatchLost = errors.New("qgraph: the watch must be opened again")

// WatchOptions selects what a Watcher observes.
type WatchOptions struct {
	// Keys are the objects to watch. They need not exist.
	Keys []string
	// Prefixes selects all objects whose keys start with one. Each must contain a whole {tag}.
	Prefixes []string
	// Interval is the least time between frames. Zero means 100 ms.
	Interval time.Duration
}

// Frame takes a watcher's copies from one consistent state to a later one.
type Frame struct {
	// Initial marks the first frame, which has every watched key and every object under a prefix.
	Initial bool
	// Objects are the objects that changed, in key order. A deleted one has Exists == false.
	Objects []Object
}

// watchTable routes frames from the connection's reader to watchers.
type watchTable struct {
	mutex    sync.Mutex
	watchers map[uint64]*Watcher
}

// DeliverWatchFrames passes the frames of batch to their watchers. It does not block.
func (e *Engine) DeliverWatchFrames(batch *wire.ResponseBatch) {
	for _, frame := range batch.WatchFrames {
		e.watches.mutex.Lock()
		if w := e.watches.watchers[frame.Id]; w != nil {
			w.inbox = append(w.inbox, frame)
			signalWake(w.wake)
		}
		e.watches.mutex.Unlock()
	}
}

// WakeWatchers makes every watcher check whether its connection has ended.
func (e *Engine) WakeWatchers() {
	e.watches.mutex.Lock()
	defer e.watches.mutex.Unlock()
	for _, w := range e.watches.watchers { // the order has no effect
		signalWake(w.wake)
	}
}

// Watcher is the client's side of a watch. It has no goroutine: Next reads, reloads and reconnects.
// While Next is not called, the home server stops sending after wire.WatchWindow positions.
type Watcher struct {
	engine    *Engine
	options   WatchOptions
	clusterID uint64
	wake      chan struct{}
	isClosed  atomic.Bool
	isCurrent atomic.Bool

	// Guarded by engine.watches.mutex.
	id    uint64
	inbox []*wire.WatchFrame

	home             *Home // nil unless the watch is open there
	position         uint64
	reportedPosition uint64
	reloadPosition   uint64 // of the last frame with reload shards
	isReloadReported bool
	contactAt        time.Duration
	copies           watchedCopies

	openedAt, nextOpenAt         time.Duration
	nextHomeChangeAt             time.Duration
	reopenCount, homeChangeCount int
}

// Watch opens a watch. The caller must close it.
func (e *Engine) Watch(ctx context.Context, options WatchOptions) (*Watcher, error) {
	options.Keys = slices.Compact(slices.Sorted(slices.Values(options.Keys)))
	options.Prefixes = slices.Compact(slices.Sorted(slices.Values(options.Prefixes)))
	if err := options.check(); err != nil {
		return nil, err
	}
	if options.Interval == 0 {
		options.Interval = defaultWatchInterval
	}
	home, err := e.runtime.GetHome(ctx)
	if err != nil {
		return nil, err
	}
	w := &Watcher{engine: e, options: options, clusterID: home.ClusterID, wake: make(chan struct{}, 1)}
	packStrings(options.Keys)
	w.copies = newWatchedCopies(home.ShardCount, options.Keys)
	if err := w.open(ctx, home); err != nil {
		w.Close()
		return nil, err
	}
	return w, nil
}

func (o *WatchOptions) check() error {
	switch {
	case len(o.Keys)+len(o.Prefixes) == 0:
		return fmt.Errorf("%w: WatchOptions has no keys and no prefixes", ErrInvalid)
	case len(o.Keys)+len(o.Prefixes) > wire.MaxWatchTargets:
		return fmt.Errorf("%w: the watch has %d keys and prefixes; the limit is %d", ErrTooLarge, len(o.Keys)+len(o.Prefixes), wire.MaxWatchTargets)
	case o.Interval < 0 || o.Interval > maxWatchInterval:
		return fmt.Errorf("%w: WatchOptions.Interval is %s, expected 0 to %s", ErrInvalid, o.Interval, maxWatchInterval)
	}
	for _, key := range o.Keys {
		if err := CheckKey(key, false); err != nil {
			return err
		}
	}
	for _, prefix := range o.Prefixes {
		if err := CheckPrefix(prefix, false); err != nil {
			return err
		}
	}
	return nil
}

// replaceID ends the watch under the previous ID, and registers w under id unless that is 0.
func (w *Watcher) replaceID(id uint64) {
	table := &w.engine.watches
	table.mutex.Lock()
	previous := w.id
	delete(table.watchers, previous)
	if w.id, w.inbox = id, nil; id != 0 {
		if table.watchers == nil {
			table.watchers = map[uint64]*Watcher{}
		}
		table.watchers[id] = w
	}
	table.mutex.Unlock()
	if previous != 0 {
		w.engine.runtime.PostRelease(&wire.Release{Watch: previous})
	}
}

// Close ends the watch. It may be called while another goroutine is in Next.
func (w *Watcher) Close() {
	w.isClosed.Store(true)
	w.isCurrent.Store(false)
	w.replaceID(0)
	signalWake(w.wake)
}

// IsCurrent reports whether the watch was loaded and receiving changes when Next last checked.
func (w *Watcher) IsCurrent() bool { return w.isCurrent.Load() }

// newReader returns a Tx that is used only for its retries of requests.
func (w *Watcher) newReader(ctx context.Context, home *Home) *Tx {
	return &Tx{engine: w.engine, ctx: ctx, home: home, options: Options{ReadOnly: true}}
}

func (w *Watcher) open(ctx context.Context, home *Home) error {
	id := w.engine.runtime.DrawRandom() | 1
	w.replaceID(id)
	w.isCurrent.Store(false)
	w.home, w.position, w.reportedPosition, w.reloadPosition, w.isReloadReported = nil, 0, 0, 0, true
	w.copies.missingShards = nil
	request := &wire.WatchRequest{Id: id, Keys: w.options.Keys, Prefixes: w.options.Prefixes, IntervalMs: uint32(w.options.Interval.Milliseconds())}
	if _, err := w.newReader(ctx, home).call(&wire.Request{Watch: request}); err != nil {
		return err
	}
	w.home, w.contactAt = home, w.engine.runtime.GetMonotonicTime()
	w.openedAt = w.contactAt
	return nil
}

// reopen opens the watch again, or else waits for a part of the backoff.
func (w *Watcher) reopen(ctx context.Context, home *Home) error {
	runtime := w.engine.runtime
	now := runtime.GetMonotonicTime()
	if now < w.nextOpenAt {
		w.isCurrent.Store(false)
		return runtime.Sleep(ctx, w.nextOpenAt-now, w.wake)
	}
	if now-w.openedAt > stableWatchDuration {
		w.reopenCount = 0
	}
	if err := w.open(ctx, home); err != nil {
		return err
	}
	w.nextOpenAt = w.openedAt + reopenBackoff.drawDelay(runtime.DrawRandom(), w.reopenCount)
	w.reopenCount++
	return nil
}

// handleStall tries another home server, because this one may be the one that is cut off.
func (w *Watcher) handleStall(ctx context.Context, sentAt time.Duration) {
	runtime := w.engine.runtime
	w.isCurrent.Store(false)
	if now := runtime.GetMonotonicTime(); now >= w.nextHomeChangeAt {
		w.nextHomeChangeAt = now + homeChangeBackoff.drawDelay(runtime.DrawRandom(), w.homeChangeCount)
		w.homeChangeCount++
		runtime.ChangeHome(ctx, sentAt)
	}
}

// Next blocks until there is a frame. After an error of ctx it may be called again.
func (w *Watcher) Next(ctx context.Context) (Frame, error) {
	for failureCount := 0; ; {
		if w.isClosed.Load() {
			w.replaceID(0) // in case open ran concurrently with Close
			return Frame{}, fmt.Errorf("%w: the watcher was closed", ErrClosed)
		}
		home, err := w.engine.runtime.GetHome(ctx)
		if err == nil && home.ClusterID != w.clusterID {
			return Frame{}, NewClusterChangedError(w.clusterID, home.ClusterID)
		}
		if err == nil && w.home != home {
			if err = w.reopen(ctx, home); err == nil {
				continue
			}
		} else if err == nil {
			err = w.contactHome(ctx, home)
		}
		if err != nil {
			if err = w.recoverFrom(ctx, err, failureCount); err != nil {
				return Frame{}, err
			}
			failureCount++
			continue
		}
		if frame, isReady, err := w.consumeFrames(); isReady || err != nil {
			return frame, err
		}
		if w.isContactDue() {
			continue
		}
		if err := w.engine.runtime.Sleep(ctx, w.contactAt+keepaliveInterval-w.engine.runtime.GetMonotonicTime(), w.wake); err != nil {
			return Frame{}, err
		}
	}
}

// recoverFrom returns nil, after a backoff, if Next should continue after cause.
func (w *Watcher) recoverFrom(ctx context.Context, cause error, failureCount int) error {
	switch {
	case errors.Is(cause, errWatchLost), errors.Is(cause, ErrConnectionLost):
		w.home = nil
	case !errors.Is(cause, ErrUnavailable) && !errors.Is(cause, ErrOverloaded) && !errors.Is(cause, errConflict):
		return cause
	}
	w.isCurrent.Store(false)
	return w.engine.backOff(ctx, watchBackoff, failureCount)
}

func (w *Watcher) isContactDue() bool {
	return !w.isReloadReported || w.position-w.reportedPosition >= reportedPositions ||
		w.engine.runtime.GetMonotonicTime()-w.contactAt >= keepaliveInterval
}

// contactHome reads missing shards and reports progress, as far as each is due.
func (w *Watcher) contactHome(ctx context.Context, home *Home) error {
	if !w.isContactDue() {
		return nil
	}
	if len(w.copies.missingShards) > 0 {
		if err := w.loadMissingShards(w.newReader(ctx, home)); err != nil {
			return err
		}
	}
	runtime := w.engine.runtime
	w.engine.watches.mutex.Lock()
	request := &wire.WatchRequest{Id: w.id, Position: w.position, LoadedPosition: w.reloadPosition}
	w.engine.watches.mutex.Unlock()
	sentAt := runtime.GetMonotonicTime()
	response, _, err := runtime.Call(ctx, &wire.Request{Watch: request}, CallOptions{ClusterID: w.clusterID})
	switch code := response.GetFailure().GetCode(); {
	case err != nil:
		return err
	case code == wire.Code_CODE_NOT_FOUND:
		return errWatchLost
	case code == wire.Code_CODE_UNAVAILABLE:
		w.handleStall(ctx, sentAt)
	case response.Failure != nil:
		return ConvertFailure(response.Failure)
	default:
		w.isCurrent.Store(w.copies.isConsistent)
	}
	w.reportedPosition, w.isReloadReported, w.contactAt = w.position, true, runtime.GetMonotonicTime()
	return nil
}

// loadMissingShards needs no validation: the home server marks a frame consistent only once its
// changes cover everything that these reads can have seen.
func (w *Watcher) loadMissingShards(reader *Tx) error {
	var items []*wire.Item
	var names []itemName
	for _, key := range w.options.Keys {
		if w.copies.isOnShards(key, w.copies.missingShards) {
			names = append(names, itemName{key: key})
		}
	}
	if err := reader.fetchItems(names, readOptions{throughHome: true}, func(item *wire.Item) { items = append(items, item) }); err != nil {
		return err
	}
	for _, prefix := range w.options.Prefixes {
		if !w.copies.isOnShards(prefix, w.copies.missingShards) {
			continue
		}
		shard := keyspace.FindShard(prefix, reader.home.ShardCount)
		for start, end := prefix, FindPrefixEnd(prefix); start < end; {
			response, err := reader.callScan(&wire.ScanRequest{Shard: shard, Start: start, End: end, Limit: keyspace.MaxKeysPerRead})
			if err != nil {
				return err
			}
			if items, start = append(items, response.Items...), response.Range.End; len(items) > keyspace.MaxReadObjects {
				return fmt.Errorf("%w: the watch covers more than %d objects", ErrTooLarge, keyspace.MaxReadObjects)
			}
		}
	}
	w.copies.addLoaded(items)
	return nil
}

// consumeFrames merges the received frames up to the last consistent one, or all if there is none.
func (w *Watcher) consumeFrames() (result Frame, isReady bool, err error) {
	w.engine.watches.mutex.Lock()
	count := len(w.inbox)
	for i, frame := range w.inbox {
		if frame.Consistent {
			count = i + 1
		}
	}
	frames := w.inbox[:count]
	if w.inbox = w.inbox[count:]; len(w.inbox) == 0 {
		w.inbox = nil
	} else {
		signalWake(w.wake)
	}
	w.engine.watches.mutex.Unlock()
	if count == 0 {
		return Frame{}, false, nil
	}
	for _, frame := range frames {
		if w.position = frame.Position; len(frame.ReloadShards) > 0 {
			w.reloadPosition, w.isReloadReported = frame.Position, false
		}
		w.copies.applyFrame(frame)
	}
	w.contactAt = w.engine.runtime.GetMonotonicTime()
	if w.isCurrent.Store(w.copies.isConsistent); !w.copies.isConsistent {
		return Frame{}, false, nil
	}
	w.homeChangeCount, w.nextHomeChangeAt = 0, 0
	result, err = w.copies.takeChanges()
	return result, result.Initial || len(result.Objects) > 0, err
}
