// Package loadbench measures regional reassignments in an overload, and beside other jobs.
package loadbench

import (
	"context"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/testing/bench"
)

// Options configure a benchmark. Start from NewOptions.
type Options struct {
	bench.Options
	// Capacity is the cluster's highest rate of reassignments per second. Zero: it is measured.
	Capacity float64
	// Load is the rate of the dispatchers' reassignments, as a fraction of Capacity.
	Load   float64
	Output io.Writer
}

// NewOptions returns the defaults.
func NewOptions() Options {
	options := Options{Options: bench.NewOptions(bench.Regional), Load: 0.25}
	options.Concurrency = 1024
	return options
}

// Validate returns an error that names an unusable option.
func (o *Options) Validate() error {
	switch {
	case !(o.Capacity == 0 || o.Capacity >= 10 && o.Capacity <= 1e8):
		return fmt.Errorf("--capacity (%g) must be 0, or between 10 and 100,000,000 per second", o.Capacity)
	case !(o.Load >= 0.01 && o.Load <= 0.9):
		return fmt.Errorf("--load (%g) must be between 0.01 and 0.9", o.Load)
	case o.Duration < time.Second:
		return fmt.Errorf("--duration (%v) must be at least 1s", o.Duration)
	}
	return o.Options.Validate()
}

// benchmark is the state of one run.
type benchmark struct {
	Options
}

// runBenchmark loads the fleet, measures the capacity, calls measure and checks the fleet's invariants.
func runBenchmark(ctx context.Context, options Options, measure func(*benchmark) error) error {
	b := &benchmark{options}
	loaded, err := runStep(ctx, bench.StepLoad, b.Options.Options)
	if err != nil {
		return err
	}
	if b.Capacity == 0 || b.Settle || b.Call {
		closedLoop := b.Options.Options
		closedLoop.Duration = 3 * time.Second
		report, err := runStep(ctx, bench.StepRun, closedLoop)
		if err != nil {
			return err
		}
		if b.Settle, b.IsDeployed = false, true; b.Capacity == 0 {
			b.Capacity = math.Max(report.GetMainSeries().PerSecond, 10)
		}
	}
	b.printf("%d servers with a capacity of %.0f reassignments/s; the dispatchers make %.0f/s; times in ms\n",
		loaded.ServerCount, b.Capacity, b.Load*b.Capacity)
	if err := measure(b); err != nil {
		return err
	}
	checked, err := runStep(ctx, bench.StepCheck, b.Options.Options)
	if err != nil {
		return err
	}
	if err = checked.Verify(); err == nil {
		b.printf("invariants: hold\n")
	}
	return err
}

func runStep(ctx context.Context, step string, options bench.Options) (*bench.Report, error) {
	return new(bench.StepRunner).Execute(ctx, step, options)
}

// getDispatcherOptions returns the options of an open loop at b.Load.
func (b *benchmark) getDispatcherOptions() bench.Options {
	options := b.Options.Options
	options.Rate = b.Load * b.Capacity
	return options
}

func (b *benchmark) printf(format string, arguments ...any) {
	_, _ = fmt.Fprintf(b.Output, format, arguments...) // the invariants are checked even if the output is closed
}
