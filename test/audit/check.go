package main

import (
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/test/audit/workload"
)

const finalWorkload = "final read"

type itemVersion struct{ item, version string }

// checker holds the version order of every item, which is known because each write follows a read.
type checker struct {
	*report
	writers    map[itemVersion]*Transaction // committed ones
	successors map[itemVersion]*Transaction // the committed transaction that overwrote a version
}

// checkRecord checks record against every promise.
func checkRecord(record *Record, stallLimit time.Duration) *report {
	c := &checker{
		report:  &report{record: record, checkCount: map[promise]int{}, violations: map[promise][]string{}},
		writers: map[itemVersion]*Transaction{}, successors: map[itemVersion]*Transaction{},
	}
	c.orderVersions()
	c.checkReads()
	c.checkSerialOrder()
	c.checkOutcomes()
	c.checkCounters()
	c.checkSnapshots()
	c.checkUniqueIndex()
	c.checkFeeds()
	c.checkAvailability(stallLimit)
	c.checkProgress(stallLimit)
	c.checkCatchUp(stallLimit)
	c.checkRevisions()
	c.checkRights(stallLimit)
	return c.report
}

func (c *checker) orderVersions() {
	for _, t := range c.record.Transactions {
		if !t.isCommitted() {
			continue
		}
		for _, write := range t.Writes {
			c.checkCount[promiseDurable]++
			c.writers[itemVersion{write.Item, write.Version}] = t
			previous := itemVersion{write.Item, workload.FindAccess(t.Reads, write.Item).Version}
			if other := c.successors[previous]; other != nil {
				c.addViolation(promiseFresh, "lost update: %v and %v both overwrote %v", other, t, previous)
			}
			c.successors[previous] = t
		}
	}
}

// checkRead checks that read returned a committed write, whole, which was not overwritten before start.
func (c *checker) checkRead(reader any, read Access, start time.Duration, ifUncommitted, ifPartial, ifStale promise) {
	version, written := itemVersion{read.Item, read.Version}, Access{Item: read.Item}
	if writer := c.writers[version]; writer != nil {
		written = workload.FindAccess(writer.Writes, read.Item)
	} else if read.Version != "" {
		c.addViolation(ifUncommitted, "%v read %v, which no committed transaction wrote", reader, version)
		return
	}
	if read != written {
		c.addViolation(ifPartial, "%v read %v, but the write was %v", reader, read, written)
	}
	if successor := c.successors[version]; successor != nil && successor.getOutcomeTime() < start {
		c.addViolation(ifStale, "%v read %v, which %v had overwritten", reader, version, successor)
	}
}

func (c *checker) checkReads() {
	for _, t := range c.record.Transactions {
		if !t.hasCurrentReads() {
			continue
		}
		if t.Anomaly != "" {
			c.addViolation(promiseSerializable, "%v: %s", t, t.Anomaly)
		}
		ifStale := promiseFresh
		if t.Workload == finalWorkload {
			ifStale = promiseDurable
		}
		for _, read := range t.Reads {
			c.checkCount[promiseFresh]++
			c.checkRead(t, read, t.Start, promiseOneOutcome, promiseSerializable, ifStale)
		}
	}
}

// addDependencies orders node after the writers of reads, and before their overwriters.
func (c *checker) addDependencies(g *graph, node any, reads []Access) {
	for _, read := range reads {
		version := itemVersion{read.Item, read.Version}
		if writer := c.writers[version]; writer != nil {
			g.addEdge(writer, node)
		}
		if successor := c.successors[version]; successor != nil && successor != node {
			g.addEdge(node, successor)
		}
	}
}

// checkSerialOrder looks for a cycle of dependencies and real-time order. Real time is a chain with one
// node for each time at which an outcome became known. An export counts as a read-only transaction.
func (c *checker) checkSerialOrder() {
	g := newGraph()
	var times []time.Duration
	for _, t := range c.record.Transactions {
		if t.hasCurrentReads() {
			c.checkCount[promiseSerializable]++
			c.addDependencies(g, t, t.Reads)
			g.addEdge(t, t.getOutcomeTime())
			times = append(times, t.getOutcomeTime())
		}
	}
	slices.Sort(times)
	times = slices.Compact(times)
	for index := 1; index < len(times); index++ {
		g.addEdge(times[index-1], times[index])
	}
	for _, t := range c.record.Transactions {
		if index, _ := slices.BinarySearch(times, t.Start); index > 0 && t.hasCurrentReads() {
			g.addEdge(times[index-1], t)
		}
	}
	for _, s := range c.record.Snapshots {
		if s.Source == exportSource {
			c.addDependencies(g, s.formatName(), s.States[0])
			if index, _ := slices.BinarySearch(times, s.Start); index > 0 {
				g.addEdge(times[index-1], s.formatName())
			}
			if index, _ := slices.BinarySearch(times, s.End); index < len(times) {
				g.addEdge(s.formatName(), times[index])
			}
		}
	}
	if cycle := g.findCycle(); cycle != nil {
		cycle = slices.DeleteFunc(cycle, func(node any) bool { _, isTime := node.(time.Duration); return isTime })
		c.addViolation(promiseSerializable, "cycle of %d transactions: %v", len(cycle), cycle[:min(8, len(cycle))])
	}
}

