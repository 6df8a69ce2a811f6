package main

import (
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/test/audit/workload"
)

const testStallLimit = 5 * time.Second

// newCall returns a committed call from second start to second end. reads has pairs of item and version.
func newCall(version string, start, end int, writtenItem string, reads ...string) *Transaction {
	t := &Transaction{Start: time.Duration(start) * time.Second, End: time.Duration(end) * time.Second, Outcome: outcomeCommitted}
	t.Version, t.Method = version, methodUpdate
	for index := 0; index < len(reads); index += 2 {
		t.Reads = append(t.Reads, Access{Item: reads[index], Version: reads[index+1]})
	}
	if writtenItem != "" {
		t.Writes = []Access{{Item: writtenItem, Version: version}}
	}
	return t
}

func newState(x, y string) []Access {
	return []Access{{Item: "x", Version: x}, {Item: "y", Version: y}}
}

// validRun is a record without violations, with names for the parts that the planted ones change.
type validRun struct {
	*Record
	writeX, writeY, view, pending, replay, add, bound, counterView, final, refusedProbe, lastProbe *Transaction
	watch                                                                                          *Snapshots
}

func newValidRun() *validRun {
	r := &validRun{
		Record: newRecord(),
		writeX: newCall("a", 0, 2, "x", "x", "", "y", ""), writeY: newCall("b", 1, 3, "y", "x", "a", "y", ""),
		view: newCall("c", 4, 5, "", "x", "a", "y", "b"), pending: newCall("d", 6, 7, "x", "x", "a"),
		replay: newCall("e", 9, 10, ""), add: newCall("f", 0, 1, "receipt", "receipt", ""),
		bound: newCall("g", 2, 3, "receipt", "receipt", "f"), counterView: newCall("h", 4, 5, "", "receipt", "f"),
		final: newCall("i", 40, 41, "", "x", "d"), refusedProbe: newCall("j", 10, 12, ""), lastProbe: newCall("k", 20, 21, ""),
		watch: &Snapshots{States: [][]Access{newState("", ""), newState("a", "b"), newState("d", "b")}, End: 45 * time.Second, CurrentAt: 40 * time.Second},
	}
	r.pending.Outcome, r.pending.Resolutions, r.pending.ResolvedAt = outcomePending, []bool{true, true}, 8*time.Second
	r.pending.IdempotencyKey, r.replay.IdempotencyKey, r.replay.Outcome = "key", "key", outcomeReplayed
	r.add.Adds, r.bound.Adds, r.counterView.Counters = map[string]int64{"n": 7}, map[string]int64{"n": 7}, map[string]int64{"n": 7}
	r.bound.Outcome, r.final.Workload = outcomeBound, finalWorkload
	r.refusedProbe.Outcome, r.refusedProbe.Shards, r.lastProbe.Shards = outcomeRefused, []int{1}, []int{1}
	r.FaultTolerance, r.LoadEnd = 2, 30*time.Second
	outage := []Interval{{9 * time.Second, 20 * time.Second}}
	r.Outages = map[string][]Interval{"s1": outage, "s2": outage, "s3": outage}
	r.Replicas[1] = map[string]bool{"s1": true, "s2": true, "s3": true}
	r.Transactions = []*Transaction{r.writeX, r.writeY, r.view, r.pending, r.replay, r.add, r.bound, r.counterView, r.final, r.refusedProbe, r.lastProbe}
	r.Snapshots = []*Snapshots{r.watch}
	r.view.Revision, r.final.Timeout = "first", callTimeout
	r.Deployments = []Deployment{{Interval{0, 1}, "first", true}, {Interval{2, 3}, "second", false}}
	r.Forbidden = []ForbiddenOperation{{Name: "Put"}, {Name: revokedOperation, Interval: outage[0], IsGranted: true}}
	r.Unhealthy["s1"] = []Interval{{9 * time.Second, 30 * time.Second}}
	return r
}

