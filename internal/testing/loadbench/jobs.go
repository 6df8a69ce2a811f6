package loadbench

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/generator"
)

// job is a loop of transactions, or else a repeated command.
type job struct {
	name                                 string
	workerCount, objectCount, valueBytes int
	options                              []qgraph.TxOption
	arguments                            []string
}

const drainJob = "drain"

var jobs = []job{
	{name: "bulk-1", workerCount: 1, objectCount: 1000, valueBytes: 200},
	{name: "bulk-4", workerCount: 4, objectCount: 1000, valueBytes: 200},
	{name: "bulk-64", workerCount: 64, objectCount: 1000, valueBytes: 200},
	{name: "16mb", workerCount: 1, objectCount: 16, valueBytes: 1_000_000},
	{name: "marked", workerCount: 1024, objectCount: 4, valueBytes: 200,
		options: []qgraph.TxOption{qgraph.InBackground()}},
	{name: "import", arguments: []string{"import", "-"}},
	{name: "backup", arguments: []string{"backup", "-"}},
	{name: "verify", arguments: []string{"verify"}},
	{name: drainJob, arguments: []string{"cluster", "drain", "s2"}},
}

// ListJobNames returns the names that MeasureJobs accepts.
func ListJobNames() (names []string) {
	for _, j := range jobs {
		names = append(names, j.name)
	}
	return names
}

// MeasureJobs runs each named job alone, and then beside the dispatchers. Without names, it runs all but the drain.
func MeasureJobs(ctx context.Context, options Options, names []string) error {
	var selected []job
	for _, j := range jobs {
		if !slices.Contains(names, j.name) && (len(names) > 0 || j.name == drainJob) {
			continue
		}
		if selected = append(selected, j); j.arguments != nil && (options.Local == nil || options.Client.TLS != nil) {
			return fmt.Errorf("job %s needs a local cluster without --tls", j.name)
		}
	}
	return runBenchmark(ctx, options, func(b *benchmark) error {
		b.printf(jobRowFormat, "", "p50 without/with", "p99 without/with", "misses", "job alone/beside", "share of spare")
		for _, j := range selected {
			if err := b.measureJob(ctx, j); err != nil {
				return fmt.Errorf("job %s: %w", j.name, err)
			}
		}
		b.printf("a job's rate is in commits/s or, for a command, in milliseconds of estimated CPU time per second\n")
		return nil
	})
}

const jobRowFormat = "%-8v %17v %17v %7v %17v %15v\n"

func (b *benchmark) measureJob(ctx context.Context, j job) error {
	var series [2]*generator.Series
	runDispatchers := func(index int) error {
		report, err := runStep(ctx, bench.StepRun, b.getDispatcherOptions())
		if err == nil {
			series[index] = report.GetMainSeries()
		}
		return err
	}
	if err := runDispatchers(0); err != nil {
		return err
	}
	rateBeside, err := b.runBeside(ctx, j, b.WarmUp, func() error { return runDispatchers(1) })
	if err != nil {
		return err
	}
	rates, share := fmt.Sprintf("-/%.1f", rateBeside), "-"
	if j.name != drainJob { // which runs only once
		rateAlone, err := b.runBeside(ctx, j, time.Second, func() error {
			generator.SleepUntil(ctx, time.Now().Add(time.Second+b.Duration/2))
			return ctx.Err()
		})
		if err != nil {
			return err
		}
		rates = fmt.Sprintf("%.1f/%.1f", rateAlone, rateBeside)
		share = fmt.Sprintf("%.0f%%", 100*generator.Divide(rateBeside, rateAlone*(1-b.Load)))
	}
	b.printf(jobRowFormat, j.name, fmt.Sprint(series[0].P50, "/", series[1].P50),
		fmt.Sprint(series[0].P99, "/", series[1].P99), series[1].Misses, rates, share)
	return nil
}

