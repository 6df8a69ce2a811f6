package frontend

import (
	"slices"
	"time"
)

// Batches and copies save round trips on a queue's contended object. If its updates compute, and also write the
// objects of other queues, both lose more time than they save (journal/collapse-of-overlapping-updates.md).

const (
	// A run is long if it exceeds minLongRunTime and, unless its queue overlaps others, longRunRoundTrips of its client.
	minLongRunTime    = time.Millisecond
	longRunRoundTrips = 2
	// A queue overlaps others while its overlapScore exceeds overlapThreshold. Each grant subtracts 1.
	overlapScorePerRestart = 8
	overlapThreshold       = 2 * overlapScorePerRestart
	maxOverlapScore        = 8 * overlapScorePerRestart
)

// recordOverlap follows a restart of q's lock because of another lock on one of its keys.
func (q *lockQueue) recordOverlap() {
	q.overlapScore = min(q.overlapScore+overlapScorePerRestart, maxOverlapScore)
}

// hasLongRun reports whether a run of r costs more than the round trip that a batch or a copy would save.
func (q *lockQueue) hasLongRun(r *lockRequest) bool {
	roundTrip := time.Duration(r.RoundTripUs) * time.Microsecond
	return r.getRunTime() > minLongRunTime && (q.overlapScore > overlapThreshold || r.getRunTime() > longRunRoundTrips*roundTrip)
}

// addsContendedKey reports whether r writes a contended key that first does not. In their batch, that key would be
// locked but unused during the other members' runs.
func (r *lockRequest) addsContendedKey(first *lockRequest) bool {
	return slices.ContainsFunc(r.ContendedKeys, func(key string) bool {
		_, isWritten := first.findShard(key)
		return !isWritten
	})
}
