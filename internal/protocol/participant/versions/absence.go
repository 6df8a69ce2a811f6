// Package versions lets a leader validate the reads that have no stored version: absent items and
// scanned ranges (S7). Its state starts afresh with each leader, which invalidates all such reads.
// spec/absence models the rules.
package versions

import "github.com/dalmoor-freight/qgraph/internal/base/keyspace"

// Absence assigns versions to absent items. The versions of one key only grow, also from one leader to
// the next, and each deletion of the key after a read raises its version above that read's.
type Absence struct {
	leaderIndex uint64
	// deletions has the highest vote index of a deletion among the keys that hash to each bucket.
	deletions *[keyspace.DeletionBucketCount]uint64
}

// NewAbsence returns the state of a leader whose first log entry has leaderIndex.
func NewAbsence(leaderIndex uint64) Absence { return Absence{leaderIndex: leaderIndex} }

// RecordDeletion records a committed deletion. Commits arrive in any order of voteIndex, which is below
// leaderIndex if an earlier leader has voted.
func (a *Absence) RecordDeletion(keyHash, voteIndex uint64) {
	version := max(a.GetVersion(keyHash), voteIndex)
	if a.deletions == nil {
		a.deletions = new([keyspace.DeletionBucketCount]uint64)
	}
	a.deletions[keyspace.GetDeletionBucket(keyHash)] = version
}

// GetVersion returns the version of the absent body or counters of the key with keyHash.
func (a *Absence) GetVersion(keyHash uint64) uint64 {
	if a.deletions == nil || a.deletions[keyspace.GetDeletionBucket(keyHash)] == 0 {
		return a.leaderIndex
	}
	return a.deletions[keyspace.GetDeletionBucket(keyHash)]
}
