// Package escrow checks the bounds of concurrent adds to a counter (S10).
package escrow

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// int128 holds sums of int64 values, which may overflow.
type int128 struct {
	high int64
	low  uint64
}

func newInt128(value int64) int128 { return int128{value >> 63, uint64(value)} }

func (x int128) add(value int64) int128 {
	low, carry := bits.Add64(x.low, uint64(value), 0)
	return int128{x.high + value>>63 + int64(carry), low}
}

func (x int128) subtract(value int64) int128 {
	low, borrow := bits.Sub64(x.low, uint64(value), 0)
	return int128{x.high - value>>63 - int64(borrow), low}
}

func (x int128) compare(value int64) int {
	return cmp.Or(cmp.Compare(x.high, value>>63), cmp.Compare(x.low, uint64(value)))
}

// GetBounds returns the lowest and highest result that add permits.
func GetBounds(add *wire.Add) (minimum, maximum int64) {
	minimum, maximum = math.MinInt64, math.MaxInt64
	if add.Min != nil {
		minimum = *add.Min
	}
	if add.Max != nil {
		maximum = *add.Max
	}
	return minimum, maximum
}

// Verdict is the result of Check.
type Verdict uint8

// The verdicts.
const (
	Holds     Verdict = iota
	Uncertain         // depends on the undecided adds
	Violated
)

// Check decides whether the bounds of add and of every undecided add hold in every order and
// outcome of the undecided adds, or whether add's are violated in all of them (S10).
func Check(value int64, undecided []*wire.Add, add *wire.Add) Verdict {
	low, high := newInt128(value), newInt128(value)
	for _, other := range undecided {
		low, high = low.add(min(other.Delta, 0)), high.add(max(other.Delta, 0))
	}
	if minimum, maximum := GetBounds(add); high.add(add.Delta).compare(minimum) < 0 || low.add(add.Delta).compare(maximum) > 0 || minimum > maximum {
		return Violated
	}
	low, high = low.add(min(add.Delta, 0)), high.add(max(add.Delta, 0))
	// An add's result is lowest after all other decrements, and highest after all other increments.
	holds := func(a *wire.Add) bool {
		minimum, maximum := GetBounds(a)
		return low.add(max(a.Delta, 0)).compare(minimum) >= 0 && high.add(min(a.Delta, 0)).compare(maximum) <= 0
	}
	if !holds(add) || slices.ContainsFunc(undecided, func(a *wire.Add) bool { return !holds(a) }) {
		return Uncertain
	}
	return Holds
}

// Summary covers all locked adds of an object, whatever their counter and whether voted for or not.
// It spares Check, whose time grows with their number, while no bound is near.
type Summary struct {
	count                  int
	decrements, increments int128
	// No add has had a higher minimum or a lower maximum since count was last 0.
	highestMinimum, lowestMaximum int64
}

// Len returns the number of included adds.
func (s *Summary) Len() int { return s.count }

// Include extends the summary by add.
func (s *Summary) Include(add *wire.Add) {
	minimum, maximum := GetBounds(add)
	s.count++
	if s.count > 1 {
		minimum, maximum = max(minimum, s.highestMinimum), min(maximum, s.lowestMaximum)
	}
	s.highestMinimum, s.lowestMaximum = minimum, maximum
	s.decrements, s.increments = s.decrements.add(min(add.Delta, 0)), s.increments.add(max(add.Delta, 0))
}

// Exclude removes an included add.
func (s *Summary) Exclude(add *wire.Add) {
	s.count--
	s.decrements, s.increments = s.decrements.subtract(min(add.Delta, 0)), s.increments.subtract(max(add.Delta, 0))
}

// AreBoundsSatisfied implies that Check holds for value and any of the adds.
func (s *Summary) AreBoundsSatisfied(value int64) bool {
	return s.decrements.add(value).compare(s.highestMinimum) >= 0 && s.increments.add(value).compare(s.lowestMaximum) <= 0
}
