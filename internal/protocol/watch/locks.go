package watch

import (
	"slices"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// findResolvedTime returns the time below which the leader has pushed every write, and with includesAdds every add, of the
// keys from start up to the first for which isCovered returns false (H5). It visits only the locks of those keys.
func (s *subscribedShard) findResolvedTime(start string, includesAdds bool, isCovered func(key string) bool) uint64 {
	if !s.areLocksSorted {
		slices.SortFunc(s.locks, func(a, b *wire.WatchLock) int { return strings.Compare(a.Key, b.Key) })
		s.areLocksSorted = true
	}
	resolvedTime := s.resolvedTime
	index, _ := slices.BinarySearchFunc(s.locks, start, func(lock *wire.WatchLock, key string) int { return strings.Compare(lock.Key, key) })
	for ; index < len(s.locks) && isCovered(s.locks[index].Key); index++ {
		if lock := s.locks[index]; includesAdds || !lock.IsAdd {
			resolvedTime = min(resolvedTime, lock.Time)
		}
	}
	return resolvedTime
}

func (t target) covers(key string) bool {
	return key == t.text || t.isPrefix && strings.HasPrefix(key, t.text)
}
