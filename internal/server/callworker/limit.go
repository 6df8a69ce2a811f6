package callworker

import (
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
	"github.com/dalmoor-freight/qgraph/internal/base/workcost"
	"github.com/dalmoor-freight/qgraph/internal/protocol/scheduler"
)

// journal/call-admission.md explains the constants.
const (
	// minLimit is the number of calls that is never the cause of congestion.
	minLimit = 32
	// minLargeWriteLimit calls may run at once however much they write.
	minLargeWriteLimit = 8
	// A call that runs for lateLatency plus lateSyncCount syncs is late. That bounds the queues which the event loop
	// does not see: those of the runs, and of other servers.
	lateLatency   = 2 * timeouts.Stall
	lateSyncCount = 4
	// maxDecrease bounds the effect of one call, so the limit at most halves per round trip.
	maxDecrease    = 0.5
	unusedDecrease = 0.125
	// blockedGrowth is the growth per tickInterval while the running calls wait for something other than capacity.
	blockedGrowth = 1.04
)

// concurrencyLimit is the number of calls that may run at once. It falls only if fewer calls would be faster: if their own
// requests congest the event loop, or if they are all late. Otherwise it doubles per round trip, while calls need that.
// Calls with large writes get fewer slots than count, so that their commits fit in the replicas' memory.
type concurrencyLimit struct {
	count float64
	// lateSince is the end of the first of the consecutive late calls, or 0.
	lateSince      time.Duration
	congestedUntil time.Duration
	// meanWrittenBytes is the mean of about the last count calls. The size of a call's own writes is unknown at its admission.
	meanWrittenBytes, maxWrittenBytes float64
}

func newConcurrencyLimit() concurrencyLimit { return concurrencyLimit{count: workcost.InitialLimit} }

func (l *concurrencyLimit) isCongested(now time.Duration) bool { return now < l.congestedUntil }

// hasCommitMemory reports whether the writes of callCount calls fit in scheduler.CallLoad.MaxWrittenBytes.
func (l *concurrencyLimit) hasCommitMemory(callCount int) bool {
	return callCount <= minLargeWriteLimit || float64(callCount)*l.meanWrittenBytes <= l.maxWrittenBytes
}

func (l *concurrencyLimit) recordWrites(callCount, writtenBytes int, load scheduler.CallLoad) {
	l.meanWrittenBytes += (float64(writtenBytes) - float64(callCount)*l.meanWrittenBytes) / max(l.count, float64(callCount))
	l.maxWrittenBytes = float64(load.MaxWrittenBytes)
}

// recordCall takes a call that has run from startedAt to now, beside runningCount others.
func (l *concurrencyLimit) recordCall(startedAt, now time.Duration, runningCount int, load scheduler.CallLoad) {
	change := max(1-load.Congestion, -maxDecrease)
	switch {
	case now-startedAt < lateLatency+lateSyncCount*load.SyncLatency:
		l.lateSince = 0
	case l.lateSince == 0 || startedAt < l.lateSince: // a stall or a failover delays only the calls in progress
		if l.lateSince == 0 {
			l.lateSince = now
		}
		change = min(change, 0)
	default:
		change = -maxDecrease
	}
	switch {
	case change < 0:
		l.count, l.congestedUntil = max(l.count+change, minLimit), now+timeouts.Settling
	case l.count < float64(max(2*runningCount, workcost.InitialLimit)):
		l.count += change
	default: // an unused limit says nothing about the capacity
		l.count -= unusedDecrease
	}
}

// recordWait follows each tickInterval in which calls have waited. The running ones may not end for seconds, if they need a
// shard without a leader.
func (l *concurrencyLimit) recordWait(now time.Duration, load scheduler.CallLoad) {
	if load.Congestion > 1 {
		l.congestedUntil = now + timeouts.Settling
	} else if !l.isCongested(now) && l.lateSince == 0 && l.hasCommitMemory(int(l.count)) {
		l.count *= blockedGrowth
	}
}
