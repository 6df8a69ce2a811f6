package chaos

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/client/status"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/generator"
	"github.com/dalmoor-freight/qgraph/internal/testing/history"
	"github.com/dalmoor-freight/qgraph/internal/testing/invariants"
)

const (
	requestTimeout = 3 * time.Second
	// A fraction of the requests time out about when they commit, which leaves pending attempts.
	shortTimeoutFraction = 0.05
	maxShortTimeout      = 10 * time.Millisecond
	maxRequestsInFlight  = 2000
	resolversPerClient   = 4
	// movesPerRequest is the rate of transactions that only move an object, relative to that of the requests.
	movesPerRequest = 0.1

	mainSeries = "requests"
	moveSeries = "moves"
)

// load is the client side of a run.
type load struct {
	run      *run
	prefix   string
	suite    *invariants.Suite
	clients  []*qgraph.Client
	prober   *prober
	deployer *deployer  // nil without Config.UsesCalls
	indexes  *indexLoad // nil without Config.UsesIndexes

	frameCount, moveCount atomic.Int64
}

func newLoad(r *run, sink history.Sink) (_ *load, err error) {
	config := r.config.Load
	config.Prefix = cmp.Or(config.Prefix, fmt.Sprintf("chaos/%08x/", rand.Uint32()))
	// The wall clock is read once, so that histories can be merged and a clock step changes nothing.
	start := time.Now()
	getTime := func() time.Duration { return time.Duration(start.UnixNano()) + time.Since(start) }
	l := &load{run: r, prefix: config.Prefix}
	l.suite, err = invariants.NewSuite(config, history.NewRecorder(r.config.RecorderNumber, getTime, sink))
	return l, err
}

func (l *load) setUp(ctx context.Context) error {
	config := &l.run.config
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	for range config.ClientCount {
		client, err := qgraph.Connect(ctx, config.Client)
		if err != nil {
			return err
		}
		l.clients = append(l.clients, client)
	}
	layout, err := config.Caller.FetchLayout(ctx, config.Client.Addresses...)
	if err != nil {
		return err
	}
	l.suite.EnableMoves()
	if config.UsesCalls {
		if l.deployer, err = newDeployer(ctx, l); err != nil {
			return err
		}
	}
	if config.UsesIndexes {
		l.run.report.Indexes = new(IndexReport)
		if l.indexes, err = newIndexLoad(ctx, l); err != nil {
			return err
		}
	}
	l.prober = newProber(l.prefix, uint32(len(layout.Shards)))
	return retryUntilSuccess(ctx, l.newWorker(0, requestTimeout, 0).SetUp)
}

func (l *load) closeClients() {
	if l.indexes != nil {
		l.indexes.session.Close()
	}
	for _, client := range l.clients {
		_ = client.Close() // always nil
	}
}

func (l *load) newWorker(clientIndex int, timeout time.Duration, seed uint64) *invariants.Worker {
	return l.suite.NewWorker(timedClient{l.clients[clientIndex], timeout}, seed)
}

// checkError records a failure if a call returned an error that no fault explains.
func (l *load) checkError(err error) error {
	class, isExpected := classifyError(err)
	if !isExpected {
		l.run.addFailure(promiseOneOutcome, fmt.Errorf("unexpected error: %w", err))
	}
	return class
}

func (l *load) runUntilCancelled(ctx context.Context, start time.Time) {
	const untilCancelled = 365 * 24 * time.Hour
	newStream := func(name string, rate float64, drawTimeout func(*rand.Rand) time.Duration) generator.Stream {
		return generator.Stream{Name: name, Rate: rate, MaxInFlight: maxRequestsInFlight, Execute: func(_ context.Context, request generator.Request) generator.Outcome {
			random := request.Random
			return generator.Outcome{Err: l.checkError(l.newWorker(random.IntN(len(l.clients)), drawTimeout(random), random.Uint64()).Step())}
		}}
	}
	rate := l.run.config.Rate
	recorder := generator.NewRecorder(generator.Schedule{Start: start, Duration: untilCancelled})
	var background sync.WaitGroup
	l.startResolvers(ctx, &background, false)
	if l.deployer != nil {
		background.Go(func() { l.deployer.runUntilCancelled(ctx) })
	}
	streams := []generator.Stream{
		newStream(mainSeries, rate*(1-shortTimeoutFraction), func(*rand.Rand) time.Duration { return requestTimeout }),
		newStream("short_timeout", rate*shortTimeoutFraction, func(random *rand.Rand) time.Duration {
			return time.Duration(random.Int64N(int64(maxShortTimeout)))
		}),
		{Name: moveSeries, Rate: rate * movesPerRequest, MaxInFlight: maxRequestsInFlight, Execute: l.moveObject},
		l.prober.newStream(l.clients, start),
	}
	if l.indexes != nil {
		background.Go(func() { l.indexes.runUntilCancelled(ctx) })
		streams = append(streams,
			generator.Stream{Name: indexSeries, Rate: rate * indexedWritesPerRequest, MaxInFlight: maxRequestsInFlight, Execute: l.indexes.writeObjects})
	}
	generator.Run(ctx, recorder, streams...)
	background.Wait()
	l.run.report.Series = recorder.Finish()
}

func (l *load) moveObject(_ context.Context, request generator.Request) generator.Outcome {
	hasMoved, err := l.newWorker(request.Random.IntN(len(l.clients)), requestTimeout, request.Random.Uint64()).MoveObject()
	if hasMoved {
		l.moveCount.Add(1)
	}
	return generator.Outcome{Err: l.checkError(err)}
}

// startResolvers resolves pending attempts until ctx ends or, with stopsWhenIdle, until there is none.
func (l *load) startResolvers(ctx context.Context, group *sync.WaitGroup, stopsWhenIdle bool) {
	for index := range resolversPerClient * len(l.clients) {
		worker := l.newWorker(index%len(l.clients), requestTimeout, 0)
		group.Go(func() {
			for ctx.Err() == nil {
				found, err := worker.ResolveNext()
				if !found && stopsWhenIdle {
					return
				}
				if l.checkError(err) != nil || !found {
					sleep(ctx, 100*time.Millisecond)
				}
			}
		})
	}
}

// finish resolves every attempt, reads the final state, and expects the servers to hold no lock.
func (l *load) finish(ctx context.Context) {
	r := l.run
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout+r.config.Duration/10)
	defer cancel()
	var resolvers sync.WaitGroup
	l.startResolvers(ctx, &resolvers, true)
	resolvers.Wait()
	if count := l.suite.CountPending(); count > 0 {
		r.addFailure(promiseOneOutcome, fmt.Errorf("%d attempts could not be resolved after the last fault", count))
	}
	if err := retryUntilSuccess(ctx, l.newWorker(0, requestTimeout, 0).CheckFinalState); err != nil {
		r.addFailure(promiseDurability, fmt.Errorf("read the final state: %w", err))
	}
	if l.indexes != nil {
		l.indexes.finish(ctx)
	}
	if _, err := r.config.Caller.WaitUntil(ctx, r.config.Client.Addresses, checkNothingPending); err != nil {
		r.addFailure(promiseOneOutcome, err)
	}
}

func checkNothingPending(report *status.Report) error {
	if report.Pending.AttemptCount > 0 {
		return fmt.Errorf("the servers hold %d undecided votes: %.500s", report.Pending.AttemptCount, fmt.Sprint(report.Pending.Attempts))
	}
	return nil
}
