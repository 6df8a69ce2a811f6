// Package committime defines the times that order commits (rules H1 to H4), and the hybrid logical clock
// that assigns them.
//
// The clock is never behind its base, which is cluster time plus the jumps of H13. It runs ahead after several votes in one
// microsecond, and after a restart. Neither is added to cluster time, which would shorten every retention period.
package committime

import "time"

// Time has a microsecond of the commit clock in its upper bits, and a depth in its lower depthBits (H2).
// Zero is the time of a vote in a data directory of cluster version 1.
type Time = uint64

const (
	depthBits = 10
	maxDepth  = 1<<depthBits - 1
)

// FromMicroseconds returns the first Time of a microsecond.
func FromMicroseconds(microseconds uint64) Time { return microseconds << depthBits }

// ToMicroseconds returns the microsecond that contains t.
func ToMicroseconds(t Time) uint64 { return t >> depthBits }

// ToVersion returns the version of the bodies that the vote at index writes, given its logged time. A move
// makes the target's later votes exceed the source's (H2), so an object's versions grow across shards (P4).
func ToVersion(t Time, index uint64) uint64 { return max(ToMicroseconds(t), index) }

// Add returns the Time that lies duration after t.
func Add(t Time, duration time.Duration) Time {
	return t + FromMicroseconds(uint64(duration.Microseconds()))
}

// RoundUp returns the last Time in the microsecond of t. Every cut ends at such a Time.
func RoundUp(t Time) Time { return t | maxDepth }

// IncrementDepth returns the least time of a vote whose dependency has committed at t. It never leaves
// the microsecond of t: a later leader may not know the next one (H2).
func IncrementDepth(t Time) Time {
	if t == 0 {
		return 0
	}
	return min(t+1, RoundUp(t))
}

// Clock has the highest times that a process knows. Every batch between servers carries both, so they are
// at least the times of all log entries and results that the process has.
type Clock struct {
	highest       Time // of any vote, commit or closing
	highestCommit Time
}

// GetHighestTime returns the highest time that the clock has assigned or observed.
func (c *Clock) GetHighestTime() Time { return c.highest }

// GetHighestCommitTime returns the highest commit time that the clock has observed. Unlike the highest
// time, it is in a chosen log entry, so the cluster cannot lose it and clients may keep it (H3).
func (c *Clock) GetHighestCommitTime() Time { return c.highestCommit }

// Observe makes later results of Advance exceed the microsecond of t.
func (c *Clock) Observe(t Time) { c.highest = max(c.highest, t) }

// ObserveCommit is Observe for a commit time.
func (c *Clock) ObserveCommit(t Time) {
	c.Observe(t)
	c.highestCommit = max(c.highestCommit, t)
}

// Merge observes the times of other.
func (c *Clock) Merge(other Clock) {
	c.Observe(other.highest)
	c.ObserveCommit(other.highestCommit)
}

// Advance returns a time whose microsecond is at least base, and exceeds that of every time that
// the clock knows (H2).
func (c *Clock) Advance(base uint64) Time {
	c.highest = max(RoundUp(c.highest)+1, FromMicroseconds(base))
	return c.highest
}
