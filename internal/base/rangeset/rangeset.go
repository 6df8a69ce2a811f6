// Package rangeset has a union of key ranges.
package rangeset

import "github.com/google/btree"

// keyRange is the keys in [start, end). An empty end is no bound.
type keyRange struct{ start, end string }

func (r keyRange) endsAfter(key string) bool { return r.end == "" || key < r.end }

// Set is a union of ranges. Its methods take amortized logarithmic time.
type Set struct {
	ranges *btree.BTreeG[keyRange] // disjoint, by start
}

// New returns an empty set.
func New() *Set {
	const degree = 8
	isLess := func(a, b keyRange) bool { return a.start < b.start }
	return &Set{btree.NewWithFreeListG(degree, isLess, btree.NewFreeListG[keyRange](0))}
}

// findRange returns the range that contains key.
func (s *Set) findRange(key string) (result keyRange, found bool) {
	s.ranges.DescendLessOrEqual(keyRange{start: key}, func(previous keyRange) bool {
		result, found = previous, previous.endsAfter(key)
		return false
	})
	return result, found
}

// Contains reports whether key is in one of the ranges.
func (s *Set) Contains(key string) bool {
	_, found := s.findRange(key)
	return found
}

// Add includes the keys in [start, end), and returns s. An empty end is no bound.
func (s *Set) Add(start, end string) *Set {
	added := keyRange{start, end}
	if !added.endsAfter(start) {
		return s
	}
	if previous, found := s.findRange(start); found {
		added.start = previous.start
	}
	var overlapping []keyRange
	s.ranges.AscendGreaterOrEqual(added, func(next keyRange) bool {
		if !added.endsAfter(next.start) {
			return false
		}
		overlapping = append(overlapping, next)
		return true
	})
	for _, merged := range overlapping {
		s.ranges.Delete(merged)
		if added.end != "" && merged.endsAfter(added.end) {
			added.end = merged.end
		}
	}
	s.ranges.ReplaceOrInsert(added)
	return s
}
