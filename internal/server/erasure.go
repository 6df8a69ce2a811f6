package server

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/storage/wal"
)

const (
	defaultErasureInterval = 24 * time.Hour
	erasureRetryInterval   = time.Minute
	// erasureFileName has two Unix times in milliseconds: the start of the last complete erasure or 0, and when the
	// next is due.
	erasureFileName = "erasure"
)

// runErasures periodically removes deleted and overwritten values from the server's files. The schedule survives restarts.
func (i *instance) runErasures() error {
	server := i.server
	interval := cmp.Or(server.config.ErasureInterval, defaultErasureInterval)
	saveSchedule := func(erasedMs int64, start time.Time) (time.Time, error) {
		dueAt := start.Add(interval - rand.N(interval/4+1)) // so that servers do not erase together
		server.metrics.erasedBeforeSeconds.Store(uint64(erasedMs / 1000))
		return dueAt, server.directory.replaceFile(erasureFileName, fmt.Appendln(nil, erasedMs, dueAt.UnixMilli()))
	}
	var erasedMs, dueMs int64
	stored, _ := server.directory.readFile(erasureFileName) // an absent or damaged file starts a new schedule
	_, err := fmt.Sscan(string(stored), &erasedMs, &dueMs)
	dueAt := time.UnixMilli(dueMs)
	if server.metrics.erasedBeforeSeconds.Store(uint64(erasedMs / 1000)); err != nil || time.Until(dueAt) > interval {
		dueAt, err = saveSchedule(erasedMs, time.Now())
	}
	for err == nil {
		sleepUnlessCancelled(i.ctx, time.Until(dueAt))
		start := time.Now()
		switch erasureErr := i.eraseOldValues(); {
		case i.ctx.Err() != nil:
			return nil
		case erasureErr != nil:
			server.logger.Warn("cannot erase deleted values; trying again", "error", erasureErr)
			dueAt = time.Now().Add(min(interval, erasureRetryInterval))
		default:
			server.logger.Info("erased deleted values", "deleted_before", start, "duration", time.Since(start).Round(time.Millisecond))
			dueAt, err = saveSchedule(start.UnixMilli(), start)
		}
	}
	return err
}

// eraseOldValues replaces the files of the write-ahead log and of the store.
func (i *instance) eraseOldValues() error {
	if err := i.runOnLog((*wal.Log).RetireFiles); err != nil {
		return err
	}
	if err := i.waitForCallback(i.node.RequestCheckpoint); err != nil { // which releases the retired files
		return err
	}
	for hasMore := true; hasMore; {
		err := i.runOnLog(func(log *wal.Log) (err error) {
			hasMore, err = log.RemoveRetiredFile()
			return err
		})
		if err != nil {
			return err
		}
	}
	return i.store.RewriteTables(i.ctx, i.waitForScrubTurn)
}

// runOnLog calls task between two syncs, after any truncation that is due. Its error stops the instance.
func (i *instance) runOnLog(task func(*wal.Log) error) error {
	return i.waitForCallback(func(done func()) {
		i.acquireIO()
		i.logWriter.task = func() error {
			err := task(i.logWriter.log)
			if err == nil {
				done()
			}
			return err
		}
	})
}

// waitForCallback calls start on the event loop, and returns once done has been called or the instance stops.
func (i *instance) waitForCallback(start func(done func())) error {
	if i.ctx.Err() == nil {
		finished := make(chan struct{})
		i.peerEvents.push(event{call: func() { start(func() { close(finished) }) }})
		select {
		case <-finished:
		case <-i.ctx.Done():
		}
	}
	return i.ctx.Err()
}