// checkOutcomes checks the answers of Resolve and the idempotency keys. checkRead finds the writes of a
// call that was reported as not committed.
func (c *checker) checkOutcomes() {
	committedByKey := map[string]*Transaction{}
	for _, t := range c.record.Transactions {
		if !t.isCommitted() {
			c.checkCount[promiseOneOutcome]++
		} else if t.IdempotencyKey != "" {
			c.checkCount[promiseIdempotent]++
			if other := committedByKey[t.IdempotencyKey]; other != nil {
				c.addViolation(promiseIdempotent, "%v and %v committed with one key", other, t)
			}
			committedByKey[t.IdempotencyKey] = t
		}
		if t.Outcome == outcomePending && (len(t.Resolutions) < 2 || t.Resolutions[0] != t.Resolutions[1]) {
			c.addViolation(promiseOneOutcome, "%v lacks two equal answers of Resolve", t)
		}
	}
	for _, t := range c.record.Transactions {
		if t.Outcome != outcomeReplayed {
			continue
		}
		if first := committedByKey[t.IdempotencyKey]; first == nil || first.Start > t.End {
			c.addViolation(promiseIdempotent, "%v returned nil, but no call with its key had committed", t)
		} else if t.Method != methodUpdate && t.Version != first.Version {
			c.addViolation(promiseIdempotent, "%v succeeded with another request or result than %v", t, first)
		}
	}
}

// checkSnapshots checks that each watch or export, by itself, is serializable with the committed
// writes, and never goes back. Only its first state, and the last if CurrentAt is set, must be current.
func (c *checker) checkSnapshots() {
	writes := newGraph()
	for _, t := range c.record.Transactions {
		if t.isCommitted() && len(t.Writes) > 0 {
			c.addDependencies(writes, t, t.Reads)
		}
	}
	for _, s := range c.record.Snapshots {
		name, p := s.formatName(), promiseSnapshots
		switch s.Source {
		case liveQuerySource:
			p = promiseLive
		case archiveSource, restoreSource:
			p = promiseArchive
		}
		if s.Error != "" || s.CurrentAt > 0 && len(s.States) == 0 {
			c.addViolation(p, "%s ended after %d states, with error %q", name, len(s.States), s.Error)
		}
		g := newGraph()
		for index, state := range s.States {
			c.checkCount[p]++
			currentAt := s.Start
			if index == len(s.States)-1 {
				currentAt = max(currentAt, s.CurrentAt)
			}
			for _, read := range state {
				if writer := c.writers[itemVersion{read.Item, read.Version}]; p == promiseArchive && writer != nil && writer.Start > s.End {
					c.addViolation(p, "%s has %v, which began after %v", name, writer, s.End)
				}
				successor := c.successors[itemVersion{read.Item, read.Version}]
				if p == promiseLive && currentAt == s.Start && successor != nil && (successor.Client != s.Client || successor.Outcome == outcomePending) {
					c.checkRead(name, read, 0, p, p, p) // it starts after the commits of its own client only
				} else {
					c.checkRead(name, read, currentAt, p, p, p)
				}
			}
			c.addDependencies(g, index, state)
			g.addEdge(index, index+1)
		}
		// Only a transaction that began before the last state can precede one.
		g.addReachableEdges(0, writes, func(node any) bool { return node.(*Transaction).Start <= s.End })
		if cycle := g.findCycle(); cycle != nil {
			c.addViolation(p, "%s: cycle of %d transactions and state indexes: %v", name, len(cycle), cycle[:min(8, len(cycle))])
		}
	}
}

// checkCounters compares each counter read with the adds that its receipts show, and checks that each
// ErrBound had a cause.
func (c *checker) checkCounters() {
	totals := map[itemVersion]int64{} // the sum of the adds up to a version of a receipt
	adders := map[string][]*Transaction{}
	for _, t := range c.record.Transactions {
		for counter := range t.Adds {
			if !t.isCommitted() {
				continue
			}
			adders[counter] = append(adders[counter], t)
			if t.Reads[0].Version != "" {
				continue
			}
			for item, total, next := t.Reads[0].Item, int64(0), t; next != nil; next = c.successors[itemVersion{item, next.Version}] {
				total += next.Adds[counter]
				totals[itemVersion{item, next.Version}] = total
			}
		}
	}
	for _, t := range c.record.Transactions {
		for counter, value := range t.Counters {
			if !t.hasCurrentReads() {
				continue
			}
			c.checkCount[promiseCounters]++
			var expected int64
			for _, read := range t.Reads {
				expected += totals[itemVersion{read.Item, read.Version}]
			}
			if value != expected || max(value, -value) > workload.CounterLimit {
				c.addViolation(promiseCounters, "%v read %s = %d; expected %d, within ±%d", t, counter, value, expected, workload.CounterLimit)
			}
		}
		for counter, delta := range t.Adds {
			if t.Outcome == outcomeBound {
				c.checkBoundError(t, counter, delta, adders[counter])
			}
		}
	}
}

// checkBoundError checks that some order of the adds concurrent with t lets delta leave the bounds.
func (c *checker) checkBoundError(t *Transaction, counter string, delta int64, adders []*Transaction) {
	c.checkCount[promiseCounters]++
	extreme := delta
	for _, other := range adders {
		if add := other.Adds[counter]; other.getOutcomeTime() < t.Start || other.Start <= t.End && add*delta > 0 {
			extreme += add
		}
	}
	if delta > 0 && extreme <= workload.CounterLimit || delta < 0 && extreme >= -workload.CounterLimit {
		c.addViolation(promiseCounters, "%v could take %s only to %d", t, counter, extreme)
	}
}
