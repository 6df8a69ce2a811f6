package history

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"
)

// counter holds the operations on one counter. Adds commute, so they give no version order; each
// read must lie between the sums that real time allows.
type counter struct {
	reads                        []counterRead
	startedPositive, endPositive timeSeries
	startedNegative, endNegative timeSeries
}

type counterRead struct {
	reader node
	value  int64
}

type sample struct {
	time   time.Duration
	amount int64
}

type timeSeries []sample

// accumulate sorts the samples and replaces their amounts with prefix sums.
func (s timeSeries) accumulate() {
	slices.SortFunc(s, func(a, b sample) int { return cmp.Compare(a.time, b.time) })
	for i := 1; i < len(s); i++ {
		s[i].amount += s[i-1].amount
	}
}

func (s timeSeries) sumUntil(limit time.Duration) int64 {
	count := sort.Search(len(s), func(i int) bool { return s[i].time > limit })
	if count == 0 {
		return 0
	}
	return s[count-1].amount
}

func (k *counter) recordAdd(t transaction, amount int64) {
	started, ended := &k.startedPositive, &k.endPositive
	if amount < 0 {
		started, ended = &k.startedNegative, &k.endNegative
	}
	*started = append(*started, sample{t.StartTime, amount})
	*ended = append(*ended, sample{t.endTime, amount})
}

func (c *checker) checkCounters() {
	var counters keyTable[counter]
	for n, t := range c.transactions {
		for _, operation := range t.Operations {
			if operation.Kind == Add && t.status != aborted {
				counters.getOrCreate(operation.Key).recordAdd(t, operation.Amount)
			} else if operation.Kind == ReadCounter && t.status == committed {
				k := counters.getOrCreate(operation.Key)
				k.reads = append(k.reads, counterRead{node(n), operation.Amount})
			}
		}
	}
	for i, k := range counters.values {
		c.checkCounter(counters.keys[i], k)
	}
}

func (c *checker) checkCounter(key string, k *counter) {
	for _, series := range []timeSeries{k.startedPositive, k.endPositive, k.startedNegative, k.endNegative} {
		series.accumulate()
	}
	for _, read := range k.reads {
		t := c.transactions[read.reader]
		lowest := k.endPositive.sumUntil(t.StartTime-1) + k.startedNegative.sumUntil(t.endTime)
		highest := k.startedPositive.sumUntil(t.endTime) + k.endNegative.sumUntil(t.StartTime-1)
		if read.value < lowest || read.value > highest {
			c.report(classifyMissedWrite(t), fmt.Sprintf("counter %q was %d, but its adds give a value from %d to %d: one was missed or doubled",
				key, read.value, lowest, highest), read.reader)
		}
	}
}
