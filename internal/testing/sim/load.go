package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// load is the state of the workloads.
type load struct {
	workload     workload
	workers      []*worker
	watchers     []*watcher
	snapshots    []*capturedSnapshot
	snapshotTask *task
	indexes      *indexAdministration // nil without indexes
	feedLoad
	isLoadEnding bool
	isStateFinal bool
	// expiredAttempts are pending attempts whose outcome is past the retention period.
	expiredAttempts map[txn.Attempt]bool
	sentCalls       map[uint64]*sentCall // by nonce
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
	options.Tag = c.task
	defer c.advanceClockFrom(c.client.simulation.now)
	return c.client.engine.Run(c.task, options, function)
}

// advanceClockFrom follows a transaction that began at start. If its client has refused it in no time, a caller that
// retries at once would stop the clock.
func (c *caller) advanceClockFrom(start time.Duration) {
	if c.client.simulation.now == start {
		_ = c.task.sleep(time.Millisecond) // the transaction's error is the better explanation
	}
}

// Resolve implements checkload.Client.
func (c *caller) Resolve(attempt txn.Attempt) (committed bool, err error) {
	_, committed, err = c.ResolveCall(attempt)
	return committed, err
}

// ResolveCall implements mixedload.Client.
func (c *caller) ResolveCall(attempt txn.Attempt) (result []byte, committed bool, err error) {
	defer c.applyTimeout()()
	s := c.client.simulation
	result, committed, err = c.client.engine.ResolveCall(c.task, attempt)
	if errors.Is(err, txn.ErrOutcomeExpired) {
		s.expiredAttempts[attempt] = true
		age := time.Duration(int64(s.maxClusterTime-txn.GetAttemptID(attempt).Time)) * time.Microsecond
		if age < s.config.limits.OutcomeRetention {
			s.failf("the outcome of %v expired after %v, within the retention of %v", attempt, age, s.config.limits.OutcomeRetention)
		}
	}
	return result, committed, err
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
func (s *simulation) runToSuccess(goal string, step func(requestSource) error) {
	s.waitUntil(goal, livenessTimeout, s.startRepeating(step))
}

// startRepeating repeats step on a new client until it returns nil.
func (s *simulation) startRepeating(step func(requestSource) error) (getLastError func() error) {
	c, lastError := s.addClient(0), errors.New("the first call has not returned")
	s.startTask(func(t *task) {
		for lastError != nil && t.Err() == nil {
			lastError = step(s.workload.newRequestSource(&caller{client: c, task: t}, 0))
			if s.checkClientError(lastError); lastError != nil {
				_ = t.sleep(pollInterval) // the loop checks Err
			}
		}
	})
	return func() error { return lastError }
}

func (s *simulation) startLoad() {
	s.workload = s.config.newWorkload(s)
	s.expiredAttempts = map[txn.Attempt]bool{}
	s.sentCalls = map[uint64]*sentCall{}
	s.runToSuccess("the set-up", requestSource.SetUp)
	for range s.config.clientCount {
		c := s.addClient(drawElement(s.random, 0, 2<<10, 1<<20, 1<<20))
		for range 1 + s.random.IntN(2) + s.config.extraWorkerCount {
			w := &worker{caller: caller{client: c, timeout: drawElement(s.random, 0, time.Second, s.drawFaultDuration())}}
			w.task = c.startTask(func(*task) { s.runWorker(w) })
			s.workers = append(s.workers, w)
		}
	}
	s.startWatchers()
	s.startSnapshots()
	s.startFeed()
}

// runWorker ends with the first request that succeeds after the load was told to end.
func (s *simulation) runWorker(w *worker) {
	maxBurstLength := s.config.maxBurstLength
	steps := s.workload.newRequestSource(&w.caller, s.random.Uint64())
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
		pause := time.Duration(s.random.ExpFloat64() * float64(meanPause))
		if s.config.alignsBursts {
			pause = meanPause - s.now%meanPause
		}
		if s.isLoadEnding { // finishLoad has already woken the idle workers
			pause = min(pause, time.Second)
		}
		_ = w.task.sleep(pause) // the loop checks isStopped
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

// startTemporaryWorkers starts count workers at random times within duration. Each makes requestCount requests on one
// of a few new clients. They keep up the load while the permanent workers are blocked.
func (s *simulation) startTemporaryWorkers(count, requestCount int, duration time.Duration) {
	clients := []*client{s.addClient(0), s.addClient(0), s.addClient(0)}
	for range count {
		w := &worker{caller: caller{client: drawElement(s.random, clients...), timeout: time.Second}}
		w.task = w.client.startTask(func(t *task) {
			steps := s.workload.newRequestSource(&w.caller, s.random.Uint64())
			err := t.sleep(time.Duration(s.random.Int64N(int64(duration))))
			for i := 0; i < requestCount && err == nil; i++ {
				err = steps.Step()
			}
			s.checkClientError(err)
		})
		s.workers = append(s.workers, w)
	}
}

// resolvePendingAttempts asks twice for the outcome of each pending attempt. It uses several clients, because one
// would need longer than the liveness timeout for the round trips of a thousand attempts.
func (s *simulation) resolvePendingAttempts() {
	const attemptsPerClient = 200
	resolveShare := func(w requestSource) error {
		for range 2 * min(s.workload.CountPending(), attemptsPerClient) {
			if _, err := w.ResolveNext(); err != nil && !errors.Is(err, txn.ErrOutcomeExpired) {
				return err
			}
		}
		return nil
	}
	var errorGetters []func() error
	for count := max(s.workload.CountPending(), 1); count > 0; count -= attemptsPerClient {
		errorGetters = append(errorGetters, s.startRepeating(resolveShare))
	}
	s.waitUntil("resolving", livenessTimeout, func() (err error) {
		for _, getLastError := range errorGetters {
			err = errors.Join(err, getLastError())
		}
		return err
	})
	if len(errorGetters) > 1 { // a client ends early if the others are resolving all remaining attempts
		s.runToSuccess("resolving the last attempts", resolveShare)
	}
}

// finishLoad checks that every client finishes and every attempt has an outcome, and reads the final state.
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
	if s.indexes != nil {
		s.indexes.finish()
	}
	s.waitForLastSnapshot()
	s.resolvePendingAttempts()
	s.runToSuccess("the final audit", requestSource.CheckFinalState)
	s.finishWatchers()
	s.finishFeed()
}
