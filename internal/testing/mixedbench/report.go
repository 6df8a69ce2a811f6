package mixedbench

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/testing/bench"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/generator"
)

// MaxSlowdown is the highest accepted ratio of a kind's p99 under load to its median on an idle cluster.
const MaxSlowdown = 20

// The findings about a kind of transaction.
const (
	findingRefused = "refused" // a transaction failed before its deadline
	findingStarved = "starved" // a transaction reached its deadline
	findingSlow    = "slow"    // the p99 exceeds KindResult.Limit
)

// Report is the result of Execute, and the output of `qgraph bench mixed --json`.
type Report struct {
	ServerCount int           `json:"servers"`
	Machine     bench.Machine `json:"machine"`
	Latency     time.Duration `json:"injected_latency_ns"`
	// Capacity is the highest measured rate of reassignments. Half of the highest so far runs beside each seed.
	Capacity       float64          `json:"capacity"`
	Seeds          []*SeedResult    `json:"seeds,omitempty"`
	Scenarios      []ScenarioResult `json:"scenarios,omitempty"`
	FleetViolation string           `json:"fleet_violation,omitempty"`
}

// SeedResult is the result of one application.
type SeedResult struct {
	Application Application  `json:"application"`
	Kinds       []KindResult `json:"kinds"`
	Violation   string       `json:"violation,omitempty"`
}

// KindResult is the result of one kind of transaction.
type KindResult struct {
	Name        string                 `json:"name"`
	Rate        float64                `json:"rate"`
	IdleLatency generator.Milliseconds `json:"idle_ms"`
	// Limit is the highest accepted p99.
	Limit generator.Milliseconds `json:"limit_ms"`
	generator.Summary
	// Errors counts the failures by message, those of the warm-up included.
	Errors   map[string]int64 `json:"errors,omitempty"`
	Findings []string         `json:"findings,omitempty"`
}

// evaluate sets the figures and the findings from series.
func (k *KindResult) evaluate(series *generator.Series, unavoidableWait time.Duration) {
	k.Summary, k.Errors = series.Summary, series.Errors
	k.Limit = MaxSlowdown*k.IdleLatency + generator.Milliseconds(unavoidableWait.Milliseconds())
	findings := map[string]bool{}
	for message := range k.Errors {
		if strings.Contains(message, "deadline") {
			findings[findingStarved] = true
		} else {
			findings[findingRefused] = true
		}
	}
	if k.P99 > k.Limit && !k.P99.IsMiss() {
		findings[findingSlow] = true
	}
	k.Findings = slices.Sorted(maps.Keys(findings))
}

// FormatText returns the application and a row for each kind.
func (r *SeedResult) FormatText() string {
	var text strings.Builder
	a := r.Application
	fmt.Fprintf(&text, "seed %d: %d clients; %d clusters of %d x %d B; %d ranges of %d x %d B; skew %g, hot period %s\n",
		a.Seed, a.ClientCount, a.ClusterCount, a.MemberCount, a.MemberBytes, a.RangeCount, a.PairCount, a.ItemBytes,
		a.Skew, a.HotPeriod)
	fmt.Fprintf(&text, "references %t, locality %g, %d dependent reads (by value %t), root written %t, settings read %g\n",
		a.HasReferences, a.Locality, a.DependentReadCount, a.IsKeyChosenByValue, a.IsRootAlwaysWritten, a.SettingsReadFraction)
	const rowFormat = "%14v %7v %6v %6v %8v %8v %8v %8v %8v %7v %8.4v"
	fmt.Fprintf(&text, rowFormat+"\n", "", "objects", "think", "rate", "idle", "p50", "p99", "limit", "max", "misses", "runs")
	for index, k := range r.Kinds {
		readCount, thinkTime := 4, time.Duration(0) // of a reassignment, which is first
		if index > 0 {
			readCount, thinkTime = a.getBehavior(a.Kinds[index-1]).readCount, a.Kinds[index-1].ThinkTime
		}
		fmt.Fprintf(&text, rowFormat, k.Name, readCount, thinkTime.Milliseconds(), int(k.Rate), k.IdleLatency,
			k.P50, k.P99, k.Limit, k.Max, k.Misses, k.AttemptsPerCommit)
		for _, finding := range k.Findings {
			text.WriteString("  " + strings.ToUpper(finding))
		}
		text.WriteString("\n")
		for _, message := range slices.Sorted(maps.Keys(k.Errors)) {
			fmt.Fprintf(&text, "%22d x %q\n", k.Errors[message], message)
		}
	}
	if r.Violation != "" {
		fmt.Fprintf(&text, "VIOLATED: %s\n", r.Violation)
	}
	return text.String()
}

// FormatSummary returns a line for each seed that has findings, and the totals.
func (r *Report) FormatSummary() string {
	var text strings.Builder
	cliffCount := 0
	for _, seed := range r.Seeds {
		var descriptions []string
		for _, k := range seed.Kinds {
			if len(k.Findings) > 0 {
				descriptions = append(descriptions,
					fmt.Sprintf("%s %s (p99 %s, limit %s)", k.Name, strings.Join(k.Findings, ", "), k.P99, k.Limit))
			}
		}
		if len(descriptions) > 0 {
			cliffCount++
			fmt.Fprintf(&text, "seed %d: %s\n", seed.Application.Seed, strings.Join(descriptions, "; "))
		}
	}
	fmt.Fprintf(&text, "%d of %d seeds have a cliff, on %d servers with a capacity of %.0f reassignments/s; times in ms\n",
		cliffCount, len(r.Seeds), r.ServerCount, r.Capacity)
	return text.String() + r.formatInvariants()
}

func (r *Report) formatInvariants() string {
	if err := r.Verify(); err != nil {
		return "invariants: VIOLATED: " + err.Error() + "\n"
	}
	return "invariants: hold\n"
}

// Verify returns an error if an invariant is violated.
func (r *Report) Verify() (err error) {
	if r.FleetViolation != "" {
		err = errors.New(r.FleetViolation)
	}
	for _, seed := range r.Seeds {
		if seed.Violation != "" {
			err = errors.Join(err, fmt.Errorf("seed %d: %s", seed.Application.Seed, seed.Violation))
		}
	}
	for _, scenario := range r.Scenarios {
		if violation := cmp.Or(scenario.Undisturbed.Violation, scenario.Disturbed.Violation); violation != "" {
			err = errors.Join(err, fmt.Errorf("scenario %s: %s", scenario.Name, violation))
		}
	}
	return err
}
