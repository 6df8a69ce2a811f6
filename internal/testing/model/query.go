package model

import (
	"cmp"
	"slices"
)

// Query reads or counts the entries of the existing objects in Range, ordered by position and then by Rank.
type Query struct {
	// Description is for error messages.
	Description string
	Range       KeySet
	// ListPositions returns the position of each of an object's entries in the range. If it is nil, each has one.
	ListPositions func(Body) []int
	// GetSummand, unless it is nil, makes a count return the sum of its results for the entries' objects.
	GetSummand func(Body) int64
	// GetRank orders the keys.
	GetRank func(Key) int
	// SkippedCount entries belong to an earlier page. A Limit of 0 means all others.
	SkippedCount, Limit         int
	IsReverse, KeysOnly, Counts bool
}

func (o Query) apply(e *execution) (result Result) {
	type entry struct {
		position int
		key      Key
	}
	var entries []entry
	for key := range o.Range.All() {
		positions := []int{0}
		if body := e.objects[key].Body; !body.Exists() {
			continue
		} else if o.ListPositions != nil {
			positions = o.ListPositions(body)
		}
		for _, position := range positions {
			entries = append(entries, entry{position, key})
		}
	}
	slices.SortFunc(entries, func(a, b entry) int { return cmp.Or(a.position-b.position, o.GetRank(a.key)-o.GetRank(b.key)) })
	if entries = slices.Compact(entries); o.IsReverse {
		slices.Reverse(entries)
	}
	entries = entries[min(o.SkippedCount, len(entries)):]
	for _, listed := range entries[:min(cmp.Or(o.Limit, len(entries)), len(entries))] {
		switch {
		case o.Counts && o.GetSummand != nil:
			result.Counter += o.GetSummand(e.objects[listed.key].Body)
		case o.Counts:
			result.Counter++
		case o.KeysOnly:
			result.Copies = append(result.Copies, Copy{Key: listed.key})
		default:
			result.Copies = append(result.Copies, e.readBody(listed.key))
		}
	}
	return result
}
