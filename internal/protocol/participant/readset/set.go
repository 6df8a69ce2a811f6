// Package readset has the read sets that a shard's leader locks or tracks for views (V1).
package readset

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/rangeset"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/participant/locktable"
)

// Name identifies one counter of an object or, if Counter is "", its body.
type Name struct{ Key, Counter string }

// onlyBody is the counter list of most keys. Its capacity is 1, so an append copies it.
var onlyBody = []string{""}

// Set is a set of items and key ranges. The zero value is empty.
type Set struct {
	counters  map[string][]string // by key, with "" for the body, which comes first
	isCounter map[Name]bool       // indexes the other elements of counters, of which one key may have many
	ranges    *rangeset.Set       // nil if there is none
}

// New returns the set of the reads and ranges of part.
func New(part *wire.Part) *Set {
	set := &Set{counters: make(map[string][]string, len(part.GetReads()))}
	set.AddPart(part)
	return set
}

// AddPart adds the reads and ranges of part, which may be nil.
func (s *Set) AddPart(part *wire.Part) {
	for _, read := range part.GetReads() {
		s.AddItem(Name{read.Key, read.Counter})
	}
	for _, scanned := range part.GetRanges() {
		if s.ranges == nil {
			s.ranges = rangeset.New()
		}
		s.ranges.Add(scanned.Start, scanned.End)
	}
}

// AddItem adds name, and reports whether it is new.
func (s *Set) AddItem(name Name) (isNew bool) {
	if s.counters == nil {
		s.counters = map[string][]string{}
	}
	switch counters := s.counters[name.Key]; {
	case name.Counter == "" && startsWithBody(counters) || s.isCounter[name]:
		return false
	case name.Counter != "":
		if s.isCounter == nil {
			s.isCounter = map[Name]bool{}
		}
		s.counters[name.Key], s.isCounter[name] = append(counters, name.Counter), true
	case counters == nil:
		s.counters[name.Key] = onlyBody
	default:
		s.counters[name.Key] = slices.Insert(counters, 0, "")
	}
	return true
}

func startsWithBody(counters []string) bool { return len(counters) > 0 && counters[0] == "" }

// HasBody reports whether the set has the body of key, or a range that contains key.
func (s *Set) HasBody(key string) bool {
	return startsWithBody(s.counters[key]) || s.isInRange(key)
}

func (s *Set) isInRange(key string) bool { return s.ranges != nil && s.ranges.Contains(key) }

// IsChangedBy reports whether part changes or moves an item of the set, or writes a key in one of its ranges.
func (s *Set) IsChangedBy(part *wire.Part) bool {
	return !s.visitChanges(part, func(Name) bool { return false })
}

// visitChanges calls visit with each item that IsChangedBy counts, until visit returns false, and then returns false.
func (s *Set) visitChanges(part *wire.Part, visit func(Name) bool) bool {
	for _, write := range part.Writes {
		if s.isInRange(write.Key) && !visit(Name{Key: write.Key}) {
			return false
		}
		if !s.visitConflicts(write.Key, locktable.NewWriteAccess(write), visit) {
			return false
		}
	}
	for _, add := range part.Adds {
		if !s.visitConflicts(add.Key, locktable.NewAddAccess(add), visit) {
			return false
		}
	}
	return true
}

func (s *Set) visitConflicts(key string, access locktable.Access, visit func(Name) bool) bool {
	for _, counter := range s.counters[key] {
		if access.ConflictsWith(locktable.NewReadAccess(counter)) && !visit(Name{key, counter}) {
			return false
		}
	}
	return true
}
