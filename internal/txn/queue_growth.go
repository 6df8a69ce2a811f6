package txn

import (
	"math"
	"time"
)

const (
	// A step is a change of the backlog by the transactions that complete in stepDelay. Steps are at
	// least minStepInterval apart.
	stepDelay       = 100 * time.Millisecond
	minStepInterval = 200 * time.Millisecond
	// A queue is taken to grow without bound once its consecutive upward steps weigh overloadWeight.
	overloadWeight = 12
)

// weighGrowth returns the weight of an upward step.
func weighGrowth(congestion, arrivalRate, usualRate float64) int {
	switch {
	case congestion < 0.5: // the limit is still rising, or the cluster has stalled
		return 0
	case arrivalRate < 1.25*usualRate: // the cluster has become slower, which a failover soon repairs
		return 1
	}
	return overloadWeight / 3
}

// growthDetector tells an overload from a burst and from a closed loop, whose queues may be as long
// but stop growing.
type growthDetector struct {
	completedCount int // since checkedAt
	abandonedCount int // transactions whose context ended in the queue
	checkedAt      time.Duration
	backlog        int // at the last step, up or down
	weight         int // of the upward steps since the last downward one
}

// update reports whether it has just detected an overload.
func (d *growthDetector) update(now time.Duration, queuedCount, runningCount int, stepWeight int) bool {
	if queuedCount == 0 {
		*d = growthDetector{checkedAt: now, backlog: runningCount}
		return false
	}
	elapsed := now - d.checkedAt
	if elapsed < minStepInterval {
		return false
	}
	backlog := queuedCount + runningCount + d.abandonedCount
	step := int(float64(d.completedCount)*float64(stepDelay)/float64(elapsed) + 2*math.Sqrt(float64(backlog)))
	d.completedCount, d.checkedAt = 0, now
	switch {
	case backlog < d.backlog-step:
		d.backlog, d.weight = backlog, 0
	case backlog > d.backlog+step && stepWeight > 0:
		d.backlog = backlog
		d.weight += stepWeight
		return d.weight >= overloadWeight
	}
	return false
}
