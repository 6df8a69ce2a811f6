package bench

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/testing/bench/fleet"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/generator"
)

// Report is the result of a benchmark, and the output of `qgraph bench --json`. A step that did not
// run is nil.
type Report struct {
	Settings       Settings     `json:"settings"`
	DataSet        DataSet      `json:"data_set"`
	ServerCount    int          `json:"servers"`
	ShardCount     int          `json:"shards"`
	FaultTolerance int          `json:"fault_tolerance"`
	Machine        Machine      `json:"machine"`
	Invariants     string       `json:"invariants"`
	Load           *LoadResult  `json:"load,omitempty"`
	Check          *CheckResult `json:"check,omitempty"`
	Run            *RunResult   `json:"run,omitempty"`
}

// LoadResult is the result of the load step.
type LoadResult struct {
	ObjectCount int64   `json:"objects"`
	Seconds     float64 `json:"seconds"`
	PerSecond   float64 `json:"per_second"`
}

// CheckResult is the result of the check step.
type CheckResult struct {
	Parts []Part      `json:"parts"`
	Tally fleet.Tally `json:"tally"`
	// Violation describes an absent or damaged object, at which the step ended.
	Violation string `json:"violation,omitempty"`
}

// RunResult is the result of the run step.
type RunResult struct {
	Parts []Part `json:"parts"`
	// PerCommit divides the resource use by the completed operations of the main series. It has
	// client_cpu_microseconds, and every counter of the servers.
	PerCommit             map[string]float64 `json:"per_commit"`
	PeakServerBytes       uint64             `json:"peak_server_bytes"`
	ClientCPUMicroseconds int64              `json:"client_cpu_microseconds"`
	// ShardsPerCommit is the mean number of participants of the clients' successful attempts.
	ShardsPerCommit float64         `json:"shards_per_commit"`
	MovesPerSecond  float64         `json:"moves_per_second"`
	Settling        *SettlingResult `json:"settling,omitempty"`
	// WatcherOpeningSeconds is the time until every watcher had connected and received its first frame.
	WatcherOpeningSeconds float64 `json:"watcher_opening_s"`
	// InitialCommits were in the depots before the run. LateCommits had an unknown outcome at its end
	// and turned out to be committed. UnknownCommits could not be resolved.
	InitialCommits int64                        `json:"initial_commits"`
	LateCommits    int64                        `json:"late_commits"`
	UnknownCommits int64                        `json:"unknown_commits"`
	Violations     []string                     `json:"violations,omitempty"`
	Fault          *FaultResult                 `json:"fault,omitempty"`
	Servers        *ServerUsage                 `json:"servers,omitempty"`
	Series         map[string]*generator.Series `json:"series"`
}

// FaultResult describes the effect of a fault on the reassignments. One is affected if a failed
// server led one of its shards or was its client's session server.
type FaultResult struct {
	Kind    string   `json:"kind"`
	Servers []string `json:"servers"`
	Second  int      `json:"second"`
	// AffectedStall is the highest latency of an affected transaction around the fault.
	AffectedStall generator.Milliseconds `json:"affected_stall_ms"`
	// UnaffectedP99Before covers the seconds before the fault, and UnaffectedP99During the next two.
	UnaffectedP99Before generator.Milliseconds `json:"unaffected_p99_before_ms"`
	UnaffectedP99During generator.Milliseconds `json:"unaffected_p99_during_ms"`
}

// ReadReport reads the output of `qgraph bench --json` from the file at path.
func ReadReport(path string) (*Report, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	report := &Report{}
	if err := json.Unmarshal(data, report); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if run := report.Run; report.Settings.Workload == "" || (run != nil && (report.GetMainSeries() == nil || slices.Contains(slices.Collect(maps.Values(run.Series)), nil))) {
		return nil, fmt.Errorf("%s is not a report of `qgraph bench --json`", path)
	}
	return report, nil
}

// GetMainSeries returns the reassignments, or the small transactions of the churn or soak workload.
func (r *Report) GetMainSeries() *generator.Series {
	return r.Run.Series[getMainSeriesName(r.Settings.Workload)]
}

// derive computes the fields that follow from the others.
func (r *Report) derive() {
	switch err := r.Verify(); {
	case err != nil:
		r.Invariants = "VIOLATED: " + err.Error()
	case !r.hasWholeCheck():
		r.Invariants = "not checked: needs the check step of every part"
	case r.Run != nil && !isWhole(r.Run.Parts):
		r.Invariants = "hold; the commit count was not checked: needs the run step of every part"
	default:
		r.Invariants = "hold"
	}
	run := r.Run
	if run == nil {
		return
	}
	commitCount := r.GetMainSeries().Completed
	run.PerCommit = map[string]float64{"client_cpu_microseconds": generator.Divide(run.ClientCPUMicroseconds, commitCount)}
	if run.Servers != nil {
		run.PeakServerBytes = run.Servers.getMaxGauge("peak_resident_bytes")
		run.ShardsPerCommit = run.Servers.getShardsPerCommit()
		run.MovesPerSecond = generator.Divide(float64(run.Servers.Counters["objects_moved"]), r.GetMainSeries().DurationSeconds)
		for name, count := range run.Servers.Counters {
			run.PerCommit[name] = generator.Divide(int64(count), commitCount)
		}
	}
	if affected, unaffected := run.Series[Reassign+"_affected"], run.Series[Reassign+"_unaffected"]; run.Fault != nil && affected != nil && unaffected != nil {
		second := run.Fault.Second
		run.Fault.AffectedStall = affected.SummarizeRange(second-1, second+3).Max
		run.Fault.UnaffectedP99Before = unaffected.SummarizeRange(0, second).P99
		run.Fault.UnaffectedP99During = unaffected.SummarizeRange(second, second+2).P99
	}
}

