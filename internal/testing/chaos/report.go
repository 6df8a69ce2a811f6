package chaos

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/testing/bench/generator"
	"github.com/dalmoor-freight/qgraph/internal/testing/history"
	"github.com/dalmoor-freight/qgraph/internal/testing/invariants"
)

type promiseID string

const (
	promiseDurability      promiseID = "an acknowledged commit is never undone"
	promiseSerializability promiseID = "committed transactions are strictly serializable"
	promiseFreshness       promiseID = "a transaction that read stale data aborts"
	promiseOneOutcome      promiseID = "a transaction fails explicitly or ends with one outcome"
	promiseAvailability    promiseID = "transactions on healthy replica sets keep committing"
	promiseWatches         promiseID = "a watch shows whole transactions and ends on the current state"
	promiseIndexes         promiseID = "every index equals its recomputation"
	promiseFeed            promiseID = "replaying the change feed reproduces the final export"
	promiseBackup          promiseID = "a continuous backup has a prefix of the history for any time"
)

func findBrokenPromise(violation history.Violation) promiseID {
	if strings.Contains(violation.Description, invariants.WatchFrameName) {
		return promiseWatches
	}
	switch violation.Kind {
	case history.LostCommit:
		return promiseDurability
	case history.StaleRead, history.LostUpdate:
		return promiseFreshness
	case history.TwoOutcomes, history.VisibleAbort, history.DoubledCommit:
		return promiseOneOutcome
	default:
		return promiseSerializability
	}
}

// The verdicts on a promise.
const (
	verdictHeld       = "held"
	verdictBroken     = "BROKEN"
	verdictNotChecked = "not checked"
)

// Promise is one row of a report.
type Promise struct {
	Promise  promiseID `json:"promise"`
	Verdict  string    `json:"verdict"`
	Evidence string    `json:"evidence"`
}

// Failure is one reason for which a promise is broken.
type Failure struct {
	Promise     promiseID `json:"promise"`
	Description string    `json:"description"`
}

// Report is the result of a run.
type Report struct {
	Seed       uint64          `json:"seed"`
	Promises   []Promise       `json:"promises"`
	Failures   []Failure       `json:"failures"`
	History    *history.Result `json:"history"` // nil if the history was not checked
	Faults     []Fault         `json:"faults"`
	FrameCount int64           `json:"frame_count"`
	// Feed is nil unless the change feed was read.
	Feed *FeedResult `json:"feed"`
	// Backup is nil without a continuous backup.
	Backup *BackupResult `json:"backup"`
	// MoveCount counts the committed transactions that only moved an object.
	MoveCount int64 `json:"move_count"`
	// CallCount counts the function calls that succeeded, and DeploymentCount the deployments of their function.
	CallCount       int64 `json:"call_count"`
	DeploymentCount int   `json:"deployment_count"`
	// Indexes is nil without Config.UsesIndexes.
	Indexes *IndexReport `json:"indexes,omitempty"`
	// Stalls holds the longest stalls of transactions on healthy shards.
	Stalls []Stall                      `json:"stalls"`
	Series map[string]*generator.Series `json:"series"`
}

