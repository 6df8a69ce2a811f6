package txn

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// Bound limits the value that an Add may leave in a counter. The zero value is no limit.
type Bound struct {
	limit        int64
	isMin, isMax bool
}

// Min returns the Bound "at least limit".
func Min(limit int64) Bound { return Bound{limit: limit, isMin: true} }

// Max returns the Bound "at most limit".
func Max(limit int64) Bound { return Bound{limit: limit, isMax: true} }

// addSaturating returns a+b limited to the int64 range, and whether the sum is exact.
func addSaturating(a, b int64) (sum int64, exact bool) {
	switch sum = a + b; {
	case b > 0 && sum < a:
		return math.MaxInt64, false
	case b < 0 && sum > a:
		return math.MinInt64, false
	}
	return sum, true
}

// mergeAdd returns one Add that succeeds exactly if earlier (which may be nil) and then delta within
// bounds would. It returns nil if the merged delta overflows or no counter value satisfies it.
func mergeAdd(earlier *wire.Add, delta int64, bounds []Bound) *wire.Add {
	merged := &wire.Add{Delta: delta}
	lower, upper := int64(math.MinInt64), int64(math.MaxInt64)
	if earlier != nil {
		if earlier.Min != nil {
			lower = *earlier.Min
		}
		if earlier.Max != nil {
			upper = *earlier.Max
		}
		// The bounds of the intermediate value, int64 limits included, shift onto the final one.
		var lowerExact, upperExact, deltaExact bool
		lower, lowerExact = addSaturating(lower, delta)
		upper, upperExact = addSaturating(upper, delta)
		merged.Delta, deltaExact = addSaturating(earlier.Delta, delta)
		if !deltaExact || (delta > 0 && !lowerExact) || (delta < 0 && !upperExact) {
			return nil
		}
	}
	for _, bound := range bounds {
		if bound.isMin {
			lower = max(lower, bound.limit)
		} else if bound.isMax {
			upper = min(upper, bound.limit)
		}
	}
	if lower > upper {
		return nil
	}
	if lower != math.MinInt64 {
		merged.Min = new(lower)
	}
	if upper != math.MaxInt64 {
		merged.Max = new(upper)
	}
	return merged
}

func checkCounterName(counter string) error {
	if counter == "" {
		return fmt.Errorf("%w: counter name is empty", ErrInvalid)
	}
	return checkText("counter name", counter, keyspace.MaxCounterNameBytes)
}

func checkCounterCount(key string, count int) error {
	if count > keyspace.MaxCountersPerKey {
		return fmt.Errorf("%w: object %q has more than %d counters", ErrTooLarge, key, keyspace.MaxCountersPerKey)
	}
	return nil
}

func (c *change) findAdd(counter string) int {
	return slices.IndexFunc(c.adds, func(add *wire.Add) bool { return add.Counter == counter })
}

// overflowsMemberDelta reports whether the running member's own share of batchDelta exceeds int64, which the opposite
// deltas of earlier members can hide.
func (t *Tx) overflowsMemberDelta(key, counter string, batchDelta int64) bool {
	if t.member == nil {
		return false
	}
	earlier := t.entries[t.findOrAddEntry(key)].inherited
	if earlier == nil {
		return false
	}
	index := earlier.findAdd(counter)
	return index >= 0 && (batchDelta-earlier.adds[index].Delta < batchDelta) != (earlier.adds[index].Delta > 0)
}

// Add changes a counter when the transaction commits, without reading it.
func (t *Tx) Add(key, counter string, delta int64, bounds ...Bound) error {
	return t.modify(key, func(c change) (change, error) {
		if err := checkCounterName(counter); err != nil {
			return c, err
		}
		if c.kind == changeDelete {
			return c, newDeletedError(key)
		}
		index := c.findAdd(counter)
		if index >= 0 {
			c.adds = slices.Clone(c.adds)
		} else if index = len(c.adds); index < keyspace.MaxCountersPerKey {
			c.adds = append(c.adds, nil)
			c.operationBytes += int32(len(key) + len(counter))
		} else {
			return c, checkCounterCount(key, index+1)
		}
		merged := mergeAdd(c.adds[index], delta, bounds)
		if merged == nil || t.overflowsMemberDelta(key, counter, merged.Delta) {
			return c, NewBoundError(key, counter, "adding %d to counter %q of %q overflows, or no value satisfies the bounds", delta, counter, key)
		}
		merged.Key, merged.Counter = key, counter
		c.adds[index] = merged
		return c, nil
	})
}

// GetCounter returns a counter's value, with the transaction's own Adds applied.
func (t *Tx) GetCounter(key, counter string) (int64, error) {
	if err := t.beginRead(); err != nil {
		return 0, err
	}
	defer t.endCall()
	if err := cmp.Or(t.checkKey(key), t.checkReadRight(key), checkCounterName(counter)); err != nil {
		return 0, t.endRunOnError(err)
	}
	e := &t.entries[t.findOrAddEntry(key)]
	value := int64(0)
	if !e.change.clearsCounters {
		item, err := t.readCounter(e, counter)
		if err := t.endRead(err); err != nil {
			return 0, err
		}
		value = item.CounterValue
	}
	if index := e.change.findAdd(counter); index >= 0 {
		var exact bool
		if value, exact = addSaturating(value, e.change.adds[index].Delta); !exact {
			return 0, t.endRunOnError(NewBoundError(key, counter, "counter %q of %q overflows int64", counter, key))
		}
	}
	return value, nil
}

// findCounter returns the item of counter if the run has read it, or nil.
func (e *entry) findCounter(counter string) *wire.Item {
	if index := slices.IndexFunc(e.counters, func(item *wire.Item) bool { return item.Counter == counter }); index >= 0 {
		return e.counters[index]
	}
	return nil
}

func (t *Tx) readCounter(e *entry, counter string) (*wire.Item, error) {
	if item := e.findCounter(counter); item != nil {
		return item, nil
	}
	if err := t.countReadObjects(1); err != nil {
		return nil, err
	}
	name := itemName{e.key, counter}
	item := cmp.Or(t.findConsistentItem(name), t.prefetched[name])
	if item == nil {
		if err := t.fetchItems([]itemName{name}, readOptions{}, func(fetched *wire.Item) { item = fetched }); err != nil {
			return nil, err
		}
	}
	e.counters = append(e.counters, item)
	t.setLocation(e, item.Location)
	return item, nil
}
