package storage

import (
	"bytes"
	"slices"
)

// KeyRange is the keys in [Start, End).
type KeyRange struct{ Start, End []byte }

// NewSingleKeyRange returns the range that contains only key.
func NewSingleKeyRange(key []byte) KeyRange {
	return KeyRange{Start: key, End: append(slices.Clip(key), 0)}
}

// IsEmpty reports whether the range contains no key.
func (r KeyRange) IsEmpty() bool { return bytes.Compare(r.Start, r.End) >= 0 }

// Overlaps reports whether two non-empty ranges have a key in common.
func (r KeyRange) Overlaps(other KeyRange) bool {
	return bytes.Compare(r.Start, other.End) < 0 && bytes.Compare(other.Start, r.End) < 0
}

// Covers reports whether r has every key of other, which is not empty.
func (r KeyRange) Covers(other KeyRange) bool {
	return bytes.Compare(r.Start, other.Start) <= 0 && bytes.Compare(other.End, r.End) <= 0
}

// RangeSet is an immutable list of ascending, disjoint and non-empty ranges.
type RangeSet []KeyRange

// Add returns the union of s and ranges.
func (s RangeSet) Add(ranges ...KeyRange) RangeSet {
	sorted := slices.Concat(s, ranges)
	slices.SortFunc(sorted, func(a, b KeyRange) int { return bytes.Compare(a.Start, b.Start) })
	var merged RangeSet
	for _, next := range sorted {
		switch last := len(merged) - 1; {
		case next.IsEmpty():
		case last < 0 || bytes.Compare(merged[last].End, next.Start) < 0:
			merged = append(merged, next)
		case bytes.Compare(merged[last].End, next.End) < 0:
			merged[last].End = next.End
		}
	}
	return merged
}

// Subtract returns s without the keys of ranges.
func (s RangeSet) Subtract(ranges ...KeyRange) RangeSet {
	for _, removed := range ranges {
		var remaining []KeyRange
		for _, r := range s {
			if r.Overlaps(removed) {
				remaining = append(remaining, KeyRange{r.Start, removed.Start}, KeyRange{removed.End, r.End})
			} else {
				remaining = append(remaining, r)
			}
		}
		s = RangeSet(nil).Add(remaining...)
	}
	return s
}

// Overlaps reports whether s has a key of keys.
func (s RangeSet) Overlaps(keys KeyRange) bool { return slices.ContainsFunc(s, keys.Overlaps) }

// Contains reports whether s has key.
func (s RangeSet) Contains(key []byte) bool { return len(s) > 0 && s.Overlaps(NewSingleKeyRange(key)) }

// TruncateRange returns the part of keys that precedes its first key in s, and whether it has such a key.
func (s RangeSet) TruncateRange(keys KeyRange) (prefix KeyRange, isTruncated bool) {
	if index := slices.IndexFunc(s, keys.Overlaps); index >= 0 && !keys.IsEmpty() {
		return KeyRange{keys.Start, s[index].Start}, true
	}
	return keys, false
}
