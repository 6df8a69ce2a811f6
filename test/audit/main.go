// Command audit checks qgraph's promises from outside. It records what clients send and receive while
// servers fail, and checks the record. It uses only public interfaces, and shares no code with the
// servers or with `qgraph chaos`. See docs/fault-testing.md.
package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/test/audit/workload"
)

type options struct {
	binary, outputDirectory, recordPath, faultFilter     string
	certificateDirectory, functionDirectory              string
	isRebalancing                                        bool
	splits                                               []plannedSplit
	addresses, devArguments, skippedParts                []string
	serverCount, basePort, rate, workerCount, ballastMiB int
	duration, faultDuration, stallLimit                  time.Duration

	// loadCredentials sets these.
	tls *tls.Config
	web webClient
}

// Files in options.certificateDirectory.
const authorityFile, adminFile = "ca.pem", "client-admin.pem"

func (o options) isEnabled(part string) bool { return !slices.Contains(o.skippedParts, part) }

func (o options) getClientConfig() qgraph.Config {
	return qgraph.Config{Addresses: o.addresses, TLS: o.tls}
}

// loadCredentials works on a copy of the authority, so that a revocation reaches servers only through the cluster.
func (o *options) loadCredentials() error {
	if o.certificateDirectory != "" {
		source := os.DirFS(o.certificateDirectory)
		o.certificateDirectory = filepath.Join(o.outputDirectory, "certs")
		copyError := errors.Join(os.Mkdir(o.certificateDirectory, 0o700), os.CopyFS(o.certificateDirectory, source))
		adminPath := filepath.Join(o.certificateDirectory, adminFile)
		certificate, err := tls.LoadX509KeyPair(adminPath, adminPath)
		authority, readError := os.ReadFile(filepath.Join(o.certificateDirectory, authorityFile))
		if err := errors.Join(copyError, err, readError); err != nil {
			return fmt.Errorf("--certs: %w", err)
		}
		o.tls = &tls.Config{RootCAs: x509.NewCertPool(), Certificates: []tls.Certificate{certificate}}
		o.tls.RootCAs.AppendCertsFromPEM(authority)
	}
	o.web = newWebClient(o.tls)
	return nil
}

func (o options) validate() error {
	for _, part := range o.skippedParts {
		if !slices.Contains(append(listWeightedWorkloads(options{}), "archive", "calls", "rights"), part) {
			return fmt.Errorf("--skip has %q, expected archive, calls, rights or a workload's name", part)
		}
	}
	if len(listWeightedWorkloads(o)) == 0 {
		return errors.New("--skip leaves no workload")
	}
	if o.rate <= 0 {
		return fmt.Errorf("--rate is %d, and must be positive", o.rate)
	}
	return nil
}

