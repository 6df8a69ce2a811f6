// Command rebalancing changes a local cluster's servers under `qgraph bench reassign` and `qgraph chaos`,
// and prints the latency and the data moved in each step. It ends with `qgraph verify`.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/client/status"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench"
)

const warmUp = 10 * time.Second

type experiment struct {
	config     devcluster.Config
	steps      string
	benchFlags string
	duration   time.Duration
	local      *devcluster.Cluster
	killed     []int
}

func main() {
	e := &experiment{config: devcluster.Config{ServerArguments: []string{"--replace-after=5s", "--enable-profiling"}}}
	flag.StringVar(&e.config.Binary, "qgraph", "qgraph", "the qgraph executable")
	flag.IntVar(&e.config.ServerCount, "servers", 10, "initial number of servers")
	flag.IntVar(&e.config.BasePort, "base-port", 7400, "first port; each server takes two")
	flag.IntVar(&e.config.CPUCount, "server-cpus", 2, "threads that run at once per server")
	flag.IntVar(&e.config.MemoryBytes, "server-memory", 1<<30, "bytes of memory per server")
	flag.StringVar(&e.steps, "steps", "idle:20,grow:20,idle:10,shrink:20,idle:10,wipe:1,restart:10", "comma-separated: idle:SECONDS, or grow, shrink, wipe, restart, lose or kill, each with :SERVERS")
	flag.StringVar(&e.benchFlags, "bench-flags", "--rate 4000", "flags for `qgraph bench reassign`")
	flag.DurationVar(&e.duration, "duration", 3*time.Minute, "time under load, within which the steps must end")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := e.run(ctx)
	if stop(); err != nil {
		log.Fatal(err)
	}
}

// newCommand returns a qgraph command for the cluster, whose output is the experiment's.
func (e *experiment) newCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	var addresses []string
	for index, address := range e.local.GetAddresses() {
		if e.local.IsRunning(index) {
			addresses = append(addresses, address)
		}
	}
	command := exec.CommandContext(ctx, e.config.Binary, append(arguments, "--address", strings.Join(addresses, ","))...)
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	return command
}

func (e *experiment) run(ctx context.Context) (err error) {
	if e.local, err = devcluster.Start(ctx, e.config); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, e.local.Stop()) }()
	benchArguments := append([]string{"bench", "reassign"}, strings.Fields(e.benchFlags)...)
	if err := e.newCommand(ctx, append(benchArguments, "--steps=load")...).Run(); err != nil {
		return err
	}
	reportFile, err := os.Create(filepath.Join(e.local.GetDirectory(), "report.json"))
	if err != nil {
		return err
	}
	defer reportFile.Close()
	start := time.Now().Add(5*time.Second + warmUp).Truncate(time.Second)
	group, loadCtx := errgroup.WithContext(ctx)
	benchCommand := e.newCommand(loadCtx, append(benchArguments, "--steps=run,check", "--bulk-concurrency=128", "--json", "--duration", e.duration.String(),
		"--warm-up", warmUp.String(), "--start-at", strconv.FormatInt(start.Add(-warmUp).Unix(), 10))...)
	benchCommand.Stdout = reportFile
	group.Go(benchCommand.Run)
	group.Go(e.newCommand(loadCtx, "chaos", "--workloads=reassign", "--rate=100", "--groups=64", "--no-watches",
		"--duration", (time.Until(start) + e.duration).String(), "--output", filepath.Join(e.local.GetDirectory(), "chaos")).Run)
	var results []stepResult
	group.Go(func() (err error) {
		time.Sleep(time.Until(start))
		stepsCtx, cancel := context.WithTimeout(loadCtx, e.duration)
		defer cancel()
		results, err = e.runSteps(stepsCtx, start)
		return err
	})
	if err := group.Wait(); err != nil {
		return err
	}
	report, err := bench.ReadReport(reportFile.Name())
	if err != nil {
		return err
	}
	return errors.Join(printResults(results, report), e.verifyReplicas(ctx))
}

func printResults(results []stepResult, report *bench.Report) error {
	series, table := report.GetMainSeries(), tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', tabwriter.AlignRight)
	_, _ = fmt.Fprintln(table, "step\tseconds\ttxn/s\tmisses\tp50 ms\tp99 ms\tmax ms\tcopies\tminimum\tMB copied\tMB/s\tMB written\tstores MB\tbatches/txn\tCPU us/txn\t")
	for _, r := range results {
		summary, seconds := series.SummarizeRange(int(r.start.Seconds()), int(r.end.Seconds())+1), (r.end - r.start).Seconds()
		megabytes, commitCount := float64(r.counters["transferred_bytes"])/1e6, summary.PerSecond*seconds
		_, _ = fmt.Fprintf(table, "%s\t%.1f\t%.0f\t%d\t%.1f\t%.1f\t%.0f\t%d\t%d\t%.0f\t%.1f\t%.0f\t%.0f\t%.1f\t%.0f\t\n",
			r.name, seconds, summary.PerSecond, summary.Misses, summary.P50, summary.P99, summary.Max,
			r.counters["checkpoints_installed"], r.minimumCopyCount, megabytes, megabytes/seconds, float64(r.writtenBytes)/1e6, float64(r.storeBytes)/1e6,
			float64(r.counters["batches_sent"])/commitCount, float64(r.counters["cpu_microseconds"])/commitCount)
	}
	_, _ = fmt.Fprintf(table, "errors: %v; invariants: %s\n", series.Errors, report.Invariants)
	return table.Flush()
}

// verifyReplicas restarts the servers that a step has killed, and compares the replicas.
func (e *experiment) verifyReplicas(ctx context.Context) error {
	for _, index := range e.killed {
		if err := e.local.Restart(index); err != nil {
			return err
		}
	}
	_, err := status.Caller{}.WaitUntil(ctx, e.local.GetAddresses(), func(report *status.Report) error {
		if report.Shards.Healthy < report.Shards.Total {
			return errors.New("some shards lack a replica")
		}
		return nil
	})
	return errors.Join(err, e.newCommand(ctx, "verify", "--skip-references").Run())
}