// runBeside runs j for as long as function does, and returns the job's progress per second after warmUp. The job
// starts in the middle of warmUp.
func (b *benchmark) runBeside(
	ctx context.Context, j job, warmUp time.Duration, function func() error,
) (rate float64, err error) {
	var commitCount atomic.Int64
	readProgress := func() float64 { return float64(commitCount.Load()) }
	if j.arguments != nil {
		readProgress = func() float64 { return b.readBackgroundMs(ctx) }
	}
	jobCtx, stopJob := context.WithCancel(ctx)
	defer stopJob()
	var group errgroup.Group
	start, initialProgress := time.Now().Add(warmUp), 0.0
	group.Go(func() error {
		if generator.SleepUntil(jobCtx, start.Add(-warmUp/2)); j.arguments != nil {
			return b.repeatCommand(jobCtx, j)
		}
		return b.repeatTransactions(jobCtx, j, &commitCount)
	})
	group.Go(func() error {
		generator.SleepUntil(jobCtx, start)
		initialProgress = readProgress()
		return nil
	})
	err = function()
	progress, elapsed := readProgress(), time.Since(start)
	stopJob()
	err = errors.Join(err, group.Wait())
	return (progress - initialProgress) / elapsed.Seconds(), err
}

// readBackgroundMs returns the cost of all background work so far, or 0 if the cluster does not answer.
func (b *benchmark) readBackgroundMs(ctx context.Context) (total float64) {
	if report, err := b.Local.GetStatus(ctx); err == nil {
		for _, server := range report.Servers {
			total += float64(server.Counters["background_cost_microseconds"]) / 1000
		}
	}
	return total
}

// repeatTransactions rewrites objects that no other transaction uses, until ctx ends.
func (b *benchmark) repeatTransactions(ctx context.Context, j job, commitCount *atomic.Int64) error {
	client, err := qgraph.Connect(ctx, b.Client)
	if err != nil {
		return err
	}
	var workers errgroup.Group
	for worker := range j.workerCount {
		keys, value := make([]string, j.objectCount), make([]byte, j.valueBytes)
		_, _ = rand.Read(value) // never fails
		for index := range keys {
			keys[index] = fmt.Sprintf("%sjob/%s/%d/%d", b.KeyPrefix, j.name, worker, index)
		}
		rewriteObjects := func(tx *qgraph.Tx) error {
			_, err := tx.GetMany(keys...)
			for _, key := range keys {
				err = cmp.Or(err, tx.Put(key, value))
			}
			return err
		}
		workers.Go(func() error {
			for {
				switch err := client.Update(ctx, rewriteObjects, j.options...); {
				case ctx.Err() != nil:
					return nil
				case err == nil:
					commitCount.Add(1)
				case !errors.Is(err, qgraph.ErrOverloaded):
					return err
				}
			}
		})
	}
	return errors.Join(workers.Wait(), client.Close())
}

// repeatCommand runs this executable with the job's arguments, until ctx ends.
func (b *benchmark) repeatCommand(ctx context.Context, j job) error {
	const importedObjectCount = 200_000
	var rows []byte
	for index := 0; j.arguments[0] == "import" && index < importedObjectCount; index++ {
		rows = fmt.Appendf(rows, `{"key":"%sjob/import/%d","value":"%0200d"}`+"\n", b.KeyPrefix, index, index)
	}
	executable, err := os.Executable()
	for isFirst := true; err == nil && ctx.Err() == nil && (isFirst || j.name != drainJob); isFirst = false {
		arguments := append(slices.Clone(j.arguments), "--address", b.Client.Addresses[0])
		command, messages := exec.CommandContext(ctx, executable, arguments...), new(strings.Builder)
		command.Stdin, command.Stderr = bytes.NewReader(rows), messages
		if cause := command.Run(); cause != nil && ctx.Err() == nil {
			err = fmt.Errorf("%w: %s", cause, messages)
		}
	}
	return err
}
