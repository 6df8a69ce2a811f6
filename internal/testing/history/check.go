package history

import (
	"fmt"
	"math"
	"time"
)

// Options adjusts Check.
type Options struct {
	// MaxClockSkew bounds the difference between the recorders' clocks. Zero suits one clock.
	MaxClockSkew time.Duration
}

const never = time.Duration(math.MaxInt64)

type status uint8

const (
	pending status = iota
	committed
	aborted
)

func (s status) String() string { return [...]string{"pending", "committed", "aborted"}[s] }

// transaction is an attempt with its outcome. Its index in checker.transactions is its graph node.
type transaction struct {
	*Attempt
	status  status
	endTime time.Duration // when it was first reported committed, plus MaxClockSkew; or never
}

type checker struct {
	transactions []transaction
	nodes        map[ID]node
	graph        graph
	result       Result
	// origin is subtracted from printed times. It is nonzero for clocks that count from 1970.
	origin time.Duration
}

// Check checks history in O(n log n) time for n operations, plus the keys in each scanned range.
// Every violation that it reports is real. It finds every violation if each register write follows
// a read of a known version and each appended element is read; blind writes, reads of AnyAbsent on
// keys that were deleted, and counters are checked as far as real time orders them.
func Check(history *History, options Options) *Result {
	c := &checker{nodes: make(map[ID]node, len(history.Attempts))}
	c.result.ViolationCounts = map[ViolationKind]int{}
	c.loadAttempts(history.Attempts)
	if len(history.Attempts) > 0 && history.Attempts[0].StartTime > 365*24*time.Hour {
		c.origin = history.Attempts[0].StartTime
	}
	c.loadOutcomes(history.Outcomes, options.MaxClockSkew)
	c.inferCommits()
	c.checkRequests()

	c.graph.nodeCount = node(len(c.transactions))
	c.checkRegisters()
	c.checkLists()
	c.checkCounters()
	c.addRealTimeEdges()
	c.result.EdgeCount = len(c.graph.edges)
	c.reportCycles()
	return &c.result
}

func (c *checker) loadAttempts(attempts []*Attempt) {
	c.transactions = make([]transaction, 0, len(attempts))
	for _, attempt := range attempts {
		if _, exists := c.nodes[attempt.ID]; exists || attempt.ID == Initial || attempt.ID == AnyAbsent {
			c.report(InvalidHistory, fmt.Sprintf("attempt ID %v is reserved or used twice; each recorder needs its own number", attempt.ID))
			continue
		}
		c.nodes[attempt.ID] = node(len(c.transactions))
		c.transactions = append(c.transactions, transaction{Attempt: attempt, endTime: never})
	}
}

func (c *checker) loadOutcomes(outcomes []Outcome, maxClockSkew time.Duration) {
	for _, outcome := range outcomes {
		n, found := c.nodes[outcome.ID]
		if !found {
			c.report(InvalidHistory, fmt.Sprintf("%v has an outcome but no attempt", outcome.ID))
			continue
		}
		t := &c.transactions[n]
		reported := aborted
		if outcome.Committed {
			reported = committed
			t.endTime = min(t.endTime, outcome.Time+maxClockSkew)
		}
		if t.status == pending {
			t.status = reported
		} else if t.status != reported {
			c.report(TwoOutcomes, fmt.Sprintf("%v was reported %v, and at %v %v", t.ID, t.status, outcome.Time-c.origin, reported), n)
		}
	}
}

// inferCommits marks as committed every attempt whose write a committed transaction has read.
func (c *checker) inferCommits() {
	readers := c.listCommitted()
	for len(readers) > 0 {
		reader := readers[len(readers)-1]
		readers = readers[:len(readers)-1]
		visit := func(key string, id ID) {
			writer, found := c.nodes[id]
			if !found || c.transactions[writer].status == committed {
				return
			}
			if c.transactions[writer].status == aborted {
				c.report(VisibleAbort, fmt.Sprintf("%v read the write of %v to %q", c.transactions[reader].ID, id, key), writer, reader)
			}
			c.transactions[writer].status = committed
			readers = append(readers, writer)
		}
		for _, operation := range c.transactions[reader].Operations {
			visit(operation.Key, operation.Writer)
			for _, element := range operation.List {
				visit(operation.Key, element)
			}
		}
	}
}

func (c *checker) listCommitted() []node {
	var nodes []node
	for n := range c.transactions {
		if c.transactions[n].status == committed {
			nodes = append(nodes, node(n))
		}
	}
	return nodes
}

// checkRequests counts outcomes, and reports doubled requests and broken invariants.
func (c *checker) checkRequests() {
	committedAttempts := map[ID]node{}
	for n, t := range c.transactions {
		switch t.status {
		case pending:
			c.result.PendingCount++
			continue
		case aborted:
			c.result.AbortedCount++
			continue
		case committed:
			c.result.CommittedCount++
		}
		if t.BrokenInvariant != "" {
			c.report(BrokenInvariant, t.BrokenInvariant, node(n))
		}
		if other, found := committedAttempts[t.Request]; found {
			c.report(DoubledCommit, fmt.Sprintf("two attempts of request %v committed", t.Request), other, node(n))
		} else if t.Request != 0 {
			committedAttempts[t.Request] = node(n)
		}
	}
}

// precedes reports whether first was acknowledged before second started.
func (c *checker) precedes(first, second node) bool {
	return c.transactions[first].endTime < c.transactions[second].StartTime
}

func (c *checker) report(kind ViolationKind, description string, involved ...node) {
	c.result.ViolationCounts[kind]++
	if c.result.ViolationCounts[kind] > maxExamplesPerKind {
		return
	}
	for _, n := range involved {
		t := c.transactions[n]
		end := "never acknowledged"
		if t.endTime != never {
			end = fmt.Sprint("acknowledged ", t.endTime-c.origin)
		}
		description += fmt.Sprintf("\n    %v %s (%v, started %v, %s):%s", t.ID, t.Name, t.status, t.StartTime-c.origin, end, t.format())
	}
	c.result.Violations = append(c.result.Violations, Violation{Kind: kind, Description: description})
}

// keyTable holds one value per key, in order of first use, so that results are deterministic.
type keyTable[V any] struct {
	byKey  map[string]*V
	keys   []string
	values []*V
}

func (t *keyTable[V]) getOrCreate(key string) *V {
	value := t.byKey[key]
	if value == nil {
		if t.byKey == nil {
			t.byKey = map[string]*V{}
		}
		value = new(V)
		t.byKey[key] = value
		t.keys, t.values = append(t.keys, key), append(t.values, value)
	}
	return value
}