func isWhole(parts []Part) bool { return len(parts) > 0 && len(parts) == parts[0].Count }

func (r *Report) hasWholeCheck() bool { return r.Check != nil && isWhole(r.Check.Parts) }

// Verify returns an error if the steps in the report show a violated invariant.
func (r *Report) Verify() error {
	if r.Run != nil && len(r.Run.Violations) > 0 {
		return errors.New(strings.Join(r.Run.Violations, "; "))
	}
	if r.Check != nil && r.Check.Violation != "" {
		return errors.New(r.Check.Violation)
	}
	if !r.hasWholeCheck() || !UsesFleet(r.Settings.Workload) {
		return nil
	}
	if err := r.Check.Tally.Verify(r.DataSet.Fleet); err != nil || r.Run == nil || !isWhole(r.Run.Parts) {
		return err
	}
	return fleet.VerifyCommitCount(r.Check.Tally.DepotCommits-r.Run.InitialCommits, r.GetMainSeries().Acknowledged+r.Run.LateCommits, r.Run.UnknownCommits)
}

// Merge adds the report of another part or step of the same benchmark. r may be the zero value.
func (r *Report) Merge(other *Report) (err error) {
	if r.Settings.Workload == "" {
		*r = *other
		return nil
	}
	if r.DataSet != other.DataSet || (r.Run != nil && other.Run != nil && r.Settings.Workload != other.Settings.Workload) {
		return fmt.Errorf("cannot merge %s on %+v with %s on %+v", r.Settings.Workload, r.DataSet, other.Settings.Workload, other.DataSet)
	}
	r.mergeLoad(other.Load)
	if err := errors.Join(r.mergeRun(other), r.mergeCheck(other.Check)); err != nil {
		return err
	}
	r.derive()
	return nil
}

func (r *Report) mergeLoad(other *LoadResult) {
	if r.Load == nil || other == nil {
		r.Load = cmp.Or(r.Load, other)
		return
	}
	r.Load.ObjectCount += other.ObjectCount
	r.Load.Seconds = max(r.Load.Seconds, other.Seconds)
	r.Load.PerSecond = generator.Divide(float64(r.Load.ObjectCount), r.Load.Seconds)
}

func (r *Report) mergeCheck(other *CheckResult) (err error) {
	if r.Check == nil || other == nil {
		r.Check = cmp.Or(r.Check, other)
		return nil
	}
	r.Check.Tally.Merge(other.Tally)
	r.Check.Violation = cmp.Or(r.Check.Violation, other.Violation)
	r.Check.Parts, err = mergeParts(r.Check.Parts, other.Parts)
	return err
}

func (r *Report) mergeRun(other *Report) (err error) {
	if other.Run == nil {
		return nil
	}
	if r.Run == nil {
		r.Run, r.Settings = other.Run, other.Settings
		return nil
	}
	r.Settings.addLoad(other.Settings)
	run := r.Run
	run.ClientCPUMicroseconds += other.Run.ClientCPUMicroseconds
	run.WatcherOpeningSeconds = max(run.WatcherOpeningSeconds, other.Run.WatcherOpeningSeconds)
	run.InitialCommits += other.Run.InitialCommits
	run.LateCommits += other.Run.LateCommits
	run.UnknownCommits += other.Run.UnknownCommits
	run.Violations = append(run.Violations, other.Run.Violations...)
	run.Servers = cmp.Or(run.Servers, other.Run.Servers)
	for name, series := range other.Run.Series {
		if run.Series[name] == nil {
			run.Series[name] = &generator.Series{}
		}
		run.Series[name].Merge(series)
	}
	run.Parts, err = mergeParts(run.Parts, other.Run.Parts)
	return err
}

func (s *Settings) addLoad(other Settings) {
	s.Rate += other.Rate
	s.Concurrency += other.Concurrency
	s.ClientCount += other.ClientCount
	s.WideRate += other.WideRate
	s.ViewRate += other.ViewRate
	s.PositionRate += other.PositionRate
	s.WatcherCount += other.WatcherCount
}

func mergeParts(parts, added []Part) ([]Part, error) {
	for _, part := range added {
		if slices.ContainsFunc(parts, func(known Part) bool { return known.Number == part.Number || known.Count != part.Count }) {
			return nil, fmt.Errorf("part %d/%d overlaps another part of the same step", part.Number, part.Count)
		}
		parts = append(parts, part)
	}
	return parts, nil
}
