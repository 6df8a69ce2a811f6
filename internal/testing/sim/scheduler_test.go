package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/queuedelay"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/protocol/coordinator"
	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/generator"
)

// saturableCapacity is the rate of a saturableCluster's transfers in a closed loop.
const saturableCapacity = 4000

// interactiveQueueDelay leaves most of a refusal's 100 ms for its round trip through saturated servers.
const interactiveQueueDelay = 25 * time.Millisecond

// saturableCluster has three servers whose CPU time is simulated.
type saturableCluster struct {
	*simulation
	recorder *generator.Recorder
	start    time.Duration
	// maxQueueDelay is that of the transfers and the calls.
	maxQueueDelay time.Duration
}

// runSaturable calls start, runs for seconds and until the transactions have ended, and returns their series.
func runSaturable(t *testing.T, seconds int, start func(*saturableCluster)) map[string]*generator.Series {
	t.Helper()
	s := newSimulation(*firstSeed, nil)
	s.config = config{
		serverCount: 3, faultTolerance: 1, shardCount: 256, limits: node.DefaultLimits(1 << 30), segmentBytes: 1 << 20,
		networkLatency: dataCenterHop, clientLatency: dataCenterHop, diskLatency: dataCenterSync, latencySpread: 1,
		flushDelay: dataCenterHop / 20, usesRealPlacement: true,
		cpu: cpuModel{perBatch: 40 * time.Microsecond, perMessage: 40 * time.Microsecond, perKiB: 40 * time.Microsecond},
	}
	s.config.sendsDeadlines, s.config.limits.MovesPerSecond = true, 0
	defer s.stopTasks()
	defer func() {
		if s.err != nil {
			t.Fatal(recover(), s.err)
		}
	}()
	s.startCluster()
	duration := time.Duration(seconds) * time.Second
	recorder := generator.NewRecorder(generator.Schedule{Start: convertToTime(s.now), Duration: duration})
	start(&saturableCluster{simulation: s, recorder: recorder, start: s.now})
	for end := s.now + duration + time.Second; s.now < end; s.eventCount = 0 {
		s.runFor(pollInterval)
	}
	return recorder.Finish()
}

// addClients returns clients of the given server or, if that is nil, of all.
func (c *saturableCluster) addClients(count int, sessionServer *server) (clients []*client) {
	for index := range count {
		added := c.addClient(0)
		added.sessionServers = []*server{cmp.Or(sessionServer, c.servers[index%len(c.servers)])}
		clients = append(clients, added)
	}
	return clients
}

func (c *saturableCluster) rewriteObjects(
	t *task, client *client, probe *generator.Probe, options txn.Options, keys []string,
) {
	start, value := c.now, make([]byte, 200)
	options.Stats = new(txn.Stats)
	err := client.engine.Run(t, options, func(tx *txn.Tx) error {
		_, err := tx.GetMany(keys...)
		for _, key := range keys {
			err = cmp.Or(err, tx.Put(key, value))
		}
		return err
	})
	if errors.Is(err, txn.ErrUnavailable) {
		c.failf("a transaction failed after %v: %w", c.now-start, err)
	}
	probe.Record(convertToTime(start), convertToTime(c.now), generator.Outcome{Err: err, Attempts: options.Stats.Attempts})
	if t.deadline = never; err != nil {
		_ = t.sleep(10 * time.Millisecond) // a stopped task ends its loop
	}
}

func (c *saturableCluster) transfer(t *task, client *client, probe *generator.Probe) {
	const accountCount = 10_000
	t.deadline = c.now + 3*time.Second
	keys := []string{fmt.Sprint("a", c.random.IntN(accountCount)), fmt.Sprint("b", c.random.IntN(accountCount))}
	c.rewriteObjects(t, client, probe, txn.Options{MaxQueueDelay: c.maxQueueDelay}, keys)
}

// offerLoad starts an open loop of load times the capacity, between two times of the run.
func (c *saturableCluster) offerLoad(load float64, from, to time.Duration, runTransaction func(*task)) {
	c.startTask(func(t *task) {
		for gap := from; t.sleep(gap) == nil && c.now < c.start+to; {
			gap = time.Duration(c.random.ExpFloat64() / (load * saturableCapacity) * float64(time.Second))
			c.startTask(runTransaction)
		}
	})
}

func (c *saturableCluster) offerTransfers(name string, clients []*client, load float64, from, to time.Duration) {
	probe := c.recorder.NewProbe(name)
	c.offerLoad(load, from, to, func(t *task) { c.transfer(t, drawElement(c.random, clients...), probe) })
}

