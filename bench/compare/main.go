// Command compare runs the reassign workload on qgraph, PostgreSQL and etcd in turn, with five
// members each, and prints a table. bench/compare.sh builds and starts it.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/workload"
	"github.com/dalmoor-freight/qgraph/internal/workload/fleet"
	"github.com/dalmoor-freight/qgraph/internal/workload/generator"
)

const (
	memberCount = 5
	// hotConcurrency is the number of clients on one depot.
	hotConcurrency = 64
)

type settings struct {
	qgraphProgram, etcdProgram, postgresDirectory string
	dataDirectory, serverCPUs                     string
	basePort, qgraphThreadCount                   int
	initialWarmUp                                 time.Duration
	warmUp, duration                              time.Duration
	isZipf                                        bool
	fleet                                         fleet.Fleet
}

// system is a running cluster that holds the fleet.
type system interface {
	runScenario(ctx context.Context, scenario scenario) (series *generator.Series, cpuMicrosecondsPerCommit float64, err error)
	checkInvariants(ctx context.Context) error
	stopServers()
}

// scenario is one closed-loop measurement.
type scenario struct {
	Idiom       string `json:"idiom"`
	Concurrency int    `json:"concurrency"`
	SingleDepot bool   `json:"single_depot"`
}

type contender struct {
	name      string
	start     func(ctx context.Context, settings *settings, directory string) (system, error)
	scenarios []scenario
}

// listScenarios returns the levels of concurrency, and then one depot.
func listScenarios(idiom string, levels ...int) (scenarios []scenario) {
	for _, level := range levels {
		scenarios = append(scenarios, scenario{Idiom: idiom, Concurrency: level})
	}
	return append(scenarios, scenario{Idiom: idiom, Concurrency: hotConcurrency, SingleDepot: true})
}

// The levels lie around each system's highest throughput.
var contenders = []contender{
	{"qgraph", startQgraph, slices.Concat(listScenarios(idiomPlain, 1, 512, 1024, 2048), listScenarios(idiomCounters, 1, 2048))},
	{"postgresql", startPostgres, slices.Concat(listScenarios(idiomRowLocks, 1, 64, 128, 256), listScenarios(idiomSerializable, 1, 96), listScenarios(idiomProcedure, 1, 128))},
	{"etcd", startEtcd, listScenarios(idiomCompareAndSwap, 1, 256, 768)},
}

type measurement struct {
	System string `json:"system"`
	scenario
	Round                    int               `json:"round"`
	Summary                  generator.Summary `json:"summary"`
	CPUMicrosecondsPerCommit float64           `json:"server_cpu_us_per_commit"`
}

func main() {
	log.SetFlags(log.Ltime)
	workload.ConfigureRuntime()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runComparison(ctx)
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

func runComparison(ctx context.Context) (err error) {
	var s settings
	flag.StringVar(&s.qgraphProgram, "qgraph", "qgraph", "path of the qgraph program")
	flag.StringVar(&s.etcdProgram, "etcd", "etcd", "path of the etcd program")
	flag.StringVar(&s.postgresDirectory, "postgres-bin", "", "directory of initdb and postgres")
	flag.StringVar(&s.dataDirectory, "data-dir", os.TempDir(), "directory in which each cluster gets a temporary one")
	flag.StringVar(&s.serverCPUs, "server-cpus", "0-15", "cores of the five members, as a list for taskset")
	flag.IntVar(&s.qgraphThreadCount, "qgraph-threads", 4, "--cpus of each qgraph server")
	flag.IntVar(&s.basePort, "base-port", 15400, "first of ten ports")
	flag.DurationVar(&s.initialWarmUp, "initial-warm-up", 10*time.Second, "time under load before a cluster's first measurement, in which its memory grows")
	flag.DurationVar(&s.warmUp, "warm-up", time.Second, "time before each measurement")
	flag.DurationVar(&s.duration, "duration", 3*time.Second, "time of each measurement")
	flag.BoolVar(&s.isZipf, "zipf", false, "choose among the 50 hot depots by Zipf(1.0), not uniformly")
	fleetName := flag.String("fleet", "small", "data set")
	roundCount := flag.Int("rounds", 3, "number of times that each system is started and measured")
	systemNames := flag.String("systems", "qgraph,postgresql,etcd", "systems to measure")
	jsonPath := flag.String("json", "", "file that receives every measurement")
	flag.Parse()
	if s.fleet, err = fleet.FindPreset(*fleetName); err != nil {
		return err
	}
	machine, err := workload.MeasureMachine(s.dataDirectory)
	if err != nil {
		return err
	}
	measurements, err := runRounds(ctx, &s, strings.Split(*systemNames, ","), *roundCount)
	fmt.Printf("\n%d members on cores %s, driver on %d cores, sync %d us, loopback %d us; Zipf %t; median (range) of %d x %s\n",
		memberCount, s.serverCPUs, machine.CoreCount, machine.SyncMicroseconds, machine.LoopbackMicroseconds, s.isZipf, *roundCount, s.duration)
	err = errors.Join(err, printTable(os.Stdout, measurements))
	if *jsonPath == "" {
		return err
	}
	data, encodeErr := json.Marshal(measurements)
	return errors.Join(err, encodeErr, os.WriteFile(*jsonPath, data, 0o644))
}

// runRounds returns the measurements up to the first error.
func runRounds(ctx context.Context, settings *settings, systemNames []string, roundCount int) (all []measurement, err error) {
	for round := 1; round <= roundCount; round++ {
		for _, name := range systemNames {
			index := slices.IndexFunc(contenders, func(c contender) bool { return c.name == name })
			if index < 0 {
				return all, fmt.Errorf("unknown system %q: expected qgraph, postgresql or etcd", name)
			}
			measurements, err := measureContender(ctx, settings, contenders[index], round)
			if err != nil {
				return all, fmt.Errorf("%s, round %d: %w", name, round, err)
			}
			all = append(all, measurements...)
		}
	}
	return all, nil
}

// measureContender runs all scenarios on a new cluster.
func measureContender(ctx context.Context, settings *settings, contender contender, round int) (measurements []measurement, err error) {
	directory, err := os.MkdirTemp(settings.dataDirectory, contender.name)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	running, err := contender.start(ctx, settings, directory)
	if err != nil {
		return nil, err
	}
	defer running.stopServers()
	warmUpScenario := contender.scenarios[2] // near the highest throughput
	for start := time.Now(); time.Since(start) < settings.initialWarmUp; {
		if _, _, err := running.runScenario(ctx, warmUpScenario); err != nil {
			return nil, fmt.Errorf("warm-up: %w", err)
		}
	}
	syscall.Sync() // so that the write-back of the load is not measured
	for _, scenario := range contender.scenarios {
		series, cpuPerCommit, err := running.runScenario(ctx, scenario)
		if err = errors.Join(err, ctx.Err()); err != nil {
			return nil, fmt.Errorf("%+v: %w", scenario, err)
		}
		log.Printf("%s %+v: %.0f txn/s, p50 %s ms, p99 %s ms, %.2f attempts, %.0f us of CPU, errors %v",
			contender.name, scenario, series.PerSecond, series.P50, series.P99, series.AttemptsPerCommit, cpuPerCommit, series.Errors)
		measurements = append(measurements, measurement{contender.name, scenario, round, series.Summary, cpuPerCommit})
	}
	return measurements, running.checkInvariants(ctx)
}
