// Package chaos runs the workloads of package checkload on real servers while it injects faults,
// and judges each of the store's promises from what the clients saw.
package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/client/status"
	"github.com/dalmoor-freight/qgraph/internal/testing/history"
	"github.com/dalmoor-freight/qgraph/internal/testing/invariants"
)

// Defaults of Config.
const (
	DefaultDuration    = time.Minute
	DefaultRate        = 1000
	DefaultClientCount = 8
	DefaultGroupCount  = 16
	DefaultStallLimit  = 5 * time.Second
)

// recoveryTimeout is how long a cluster may take to become ready once a fault has been repaired.
const recoveryTimeout = 2 * time.Minute

// Config describes a run. A zero number selects its default.
type Config struct {
	// Client, if it has addresses, selects an existing cluster, into which Run injects no faults.
	Client qgraph.Config
	// Caller has the credentials for that cluster's status.
	Caller status.Caller
	// Cluster describes the local cluster that Run starts otherwise.
	Cluster devcluster.Config
	// Faults names the kinds of fault to inject. Empty means all.
	Faults []string
	// Seed determines the fault schedule.
	Seed uint64
	// Duration is the time for which the load runs and new faults start.
	Duration time.Duration
	// Finish, once closed, ends the load on an existing cluster before Duration has passed.
	Finish <-chan struct{}
	// Rate is the number of requests per second, over ClientCount clients.
	Rate        float64
	ClientCount int
	// Load selects the workloads. If Load.Prefix is set, other processes may use the same keys, so
	// the history is written but not checked; each process then needs its own RecorderNumber.
	Load           invariants.Config
	RecorderNumber uint32
	// DisableWatches omits the watchers.
	DisableWatches bool
	// DisableFeed omits the readers of the change feed. Otherwise a local cluster retains changes, and the feed of an
	// existing one is checked if it has one.
	DisableFeed bool
	// BacksUp runs a continuous backup into OutputDirectory, and checks its states at random times. It needs the change feed.
	BacksUp bool
	// UsesCalls runs some requests as function calls, and deploys their function repeatedly.
	UsesCalls bool
	// UsesIndexes keeps indexes on the objects, rebuilds some repeatedly, and compares each with its recomputation.
	UsesIndexes bool
	// StallLimit is the longest time for which a transaction on healthy shards may fail to commit.
	StallLimit time.Duration
	// OutputDirectory receives history.jsonl, report.json and timeline.csv.
	OutputDirectory string
	// Progress receives a line per fault. Nil discards them.
	Progress io.Writer
}

func (c *Config) resolve() error {
	c.Duration, c.StallLimit = cmp.Or(c.Duration, DefaultDuration), cmp.Or(c.StallLimit, DefaultStallLimit)
	c.Rate, c.ClientCount = cmp.Or(c.Rate, DefaultRate), cmp.Or(c.ClientCount, DefaultClientCount)
	c.Load.GroupCount = cmp.Or(c.Load.GroupCount, DefaultGroupCount)
	if c.Progress == nil {
		c.Progress = io.Discard
	}
	if c.Duration < 0 || c.StallLimit < 0 || !(c.Rate > 0) || c.ClientCount < 0 {
		return fmt.Errorf("the duration (%v), stall limit (%v), rate (%v) and client count (%d) must be positive", c.Duration, c.StallLimit, c.Rate, c.ClientCount)
	}
	if c.UsesCalls && c.Load.Prefix != "" {
		return errors.New("runs with a shared prefix cannot use calls, because each would replace the others' function")
	}
	if c.RecorderNumber > history.MaxRecorderNumber {
		return fmt.Errorf("the recorder number is %d; the limit is %d", c.RecorderNumber, history.MaxRecorderNumber)
	}
	return nil
}

// run is the state of one call of Run.
type run struct {
	config Config
	logger *log.Logger
	local  *devcluster.Cluster // nil for an existing cluster
	load   *load
	report *Report

	leavingServers sync.Map // the names of the servers that stop by themselves once they are drained

	mutex sync.Mutex // guards report.Failures
}

