package main

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"
)

// promise names a row of the table in docs/fault-testing.md.
type promise string

const (
	promiseDurable      promise = "1 an acknowledged commit is never undone"
	promiseSerializable promise = "2 strict serializability"
	promiseFresh        promise = "3 a stale read aborts"
	promiseOneOutcome   promise = "4 exactly one outcome"
	promiseFailFast     promise = "4 fails fast or stays pending"
	promiseAvailable    promise = "5 healthy replica sets keep committing"
	promiseNoErrors     promise = "5 no errors on healthy replica sets"
	promiseNoStarvation promise = "5 no transaction or watch starves"
	promiseCatchUp      promise = "a returning server catches up"
	promiseDeployed     promise = "a call runs the deployed version"
	promiseRights       promise = "a credential has only its rights"
	promiseCounters     promise = "counters are exact and within bounds"
	promiseIdempotent   promise = "an idempotency key commits once"
	promiseSnapshots    promise = "watches and exports are snapshots"
	promiseLive         promise = "live queries are snapshots"
	promiseUnique       promise = "a unique index admits one object"
	promiseExpiry       promise = "only expired objects are deleted"
	promiseArchive      promise = "an archive has the state of a time"
	promiseFeed         promise = "the feed has all commits, in order"
)

var promises = []promise{
	promiseDurable, promiseSerializable, promiseFresh, promiseOneOutcome, promiseFailFast,
	promiseAvailable, promiseNoErrors, promiseNoStarvation, promiseCounters, promiseIdempotent, promiseSnapshots,
	promiseCatchUp, promiseDeployed, promiseRights, promiseLive, promiseUnique, promiseExpiry, promiseFeed, promiseArchive,
}

// report is the result of checkRecord.
type report struct {
	record     *Record
	checkCount map[promise]int
	violations map[promise][]string
	notes      []string
}

func (r *report) addViolation(p promise, format string, arguments ...any) {
	r.violations[p] = append(r.violations[p], fmt.Sprintf(format, arguments...))
}

func (t *Transaction) String() string {
	return fmt.Sprintf("%s (%s %s, %v to %v, %s %v %s)", t.Version, t.Workload, t.Method,
		t.Start.Round(time.Microsecond), t.End.Round(time.Microsecond), t.Outcome, t.Resolutions, t.Error)
}

func (r *report) printSummary(output io.Writer) {
	counts := map[string]int{"sampled objects moved automatically": r.record.AutomaticMoveCount}
	for _, deployment := range r.record.Deployments {
		if deployment.HasSucceeded {
			counts["deployments"]++
		}
	}
	for _, t := range r.record.Transactions {
		counts[string(t.Outcome)]++
		if t.Outcome == outcomePending && t.isCommitted() {
			counts["pending and then committed"]++
		}
		if t.isCommitted() {
			counts["committed SetGroup"] += t.MoveCount
		}
		if t.hasCurrentReads() && t.Workload == "queues" {
			counts["validated with queries of a queue"]++
		}
		if t.hasCurrentReads() && t.CacheHitCount > 0 {
			counts["validated with cached reads"]++
		}
	}
	for _, snapshots := range r.record.Snapshots {
		counts[snapshots.Source+" states"] += len(snapshots.States)
	}
	for _, outages := range r.record.Outages {
		counts["server outages"] += len(outages)
	}
	fmt.Fprintf(output, "%d calls, %d faults injected: %s\n", len(r.record.Transactions), len(r.record.Faults), strings.Join(r.record.Faults, "; "))
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(output, "%s: %d; ", name, counts[name])
	}
	fmt.Fprintf(output, "\n%s\n", strings.Join(r.notes, "\n"))
	for _, p := range promises {
		violations := r.violations[p]
		fmt.Fprintf(output, "%-42s %8d checked %5d violations\n", p, r.checkCount[p], len(violations))
		for _, violation := range violations[:min(4, len(violations))] {
			fmt.Fprintln(output, "   ", violation)
		}
	}
}
