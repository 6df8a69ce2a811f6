package scheduler

import (
	"math"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/base/workcost"
)

const (
	// Congestion is 1 at this delay, or at a latency of timeouts.Stall, which covers the bottlenecks other than
	// this event loop.
	targetQueueingDelay = 8 * time.Millisecond
	maxLatencySample    = 4 * timeouts.Stall
	// Between distant servers, that latency is roundTripsPerRequest instead, because less load would not lower it.
	roundTripsPerRequest = 4
	// Conflicts cost goodput only if their work displaces other work. So their tolerated fraction falls to
	// busyConflictFraction as the queueing delay reaches busyQueueingDelay.
	busyConflictFraction = 0.015
	busyQueueingDelay    = 700 * time.Microsecond

	// Load lengthens all iterations of the event loop. A host that takes the core away lengthens a few, between many short
	// ones, and less load would not shorten those. So the delay is at most maxIterationSpread times the mean iteration.
	maxIterationSpread = 4

	// minDemand is the number of transactions per server that is never the cause of congestion.
	minDemand = 32
	// Congestion shows only after a few windows, so above highDemand the limits of a busy server grow slowly.
	highDemand = 2 * minDemand
	// maxSaturatedGrowth bounds the factor by which a saturated server raises its share in one window.
	maxSaturatedGrowth = 1.25
	// minBackgroundLimit is the same for the cost of the background requests in progress.
	minBackgroundLimit = 100 * time.Millisecond
)

// limiter grants each client a number of concurrent transactions, so that their sum is near the knee of the
// cluster's throughput curve. More would only wait, and conflict with each other.
//
// A client's demand is its running transactions times the fraction of its requests that this server gets. All
// clients may have the same demand, which is the share.
type limiter struct {
	share float64
	// burstLimit is the least limit of an unsaturated server. It is workcost.InitialLimit unless all clients might use that.
	burstLimit     float64
	saturatedUntil time.Duration
	isSaturated    bool
	// queueingDelay is the duration of the event loop's iteration that is in progress at a random time. It is the
	// lower of the last two windows, so that a single stall does not count.
	queueingDelay, lastWindowDelay time.Duration
	roundTrip                      time.Duration // without load; see SetRoundTrips
	lastDemand                     float64       // of the last window

	// backgroundLimit bounds the cost of the background requests in progress. It keeps the queues short while
	// there is no foreground work, whose latency would limit their rate.
	backgroundCost, backgroundLimit time.Duration

	// The time with congestion, by its cause.
	timeCongestedByDelay, timeCongestedByLatency, timeCongestedByConflicts time.Duration

	inputCount int // since the last iteration
	window     limiterWindow
}

type limiterWindow struct {
	startedAt, endsAt   time.Duration
	iterationCount      int
	iterationSum        time.Duration // of the busy iterations
	squaredIterationSum float64       // likewise
	demand, topDemand   float64
	commits             latencySum
	requests            latencySum // the commits, and the reads and validations of views
	conflictCount       int
	topBackgroundCost   time.Duration
}

// getLatency lets the requests of views raise the mean latency of commits, but not lower it.
func (w *limiterWindow) getLatency() time.Duration {
	return max(w.commits.getMean(), w.requests.getMean())
}

func newLimiter() limiter {
	return limiter{share: workcost.InitialLimit, burstLimit: workcost.InitialLimit, backgroundLimit: minBackgroundLimit}
}

// IsBusy reports whether the server is saturated, or its event loop has half of the delay at which it would be.
func (s *Scheduler) IsBusy() bool {
	return s.limiter.isSaturated || s.limiter.queueingDelay > targetQueueingDelay/2
}

func (l *limiter) addStatus(status *wire.NodeStatus) {
	status.Counters["congested_by_delay_microseconds"] = uint64(l.timeCongestedByDelay.Microseconds())
	status.Counters["congested_by_latency_microseconds"] = uint64(l.timeCongestedByLatency.Microseconds())
	status.Counters["congested_by_conflicts_microseconds"] = uint64(l.timeCongestedByConflicts.Microseconds())
	status.Gauges["queueing_delay_microseconds"] = uint64(l.queueingDelay.Microseconds())
	status.Gauges["transactions_granted_per_client"] = uint64(l.share)
}

// SetRoundTrips takes the round trip without load to the farthest peer, and the recent lowest. A rise of the latter counts
// as distance only at a low demand, because load raises it too.
func (s *Scheduler) SetRoundTrips(unloaded, recent time.Duration) {
	l := &s.limiter
	if l.lastDemand > highDemand {
		recent = min(recent, l.roundTrip)
	}
	l.roundTrip = max(unloaded, recent)
}

// IsUnloaded reports whether the clients run too few transactions to cause queues, and no earlier queue may be left.
func (s *Scheduler) IsUnloaded() bool {
	return s.limiter.lastDemand <= highDemand && !s.limiter.isSaturated
}

// CountInput reports that a batch has arrived.
func (s *Scheduler) CountInput() { s.limiter.inputCount++ }

// recordIteration takes the time since the previous flush. An idle loop wakes up at its first input, so several
// inputs mean that it has been busy or has waited for a core.
func (l *limiter) recordIteration(elapsed time.Duration) {
	const minBusyInputCount = 3
	if l.window.iterationCount++; l.inputCount >= minBusyInputCount {
		l.window.iterationSum += elapsed
		l.window.squaredIterationSum += float64(elapsed) * float64(elapsed)
	}
	l.inputCount = 0
}

func (l *limiter) recordCommit(latency time.Duration, isConflict bool) {
	l.recordRequest(latency)
	if l.window.commits.add(min(latency, maxLatencySample)); isConflict {
		l.window.conflictCount++
	}
}