// judgePromises fills Promises. Availability is judged only if the run knows the faults.
func (r *Report) judgePromises(stallLimit time.Duration, knowsFaults bool) {
	checked := r.History
	if checked == nil {
		checked = &history.Result{}
	}
	for _, violation := range checked.Violations {
		r.Failures = append(r.Failures, Failure{findBrokenPromise(violation), fmt.Sprintf("%s: %s", violation.Kind, violation.Description)})
	}
	var longest Stall
	if len(r.Stalls) > 0 {
		longest = r.Stalls[0]
	}
	if knowsFaults && longest.Duration > stallLimit {
		r.Failures = append(r.Failures, Failure{promiseAvailability, fmt.Sprintf("from %.1fs, a transaction on shards %v did not commit for %v (limit %v); last error: %s",
			longest.Start.Seconds(), longest.Shards, longest.Duration, stallLimit, longest.LastError)})
	}
	if r.Series[mainSeries].Acknowledged == 0 {
		r.Failures = append(r.Failures, Failure{promiseAvailability, fmt.Sprint("no request succeeded: ", r.Series[mainSeries].Errors)})
	}
	var pendingCount int64
	for name, series := range r.Series {
		if name != probeSeries && name != moveSeries && name != indexSeries {
			pendingCount += series.Errors[errPending.Error()]
		}
	}
	r.addPromise(promiseDurability, r.History != nil, "%d commits, %d moves, %d injected faults, then every object read",
		checked.CommittedCount, r.MoveCount, len(r.Faults))
	calls := ""
	if r.DeploymentCount > 0 {
		calls = fmt.Sprintf(", with %d calls across %d deployments", r.CallCount, r.DeploymentCount)
	}
	r.addPromise(promiseSerializability, r.History != nil, "%d dependency edges searched for cycles%s",
		checked.EdgeCount, calls)
	r.addPromise(promiseFreshness, r.History != nil, "%d attempts aborted", checked.AbortedCount)
	r.addPromise(promiseOneOutcome, r.History != nil, "%d pending attempts, each resolved twice", pendingCount)
	r.addPromise(promiseAvailability, knowsFaults, "%d probes, longest stall %.2fs", r.Series[probeSeries].Acknowledged, max(longest.Duration, minStall).Seconds())
	r.addPromise(promiseWatches, r.History != nil && r.FrameCount > 0, "%d frames", r.FrameCount)
	if indexes := r.Indexes; indexes != nil {
		r.addPromise(promiseIndexes, indexes.CheckCount > 0, "%d rebuilds, %d comparisons of %d entries in all", indexes.BuildCount, indexes.CheckCount, indexes.EntryCount)
	}
	feed := cmp.Or(r.Feed, &FeedResult{})
	r.addPromise(promiseFeed, r.Feed != nil, "%d transactions to %d objects, by a follower, a late reader and a shared consumer (%d redelivered)",
		feed.TransactionCount, feed.ObjectCount, feed.RedeliveryCount)
	if backup := r.Backup; backup != nil {
		r.addPromise(promiseBackup, backup.PointCount > 0, "%d random times, each at most %.1fs after its state", backup.PointCount, backup.MaxAge.Seconds())
	}
}

func (r *Report) addPromise(promise promiseID, isChecked bool, format string, arguments ...any) {
	row := Promise{promise, verdictNotChecked, fmt.Sprintf(format, arguments...)}
	if isChecked {
		row.Verdict = verdictHeld
	}
	for _, failure := range r.Failures {
		if failure.Promise == promise {
			row.Verdict = verdictBroken
		}
	}
	r.Promises = append(r.Promises, row)
}

// Err returns nil if no promise was broken, and otherwise an error with the counterexamples.
func (r *Report) Err() error {
	var failures []error
	for _, failure := range r.Failures {
		failures = append(failures, fmt.Errorf("broken: %s: %s", failure.Promise, failure.Description))
	}
	return errors.Join(failures...)
}

// Format returns a table of the promises and one of the faults.
func (r *Report) Format() string {
	var rows strings.Builder
	rows.WriteString("promise\tverdict\tevidence\n")
	for _, row := range r.Promises {
		fmt.Fprintf(&rows, "%s\t%s\t%s\n", row.Promise, row.Verdict, row.Evidence)
	}
	if len(r.Faults) > 0 {
		rows.WriteString("\nfault\tcount\tlongest stall of healthy shards\tlongest recovery\n")
	}
	for _, kind := range ListFaults() {
		var count int
		var stall, recovery time.Duration
		for _, fault := range r.Faults {
			if fault.Kind == kind {
				count, stall, recovery = count+1, max(stall, fault.LongestStall), max(recovery, fault.Recovered-fault.Repaired)
			}
		}
		if count > 0 {
			fmt.Fprintf(&rows, "%s\t%d\t%.2fs\t%.2fs\n", kind, count, stall.Seconds(), recovery.Seconds())
		}
	}
	requests := r.Series[mainSeries]
	fmt.Fprintf(&rows, "\n%d requests succeeded (%.0f/s), p50 %v ms; errors: %v\n", requests.Acknowledged, requests.PerSecond, requests.P50, requests.Errors)
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	_, _ = table.Write([]byte(rows.String())) // a strings.Builder cannot fail
	_ = table.Flush()
	return text.String()
}

func (r *Report) formatTimeline() []byte {
	text := []byte("second,succeeded,failed,p50_ms,p99_ms,fault\n")
	for index, second := range r.Series[mainSeries].Timeline {
		kind := ""
		for _, fault := range r.Faults {
			if int(fault.Start/time.Second) <= index && index <= int(fault.Recovered/time.Second) {
				kind = fault.Kind
			}
		}
		text = fmt.Appendf(text, "%d,%d,%d,%v,%v,%s\n", index, second.Completed, second.Misses, second.P50, second.P99, kind)
	}
	return text
}

func (r *Report) writeFiles(directory string) error {
	encoded, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	return errors.Join(
		os.WriteFile(filepath.Join(directory, "report.json"), encoded, 0o644),
		os.WriteFile(filepath.Join(directory, "timeline.csv"), r.formatTimeline(), 0o644),
	)
}
