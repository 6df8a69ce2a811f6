package shard

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/dalmoor-freight/qgraph/internal/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// int128 holds sums of int64 values, which may overflow.
type int128 struct {
	high int64
	low  uint64
}

func widen(value int64) int128 { return int128{value >> 63, uint64(value)} }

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

func getBounds(add *wire.Add) (minimum, maximum int64) {
	minimum, maximum = math.MinInt64, math.MaxInt64
	if add.Min != nil {
		minimum = *add.Min
	}
	if add.Max != nil {
		maximum = *add.Max
	}
	return minimum, maximum
}

type escrowVerdict uint8

const (
	escrowHolds escrowVerdict = iota
	escrowUncertain
	escrowViolated
)

// checkEscrow decides whether the bounds of add and of every undecided add hold in every order and
// outcome of the undecided adds, or whether add's are violated in all of them (S10).
func checkEscrow(value int64, undecided []*wire.Add, add *wire.Add) escrowVerdict {
	low, high := widen(value), widen(value)
	for _, other := range undecided {
		low, high = low.add(min(other.Delta, 0)), high.add(max(other.Delta, 0))
	}
	if minimum, maximum := getBounds(add); high.add(add.Delta).compare(minimum) < 0 || low.add(add.Delta).compare(maximum) > 0 || minimum > maximum {
		return escrowViolated
	}
	low, high = low.add(min(add.Delta, 0)), high.add(max(add.Delta, 0))
	// An add's result is lowest after all other decrements, and highest after all other increments.
	holds := func(a *wire.Add) bool {
		minimum, maximum := getBounds(a)
		return low.add(max(a.Delta, 0)).compare(minimum) >= 0 && high.add(min(a.Delta, 0)).compare(maximum) <= 0
	}
	if !holds(add) || slices.ContainsFunc(undecided, func(a *wire.Add) bool { return !holds(a) }) {
		return escrowUncertain
	}
	return escrowHolds
}

// addSummary covers all claimed adds of an object, whatever their counter and whether voted for or not.
// It spares checkEscrow, whose time grows with their number, while no bound is near.
type addSummary struct {
	count                  int
	decrements, increments int128
	// No add has had a higher minimum or a lower maximum since count was last 0.
	highestMinimum, lowestMaximum int64
}

func (s *addSummary) include(add *wire.Add) {
	minimum, maximum := getBounds(add)
	if s.count++; s.count > 1 {
		minimum, maximum = max(minimum, s.highestMinimum), min(maximum, s.lowestMaximum)
	}
	s.highestMinimum, s.lowestMaximum = minimum, maximum
	s.decrements, s.increments = s.decrements.add(min(add.Delta, 0)), s.increments.add(max(add.Delta, 0))
}

func (s *addSummary) exclude(add *wire.Add) {
	s.count--
	s.decrements, s.increments = s.decrements.subtract(min(add.Delta, 0)), s.increments.subtract(max(add.Delta, 0))
}

// areBoundsDistant implies that checkEscrow holds for value and any of the adds.
func (s *addSummary) areBoundsDistant(value int64) bool {
	return s.decrements.add(value).compare(s.highestMinimum) >= 0 && s.increments.add(value).compare(s.lowestMaximum) <= 0
}

func findCounter(counters []*wire.Counter, name string) int {
	return slices.IndexFunc(counters, func(c *wire.Counter) bool { return c.Name == name })
}

// checkAdds reports whether r's adds may be voted for. Otherwise r waits or is refused.
func (l *leader) checkAdds(r *request) bool {
	part := r.prepare.Part
	if len(part.Adds) == 0 {
		return true
	}
	ownWrites := make(map[string]*wire.Write, len(part.Writes))
	for _, write := range part.Writes {
		ownWrites[write.Key] = write
	}
	_, _, objects := splitObjects(r.holder, part)
	for i, add := range part.Adds {
		o, write := objects[i], ownWrites[add.Key]
		if write.GetDelete() || o.body.isAbsent() && (write == nil || len(write.RefEdits) > 0) {
			l.refuseAfterRead(r, wire.NewFailure(wire.Code_CODE_NOT_FOUND, "cannot add to counter %q of %q, which does not exist", add.Counter, add.Key))
			return false
		}
		counters := o.counters
		if write.GetClearCounters() {
			counters = nil
		}
		if !l.checkAdd(r, o, counters, add) {
			return false
		}
	}
	return true
}

func (l *leader) checkAdd(r *request, o *object, counters []*wire.Counter, add *wire.Add) bool {
	var value int64
	if index := findCounter(counters, add.Counter); index >= 0 {
		value = counters[index].Value
	} else if countCounterNames(o, counters, r.holder) > keyspace.MaxCountersPerKey {
		l.refuse(r, wire.NewFailure(wire.Code_CODE_TOO_LARGE, "%q would exceed the limit of %d counters", add.Key, keyspace.MaxCountersPerKey))
		return false
	}
	if o.adds.areBoundsDistant(value) {
		return true
	}
	undecided := make([]*wire.Add, 0, 64)
	var found conflict
	for i := range o.claims {
		if c := &o.claims[i]; c.add != nil && c.holder.vote != nil && c.counter == add.Counter {
			undecided = append(undecided, c.add)
			found.addBlocker(r, c.holder)
		}
	}
	switch checkEscrow(value, undecided, add) {
	case escrowViolated:
		minimum, maximum := getBounds(add)
		l.refuseAfterRead(r, wire.NewFailure(wire.Code_CODE_BOUND, "adding %d to counter %q of %q, which is %d, leaves the range [%d, %d]",
			add.Delta, add.Counter, add.Key, value, minimum, maximum))
		return false
	case escrowUncertain:
		l.waitOrDie(r, &found)
		return false
	default:
		return true
	}
}

// countCounterNames counts o's counters and those that undecided votes or h would create.
func countCounterNames(o *object, counters []*wire.Counter, h *holder) int {
	names := map[string]bool{}
	for _, counter := range counters {
		names[counter.Name] = true
	}
	for _, c := range o.claims {
		if c.add != nil && (c.holder.vote != nil || c.holder == h) {
			names[c.counter] = true
		}
	}
	return len(names)
}

// applyAdd returns counters, which it does not change, with add applied.
//
// A counter's version is a sum of hashes of its adds' vote indexes. The last add's index would not
// determine the value, because a failover can reorder decisions that a reader has already seen.
func applyAdd(counters []*wire.Counter, add *wire.Add, voteIndex uint64) []*wire.Counter {
	var encoded [8]byte
	binary.LittleEndian.PutUint64(encoded[:], voteIndex)
	updated := &wire.Counter{Name: add.Counter, Value: add.Delta, Version: xxhash.Sum64(encoded[:])}
	index := findCounter(counters, add.Counter)
	if index < 0 {
		return append(slices.Clip(counters), updated)
	}
	updated.Value += counters[index].Value
	updated.Version += counters[index].Version
	counters = slices.Clone(counters)
	counters[index] = updated
	return counters
}
