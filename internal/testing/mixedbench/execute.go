// Package mixedbench is `qgraph bench mixed`, a search for performance cliffs. A seed draws an application, which
// runs as plain code through the public client, beside reassignments at half of the cluster's capacity.
//
// An application has clusters (a root that links to 2 to 500 members of up to 64 KiB), {tag} ranges of up to 20,000
// items, and a settings object that many transactions read. The seed also chooses 1 to 128 clients, whether links are
// references or keys inside values, the skew, the locality, 1 to 6 dependent reads, think times, and some of these
// kinds of transaction:
//
//   - transfer, slow-update: Reads a root and a chain of members, and moves an amount between two members.
//   - lookup: Makes the same reads in a View.
//   - relink: Moves a member to another cluster.
//   - view, wide-view, slow-view: Reads one cluster, or up to 20,000 objects, or thinks for up to 1 s.
//   - large-update: Rewrites up to 5,000 objects.
//   - create-delete, dequeue: Creates or deletes items, by key or from the first page of a scan.
//   - scan, first-pages, absent-keys: Reads a whole range, the first pages of up to 16, or up to 10,000 absent keys.
//   - settings: Writes the settings.
//
// Rates are chosen to be feasible: the application gets about a fifth of the capacity, and its writers would occupy the
// hottest object for half of the time if they ran in sequence. Every kind runs at least once a second. The capacity is
// measured again after every five seeds, and the highest counts. Views check the sums of what they read, and a final
// check covers all sums and the number of commits.
package mixedbench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/testing/bench"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/generator"
)

// Options configure Execute. Start from NewOptions.
type Options struct {
	// Options describe the cluster, the reassignments, and the warm-up and duration of each seed.
	bench.Options
	FirstSeed uint64
	SeedCount int
	// Scenarios, if there are any, run instead of the seeds.
	Scenarios []Scenario
	// Capacity is the cluster's highest rate of reassignments per second. Zero: it is measured.
	Capacity float64
	// OnSeed, if set, receives the result of each seed as soon as it ends.
	OnSeed func(*SeedResult)
}

// NewOptions returns the defaults.
func NewOptions() Options {
	options := Options{Options: bench.NewOptions(bench.Regional), FirstSeed: 1, SeedCount: 1}
	options.WarmUp, options.Duration, options.Concurrency = time.Second, 5*time.Second, 512
	return options
}

// Validate returns an error that names an unusable option.
func (o *Options) Validate() error {
	if o.SeedCount < 1 {
		return fmt.Errorf("--seeds (%d) must be positive", o.SeedCount)
	}
	if !(o.Capacity == 0 || (o.Capacity >= 2 && o.Capacity <= 1e8)) {
		return fmt.Errorf("--capacity (%g) must be 0, or between 2 and 100,000,000 per second", o.Capacity)
	}
	return o.Options.Validate()
}

// search is the state of one call of Execute.
type search struct {
	Options
	idleReassignLatency generator.Milliseconds
	steps               bench.StepRunner
}

// Execute runs the seeds on one cluster. Findings and violated invariants are not errors here: see Report.Verify.
func Execute(ctx context.Context, options Options) (*Report, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	s := &search{Options: options}
	loaded, err := s.steps.Execute(ctx, bench.StepLoad, s.Options.Options)
	if err != nil {
		return nil, err
	}
	if err := s.calibrate(ctx); err != nil {
		return nil, err
	}
	report := &Report{ServerCount: loaded.ServerCount, Machine: loaded.Machine, Latency: s.Latency}
	if len(s.Scenarios) > 0 {
		report.Scenarios, err = s.runScenarios(ctx)
	} else {
		report.Seeds, err = s.runSeeds(ctx)
	}
	if err != nil {
		return nil, err
	}
	report.Capacity = s.Capacity
	checked, err := s.steps.Execute(ctx, bench.StepCheck, s.Options.Options)
	if err != nil {
		return nil, err
	}
	if err := s.steps.Verify(checked); err != nil {
		report.FleetViolation = err.Error()
	}
	return report, nil
}

