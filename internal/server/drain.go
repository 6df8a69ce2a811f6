package server

import (
	"context"
	"time"
)

const (
	drainPollInterval = 10 * time.Millisecond
	// A step of a graceful stop ends when it makes no progress for drainStallTimeout, as when all
	// servers stop at once and none takes leadership.
	drainStallTimeout = 500 * time.Millisecond
	drainTimeout      = 5 * time.Second
)

// drain hands over leadership, lets the requests in progress finish, and writes the stop record.
func (i *instance) drain() {
	ctx, cancel := context.WithTimeout(i.ctx, drainTimeout)
	defer cancel()
	i.server.logger.Info("stopping")
	i.isDraining.Store(true)
	i.call(ctx, func() { i.node.SetDegraded(true) })
	ledShardCount := i.waitUntilZero(ctx, i.node.CountLedShards)
	i.isRefusing.Store(true)
	requestCount := i.waitUntilZero(ctx, func() (count int) {
		for _, session := range i.sessions {
			count += session.requestCount
		}
		return count
	})
	if !i.syncStopRecord() {
		i.server.logger.Warn("the stop record is not synced, so the next process votes only after a leader has added it")
	}
	i.server.logger.Info("stopped", "led_shard_count", ledShardCount, "unanswered_request_count", requestCount)
}

// syncStopRecord ends the node's output, and reports whether its log was synced within drainTimeout.
func (i *instance) syncStopRecord() bool {
	ctx, cancel := context.WithTimeout(i.ctx, drainTimeout)
	defer cancel()
	var sequence uint64
	if !i.call(ctx, func() { sequence = i.node.StopCleanly() }) {
		return false
	}
	for i.logWriter.syncedSequence.Load() < sequence {
		if ctx.Err() != nil {
			return false
		}
		time.Sleep(time.Millisecond)
	}
	return true
}

// waitUntilZero polls getCount on the event loop while its result falls, and returns the last result.
func (i *instance) waitUntilZero(ctx context.Context, getCount func() int) int {
	lastCount, lastProgress := -1, time.Now()
	for time.Since(lastProgress) < drainStallTimeout {
		var count int
		if !i.call(ctx, func() { count = getCount() }) {
			break
		}
		if count < lastCount {
			lastProgress = time.Now()
		}
		if lastCount = count; count <= 0 {
			break
		}
		time.Sleep(drainPollInterval)
	}
	return lastCount
}
