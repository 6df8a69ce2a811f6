package server

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/wal"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// A log that has been idle for syncMarkInterval, or up to twice that, records its last sync.
const syncMarkInterval = 100 * time.Millisecond

// logWriter is the group commit: one sync covers all batches that arrived during the previous one.
type logWriter struct {
	log     *wal.Log
	metrics *metrics
	wakeup  chan struct{}
	batches *queue[*wire.LogBatch] // bounded by node.Limits.UnsyncedLogBytes; written after a signal to wakeup

	truncatedSequence atomic.Uint64 // 0 unless a truncation is due
	syncedSequence    atomic.Uint64
	reportSync        func() // called when syncedSequence rises
}

func newLogWriter(metrics *metrics, reportSync func()) *logWriter {
	wakeup := make(chan struct{}, 1)
	return &logWriter{metrics: metrics, wakeup: wakeup, batches: newQueue[*wire.LogBatch](math.MaxInt, func() {}), reportSync: reportSync}
}

func (w *logWriter) requestTruncation(sequence uint64) {
	w.truncatedSequence.Store(sequence)
	signal(w.wakeup)
}

func (w *logWriter) run(ctx context.Context) error {
	ticker := time.NewTicker(syncMarkInterval)
	defer ticker.Stop()
	var batches []*wire.LogBatch
	isIdle := false
	for {
		var err error
		select {
		case <-w.wakeup:
			batches = w.batches.take(batches, math.MaxInt)
			err, isIdle = w.writeBatches(batches), false
		case <-ticker.C:
			if isIdle {
				err = w.log.MarkSynced()
			}
			isIdle = true
		case <-ctx.Done():
			return w.log.MarkSynced()
		}
		if sequence := w.truncatedSequence.Swap(0); err == nil && sequence > 0 {
			err = w.log.Truncate(sequence)
		}
		if err != nil {
			return err
		}
	}
}

func (w *logWriter) writeBatches(batches []*wire.LogBatch) error {
	if len(batches) == 0 {
		return nil
	}
	start := time.Now()
	for _, batch := range batches {
		if err := w.log.Append(batch); err != nil {
			return err
		}
	}
	if err := w.log.Sync(); err != nil {
		return err
	}
	w.syncedSequence.Store(w.log.GetLastSequence())
	w.reportSync()
	w.metrics.observeLogSync(time.Since(start))
	return nil
}

func (w *logWriter) close() error {
	if w.log == nil {
		return nil
	}
	return w.log.Close()
}
