package health

import (
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
)

const (
	minRepeatedProbation = 30 * time.Second
	maxProbation         = 4 * time.Minute
	// failureMemory is the healthy time after which a failure counts as a first one.
	failureMemory = 10 * time.Minute
	// A probation lasts for minRepeatedProbation after the server's score, as a mean over meanScoreMemory, has last exceeded
	// twice that of most peers by recoveryMargin.
	recoveryMargin  = outlierMargin / 4
	meanScoreMemory = 700 * time.Millisecond
	// After starvation, it lasts for starvedProbation after the server's stolen delay has last exceeded half of the limit.
	starvedProbation = time.Minute
)

// Probation is how long another server must have been healthy before a leader returns shards to it. Their return only
// improves the balance, and a machine that has stalled twice is likely to do so again. Unlike a degraded server, one on
// probation still coordinates, and replaces a leader that has failed. The zero value is that of a new process.
type Probation struct {
	duration time.Duration // 0 before the first failure

	meanExcess    time.Duration // of its score over twice the baseline
	extendedUntil time.Duration
}

// RecordFailure records that the server has become silent or degraded after healthyDuration. A failure that follows
// another within timeouts.Settling is a part of it.
func (p *Probation) RecordFailure(healthyDuration time.Duration) {
	switch {
	case p.duration == 0 || healthyDuration > failureMemory:
		p.duration = timeouts.Settling
	case healthyDuration >= timeouts.Settling:
		p.duration = min(max(2*p.duration, minRepeatedProbation), maxProbation)
	}
}

// GetDuration returns the length of the probation.
func (p *Probation) GetDuration() time.Duration { return max(p.duration, timeouts.Settling) }

// RecordScore is called on each tick while the server is degraded or on probation, unless it is catching up. baselineScore is
// the median of the caller's peers. Without its shards, a server on a contended host is just below the limit of slowness,
// and would exceed it again as soon as it got them back.
func (p *Probation) RecordScore(now, elapsed, score, baselineScore time.Duration, isDegraded bool) {
	if p.duration == 0 {
		return
	}
	excess := min(max(score-2*baselineScore, 0), outlierMargin)
	p.meanExcess += (excess - p.meanExcess) * min(elapsed, meanScoreMemory) / meanScoreMemory
	if !isDegraded && p.meanExcess > recoveryMargin {
		p.extendedUntil = max(p.extendedUntil, now+minRepeatedProbation)
	}
}

// RecordStolenDelay is called like RecordScore. A host steals less from a server without work, and its contention comes and goes.
// A starved server has compared itself with other peers than the caller's, so three quarters of the limit count as starvation.
func (p *Probation) RecordStolenDelay(now, stolenDelay, baselineDelay time.Duration, isDegraded bool) {
	limit := computeStarvationLimit(baselineDelay)
	if isDegraded && stolenDelay > limit*3/4 || now < p.extendedUntil && stolenDelay > limit/2 {
		p.extendedUntil = now + starvedProbation
	}
}

// IsLong reports whether a running probation is longer than that after a first failure.
func (p *Probation) IsLong(now time.Duration) bool {
	return p.duration > timeouts.Settling || now < p.extendedUntil
}

// IsRunning reports whether the probation of a server that has been healthy for healthyDuration lasts at now.
func (p *Probation) IsRunning(now, healthyDuration time.Duration) bool {
	return healthyDuration < p.GetDuration() || now < p.extendedUntil
}