// Run runs the load and the faults, and writes the output files. An error means that the test could
// not run; a broken promise is in the report. Cancelling ctx abandons the run.
func Run(ctx context.Context, config Config) (*Report, error) {
	if err := config.resolve(); err != nil {
		return nil, err
	}
	kinds, err := selectFaultKinds(config.Faults)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(config.OutputDirectory, 0o755); err != nil {
		return nil, err
	}
	r := &run{config: config, logger: log.New(config.Progress, "", log.Ltime|log.Lmicroseconds), report: &Report{Seed: config.Seed}}
	historyPath := filepath.Join(config.OutputDirectory, "history.jsonl")
	if err := r.recordHistory(ctx, historyPath, kinds); err != nil {
		return nil, err
	}
	if config.Load.Prefix == "" {
		r.logger.Print("checking the history")
		recorded, err := history.ReadFiles(historyPath)
		if err != nil {
			return nil, err
		}
		r.report.History = history.Check(recorded, history.Options{})
	}
	r.report.judgePromises(config.StallLimit, r.local != nil)
	return r.report, r.report.writeFiles(config.OutputDirectory)
}

func (r *run) recordHistory(ctx context.Context, path string, kinds []faultKind) (err error) {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	writer := history.NewWriter(file)
	defer func() { err = errors.Join(err, writer.Flush(), file.Close()) }()
	if r.load, err = newLoad(r, writer); err != nil {
		return err
	}
	if len(r.config.Client.Addresses) == 0 {
		if err := r.startCluster(ctx); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, r.local.Stop()) }()
	}
	defer r.load.closeClients()
	feed, err := r.startFeedAudit(ctx)
	if err != nil {
		return err
	}
	defer feed.close()
	if err := r.load.setUp(ctx); err != nil {
		return err
	}
	backups, err := r.startBackupAudit(ctx, feed)
	if err != nil {
		return err
	}
	finishWatchers := func() {}
	if !r.config.DisableWatches {
		finishWatchers = r.load.startWatchers(ctx)
	}
	r.runLoadAndFaults(ctx, kinds)
	r.logger.Print("resolving pending attempts and reading the final state")
	r.load.finish(ctx)
	finishWatchers()
	backups.finish(ctx)
	feed.finish(ctx)
	r.report.FrameCount, r.report.MoveCount = r.load.frameCount.Load(), r.load.moveCount.Load()
	r.report.CallCount = r.load.suite.CountCalls()
	return ctx.Err()
}

func (r *run) startCluster(ctx context.Context) (err error) {
	config := r.config.Cluster
	config.EnableFaults = true
	config.HandleExit = func(server devcluster.Server, err error) {
		if _, isLeaving := r.leavingServers.Load(server.ID); !isLeaving {
			r.addFailure(promiseAvailability, fmt.Errorf("%w; its log ends with:\n%s", err, server.ReadLogTail()))
		}
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	if r.local, err = devcluster.Start(ctx, config); err != nil {
		return err
	}
	r.config.Client.Addresses = r.local.GetAddresses()
	r.logger.Printf("started %d servers in %s; seed %d", len(r.config.Client.Addresses), r.local.GetDirectory(), r.config.Seed)
	return nil
}

// runLoadAndFaults keeps the load running until the last fault has been repaired.
func (r *run) runLoadAndFaults(ctx context.Context, kinds []faultKind) {
	start := time.Now()
	loadCtx, stopLoad := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() { r.load.runUntilCancelled(loadCtx, start) })
	if r.local == nil {
		select {
		case <-time.After(r.config.Duration):
		case <-r.config.Finish:
		case <-ctx.Done():
		}
	} else if err := r.runFaults(ctx, start, kinds); err != nil {
		r.addFailure(promiseAvailability, err)
	}
	stopLoad()
	group.Wait()
	r.report.Stalls = r.load.prober.summarize(r.report.Faults)
}

func (r *run) addFailure(promise promiseID, err error) {
	const maxFailureCount = 50
	r.mutex.Lock()
	defer r.mutex.Unlock()
	count := 0
	for _, failure := range r.report.Failures {
		if failure.Promise == promise {
			count++
		}
	}
	if count < maxFailureCount {
		r.logger.Print("FAILURE: ", err)
		r.report.Failures = append(r.report.Failures, Failure{promise, err.Error()})
	}
}

// sleep reports whether ctx is still active after duration.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// retryUntilSuccess calls function until it returns nil, and returns its last error if ctx ends first.
func retryUntilSuccess(ctx context.Context, function func() error) error {
	for {
		if err := function(); err == nil || !sleep(ctx, 100*time.Millisecond) {
			return err
		}
	}
}
