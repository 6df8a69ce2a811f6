package participant

import (
	"math"

	"github.com/dalmoor-freight/qgraph/internal/base/committime"
)

// At cluster version 1, votes have no times. Watches then order an attempt by the highest cluster time of
// its vote replies, as the servers that are not upgraded yet expect.

func (l *leader) recordReplyTime(v *vote) {
	if !l.executor.Process.CommitClock.IsStarted() {
		v.replyTime = l.executor.Process.GetClusterTime()
	}
}

// findEarliestReplyTime returns no bound for a vote that is not chosen, because its reply lies in the future.
func (l *leader) findEarliestReplyTime(v *vote) uint64 {
	if v.index > l.replica.GetAppliedIndex() {
		return math.MaxUint64
	}
	return v.replyTime
}

// findPublishedTimes returns the times of a wire.WatchChange. Recovery cannot know highestReplyTime. Once v
// is sealed, it may have told other shards of the commit without one, so all must publish bounds.
func (l *leader) findPublishedTimes(v *vote, commitTime committime.Time, highestReplyTime uint64) (time, latestTime uint64) {
	switch {
	case l.executor.Process.CommitClock.IsStarted():
		return committime.ToMicroseconds(commitTime), 0
	case highestReplyTime == 0 || v.isSealLogged:
		return v.replyTime, l.executor.Process.GetClusterTime()
	}
	return highestReplyTime, 0
}
