package txn

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

const (
	// keepaliveInterval is how long a watcher waits for a frame before it asks its session server for
	// the state of the watch, which also detects a silent server.
	keepaliveInterval = time.Second
	// reportedPositions is how far the consumed frames may run ahead of the last report.
	reportedPositions = wire.WatchWindow / 2
)

// Opening a watch subscribes to all its keys, so watchers that keep losing their watches in an overload would
// prolong it. Each opening within stableWatchDuration of the last waits longer, and so does each
// change of the session server while a watch stays stalled.
var (
	watchBackoff               = backoff{50 * time.Millisecond, time.Second}
	reopenBackoff              = backoff{100 * time.Millisecond, 4 * time.Second}
	sessionServerChangeBackoff = backoff{4 * time.Second, 16 * time.Second}
)

const stableWatchDuration = 10 * time.Second

// errWatchLost reports that the session server does not have the watch.
var errWatchLost = errors.New("qgraph: the watch must be opened again")

// Frame takes a watcher's copies from one consistent state to a later one.
type Frame struct {
	// Initial marks the first frame, which has every selected object.
	Initial bool
	// Objects are the objects that changed, in key order. A deleted one has Exists == false.
	Objects []Object

	// The other fields are set only for a live query.

	// Counters are the watched counters that changed, and all those of a new member, in order of key and name.
	Counters []Counter
	// Members are the keys of the whole result, in its order. Objects has each new one. Frames share
	// the slice, so it must not be modified.
	Members []string
	// MembersChanged is set in the first frame, and if Members differs from that of the previous frame.
	MembersChanged bool
	// Removed are the keys that have left Members, in key order.
	Removed []string
	// Totals is nil unless the watch has Count or Sum. With only Count, its other fields are empty.
	Totals *Totals
}