func TestValidRecordPasses(t *testing.T) {
	if violations := checkRecord(newValidRun().Record, testStallLimit).violations; len(violations) > 0 {
		t.Errorf("violations = %v, expected none", violations)
	}
}

// replaceOutagesBySplit separates shards 1 and 2 from the others, and moves the probes to shards.
func (r *validRun) replaceOutagesBySplit(shards ...int) {
	r.Splits, r.Outages = []Split{{r.Outages["s1"][0], []string{"s1", "s2", "s3", "s4"}}}, nil
	r.Replicas[2] = map[string]bool{"s2": true, "s3": true, "s4": true}
	r.refusedProbe.Shards, r.lastProbe.Shards = shards, shards
}

func TestProbeAcrossASplitMayFail(t *testing.T) {
	run := newValidRun()
	run.replaceOutagesBySplit(1, 3)
	if violations := checkRecord(run.Record, testStallLimit).violations; len(violations) > 0 {
		t.Errorf("violations = %v, expected none", violations)
	}
}

func TestDamagedOrMisplacedValueHasNoWriter(t *testing.T) {
	value := workload.EncodeValue("x", "a")
	if version := workload.DecodeVersion("x", value); version != "a" {
		t.Errorf("version = %q, expected \"a\"", version)
	}
	if workload.DecodeVersion("y", value) == "a" || workload.DecodeVersion("x", value[:len(value)-1]) == "a" {
		t.Error("another key's value, or a truncated one, has its writer's version")
	}
}

