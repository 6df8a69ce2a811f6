package server

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/storage/wal"
)

// A log that has been idle for syncMarkInterval records its last sync.
const syncMarkInterval = 100 * time.Millisecond

// logWriter is the group commit: one sync covers all batches that arrived during the previous one.
// The holder of the ioLock starts each sync itself and later polls for its end. It delegates the steps that
// would block to a goroutine (journal/single-client-latency.md).
type logWriter struct {
	metrics        *metrics
	handoffs       *handoffMonitor
	wakeLoop       func()
	jobs           chan func() error // of capacity 1
	syncedSequence atomic.Uint64
	isDelegated    atomic.Bool

	// appended has the batches that are not yet given to log. node.Limits.UnsyncedLogBytes bounds them.
	appended          *queue[*wire.LogBatch]
	truncatedSequence atomic.Uint64 // 0 unless a truncation is due

	// The goroutine uses these while isDelegated, and otherwise the holder of the ioLock does.
	log           *wal.Log
	syncStartTime time.Time

	// Only the holder of the ioLock uses these.
	batches   []*wire.LogBatch // the last that were taken from appended
	task      func() error     // nil unless an operation on log is due
	needsMark bool
}

func newLogWriter(metrics *metrics, handoffs *handoffMonitor, wakeLoop func()) *logWriter {
	return &logWriter{
		metrics: metrics, handoffs: handoffs, wakeLoop: wakeLoop, jobs: make(chan func() error, 1),
		appended: newQueue[*wire.LogBatch](0, func() {}),
	}
}

// isBusy reports whether an operation is in progress. Its end wakes the event loop.
func (w *logWriter) isBusy() bool { return w.isDelegated.Load() || w.log.IsSyncPending() }

// canSync reports whether startSync may be called, and has something to sync.
func (w *logWriter) canSync() bool {
	return !w.isBusy() && (!w.appended.isEmpty() || w.log.GetSyncedSequence() < w.log.GetLastSequence())
}

func (w *logWriter) startSync() (err error) {
	w.batches = w.appended.take(w.batches)
	remaining := w.batches
	w.syncStartTime, w.needsMark = time.Now(), true
	if err := w.truncate(); err != nil {
		return err
	}
	// A sync that ended without effect is repeated by the goroutine.
	if w.task == nil && w.log.GetSyncedSequence() == w.log.GetLastSequence() {
		if remaining, err = w.log.StartSync(w.batches); err != nil {
			return err
		}
	}
	if w.log.IsSyncPending() {
		return nil
	}
	w.batches = nil
	w.delegate(func() error { return w.writeBatches(remaining) })
	return nil
}

// pollSync updates syncedSequence if the sync that startSync has started has ended.
func (w *logWriter) pollSync() error {
	if w.isDelegated.Load() {
		return nil
	}
	err := w.log.PollSync()
	w.publishSync()
	return err
}

func (w *logWriter) publishSync() {
	if sequence := w.log.GetSyncedSequence(); !w.syncStartTime.IsZero() && sequence > w.syncedSequence.Load() {
		w.syncedSequence.Store(sequence)
		w.metrics.observeLogSync(time.Since(w.syncStartTime))
	}
}

// truncate must not be called while the log is busy.
func (w *logWriter) truncate() error {
	sequence := w.truncatedSequence.Swap(0)
	if sequence == 0 {
		return nil
	}
	return w.log.Truncate(sequence)
}

// maintainIdleLog records the last sync, and truncates a log that has nothing to sync.
func (w *logWriter) maintainIdleLog() error {
	if w.isBusy() {
		return nil
	}
	if err := w.truncate(); err != nil {
		return err
	}
	if (w.needsMark || w.task != nil) && time.Since(w.syncStartTime) >= syncMarkInterval {
		w.needsMark = false
		w.delegate(w.log.MarkSynced)
	}
	return nil
}

// delegate passes job, and then a task that is due, to the goroutine.
func (w *logWriter) delegate(job func() error) {
	task := w.task
	w.task = nil
	w.isDelegated.Store(true)
	w.handoffs.recordRequest()
	w.jobs <- func() error {
		w.handoffs.recordStart()
		err := job()
		if err == nil && task != nil {
			w.wakeLoop()
			err = task()
		}
		return err
	}
}

func (w *logWriter) runJobs(ctx context.Context) error {
	for {
		select {
		case job := <-w.jobs:
			if err := job(); err != nil {
				return err
			}
			w.isDelegated.Store(false)
			w.wakeLoop()
		case <-ctx.Done():
			return nil
		}
	}
}

// maintainSpares creates and deletes the log's files beside its syncs.
func (w *logWriter) maintainSpares(ctx context.Context) error {
	spares := w.log.GetSpares()
	for {
		select {
		case <-spares.Due():
			if err := spares.Maintain(ctx); err != nil {
				return err
			}
		case <-ctx.Done():
			return nil
		}
	}
}

func (w *logWriter) writeBatches(batches []*wire.LogBatch) error {
	for _, batch := range batches {
		if err := w.log.Append(batch); err != nil {
			return err
		}
	}
	err := w.log.Sync()
	w.publishSync()
	return err
}

// close follows the end of the event loop and of runJobs.
func (w *logWriter) close() error {
	if w.log == nil {
		return nil
	}
	_ = w.log.MarkSynced() // the log is valid without the mark, and an earlier failure has been reported
	return w.log.Close()
}