// Counter is the value of one counter of an object.
type Counter struct {
	Key, Name string
	Value     int64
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

// Watcher is the client's side of a watch. Next reads, reloads and reconnects, in steps (see StepRunner).
// While Next is not called, the session server stops sending after wire.WatchWindow positions.
type Watcher struct {
	engine    *Engine
	options   WatchOptions
	query     *wire.LiveQuery // nil unless the watch is a live query
	clusterID uint64
	cache     *Cache // of the last session server
	wake      chan struct{}
	isClosed  atomic.Bool
	isCurrent atomic.Bool

	stepRunner      StepRunner       // may be nil
	runConcurrently ConcurrentRunner // may be nil

	// Only Next uses these, and no step.
	isStepRunning bool
	finalError    error

	// Guarded by engine.watches.mutex.
	id    uint64
	inbox []*wire.WatchFrame

	sessionServer    *SessionServer // nil unless the watch is open there
	position         uint64
	reportedPosition uint64
	reloadPosition   uint64 // of the last frame with reload shards
	isReloadReported bool
	stalledPosition  uint64 // of the last frame that had arrived when a stall was reported; 0 after the stall
	contactAt        time.Duration
	isConsistent     bool // as the last frame said
	copies           watchedCopies
	load             watchLoad
	members          watchedMembers // replaces copies and load in a live query

	openedAt, nextOpenAt                  time.Duration
	nextSessionServerChangeAt             time.Duration
	reopenCount, sessionServerChangeCount int
}

// Watch opens a watch. The caller must close it.
func (e *Engine) Watch(ctx context.Context, options WatchOptions) (*Watcher, error) {
	options.normalize()
	query, err := options.encodeQuery()
	if err != nil {
		return nil, err
	}
	sessionServer, err := e.runtime.GetSessionServer(ctx)
	if err != nil {
		return nil, err
	}
	w := &Watcher{engine: e, options: options, query: query, clusterID: sessionServer.ClusterID, wake: make(chan struct{}, 1)}
	w.members.counterNames = options.Counters
	packStrings(options.Keys)
	w.copies = newWatchedCopies(sessionServer.ShardCount, options.Keys)
	if err := w.open(ctx, sessionServer); err != nil {
		w.Close()
		return nil, err
	}
	return w, nil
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
	if w.stepRunner != nil {
		w.stepRunner.CancelSteps()
	}
	signalWake(w.wake)
}

// IsCurrent reports whether the watch was loaded and receiving changes when Next last checked.
func (w *Watcher) IsCurrent() bool { return w.isCurrent.Load() && !w.isClosed.Load() }

// cacheItems offers watched objects to the client's transactions, which validate them like any cached copy.
func (w *Watcher) cacheItems(items []*wire.Item) {
	for _, item := range items {
		if item.Counter == "" {
			w.cache.store(item.Key, convertItem(item), true) // like an own write, a change has no hot mark and wakes Wait
		}
	}
}

// newReader returns a Tx that is used only for its retries of requests. Its reads are never validated, so they must
// reach the leaders to which sessionServer has subscribed.
func (w *Watcher) newReader(ctx context.Context, sessionServer *SessionServer) *Tx {
	reader := w.engine.newTx(ctx, &Options{ReadOnly: true})
	reader.sessionServer, reader.locator.sessionServer, reader.copies.cache = sessionServer, sessionServer, sessionServer.Cache
	reader.retries.forbidsDetour = true
	return reader
}

func (w *Watcher) open(ctx context.Context, sessionServer *SessionServer) error {
	id := w.engine.runtime.DrawRandom() | 1
	w.cache = sessionServer.Cache
	w.replaceID(id)
	w.isCurrent.Store(false)
	w.sessionServer, w.position, w.reportedPosition, w.reloadPosition, w.isReloadReported = nil, 0, 0, 0, true
	w.load = watchLoad{}
	w.isConsistent, w.stalledPosition = false, 0
	request := &wire.WatchRequest{Id: id, Query: w.query, IntervalMs: uint32(w.options.Interval.Milliseconds())}
	if w.query == nil {
		request.Keys, request.Prefixes, request.Held = w.options.Keys, w.options.Prefixes, w.copies.revertToDelivered()
	} else {
		request.Held = w.members.revertToDelivered()
	}
	reader := w.newReader(ctx, sessionServer)
	defer reader.releaseMemory()
	if _, err := reader.call(&wire.Request{Operation: &wire.Request_Watch{Watch: request}}); err != nil {
		return err
	}
	w.sessionServer, w.contactAt = sessionServer, w.engine.runtime.GetMonotonicTime()
	w.openedAt = w.contactAt
	return nil
}

// reopen opens the watch again, or else waits for a part of the backoff.
func (w *Watcher) reopen(ctx context.Context, sessionServer *SessionServer) error {
	runtime := w.engine.runtime
	now := runtime.GetMonotonicTime()
	if now < w.nextOpenAt {
		w.isCurrent.Store(false)
		return runtime.Sleep(ctx, w.nextOpenAt-now, w.wake)
	}
	if now-w.openedAt > stableWatchDuration {
		w.reopenCount = 0
	}
	if err := w.open(ctx, sessionServer); err != nil {
		return err
	}
	w.nextOpenAt = w.openedAt + reopenBackoff.drawDelay(runtime.DrawRandom(), w.reopenCount)
	w.reopenCount++
	return nil
}

// handleStall tries another session server, because this one may be the one that is cut off.
func (w *Watcher) handleStall(ctx context.Context, sentAt time.Duration) {
	runtime := w.engine.runtime
	w.isCurrent.Store(false)
	w.stalledPosition = w.getReceivedPosition()
	if now := runtime.GetMonotonicTime(); now >= w.nextSessionServerChangeAt {
		w.nextSessionServerChangeAt = now + sessionServerChangeBackoff.drawDelay(runtime.DrawRandom(), w.sessionServerChangeCount)
		w.sessionServerChangeCount++
		runtime.ChangeSessionServer(ctx, sentAt)
	}
}

// Next blocks until there is a frame. After an error of ctx it may be called again.
func (w *Watcher) Next(ctx context.Context) (Frame, error) {
	for failureCount := 0; ; {
		if w.isClosed.Load() {
			return Frame{}, fmt.Errorf("%w: the watcher was closed", ErrClosed)
		}
		if w.finalError != nil {
			w.isCurrent.Store(false)
			return Frame{}, w.finalError
		}
		err := w.runDueStep(ctx)
		if errors.Is(err, errNextStep) || w.isClosed.Load() {
			continue
		}
		var frame Frame
		if isReady := false; err == nil {
			if frame, isReady, err = w.consumeFrames(); isReady {
				return frame, nil
			}
		}
		if err != nil {
			if err = w.recoverFrom(ctx, err, failureCount); err != nil {
				return Frame{}, err
			}
			failureCount++
			continue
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
		w.sessionServer = nil
	case !errors.Is(cause, ErrUnavailable) && !errors.Is(cause, ErrOverloaded) && !errors.Is(cause, errConflict):
		return cause
	}
	w.isCurrent.Store(false)
	return w.engine.backOff(ctx, watchBackoff, failureCount)
}

func (w *Watcher) isReportDue() bool { return w.position-w.reportedPosition >= reportedPositions }

func (w *Watcher) isContactDue() bool {
	return !w.isReloadReported || w.isReportDue() || w.engine.runtime.GetMonotonicTime()-w.contactAt >= keepaliveInterval
}

// getReceivedPosition returns the position of the last frame, consumed or not.
func (w *Watcher) getReceivedPosition() uint64 {
	w.engine.watches.mutex.Lock()
	defer w.engine.watches.mutex.Unlock()
	if len(w.inbox) == 0 {
		return w.position
	}
	return max(w.position, w.inbox[len(w.inbox)-1].Position) // a frame with a failure has no position
}

// contactSessionServer reads missing objects until a report is due, or reports progress.
func (w *Watcher) contactSessionServer(ctx context.Context, sessionServer *SessionServer) error {
	if !w.copies.missing.isEmpty() && !w.isReportDue() {
		reader := w.newReader(ctx, sessionServer)
		err := w.loadMissingObjects(reader)
		if reader.releaseMemory(); errors.Is(err, errLoadPaused) {
			return nil
		} else if err != nil {
			return err
		}
	}
	runtime := w.engine.runtime
	w.engine.watches.mutex.Lock()
	request := &wire.WatchRequest{Id: w.id, Position: w.position}
	w.engine.watches.mutex.Unlock()
	isLoaded := w.copies.missing.isEmpty()
	if isLoaded {
		request.LoadedPosition = w.reloadPosition
	}
	sentAt := runtime.GetMonotonicTime()
	response, _, err := runtime.Call(ctx, &wire.Request{Operation: &wire.Request_Watch{Watch: request}}, CallOptions{ClusterID: w.clusterID})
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
		w.stalledPosition = 0
		w.isCurrent.Store(w.isConsistent)
	}
	w.reportedPosition, w.isReloadReported, w.contactAt = w.position, isLoaded, runtime.GetMonotonicTime()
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
		if err := w.applyFrame(frame); err != nil {
			w.sessionServer = nil
			w.isCurrent.Store(false)
			return Frame{}, false, err
		}
	}
	w.contactAt = w.engine.runtime.GetMonotonicTime()
	if w.isCurrent.Store(w.isConsistent && w.position > w.stalledPosition); !w.isConsistent {
		return Frame{}, false, nil
	}
	w.sessionServerChangeCount, w.nextSessionServerChangeAt = 0, 0
	if w.query != nil {
		return w.members.takeChanges()
	}
	result, err = w.copies.takeChanges()
	if w.finalError = w.copies.checkSize(); w.finalError != nil {
		w.isCurrent.Store(false)
		return Frame{}, false, w.finalError
	}
	return result, result.Initial || len(result.Objects) > 0, err
}

func (w *Watcher) applyFrame(frame *wire.WatchFrame) error {
	if frame.Failure != nil {
		return ConvertFailure(frame.Failure)
	}
	w.position, w.isConsistent = frame.Position, frame.Consistent
	if len(frame.ReloadShards) > 0 {
		w.reloadPosition, w.isReloadReported = frame.Position, false
		w.load.discardReads(w.copies.addMissing(frame).contains)
	}
	w.cacheItems(frame.Items)
	w.engine.clientTimes.observeFrame(w.clusterID, frame)
	if w.query != nil {
		return w.members.applyFrame(frame)
	}
	w.copies.applyFrame(frame)
	return nil
}
