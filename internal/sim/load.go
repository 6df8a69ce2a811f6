package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/checkload"
	"github.com/dalmoor-freight/qgraph/internal/history"
	"github.com/dalmoor-freight/qgraph/internal/txn"
)

// load is the state of the workloads.
type load struct {
	history      history.History
	suite        *checkload.Suite
	workers      []*worker
	watchers     []*watcher
	snapshots    []*capturedSnapshot
	snapshotTask *task
	isLoadEnding bool
	isStateFinal bool
	// expiredAttempts are pending attempts whose outcome is past the retention period.
	expiredAttempts map[txn.Attempt]bool
}

// caller makes the calls of one task. It implements checkload.Client.
type caller struct {
	client  *client
	task    *task
	timeout time.Duration // of each call; 0 means none
}

// worker runs requests in bursts.
type worker struct {
	caller
	isIdle bool
}

// applyTimeout returns the function that ends the timeout.
func (c *caller) applyTimeout() func() {
	if c.task.deadline = never; c.timeout > 0 {
		c.task.deadline = c.client.simulation.now + c.timeout
	}
	return func() { c.task.deadline = never }
}

// Run implements checkload.Client.
func (c *caller) Run(options txn.Options, function func(*txn.Tx) error) error {
	defer c.applyTimeout()()
	// A read-write transaction that writes nothing reads prepared values, and must still be serializable.
	options.ReadOnly = options.ReadOnly && c.client.simulation.random.drawBool(0.6)
	return c.client.engine.Run(c.task, options, function)
}

// Resolve implements checkload.Client.
func (c *caller) Resolve(attempt txn.Attempt) (committed bool, err error) {
	defer c.applyTimeout()()
	s := c.client.simulation
	committed, err = c.client.engine.Resolve(c.task, attempt)
	if errors.Is(err, txn.ErrOutcomeExpired) {
		s.expiredAttempts[attempt] = true
		age := time.Duration(int64(s.maxClusterTime-txn.GetAttemptID(attempt).Time)) * time.Microsecond
		if age < s.config.limits.OutcomeRetention {
			s.failf("the outcome of %v expired after %v, within the retention of %v", attempt, age, s.config.limits.OutcomeRetention)
		}
	}
	return committed, err
}

// checkClientError fails the run unless err is nil or an error that faults explain.
func (s *simulation) checkClientError(err error) {
	if _, isPending := errors.AsType[*txn.PendingError](err); isPending {
		s.counters["sim_pending_errors"]++
		return
	}
	expected := []error{context.DeadlineExceeded, context.Canceled, txn.ErrUnavailable, txn.ErrOverloaded, txn.ErrOutcomeExpired}
	if err != nil && !slices.ContainsFunc(expected, func(target error) bool { return errors.Is(err, target) }) {
		s.failf("a client got an unexpected error: %w", err)
	}
}

// runToSuccess repeats step on a new client until it returns nil, within the liveness timeout.
func (s *simulation) runToSuccess(goal string, step func(*checkload.Worker) error) {
	c, lastError := s.addClient(0), errors.New("the first call has not returned")
	s.startTask(func(t *task) {
		for lastError != nil && t.Err() == nil {
			lastError = step(s.suite.NewWorker(&caller{client: c, task: t}, 0))
			if s.checkClientError(lastError); lastError != nil {
				_ = t.sleep(pollInterval) // the loop checks Err
			}
		}
	})
	s.waitUntil(goal, livenessTimeout, func() error { return lastError })
}

func (s *simulation) startLoad() {
	names := checkload.ListWorkloads()
	s.random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	config := checkload.Config{Workloads: names[:drawElement(s.random, 1, 1, 2, 3, 5)], GroupCount: drawElement(s.random, 1, 1, 2, 4, 8)}
	if len(s.config.workloads) > 0 {
		config = checkload.Config{Workloads: s.config.workloads}
	}
	s.tracef("workloads: %+v", config)
	var err error
	if s.suite, err = checkload.NewSuite(config, history.NewRecorder(1, func() time.Duration { return s.now }, &s.history)); err != nil {
		panic(err)
	}
	s.expiredAttempts = map[txn.Attempt]bool{}
	s.runToSuccess("the set-up", (*checkload.Worker).SetUp)
	for range s.config.clientCount {
		c := s.addClient(drawElement(s.random, 0, 2<<10, 1<<20, 1<<20))
		for range 1 + s.random.IntN(2) {
			w := &worker{caller: caller{client: c, timeout: drawElement(s.random, 0, time.Second, s.drawFaultDuration())}}
			w.task = c.startTask(func(*task) { s.runWorker(w) })
			s.workers = append(s.workers, w)
		}
	}
	s.startWatchers()
	s.startSnapshots()
}

// runWorker ends with the first request that succeeds after the load was told to end.
func (s *simulation) runWorker(w *worker) {
	const maxBurstLength = 5
	steps := s.suite.NewWorker(&w.caller, s.random.Uint64())
	meanPause := s.config.faultPhase * time.Duration(len(s.workers)*(maxBurstLength+1)/2) / time.Duration(s.config.transactionCount)
	for !w.task.isStopped {
		for range 1 + s.random.IntN(maxBurstLength) {
			isLast := s.isLoadEnding
			err := steps.Step()
			if s.checkClientError(err); isLast && err == nil {
				return
			}
		}
		_, err := steps.ResolveNext()
		s.checkClientError(err)
		w.isIdle = true
		_ = w.task.sleep(time.Duration(s.random.ExpFloat64() * float64(meanPause))) // the loop checks isStopped
		w.isIdle = false
	}
}

// startBurst wakes each idle worker with the given probability.
func (s *simulation) startBurst(probability float64) {
	for _, w := range s.workers {
		if w.isIdle && s.random.drawBool(probability) {
			w.task.wakeAt(s.now + s.random.drawAround(s.config.networkLatency))
		}
	}
}

// finishLoad checks that every client finishes, every attempt has an outcome and the history is
// strictly serializable.
func (s *simulation) finishLoad() {
	s.isLoadEnding = true
	for _, w := range s.workers {
		w.timeout = 0
	}
	s.startBurst(1)
	s.waitUntil("the last request of every client", livenessTimeout, func() error {
		if index := slices.IndexFunc(s.workers, func(w *worker) bool { return !w.task.isFinished }); index >= 0 {
			return fmt.Errorf("a worker of client %d has not finished", s.workers[index].client.number)
		}
		return nil
	})
	s.waitForLastSnapshot()
	s.runToSuccess("resolving", func(w *checkload.Worker) error {
		for range 2 * s.suite.CountPending() {
			if _, err := w.ResolveNext(); err != nil && !errors.Is(err, txn.ErrOutcomeExpired) {
				return err
			}
		}
		return nil
	})
	s.runToSuccess("the final audit", (*checkload.Worker).CheckFinalState)
	s.finishWatchers()
	result := history.Check(&s.history, history.Options{})
	s.counters["sim_committed"], s.counters["sim_aborted"] = uint64(result.CommittedCount), uint64(result.AbortedCount)
	s.counters["sim_outcomes_expired"] = uint64(len(s.expiredAttempts))
	if err := result.Err(); err != nil {
		s.failf("%w", err)
	}
	s.checkSnapshots()
}
