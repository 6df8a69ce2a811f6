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
// A function with large writes gets fewer slots than count (functionTable.hasCommitMemory).
type concurrencyLimit struct {
	count float64
	// lateSince is the end of the first of the consecutive late calls, or 0.
	lateSince      time.Duration
	congestedUntil time.Duration
}

func newConcurrencyLimit() concurrencyLimit { return concurrencyLimit{count: workcost.InitialLimit} }

func (l *concurrencyLimit) isCongested(now time.Duration) bool { return now < l.congestedUntil }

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
// shard without a leader. needsSlots is false if only the size of their writes keeps them waiting.
func (l *concurrencyLimit) recordWait(now time.Duration, load scheduler.CallLoad, needsSlots bool) {
	if load.Congestion > 1 {
		l.congestedUntil = now + timeouts.Settling
	} else if !l.isCongested(now) && l.lateSince == 0 && needsSlots {
		l.count *= blockedGrowth
	}
}