// startJob makes workerCount workers rewrite objectCount objects each, between two seconds of the run.
func (c *saturableCluster) startJob(
	name string, client *client, options txn.Options, workerCount, objectCount int, from, to time.Duration,
) {
	probe := c.recorder.NewProbe(name)
	for worker := range workerCount {
		keys := make([]string, objectCount)
		for index := range keys {
			keys[index] = fmt.Sprint(name, worker, "/", index)
		}
		c.startTask(func(t *task) {
			for _ = t.sleep(from); c.now < c.start+to && !t.isStopped; {
				c.rewriteObjects(t, client, probe, options, keys)
			}
		})
	}
}

func logTimeline(t *testing.T, results map[string]*generator.Series, names ...string) {
	t.Helper()
	for _, name := range names {
		line := name
		for _, second := range results[name].Timeline {
			line += fmt.Sprintf(" | %d/s, %d misses, %v/%v ms", second.Completed, second.Misses, second.P50, second.P99)
		}
		t.Log(line)
	}
}

func TestClosedLoopFarAboveTheKneeKeepsItsThroughputAndIsNotRefused(t *testing.T) {
	t.Parallel()
	results := runSaturable(t, 3, func(c *saturableCluster) {
		clients, probe := c.addClients(30, nil), c.recorder.NewProbe("transfers")
		for worker := range 2500 {
			c.startTask(func(t *task) {
				for c.now < c.start+3*time.Second && !t.isStopped {
					c.transfer(t, clients[worker%len(clients)], probe)
				}
			})
		}
	})
	logTimeline(t, results, "transfers")
	if got := results["transfers"].Summary; got.Misses > 0 || got.PerSecond < 0.9*saturableCapacity {
		t.Errorf("got %+v, expected no miss and 90%% of %d per second", got, saturableCapacity)
	}
}

func TestFourTimesTheCapacityKeepsGoodputAndEndsQuickly(t *testing.T) {
	t.Parallel()
	for _, clientCount := range []int{30, 600} {
		t.Run(fmt.Sprint(clientCount, " clients"), func(t *testing.T) {
			t.Parallel()
			results := runSaturable(t, 8, func(c *saturableCluster) {
				c.offerTransfers("steady", c.addClients(12, nil), 0.1, 0, 8*time.Second)
				c.offerTransfers("excess", c.addClients(clientCount, nil), 3.9, time.Second, 5*time.Second)
			})
			logTimeline(t, results, "steady", "excess")
			steady, excess := results["steady"], results["excess"]
			goodput := steady.SummarizeRange(1, 5).PerSecond + excess.SummarizeRange(1, 5).PerSecond
			if goodput < 0.8*saturableCapacity {
				t.Errorf("the goodput is %.0f per second, expected 80%% of %d", goodput, saturableCapacity)
			}
			if refusal := excess.SummarizeRange(3, 5).ErrorP99; refusal > 10 {
				t.Errorf("the p99 of a refusal is %v ms, expected at most 10", refusal)
			}
			if before, after := steady.Timeline[0].P99, steady.Timeline[7].P99; after > 1.5*before {
				t.Errorf("2 s after the overload the p99 is %v ms, expected about %v", after, before)
			}
		})
	}
}

// The same clients run the cold transfers and the transactions that wait.
func TestOverloadedHotObjectDoesNotDelayColdTransactions(t *testing.T) {
	t.Parallel()
	results := runSaturable(t, 4, func(c *saturableCluster) {
		clients, probe := c.addClients(3, nil), c.recorder.NewProbe("hot")
		c.offerTransfers("cold", clients, 0.1, 0, 4*time.Second)
		c.offerLoad(0.25, time.Second, 4*time.Second, func(t *task) {
			start := c.now
			t.deadline = start + 3*time.Second
			err := drawElement(c.random, clients...).engine.Run(t, txn.Options{}, func(tx *txn.Tx) error {
				_, err := tx.GetMany("hot")
				return cmp.Or(err, t.sleep(4*time.Millisecond), tx.Put("hot", []byte(start.String())))
			})
			probe.Record(convertToTime(start), convertToTime(c.now), generator.Outcome{Err: err})
		})
	})
	logTimeline(t, results, "cold", "hot")
	if hot := results["hot"].SummarizeRange(2, 4); hot.P50 < 500 || hot.PerSecond < 100 {
		t.Errorf("got %+v and %v, expected an overloaded object with 100 commits per second", hot, results["hot"].Errors)
	}
	if before, during := results["cold"].Timeline[0].P99, results["cold"].SummarizeRange(2, 4).P99; during > 2*before {
		t.Errorf("the cold p99 rises from %v to %v ms, expected at most twice that", before, during)
	}
}