func (l *limiter) recordRequest(latency time.Duration) {
	l.window.requests.add(min(latency, maxLatencySample))
}

// clientDemand is a limiter's knowledge of one client.
type clientDemand struct {
	highestSequence, runningCount uint32
	// This server has recently received receivedCount of the client's sentCount requests.
	sentCount, receivedCount float64
	windowStartedAt          time.Duration
	demand                   float64 // that has been added to that window
}

func (d *clientDemand) getFraction() float64 { return min((d.receivedCount+1)/(d.sentCount+1), 1) }

func (l *limiter) recordDemand(d *clientDemand, request *wire.Request, pendingCount int) {
	const sufficientSampleCount = 16
	if d.windowStartedAt != l.window.startedAt {
		if d.windowStartedAt, d.demand = l.window.startedAt, 0; d.receivedCount > sufficientSampleCount {
			d.sentCount, d.receivedCount = d.sentCount/2, d.receivedCount/2
		}
	}
	if request.RunningCount == 0 && d.runningCount > 0 { // it waits for a lock or a watch, which no limit shortens
		return
	}
	demand := float64(pendingCount)
	if d.runningCount = min(request.RunningCount, math.MaxUint16); d.runningCount > 0 {
		step := (request.Sequence - d.highestSequence) % workcost.SequenceModulus
		if d.receivedCount == 0 {
			step = 1
		}
		if d.receivedCount++; step < workcost.SequenceModulus/2 { // otherwise a later request has overtaken this one
			d.highestSequence, d.sentCount = request.Sequence, d.sentCount+float64(step)
		}
		demand = float64(d.runningCount) * d.getFraction()
	}
	l.window.demand += demand - d.demand
	if l.window.topDemand, d.demand = max(l.window.topDemand, demand), demand; l.window.demand > 2*highDemand {
		l.burstLimit = workcost.MinLimit
	}
}

func (l *limiter) computeLimit(d *clientDemand) uint32 {
	limit := uint32(min(max(l.share/d.getFraction()+0.5, workcost.MinLimit), math.MaxUint16))
	if !l.isSaturated { // its running transactions may all be waiting for something else
		limit = max(limit, d.runningCount+workcost.MinLimit, uint32(l.burstLimit))
	}
	return limit
}

// adjust changes the share once per mean latency. Saturation ends after timeouts.Settling without congestion.
func (l *limiter) adjust(now, gateWait, syncLatency time.Duration) {
	w := l.window
	if now <= w.endsAt {
		return
	}
	latency := w.getLatency()
	l.lastDemand = w.demand
	l.window = limiterWindow{startedAt: now, endsAt: now + min(max(latency, timeouts.Poll), timeouts.Stall)}
	meanIteration := w.iterationSum / time.Duration(max(w.iterationCount, 1))
	windowDelay := min(time.Duration(w.squaredIterationSum/float64(now-w.startedAt)), maxIterationSpread*meanIteration)
	l.queueingDelay, l.lastWindowDelay = min(windowDelay, l.lastWindowDelay), windowDelay

	delay := l.queueingDelay + gateWait/3
	byLatency := divide(latency, max(timeouts.Stall, roundTripsPerRequest*l.roundTrip)+4*syncLatency)
	byDelay := max(divide(delay, targetQueueingDelay), byLatency)
	utilization := min(divide(delay, busyQueueingDelay), 1)
	byConflicts := float64(w.conflictCount) / float64(w.commits.count+minDemand/4) * utilization * utilization / busyConflictFraction
	// Among few transactions, conflicts are a property of the workload.
	congestion := min(max(byDelay, min(byConflicts, w.demand/(2*minDemand))), w.demand/minDemand)
	switch {
	case congestion <= 1:
	case byLatency > 1:
		l.timeCongestedByLatency += now - w.startedAt
	case byDelay > 1:
		l.timeCongestedByDelay += now - w.startedAt
	default:
		l.timeCongestedByConflicts += now - w.startedAt
	}
	l.adjustShare(now, w, congestion)
	corrected := float64(min(l.backgroundLimit, w.topBackgroundCost)) * min(computeCorrection(byDelay/2), 1.25)
	l.backgroundLimit = max(time.Duration(corrected), minBackgroundLimit)
}

// computeCorrection returns the factor that removes a third of the error, because the effect takes several windows.
func computeCorrection(congestion float64) float64 { return min(max(1/math.Cbrt(congestion), 0.5), 2) }

func (l *limiter) adjustShare(now time.Duration, w limiterWindow, congestion float64) {
	if congestion > 1 {
		l.saturatedUntil = now + timeouts.Settling
	}
	if !l.isSaturated { // the limits may have exceeded the share
		l.share = max(l.share, w.topDemand)
	}
	switch l.isSaturated = now < l.saturatedUntil; {
	case congestion > 1:
		l.burstLimit = workcost.MinLimit
		l.share = max(min(l.share, w.topDemand)*computeCorrection(congestion), min(w.topDemand/workcost.InitialLimit, 1))
	case l.isSaturated:
		l.share = min(l.share*min(computeCorrection(congestion), maxSaturatedGrowth), max(2*w.topDemand, l.share))
	default:
		referenceDelay := targetQueueingDelay
		if w.demand > highDemand {
			referenceDelay = busyQueueingDelay
		}
		growth := min(max(divide(referenceDelay, l.lastWindowDelay), 1.1), 2)
		l.share, l.burstLimit = min(l.share*growth, 2*w.topDemand), min(l.burstLimit*growth, workcost.InitialLimit)
	}
}
