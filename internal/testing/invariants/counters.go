package invariants

import "github.com/dalmoor-freight/qgraph/internal/client/txn"

// boundedCounters moves amounts between counters with Add. Each stays within its bounds, the total
// is constant, and a transaction that has read its counters is refused exactly if a bound would break.
type boundedCounters struct{ keys namespace }

const (
	countersPerGroup = 3
	maxCounterValue  = 10
)

func (c boundedCounters) setUp(a *attempt, group int) error {
	return a.createAll(c.keys.listKeys(group, countersPerGroup), func(_ int, key string) {
		a.write(key, 0)
		a.add(key, maxCounterValue/2)
	})
}

func (c boundedCounters) step(w *Worker, group int) error {
	if w.random.IntN(4) == 0 {
		return w.runAudit("counter audit", c, group)
	}
	from, to := w.drawPair(countersPerGroup)
	keys := []string{c.keys.formatKey(group, from), c.keys.formatKey(group, to)}
	amount, shouldRead := 1+w.random.Int64N(4), w.random.IntN(4) == 0
	return w.update("bounded add", func(a *attempt) error {
		a.mayBeRefused = true
		if shouldRead {
			values, err := a.readBoundedCounters(keys)
			if err != nil {
				return err
			}
			a.mayBeRefused = values[0] < amount || values[1]+amount > maxCounterValue
		}
		a.add(keys[0], -amount, txn.Min(0))
		a.add(keys[1], amount, txn.Max(maxCounterValue))
		return nil
	})
}

func (c boundedCounters) audit(a *attempt, group int) error {
	values, err := a.readBoundedCounters(c.keys.listKeys(group, countersPerGroup))
	var total int64
	for _, value := range values {
		total += value
	}
	const expected = countersPerGroup * (maxCounterValue / 2)
	a.expect(total == expected, "the counters %v add up to %d, expected %d", values, total, expected)
	return err
}

func (a *attempt) readBoundedCounters(keys []string) (values []int64, err error) {
	for _, key := range keys {
		value, err := a.readCounter(key)
		if err != nil {
			return nil, err
		}
		a.expect(value >= 0 && value <= maxCounterValue, "the counter of %s is %d, expected 0 to %d", key, value, maxCounterValue)
		values = append(values, value)
	}
	return values, nil
}