func TestBurstDuringTheLossOfAServerCommitsAndEndsQuickly(t *testing.T) {
	t.Parallel()
	if err := checkBurstDuringServerLoss(t, queuedelay.Unlimited); err != nil {
		t.Error(err)
	}
}

// The burst fits its timeout, but takes over a third of it.
func TestBurstThatFitsItsTimeoutIsNotRefusedByDefault(t *testing.T) {
	t.Parallel()
	if err := checkBurstDuringServerLoss(t, 0); err != nil {
		t.Error(err)
	}
}

// checkBurstDuringServerLoss returns an error if a transaction fails. A slow recovery fails t.
func checkBurstDuringServerLoss(t *testing.T, maxQueueDelay time.Duration) (violation error) {
	results := runSaturable(t, 5, func(c *saturableCluster) {
		clients, probe := c.addClients(6, nil), c.recorder.NewProbe("burst")
		c.maxQueueDelay = maxQueueDelay
		for _, client := range clients {
			client.sessionServers = c.servers
		}
		c.offerTransfers("steady", clients, 0.1, 0, 5*time.Second)
		c.runAfter(time.Second, func() {
			for index := range saturableCapacity {
				c.startTask(func(t *task) { c.transfer(t, clients[index%len(clients)], probe) })
			}
		})
		c.runAfter(1200*time.Millisecond, func() { c.killProcess(c.servers[0].findProcess(0), false, time.Hour) })
	})
	logTimeline(t, results, "steady", "burst")
	if missCount := results["steady"].Misses + results["burst"].Misses; missCount > 0 {
		violation = fmt.Errorf("%d transactions failed, expected none: %v", missCount, results["burst"].Errors)
	}
	if before, after := results["steady"].Timeline[0].P99, results["steady"].Timeline[4].P99; after > 2*before {
		t.Errorf("3 s after the burst the p99 is %v ms, expected about %v", after, before)
	}
	return violation
}

func TestBulkJobUsesSpareCapacityWithoutDoublingTheP99(t *testing.T) {
	t.Parallel()
	for name, job := range map[string]struct {
		workerCount, objectCount  int
		isMarked, sharesTheClient bool
	}{
		"one worker":      {workerCount: 1, objectCount: 1000},
		"the same client": {workerCount: 64, objectCount: 200, sharesTheClient: true},
		"marked":          {workerCount: 100, objectCount: 4, isMarked: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const load = 0.25
			results := runSaturable(t, 8, func(c *saturableCluster) {
				// The job's front end has no other client, so only the other servers can notice the slowdown.
				dispatchers, jobClient := c.addClients(2, c.servers[0]), c.addClients(1, c.servers[1])[0]
				if c.offerTransfers("transfers", dispatchers, load, 0, 5*time.Second); job.sharesTheClient {
					jobClient = dispatchers[0]
				}
				options := txn.Options{IsBackground: job.isMarked}
				c.startJob("job", jobClient, options, job.workerCount, job.objectCount, 2*time.Second, 8*time.Second)
			})
			logTimeline(t, results, "transfers", "job")
			// The job's first transaction starts at once, like any occasional one.
			without, with := results["transfers"].SummarizeRange(0, 2).P99, results["transfers"].SummarizeRange(3, 5).P99
			if with > 2*without {
				t.Errorf("the job raises the p99 from %v to %v ms, expected at most twice that", without, with)
			}
			beside, alone := results["job"].SummarizeRange(3, 5).PerSecond, results["job"].SummarizeRange(7, 8).PerSecond
			// Latency here is nearly all CPU time, so it doubles when the job takes half of what is spare.
			if beside < 0.2*(1-load)*alone {
				t.Errorf("the job commits %.1f per second, and %.1f alone; expected 20%% of what is spare", beside, alone)
			}
		})
	}
}

