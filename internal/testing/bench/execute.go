package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/fleet"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/generator"
)

// driver is the state of one call of Execute.
type driver struct {
	Options
	// interruption ends at a signal. The steps after the measurement still run then, but do not wait for an outage to end.
	interruption context.Context
	layout       *wire.Layout
	// bulkClients have no cache, and serve the load and check steps.
	bulkClients *clientPool

	// The remaining fields are set by the run step.
	clients      *clientPool
	faultTargets *faultTargetSet
	watchers     *watcherSet
	roster       *fleet.Roster
	pending      pendingAttempts
	violations   violationList
}

// Execute performs the steps of a benchmark. Cancelling ctx ends the run step early; the check
// still follows. A violated invariant is not an error here: see Report.Verify. If the check step
// cannot finish, Execute returns both a report and an error.
func Execute(ctx context.Context, options Options) (*Report, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	layout, err := options.Caller.FetchLayout(ctx, options.Client.Addresses...)
	if err != nil {
		return nil, err
	}
	d := &driver{Options: options, layout: layout, interruption: ctx}
	if d.bulkClients, err = d.connectClients(ctx, d.BulkConcurrency, -1, 0); err != nil {
		return nil, err
	}
	defer d.bulkClients.close()

	report := &Report{Settings: d.Settings, ServerCount: len(layout.Servers), ShardCount: len(layout.Shards), FaultTolerance: int(layout.FaultTolerance)}
	if report.Machine, err = MeasureMachine(d.getDataDirectory()); err != nil {
		return nil, fmt.Errorf("measuring the machine: %w", err)
	}
	if report.Load, err = d.prepareData(ctx); err != nil {
		return nil, fmt.Errorf("load: %w", err)
	}
	report.DataSet = d.DataSet
	if d.hasStep(StepRun) {
		if report.Run, err = d.runWorkload(ctx); err != nil {
			return nil, fmt.Errorf("run: %w", err)
		}
		ctx = context.WithoutCancel(ctx)
	}
	if d.hasStep(StepCheck) {
		if report.Check, err = d.checkData(ctx); errors.Is(err, errViolation) {
			report.Check.Violation, err = err.Error(), nil
		} else if err != nil {
			report.Check, err = nil, fmt.Errorf("check: %w", err)
		}
	}
	report.derive()
	return report, err
}

func (d *driver) getDataDirectory() string {
	if d.Local != nil {
		return d.Local.GetDirectory()
	}
	return os.TempDir()
}

func (d *driver) printProgress(format string, arguments ...any) {
	_, _ = fmt.Fprintf(d.Progress, format+"\n", arguments...) // progress is optional
}

func (d *driver) runWorkload(ctx context.Context) (_ *RunResult, err error) {
	result := &RunResult{Parts: []Part{d.Part}}
	if (d.Workload == Board || d.Workload == Regional) && !d.DataSet.HasReferences {
		return nil, fmt.Errorf("the %s workload needs a fleet that was loaded with --references", d.Workload)
	}
	if err := d.deployFunction(ctx); err != nil {
		return nil, err
	}
	if d.clients, err = d.connectClients(ctx, d.ClientCount, d.getCacheBytes(), d.ClientRoundTrip); err != nil {
		return nil, err
	}
	defer d.clients.close()
	if d.faultTargets, err = d.chooseFaultTargets(ctx); err != nil {
		return nil, err
	}
	openingStart := time.Now()
	watchers, err := d.startWatchers(ctx)
	if err != nil {
		return nil, err
	}
	defer watchers.stop()
	result.WatcherOpeningSeconds = time.Since(openingStart).Seconds()
	d.watchers, d.roster = watchers, d.DataSet.NewRoster()
	if d.Settle {
		result.Settling = d.settlePlacement(ctx)
	}
	if err := d.warmCaches(ctx); err != nil {
		return nil, fmt.Errorf("--warm-cache: %w", err)
	}
	if result.InitialCommits, err = d.countDepotCommits(ctx); err != nil {
		return nil, err
	}
	schedule, err := d.planSchedule(ctx)
	if err != nil {
		return nil, err
	}
	recorder := generator.NewRecorder(schedule)
	watchers.startRecording(recorder)
	if err := d.measure(ctx, schedule, recorder, result); err != nil {
		return nil, err
	}
	ctx = context.WithoutCancel(ctx)
	watchers.awaitDelivery(ctx)
	watchers.stop()
	result.Series = recorder.Finish()
	result.LateCommits, result.UnknownCommits = d.pending.resolve(ctx, d.interruption, d.bulkClients.get(0))
	result.Violations = d.violations.list()
	return result, nil
}

