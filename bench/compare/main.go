// Command compare runs the reassign or the regional workload on qgraph, PostgreSQL and etcd in turn, with five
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

	"github.com/dalmoor-freight/qgraph/internal/testing/bench"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/fleet"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/generator"
)

const memberCount = 5

type settings struct {
	qgraphProgram, etcdProgram, postgresDirectory string
	dataDirectory, serverCPUs                     string
	basePort, qgraphThreadCount                   int
	workload                                      string
	initialWarmUp, settleTimeout                  time.Duration
	warmUp, duration                              time.Duration
	isZipf, usesTLS                               bool
	fleet                                         fleet.Fleet
}

// system is a running cluster that holds the fleet.
type system interface {
	runScenario(ctx context.Context, scenario scenario) (*generator.Series, cpuCost, error)
	checkInvariants(ctx context.Context) error
	stopServers()
}

// cpuCost is the CPU time per commit, in microseconds.
type cpuCost struct {
	Servers float64 `json:"server_cpu_us_per_commit"`
	Driver  float64 `json:"driver_cpu_us_per_commit"`
}

type measurement struct {
	System string `json:"system"`
	scenario
	Round   int               `json:"round"`
	Summary generator.Summary `json:"summary"`
	cpuCost
}

func main() {
	log.SetFlags(log.Ltime)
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
	flag.BoolVar(&s.usesTLS, "qgraph-tls", false, "give qgraph's cluster mutual TLS")
	flag.StringVar(&s.workload, "workload", bench.Reassign, "reassign or regional")
	flag.DurationVar(&s.settleTimeout, "settle-timeout", 3*time.Minute, "longest time in which qgraph's placement settles, for regional")
	fleetName := flag.String("fleet", "small", "data set")
	roundCount := flag.Int("rounds", 3, "number of times that each system is measured")
	keepsClusters := flag.Bool("keep-clusters", false, "start each system once, not once per round")
	systemNames := flag.String("systems", "", "systems to measure, separated by commas (default: all)")
	var levels levelsByIdiom
	flag.Var(&levels, "levels", "measure only these numbers in flight of an idiom, such as 'row locks=1,64'; may be repeated")
	jsonPath := flag.String("json", "", "file that receives every measurement")
	flag.BoolFunc("quick", "-keep-clusters with short times, which later flags override", func(string) error {
		*keepsClusters, s.initialWarmUp, s.settleTimeout, s.duration = true, 4*time.Second, time.Minute, time.Second
		return nil
	})
	flag.Parse()
	contenders, err := selectContenders(s.workload, *systemNames)
	if err != nil {
		return err
	}
	if contenders, err = levels.replaceScenarios(contenders); err != nil {
		return err
	}
	if s.fleet, err = fleet.FindPreset(*fleetName); err != nil {
		return err
	}
	machine, err := bench.MeasureMachine(s.dataDirectory)
	if err != nil {
		return err
	}
	c := comparison{settings: &s, running: map[string]system{}}
	err = c.runRounds(ctx, contenders, *roundCount, *keepsClusters)
	fmt.Printf("\n%d members on cores %s, driver on %d cores, sync %d us, loopback %d us; Zipf %t; median (range) of %d x %s\n",
		memberCount, s.serverCPUs, machine.CoreCount, machine.SyncMicroseconds, machine.LoopbackMicroseconds, s.isZipf, *roundCount, s.duration)
	err = errors.Join(err, printTable(os.Stdout, c.measurements))
	if *jsonPath == "" {
		return err
	}
	data, encodeErr := json.Marshal(c.measurements)
	return errors.Join(err, encodeErr, os.WriteFile(*jsonPath, data, 0o644))
}

func selectContenders(workloadName, systemNames string) (selected []contender, err error) {
	contenders := contendersByWorkload[workloadName]
	if contenders == nil {
		return nil, fmt.Errorf("unknown workload %q: expected reassign or regional", workloadName)
	}
	if systemNames == "" {
		return contenders, nil
	}
	for name := range strings.SplitSeq(systemNames, ",") {
		index := slices.IndexFunc(contenders, func(c contender) bool { return c.name == name })
		if index < 0 {
			return nil, fmt.Errorf("unknown system %q: expected qgraph, postgresql, etcd (reassign) or qgraph-1ms (regional)", name)
		}
		selected = append(selected, contenders[index])
	}
	return selected, nil
}

// comparison has the running systems by name, and the measurements so far.
type comparison struct {
	settings     *settings
	running      map[string]system
	measurements []measurement
}

// runRounds stops at the first error.
func (c *comparison) runRounds(ctx context.Context, contenders []contender, roundCount int, keepsClusters bool) error {
	defer func() {
		for _, running := range c.running {
			running.stopServers()
		}
	}()
	for round := 1; round <= roundCount; round++ {
		for _, contender := range contenders {
			err := c.measureContender(ctx, contender, round)
			if running := c.running[contender.name]; err == nil && (!keepsClusters || round == roundCount) {
				err = running.checkInvariants(ctx)
				running.stopServers()
				delete(c.running, contender.name)
			}
			if err != nil {
				return fmt.Errorf("%s, round %d: %w", contender.name, round, err)
			}
		}
	}
	return nil
}

// temporarySystem deletes its directory when it stops.
type temporarySystem struct {
	system
	directory string
}

func (s temporarySystem) stopServers() {
	s.system.stopServers()
	if err := os.RemoveAll(s.directory); err != nil {
		log.Print(err)
	}
}

// startContender starts a cluster and warms it up, unless one is running.
func (c *comparison) startContender(ctx context.Context, contender contender) (system, error) {
	if running := c.running[contender.name]; running != nil {
		return running, nil
	}
	directory, err := os.MkdirTemp(c.settings.dataDirectory, contender.name)
	if err != nil {
		return nil, err
	}
	running, err := contender.start(ctx, c.settings, directory)
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(directory))
	}
	c.running[contender.name] = temporarySystem{running, directory}
	for start := time.Now(); time.Since(start) < c.settings.initialWarmUp; {
		if _, _, err := running.runScenario(ctx, contender.warmUp); err != nil {
			return nil, fmt.Errorf("warm-up: %w", err)
		}
	}
	return running, nil
}

// measureContender runs all scenarios of contender once.
func (c *comparison) measureContender(ctx context.Context, contender contender, round int) error {
	running, err := c.startContender(ctx, contender)
	if err != nil {
		return err
	}
	syscall.Sync() // so that the write-back of the load, or of another system, is not measured
	for _, scenario := range contender.scenarios {
		series, cost, err := running.runScenario(ctx, scenario)
		if err = errors.Join(err, ctx.Err()); err != nil {
			return fmt.Errorf("%s: %w", scenario, err)
		}
		log.Printf("%s %s: %.0f txn/s, p50 %s ms, p99 %s ms, %.2f attempts, %.0f + %.0f us of CPU, errors %v",
			contender.name, scenario, series.PerSecond, series.P50, series.P99, series.AttemptsPerCommit, cost.Servers, cost.Driver, series.Errors)
		c.measurements = append(c.measurements, measurement{contender.name, scenario, round, series.Summary, cost})
	}
	return nil
}