func TestLoaderIsNotThrottledByItsOwnSmallerBatches(t *testing.T) {
	t.Parallel()
	const workerCount, smallBatchSize, largeBatchSize = 4, 30, 300
	for name, test := range map[string]struct{ readsFirst, hasOtherClient bool }{
		"blind writes":             {},
		"reads and writes":         {readsFirst: true},
		"beside another's commits": {hasOtherClient: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runSaturable(t, 2, func(c *saturableCluster) {
				clients, probe := c.addClients(2, c.servers[0]), c.recorder.NewProbe("load")
				if test.hasOtherClient {
					c.offerTransfers("transfers", clients[1:], 0.05, 0, 2*time.Second)
				}
				batchCount := 0
				writeBatch := func(t *task) {
					batchCount++
					keys := make([]string, []int{smallBatchSize, largeBatchSize}[batchCount%2])
					for index := range keys {
						keys[index] = fmt.Sprint(batchCount, "/", index)
					}
					if test.readsFirst {
						c.rewriteObjects(t, clients[0], probe, txn.Options{}, keys)
						return
					}
					err := clients[0].engine.Run(t, txn.Options{}, func(tx *txn.Tx) (err error) {
						for _, key := range keys {
							err = cmp.Or(err, tx.Put(key, []byte(key)))
						}
						return err
					})
					if err != nil && !t.isStopped {
						c.failf("a batch of %d objects failed: %w", len(keys), err)
					}
				}
				for range workerCount {
					c.startTask(func(t *task) {
						for c.now < c.start+2*time.Second && !t.isStopped {
							writeBatch(t)
						}
					})
				}
				c.runFor(1900 * time.Millisecond)
				// Background work is limited only while a server reports a slowdown.
				isLimited := slices.ContainsFunc(c.servers, func(s *server) bool {
					return s.findProcess(0).getStatus().Gauges["foreground_slowdown_percent"] != 0
				})
				if isLimited != test.hasOtherClient || batchCount < 3*workerCount {
					t.Errorf("after %d batches, background work is limited: %t, expected %t", batchCount, isLimited, test.hasOtherClient)
				}
			})
		})
	}
}

func TestStatusNamesTheClientOfABulkJob(t *testing.T) {
	t.Parallel()
	runSaturable(t, 1, func(c *saturableCluster) {
		clients := c.addClients(2, c.servers[0])
		c.offerTransfers("transfers", clients[:1], 0.05, 0, time.Second)
		c.startJob("job", clients[1], txn.Options{}, 1, 1000, 0, time.Second)
		c.runFor(time.Second)
		loads := c.servers[0].findProcess(0).getStatus().PrincipalLoads
		if len(loads) != 2 || loads[0].Principal != fmt.Sprint("client ", clients[1].number) ||
			loads[0].BackgroundCores == 0 || loads[1].BackgroundCores != 0 {
			t.Errorf("got the loads %v, expected the job's first, and only that in the background", loads)
		}
	})
}

// killCoordinatorOfJob kills the first server during its commit of objectCount objects, and returns the others' status 2 s later.
func (c *saturableCluster) killCoordinatorOfJob(objectCount int) (statuses []*wire.NodeStatus) {
	process := c.servers[0].findProcess(0)
	client := c.addClients(1, c.servers[0])[0]
	c.startJob("job", client, txn.Options{}, 1, objectCount, 0, time.Microsecond)
	for process.getStatus().Counters["prepares_handled"] == 0 {
		c.runFor(dataCenterHop)
	}
	client.sessionServers = c.servers[1:]
	c.killProcess(process, false, time.Hour)
	c.runFor(2 * time.Second)
	for _, survivor := range c.servers[1:] {
		statuses = append(statuses, survivor.findProcess(0).getStatus())
	}
	return statuses
}

func TestAttemptWithoutACoordinatorIsRecoveredOncePerServer(t *testing.T) {
	t.Parallel()
	runSaturable(t, 1, func(c *saturableCluster) {
		for _, status := range c.killCoordinatorOfJob(coordinator.DefaultMaxListedParticipants) {
			if count := status.Counters["recoveries"]; count == 0 || count > 3 || status.PendingAttemptCount > 0 {
				t.Errorf("got %d recoveries and %d pending attempts, expected 1 to 3 and none", count, status.PendingAttemptCount)
			}
		}
	})
}

func TestRecoveryOfAWideAttemptSendsFewRequestsPerShard(t *testing.T) {
	t.Parallel()
	const maxRequestsPerShard = 8 // including the client's Resolve and its next attempt
	runSaturable(t, 1, func(c *saturableCluster) {
		requestCount := 0
		c.editPeerBatch = func(_ *server, batch *wire.PeerBatch) {
			var messages wire.Messages
			wire.MustDecode(batch.Messages, &messages)
			requestCount += len(messages.DecisionRequests)
		}
		for _, status := range c.killCoordinatorOfJob(1000) {
			if count := status.Counters["recoveries"]; count == 0 || status.PendingAttemptCount > 0 {
				t.Errorf("got %d recoveries and %d pending attempts, expected some and none", count, status.PendingAttemptCount)
			}
		}
		if requestCount > maxRequestsPerShard*c.config.shardCount {
			t.Errorf("got %d decision requests for %d shards, expected at most %d each", requestCount, c.config.shardCount, maxRequestsPerShard)
		}
	})
}
