package snapshot

import (
	"math"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/vclock"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// selectCommits sets isIncluded of each pin (S9). It excludes a transaction that has a vote past a
// marker, and then every transaction with a vote that follows an excluded commit entry or depends on an
// excluded vote. A transaction that had committed before the first marker is never excluded, because
// all that it follows had committed before it.
func selectCommits(pins []pin) {
	isExcluded := map[string]bool{} // by own clock, which identifies a transaction
	for shard := range pins {
		for _, commit := range pins[shard].commits {
			for entry := range vclock.Clock(commit.OwnClock).All() {
				if entry.Index > pins[entry.Shard].marker {
					isExcluded[string(commit.OwnClock)] = true
				}
			}
		}
	}
	for excludedCount := 0; excludedCount != len(isExcluded); {
		excludedCount = len(isExcluded)
		for shard := range pins {
			excludeSuccessors(pins[shard].commits, isExcluded)
		}
	}
	for shard := range pins {
		p := &pins[shard]
		for _, commit := range p.commits {
			p.isIncluded = append(p.isIncluded, !isExcluded[string(commit.OwnClock)])
		}
		p.commits = nil
	}
}

func excludeSuccessors(commits []*wire.SnapshotCommit, isExcluded map[string]bool) {
	firstExcludedIndex, isVoteExcluded := uint64(math.MaxUint64), map[uint64]bool{}
	for _, commit := range commits {
		followsExcluded := commit.VoteIndex > firstExcludedIndex
		dependsOnExcluded := slices.ContainsFunc(commit.Dependencies, func(index uint64) bool { return isVoteExcluded[index] })
		if followsExcluded || dependsOnExcluded || isExcluded[string(commit.OwnClock)] {
			isExcluded[string(commit.OwnClock)], isVoteExcluded[commit.VoteIndex] = true, true
			firstExcludedIndex = min(firstExcludedIndex, commit.CommitIndex)
		}
	}
}
