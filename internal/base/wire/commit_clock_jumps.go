package wire

import (
	"math"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/committime"
)

// maxCommitClockJumpCount bounds Layout.CommitClockJumps. Changes from before the first listed jump expire as if they were made at it.
const maxCommitClockJumpCount = 64

// HasBeenPromoted reports whether the cluster has ever replaced another one.
func (l *Layout) HasBeenPromoted() bool {
	return l.ClusterRole.GetTerm() > 0 || l.Restore.GetIsPromoted()
}

// ToCommitClockBase returns the least microsecond of a vote at clusterTime.
func (l *Layout) ToCommitClockBase(clusterTime uint64) uint64 {
	for _, jump := range slices.Backward(l.GetCommitClockJumps()) {
		if clusterTime >= jump.ClusterTime {
			return jump.CommitTime + (clusterTime - jump.ClusterTime)
		}
	}
	return clusterTime
}

// ToClusterTime reverses ToCommitClockBase. A commitTime that a jump has skipped gets the time of that jump.
func (l *Layout) ToClusterTime(commitTime committime.Time) uint64 {
	microsecond, nextJumpTime := committime.ToMicroseconds(commitTime), uint64(math.MaxUint64)
	for _, jump := range slices.Backward(l.GetCommitClockJumps()) {
		if microsecond >= jump.CommitTime {
			return min(jump.ClusterTime+(microsecond-jump.CommitTime), nextJumpTime)
		}
		nextJumpTime = jump.ClusterTime
	}
	return min(microsecond, nextJumpTime)
}

// MeasureCommitInterval returns the cluster time between two commit times, of which start is not the later one.
func (l *Layout) MeasureCommitInterval(start, end committime.Time) time.Duration {
	return time.Duration(l.ToClusterTime(end)-l.ToClusterTime(start)) * time.Microsecond
}

// RaiseCommitClock adds a jump to the microsecond floor, unless the base has reached that at clusterTime.
func (l *Layout) RaiseCommitClock(clusterTime, floor uint64) {
	jumps := l.CommitClockJumps
	if len(jumps) > 0 { // the caller's server may not have heard of that jump
		clusterTime = max(clusterTime, jumps[len(jumps)-1].ClusterTime)
	}
	if l.ToCommitClockBase(clusterTime) < floor {
		jumps = append(jumps, &CommitClockJump{ClusterTime: clusterTime, CommitTime: floor})
		l.CommitClockJumps = jumps[max(len(jumps)-maxCommitClockJumpCount, 0):]
	}
}