// calibrate lets placement settle if s.Settle is set. It then measures the idle latency of a reassignment.
func (s *search) calibrate(ctx context.Context) error {
	options := s.Options.Options
	if options.WarmUp, options.Duration = 0, 500*time.Millisecond; s.Settle {
		if _, err := s.steps.Execute(ctx, bench.StepRun, options); err != nil {
			return err
		}
	}
	options.Concurrency, options.Settle, s.Settle = 1, false, false
	report, err := s.steps.Execute(ctx, bench.StepRun, options)
	if err != nil {
		return err
	}
	if s.idleReassignLatency = report.GetMainSeries().P50; s.idleReassignLatency.IsMiss() {
		return fmt.Errorf("reassignments fail on the idle cluster: %v", report.GetMainSeries().Errors)
	}
	return nil
}

// measureCapacity raises s.Capacity to the throughput of a closed loop.
func (s *search) measureCapacity(ctx context.Context) error {
	options := s.Options.Options
	options.WarmUp, options.Duration = 2*time.Second, 2*time.Second
	report, err := s.steps.Execute(ctx, bench.StepRun, options)
	if err != nil {
		return err
	}
	if s.Capacity = max(s.Capacity, math.Round(report.GetMainSeries().PerSecond)); s.Capacity == 0 {
		return fmt.Errorf("no reassignment committed while the capacity was measured: %v", report.GetMainSeries().Errors)
	}
	return nil
}

func (s *search) runSeeds(ctx context.Context) (results []*SeedResult, err error) {
	const seedsPerMeasurement = 5 // automatic placement raises the capacity over time
	isCapacityGiven := s.Capacity > 0
	for index := range uint64(s.SeedCount) {
		if !isCapacityGiven && index%seedsPerMeasurement == 0 {
			if err := s.measureCapacity(ctx); err != nil {
				return nil, err
			}
		}
		application := DrawApplication(s.FirstSeed + index)
		application.AssignRates(s.Capacity, max(time.Millisecond, 2*s.Latency))
		result, err := s.runApplication(ctx, application, fmt.Sprint("mixed", application.Seed))
		if err != nil {
			return nil, fmt.Errorf("seed %d: %w", application.Seed, err)
		}
		if results = append(results, result); s.OnSeed != nil {
			s.OnSeed(result)
		}
	}
	return results, nil
}

func (s *search) runScenarios(ctx context.Context) (results []ScenarioResult, err error) {
	for _, scenario := range s.Scenarios {
		result, undisturbed := ScenarioResult{Name: scenario.Name}, scenario.Application
		undisturbed.Kinds = undisturbed.Kinds[:1]
		// The runs have different keys, so that the second gains nothing from the placement of the first.
		if result.Undisturbed, err = s.runApplication(ctx, undisturbed, scenario.Name+"-undisturbed"); err == nil {
			result.Disturbed, err = s.runApplication(ctx, scenario.Application, scenario.Name)
		}
		if err != nil {
			return nil, fmt.Errorf("scenario %s: %w", scenario.Name, err)
		}
		results = append(results, result)
	}
	return results, nil
}

// runApplication loads application under a key prefix that ends with name, runs it and checks it.
func (s *search) runApplication(ctx context.Context, application Application, name string) (*SeedResult, error) {
	d, err := startDriver(ctx, s.Client, NewDataSet(application, s.KeyPrefix+name+"/"))
	if err != nil {
		return nil, err
	}
	defer d.close()

	result, options := &SeedResult{Application: application}, s.Options.Options
	options.Rate = s.Capacity / 2
	result.Kinds = []KindResult{{Name: bench.Reassign, Rate: options.Rate, IdleLatency: s.idleReassignLatency}}
	for _, kind := range d.Kinds {
		idleLatency, err := d.measureIdleLatency(ctx, kind)
		if err != nil {
			return nil, err
		}
		result.Kinds = append(result.Kinds, KindResult{Name: kind.Name, Rate: kind.Rate, IdleLatency: idleLatency})
		options.ExtraStreams = append(options.ExtraStreams, d.newStream(kind))
	}
	report, err := s.steps.Execute(ctx, bench.StepRun, options)
	if err != nil {
		return nil, err
	}
	for index := range result.Kinds {
		kind := &result.Kinds[index]
		kind.evaluate(report.Run.Series[kind.Name], d.GetUnavoidableWait(kind.Name))
	}
	if err = d.verify(ctx); errors.Is(err, errViolation) {
		result.Violation, err = err.Error(), nil
	}
	return result, err
}
