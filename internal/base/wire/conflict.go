package wire

import (
	"cmp"
	"maps"
	"slices"
)

// The reasons for which a transaction is rerun or waits. Package qgraph documents them.
const (
	ConflictStale    = "stale"
	ConflictLocked   = "locked"
	ConflictQueued   = "queued"
	ConflictMoved    = "moved"
	ConflictOverload = "overload"
	ConflictFailover = "failover"
)

// getConflictReason returns "" unless a client retries after f.
func (f *Failure) getConflictReason() string {
	switch f.GetCode() {
	case Code_CODE_STALE:
		return ConflictStale
	case Code_CODE_LOCKED:
		return ConflictLocked
	case Code_CODE_OVERLOADED:
		return ConflictOverload
	case Code_CODE_RETRY, Code_CODE_ATTEMPT_TIME, Code_CODE_UNAVAILABLE, Code_CODE_IN_DOUBT, Code_CODE_NOT_LEADER:
		return ConflictFailover
	}
	return ""
}

// AllConflicts yields each key that f names, with its reason, or the empty key if f names none. It yields nothing
// if f is nil or final.
func (f *Failure) AllConflicts(yield func(key, reason string) bool) {
	reason := f.getConflictReason()
	if reason == "" {
		return
	}
	if (f.Key != "" || len(f.Items)+len(f.StaleKeys)+len(f.Redirects) == 0) && !yield(f.Key, reason) {
		return
	}
	for _, item := range f.Items {
		if !yield(item.Key, reason) {
			return
		}
	}
	for _, key := range f.StaleKeys {
		if !yield(key, reason) {
			return
		}
	}
	for _, redirect := range f.Redirects {
		if !yield(redirect.Read.GetKey(), ConflictMoved) {
			return
		}
	}
}

// MergeConflicts sums the conflicts with one key and reason. The longest total wait comes first, and then the highest rate.
func MergeConflicts(conflicts []*KeyConflict) []*KeyConflict {
	sums := map[[2]string]*KeyConflict{}
	for _, conflict := range conflicts {
		name := [2]string{conflict.Key, conflict.Reason}
		if sum := sums[name]; sum == nil {
			sums[name] = conflict.CloneVT()
		} else {
			sum.PerSecond, sum.WaitCount = sum.PerSecond+conflict.PerSecond, sum.WaitCount+conflict.WaitCount
			sum.WaitSumUs, sum.MaxWaitUs = sum.WaitSumUs+conflict.WaitSumUs, max(sum.MaxWaitUs, conflict.MaxWaitUs)
		}
	}
	return slices.SortedFunc(maps.Values(sums), func(a, b *KeyConflict) int {
		return cmp.Or(cmp.Compare(b.WaitSumUs, a.WaitSumUs), cmp.Compare(b.PerSecond, a.PerSecond), cmp.Compare(a.Key, b.Key), cmp.Compare(a.Reason, b.Reason))
	})
}
