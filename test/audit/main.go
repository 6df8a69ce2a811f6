// Command audit checks qgraph's promises from outside. It records what clients send and receive while
// servers fail, and checks the record. It uses only public interfaces, and shares no code with the
// servers or with `qgraph chaos`. See docs/guarantees.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/dalmoor-freight/qgraph"
)

type options struct {
	binary, outputDirectory, recordPath, faultFilter string
	isRebalancing                                    bool
	addresses, devArguments                          []string
	serverCount, basePort, rate, workerCount         int
	duration, faultDuration, stallLimit              time.Duration
}

func parseOptions() (o options) {
	flag.StringVar(&o.binary, "qgraph", "qgraph", "path of the qgraph binary")
	flag.StringVar(&o.outputDirectory, "output", "", "new directory for record.json and the servers' logs (default: a temporary one)")
	flag.StringVar(&o.recordPath, "check", "", "check this record.json, and run nothing")
	flag.Func("address", "comma-separated servers of a cluster into which you inject the faults; their HTTP ports must be reachable (default: a local cluster)",
		func(list string) error { o.addresses = strings.Split(list, ","); return nil })
	flag.IntVar(&o.serverCount, "servers", 9, "number of local servers")
	flag.IntVar(&o.basePort, "base-port", 0, "first port of the local servers (0: any free ports)")
	flag.IntVar(&o.rate, "rate", 500, "calls per second at most, besides the probes")
	flag.IntVar(&o.workerCount, "workers", 96, "calls in progress at most, besides the probes")
	flag.StringVar(&o.faultFilter, "faults", "", "inject only the local faults whose name contains this text")
	flag.BoolVar(&o.isRebalancing, "rebalance", false, "drain and rejoin local servers, instead of the other faults")
	flag.DurationVar(&o.duration, "duration", 2*time.Minute, "duration of the load")
	flag.DurationVar(&o.faultDuration, "fault-duration", 8*time.Second, "duration of each local fault")
	flag.DurationVar(&o.stallLimit, "stall-limit", 5*time.Second, "longest time without a commit on healthy shards, and without an answer on others")
	flag.Usage = func() {
		fmt.Fprintln(os.Stderr, "usage: audit [FLAGS] [-- FLAGS OF qgraph dev]")
		flag.PrintDefaults()
	}
	flag.Parse()
	o.devArguments = flag.Args()
	return o
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runCommand(ctx, parseOptions())
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "audit:", err)
		os.Exit(1)
	}
}

func runCommand(ctx context.Context, o options) (err error) {
	var record *Record
	if o.recordPath != "" {
		record, err = readRecord(o.recordPath)
	} else {
		record, err = runAudit(ctx, o)
	}
	if record == nil {
		return err
	}
	report := checkRecord(record, o.stallLimit)
	report.printSummary(os.Stdout)
	if len(report.violations) > 0 {
		err = errors.Join(err, errors.New("a promise was broken"))
	}
	return err
}

// runAudit records one run. It returns the record of a run that failed after its start, too.
func runAudit(ctx context.Context, o options) (record *Record, err error) {
	if o.rate <= 0 {
		return nil, fmt.Errorf("--rate is %d, and must be positive", o.rate)
	}
	if o.outputDirectory == "" {
		o.outputDirectory, err = os.MkdirTemp("", "qgraph-audit-")
	} else {
		err = os.Mkdir(o.outputDirectory, 0o755)
	}
	if err != nil {
		return nil, err
	}
	fmt.Println("output directory:", o.outputDirectory)
	injectFaults := func(ctx context.Context, _ options, _ *Record) error { <-ctx.Done(); return nil }
	if len(o.addresses) == 0 {
		cluster, err := startLocalCluster(o)
		if err != nil {
			return nil, err
		}
		defer cluster.stopServers()
		injectFaults, o.addresses = cluster.injectFaults, cluster.listAddresses()
	}
	lifetime, cancel := context.WithCancel(ctx)
	defer cancel()
	a := &auditor{options: o, record: newRecord(), lifetime: lifetime, prefix: fmt.Sprintf("audit/%x/", time.Now().UnixMicro())}
	defer a.closeClients()
	if err := a.connectClients(); err != nil {
		return nil, err
	}
	err = a.recordRun(injectFaults, cancel)
	return a.record, errors.Join(err, a.record.writeFile(filepath.Join(o.outputDirectory, "record.json")))
}

func (a *auditor) connectClients() (err error) {
	if a.status, err = waitUntilHealthy(a.lifetime, a.options); err != nil {
		return err
	}
	a.record.FaultTolerance, a.record.ServerCount = a.status.FaultTolerance, len(a.status.Servers)
	// The last two idle clients have a cache that always evicts, and none.
	for _, cacheBytes := range append(make([]int, busyClientCount+idleClientCount-2), 16<<10, -1) {
		client, err := qgraph.Connect(a.lifetime, qgraph.Config{Addresses: a.options.addresses, CacheBytes: cacheBytes})
		if err != nil {
			return err
		}
		a.clients = append(a.clients, client)
	}
	return a.createObjects()
}

func (a *auditor) closeClients() {
	for _, client := range a.clients {
		client.Close()
	}
}

// recordRun applies the load and the faults, and then reads the final state. endLifetime ends a.lifetime.
func (a *auditor) recordRun(injectFaults func(context.Context, options, *Record) error, endLifetime func()) error {
	observing, stopObserving := context.WithCancel(a.lifetime)
	loading, stopLoad := context.WithTimeout(a.lifetime, a.options.duration)
	var observers, load sync.WaitGroup
	var longWatches [2 + groupCount]*Snapshots
	for index, readDelay := range []time.Duration{time.Millisecond, a.options.stallLimit / 4} {
		observers.Go(func() { longWatches[index] = a.recordWatch(observing, a.createWideWatch(), readDelay) })
	}
	for group := range groupCount {
		observers.Go(func() { longWatches[2+group] = a.recordWatch(observing, a.createNarrowWatch(group), time.Millisecond) })
	}
	observers.Go(func() { a.recordReplicas(observing) })
	for _, server := range a.status.Servers {
		observers.Go(func() { a.recordOutages(observing, server) })
	}
	for range a.options.workerCount {
		load.Go(func() { a.runWorker(loading) })
	}
	for index := range min(maxProbeCount, 1+a.options.rate/20) {
		load.Go(func() { a.runProbe(loading, index) })
	}
	load.Go(func() { a.recordShortWatches(loading) })
	load.Go(func() { a.recordHTTPWatches(loading) })
	load.Go(func() { a.recordExports(loading) })

	err := injectFaults(loading, a.options, a.record)
	stopLoad()
	a.record.LoadEnd = min(a.record.getTime(), a.options.duration)
	load.Wait()
	_, healthError := waitUntilHealthy(a.lifetime, a.options)
	deadline := time.AfterFunc(recoveryTimeout, endLifetime)
	defer deadline.Stop()
	a.resolvers.Wait()
	finalTime := a.record.getTime()
	err = errors.Join(err, healthError, a.readFinalState())
	sleepFor(a.lifetime, a.options.stallLimit-(a.record.getTime()-finalTime))
	stopObserving()
	observers.Wait()
	for _, watch := range longWatches {
		watch.CurrentAt = finalTime
	}
	return err
}