func TestPlantedViolationsAreRejected(t *testing.T) {
	for _, test := range []struct {
		name     string
		expected promise
		plant    func(*validRun)
	}{
		{"lost commit", promiseDurable, func(r *validRun) { r.final.Reads[0].Version = "a" }},
		{"write skew", promiseSerializable, func(r *validRun) { r.writeY.Reads[0].Version = "" }},
		{"read skew", promiseSerializable, func(r *validRun) { r.view.Start, r.view.Reads[0].Version = 0, "" }},
		{"view older than an earlier view", promiseSerializable, func(r *validRun) {
			r.Transactions = append(r.Transactions, newCall("l", 0, 30, "z", "z", ""), newCall("m", 1, 2, "", "z", "l"), newCall("n", 3, 4, "", "z", ""))
		}},
		{"item in two locations", promiseSerializable, func(r *validRun) { r.view.Reads[0].Location = "truck/1,truck/2" }},
		{"own write not seen", promiseSerializable, func(r *validRun) { r.writeX.Anomaly = "reread" }},
		{"stale read", promiseFresh, func(r *validRun) { r.view.Reads[1].Version = "" }},
		{"error from a stale read", promiseFresh, func(r *validRun) { r.view.Outcome, r.view.Reads[1].Version = outcomeValidated, "" }},
		{"lost update", promiseFresh, func(r *validRun) { r.pending.Start, r.pending.Reads[0].Version = 0, "" }},
		{"visible refused write", promiseOneOutcome, func(r *validRun) { r.writeY.Outcome = outcomeRefused }},
		{"visible write resolved as aborted", promiseOneOutcome, func(r *validRun) { r.pending.Resolutions = []bool{false, false} }},
		{"two outcomes", promiseOneOutcome, func(r *validRun) { r.pending.Resolutions[1] = false }},
		{"no outcome", promiseOneOutcome, func(r *validRun) { r.refusedProbe.Outcome = outcomePending }},
		{"blocked without an error", promiseFailFast, func(r *validRun) { r.refusedProbe.Outcome = outcomeTimeout }},
		{"stall with two servers down", promiseAvailable, func(r *validRun) { delete(r.Outages, "s3") }},
		{"stall with three other servers down", promiseAvailable, func(r *validRun) { delete(r.Replicas[1], "s3") }},
		{"stall after the servers returned", promiseAvailable, func(r *validRun) { r.lastProbe.End = 26 * time.Second }},
		{"stall after a clean restart", promiseAvailable, func(r *validRun) {
			r.Outages["s3"] = []Interval{{9 * time.Second, 11 * time.Second}}
			r.CleanStops["s3"] = r.Outages["s3"]
		}},
		{"stall inside one part of a split", promiseAvailable, func(r *validRun) { r.replaceOutagesBySplit(1, 2) }},
		{"one failed probe", promiseNoErrors, func(r *validRun) { r.refusedProbe.Start, r.refusedProbe.End = 1, 2 }},
		{"one failed call", promiseNoErrors, func(r *validRun) { r.final.Outcome = outcomeRefused }},
		{"starved call", promiseNoStarvation, func(r *validRun) { r.final.End += 10 * time.Second }},
		{"stalled watch", promiseNoStarvation, func(r *validRun) { r.watch.Times = []time.Duration{0, 1, 35 * time.Second} }},
		{"server stays behind", promiseCatchUp, func(r *validRun) { r.Unhealthy["s1"][0].End = 90 * time.Second }},
		{"replicas differ", promiseCatchUp, func(r *validRun) { r.VerifyError = "shard 1 differs" }},
		{"replaced revision", promiseDeployed, func(r *validRun) { r.Deployments[1].HasSucceeded = true }},
		{"forbidden write", promiseRights, func(r *validRun) { r.Forbidden[0].IsGranted = true }},
		{"ignored revocation", promiseRights, func(r *validRun) { r.Forbidden[1].Interval = Interval{} }},
		{"replay with another result", promiseIdempotent, func(r *validRun) { r.replay.Method = methodCall }},
		{"doubled add", promiseCounters, func(r *validRun) { r.add.Adds["n"], r.bound.Adds["n"], r.counterView.Counters["n"] = 6, 7, 12 }},
		{"counter out of bounds", promiseCounters, func(r *validRun) { r.add.Adds["n"], r.counterView.Counters["n"] = 13, 13 }},
		{"ErrBound without a cause", promiseCounters, func(r *validRun) { r.bound.Adds["n"] = 5 }},
		{"key committed twice", promiseIdempotent, func(r *validRun) { r.replay.Outcome = outcomeCommitted }},
		{"replay without a commit", promiseIdempotent, func(r *validRun) { r.replay.IdempotencyKey = "other" }},
		{"frame without a dependency", promiseSnapshots, func(r *validRun) { r.watch.States[1] = newState("", "b") }},
		{"frame without an indirect dependency", promiseSnapshots, func(r *validRun) {
			r.Transactions = append(r.Transactions, newCall("l", 4, 5, "z", "z", "", "y", "b"))
			r.watch.States = [][]Access{{{Item: "x"}, {Item: "z", Version: "l"}}, newState("d", "b")}
		}},
		{"export without an earlier, independent commit", promiseSerializable, func(r *validRun) {
			r.Transactions = append(r.Transactions, newCall("l", 4, 5, "z", "z", ""))
			r.Snapshots = append(r.Snapshots, &Snapshots{Source: exportSource, End: time.Minute, States: [][]Access{{{Item: "x"}, {Item: "z", Version: "l"}}}})
		}},
		{"frame goes back", promiseSnapshots, func(r *validRun) { r.watch.States[0], r.watch.States[1] = r.watch.States[1], r.watch.States[0] }},
		{"stale first frame", promiseSnapshots, func(r *validRun) { r.watch.Start = 3 * time.Second }},
		{"watch never catches up", promiseSnapshots, func(r *validRun) { r.watch.States = r.watch.States[:2] }},
	} {
		t.Run(test.name, func(t *testing.T) {
			run := newValidRun()
			test.plant(run)
			if violations := checkRecord(run.Record, testStallLimit).violations; len(violations[test.expected]) == 0 {
				t.Errorf("violations = %v, expected one of %q", violations, test.expected)
			}
		})
	}
}
