package participant

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/committime"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// loggedTimes has the times that a shard's chosen log determines, apart from those in its entries (H2).
type loggedTimes struct {
	highestCommitTime committime.Time
	dependentVotes    []dependentVote // undecided
}

type dependentVote struct {
	index        uint64
	dependencies []uint64
	raisedTime   committime.Time
}

// addVote follows the vote entry at index, which is not its own decision.
func (t *loggedTimes) addVote(index uint64, encoded []byte, raisedTime committime.Time) {
	if dependencies := wire.PeekDependencies(encoded); len(dependencies) > 0 {
		t.dependentVotes = append(t.dependentVotes, dependentVote{index, dependencies, raisedTime})
	}
}

// removeVote follows the commit or abort entry of the vote at index.
func (t *loggedTimes) removeVote(index uint64) {
	t.dependentVotes = slices.DeleteFunc(t.dependentVotes, func(v dependentVote) bool { return v.index == index })
}

// applyCommit raises the votes that depend on the vote at index.
func (t *loggedTimes) applyCommit(index uint64, commitTime committime.Time) {
	t.highestCommitTime = max(t.highestCommitTime, commitTime)
	for i := range t.dependentVotes {
		if v := &t.dependentVotes[i]; slices.Contains(v.dependencies, index) {
			v.raisedTime = max(v.raisedTime, committime.IncrementDepth(commitTime))
		}
	}
}

// findRaisedTime returns the least time that its committed dependencies allow the vote at index.
func (t *loggedTimes) findRaisedTime(index uint64) committime.Time {
	for _, v := range t.dependentVotes {
		if v.index == index {
			return v.raisedTime
		}
	}
	return 0
}

// allOpenVotes iterates over the votes without a chosen decision, chosen or not, in log order.
func (vl *voteLog) allOpenVotes(yield func(*vote) bool) {
	for _, v := range vl.votes {
		if !yield(v) {
			return
		}
	}
	for _, entry := range vl.unchosen {
		if entry.vote != nil && entry.vote.index == entry.index && !yield(entry.vote) {
			return
		}
	}
}

// CloseTime implements watch.Leaders and barrier.Leaders.
func (h *Host) CloseTime(shard uint32, proposed committime.Time, mayDefer bool, done func(closed committime.Time)) {
	s := h.shards[shard]
	s.replica.CloseTime(proposed, mayDefer, func(closed committime.Time) {
		s.executor.RunExclusively(func() { done(closed) })
	})
}
