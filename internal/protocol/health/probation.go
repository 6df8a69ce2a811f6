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
)

// Probation is how long another server must have been healthy before a leader returns shards to it. Their return only
// improves the balance, and a machine that has stalled twice is likely to do so again. Unlike a degraded server, one on
// probation still coordinates, and replaces a leader that has failed. The zero value is that of a new process.
type Probation struct {
	duration time.Duration // 0 before the first failure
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