func parseOptions() (o options) {
	flag.StringVar(&o.binary, "qgraph", "qgraph", "path of the qgraph binary")
	flag.StringVar(&o.outputDirectory, "output", "", "new directory for record.json and the servers' logs (default: a temporary one)")
	flag.StringVar(&o.recordPath, "check", "", "check this record.json, and run nothing")
	flag.Func("address", "comma-separated servers of a cluster into which you inject the faults; their HTTP ports must be reachable (default: a local cluster)",
		func(list string) error { o.addresses = strings.Split(list, ","); return nil })
	flag.StringVar(&o.certificateDirectory, "certs", "",
		"with --address: the directory of the cluster's authority, with "+adminFile+" (default: no TLS, no check of rights)")
	flag.Func("split", "with --address: START,END,SERVER...: between these RFC 3339 times, you cut these servers off from "+
		"the others, but not from the clients (repeatable)", func(text string) error {
		split, err := parsePlannedSplit(text)
		o.splits = append(o.splits, split)
		return err
	})
	flag.StringVar(&o.functionDirectory, "functions", "test/audit/functions", "directory of the packages to deploy")
	flag.Func("skip", "comma-separated parts to leave out: archive, calls, rights (and TLS), or workloads such as moves",
		func(list string) error { o.skippedParts = strings.Split(list, ","); return nil })
	flag.IntVar(&o.ballastMiB, "ballast", 64, "MiB of data to write before the load")
	flag.IntVar(&o.serverCount, "servers", 9, "number of local servers")
	flag.IntVar(&o.basePort, "base-port", 0, "first port of the local servers (0: any free ports)")
	flag.IntVar(&o.rate, "rate", 500, "calls or bursts per second at most, besides the probes")
	flag.IntVar(&o.workerCount, "workers", 96, "calls or bursts in progress at most, besides the probes")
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
	if err := o.validate(); err != nil {
		return nil, err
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
		if o.isEnabled("rights") {
			o.certificateDirectory = filepath.Join(o.outputDirectory, "cluster", "certs")
		}
	}
	if err := o.loadCredentials(); err != nil {
		return nil, err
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
	a.record.FaultTolerance = a.status.FaultTolerance
	// The last two idle clients have a cache that always evicts, and none.
	for _, cacheBytes := range append(make([]int, busyClientCount+idleClientCount-2), 16<<10, -1) {
		config := a.options.getClientConfig()
		config.CacheBytes = cacheBytes
		client, err := qgraph.Connect(a.lifetime, config)
		if err != nil {
			return err
		}
		a.clients = append(a.clients, client)
	}
	if a.options.isEnabled("calls") {
		if err := a.deployNextRevision(); err != nil {
			return err
		}
	}
	a.record.addPlannedSplits(a.options.splits)
	return errors.Join(a.locateProbes(), a.createObjects(), a.enableFeed())
}

func (a *auditor) closeClients() {
	for _, client := range a.clients {
		client.Close()
	}
}

// recordRun applies the load and the faults, and then reads the final state. endLifetime ends a.lifetime.
func (a *auditor) recordRun(injectFaults func(context.Context, options, *Record) error, endLifetime func()) error {
	stopBackup := func() error { return nil }
	if a.options.isEnabled("archive") {
		var err error
		if stopBackup, err = a.startContinuousBackup(); err != nil {
			return err
		}
	}
	loadStart := a.record.getTime()
	fmt.Println("the load starts at", loadStart.Round(time.Millisecond))
	observing, stopObserving := context.WithCancel(a.lifetime)
	loading, stopLoad := context.WithTimeout(a.lifetime, a.options.duration)
	var observers, load sync.WaitGroup
	plans := slices.Concat(a.listLiveQueries(0), a.listLiveQueries(1))
	for group := range workload.GroupCount {
		plans = append(plans, a.createNarrowWatch(group))
	}
	longWatches := make([]*Snapshots, 2+len(plans))
	for index, readDelay := range []time.Duration{time.Millisecond, a.options.stallLimit / 4} {
		observers.Go(func() { longWatches[index] = a.recordWatch(observing, a.createWideWatch(), readDelay) })
	}
	for index, plan := range plans {
		observers.Go(func() { longWatches[2+index] = a.recordWatch(observing, plan, time.Millisecond) })
	}
	a.startFeedReaders(observing, &observers)
	for _, server := range a.status.Servers {
		observers.Go(func() { a.recordOutages(observing, server) })
	}
	for range a.options.workerCount {
		load.Go(func() { a.runWorker(loading) })
	}
	for index := range a.countProbes() {
		load.Go(func() { a.runProbe(loading, index) })
	}
	load.Go(func() { a.recordShortWatches(loading, []watchPlan{a.createWideWatch(), a.createNarrowWatch(0)}) })
	load.Go(func() { a.recordShortWatches(loading, slices.Concat(a.listLiveQueries(1), a.listLiveQueries(2))) })
	load.Go(func() { a.runIndexBuilds(loading) })
	load.Go(func() { a.recordHTTPWatches(loading) })
	load.Go(func() { a.runSequence(loading) })
	load.Go(func() { a.recordExports(loading) })
	if a.options.isEnabled("calls") {
		load.Go(func() { a.runDeployments(loading) })
	}
	if a.options.isEnabled("rights") && a.options.tls != nil {
		load.Go(func() { a.runForbiddenOperations(loading) })
	}

	err := injectFaults(loading, a.options, a.record)
	stopLoad()
	a.record.LoadEnd = min(a.record.getTime(), loadStart+a.options.duration)
	deadline := time.AfterFunc(recoveryTimeout, endLifetime) // an index build may be running
	defer deadline.Stop()
	load.Wait()
	deadline.Stop()
	_, healthError := waitUntilHealthy(a.lifetime, a.options)
	deadline.Reset(recoveryTimeout)
	a.resolvers.Wait()
	finalTime := a.record.getTime()
	err = errors.Join(err, healthError, a.readFinalState())
	a.recordFinalLayout()
	sleepFor(a.lifetime, a.options.stallLimit-(a.record.getTime()-finalTime))
	stopObserving()
	observers.Wait()
	for _, watch := range longWatches {
		watch.CurrentAt = finalTime
	}
	if err = errors.Join(err, stopBackup()); a.options.isEnabled("archive") {
		deadline.Reset(recoveryTimeout)
		a.recordArchive(Interval{loadStart, finalTime})
	}
	for _, index := range workload.ListIndexes(a.prefix) {
		err = errors.Join(err, a.dropIndex(index))
	}
	return err
}