// getCacheBytes gives the clients 2 GiB together, unless the options set a size.
func (d *driver) getCacheBytes() int {
	if d.CacheBytes != 0 {
		return d.CacheBytes
	}
	return min(128<<20, 2<<30/d.ClientCount)
}

func (d *driver) planSchedule(ctx context.Context) (schedule generator.Schedule, err error) {
	runtime.GC()
	if d.StartSignal != "" {
		if d.StartAt, err = d.awaitStartSignal(ctx); err != nil {
			return schedule, err
		}
	}
	schedule = generator.Schedule{Start: time.Now(), WarmUp: d.WarmUp, Duration: d.Duration, DrainTimeout: d.DrainTimeout}
	if !d.StartAt.IsZero() {
		delay := d.StartAt.Sub(schedule.Start)
		if delay < 0 {
			return schedule, fmt.Errorf("ready %s after the start time; choose a later --start-at, or synchronize the clocks for --start-signal", -delay.Round(time.Millisecond))
		}
		schedule.Start = schedule.Start.Add(delay) // keeps the monotonic clock reading
	}
	return schedule, nil
}

// measure runs the streams, and beside them the samplers and the fault.
func (d *driver) measure(ctx context.Context, schedule generator.Schedule, recorder *generator.Recorder, result *RunResult) error {
	d.printProgress("running %s for %s after a warm-up of %s", d.Workload, d.Duration, d.WarmUp)
	var group errgroup.Group
	group.Go(func() error {
		generator.SleepUntil(ctx, schedule.GetMeasurementStart())
		start := ReadCPUTime()
		generator.SleepUntil(ctx, schedule.GetEnd())
		result.ClientCPUMicroseconds = (ReadCPUTime() - start).Microseconds()
		return nil
	})
	if d.Part.Number == 1 {
		group.Go(func() error { result.Servers = d.sampleServers(ctx, schedule); return nil })
	}
	if d.faultTargets != nil {
		result.Fault = &FaultResult{Kind: d.Fault.Kind, Servers: d.faultTargets.listNames(), Second: int(d.Fault.At / time.Second)}
		group.Go(func() error { return d.injectFault(ctx, schedule) })
	}
	if d.Live {
		group.Go(func() error { d.printLiveFigures(ctx, schedule, recorder); return nil })
	}
	generator.Run(ctx, recorder, d.listStreams()...)
	return group.Wait()
}

func (d *driver) listStreams() []generator.Stream {
	main := generator.Stream{Name: getMainSeriesName(d.Workload), Rate: d.Rate, Concurrency: d.Concurrency, MaxInFlight: d.MaxInFlight}
	executeWide := d.rewriteTrucks
	switch d.Workload {
	case Churn:
		main.Execute, main.SubsetNames, executeWide = d.executeChurn, churnSubsetNames, d.toggleManyOrders
	case Soak:
		main.Execute, main.SubsetNames, executeWide = d.executeSoak, churnSubsetNames, d.toggleManyOrders
	case Regional:
		main.Execute, main.SubsetNames = d.reassignInRegion, d.listReassignSubsets()
	default:
		main.Execute, main.SubsetNames = d.reassignShipment, d.listReassignSubsets()
	}
	streams := []generator.Stream{main}
	for _, stream := range []generator.Stream{
		{Name: "wide", Rate: d.WideRate, Execute: executeWide},
		{Name: "view", Rate: d.ViewRate, Execute: d.viewDepots},
		{Name: "position", Rate: d.PositionRate, Execute: d.writePosition},
	} {
		if stream.MaxInFlight = d.MaxInFlight; stream.Rate > 0 {
			streams = append(streams, stream)
		}
	}
	return append(streams, d.ExtraStreams...)
}

func getMainSeriesName(workload string) string {
	if !UsesFleet(workload) {
		return workload
	}
	return Reassign
}

func (d *driver) printLiveFigures(ctx context.Context, schedule generator.Schedule, recorder *generator.Recorder) {
	const settleTime = 200 * time.Millisecond // lets the operations of a second finish
	for second := 0; second < int(d.Duration/time.Second); second++ {
		if !generator.SleepUntil(ctx, schedule.GetMeasurementStart().Add(time.Duration(second+1)*time.Second+settleTime)) {
			return
		}
		summary := recorder.SummarizeSecond(getMainSeriesName(d.Workload), second)
		d.printProgress("%4d s %7d txn/s   p50 %6s ms   p99 %6s ms   %.2f attempts per commit   %d misses",
			second+1, summary.Completed, summary.P50, summary.P99, summary.AttemptsPerCommit, summary.Misses)
	}
}

// ReadCPUTime returns the user and system time of this process.
func ReadCPUTime() time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // fails only for invalid arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
