package sim

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/viewload"
)

var viewDuration = flag.Duration("view-duration", 4*time.Second, "the time of each phase of TestViewsBesideWriters")

// viewPhase has the latencies of one phase, in ascending order.
type viewPhase struct {
	viewLatencies, writeLatencies []time.Duration
	viewRunCount                  int
}

// runViewPhase starts views at regular intervals, each on a client with an empty cache, and writes at random ones.
func (c *depotCluster) runViewPhase(scenario *viewload.Scenario, viewCount int, writeTime time.Duration) viewPhase {
	var phase viewPhase
	const timeout = 10 * time.Second
	pendingCount, random := 0, rand.New(rand.NewPCG(c.random.Uint64(), 0))
	start := func(at time.Duration, owner *client, latencies *[]time.Duration, run func(*caller) error) {
		pendingCount++
		c.runAt(at, func() {
			c.startTask(func(running *task) {
				if err := run(&caller{owner, running, timeout}); err != nil && !c.t.Failed() {
					c.t.Errorf("seed %d: at %v: %v", *firstSeed, c.now, err)
				}
				*latencies = append(*latencies, c.now-at)
				pendingCount--
			})
		})
	}
	for index := range viewCount {
		delay := time.Duration((float64(index) + random.Float64()/2) / scenario.ViewRate * float64(time.Second))
		start(c.now+delay, c.addClient(64<<20), &phase.viewLatencies, func(viewer *caller) error {
			var result viewload.Result
			defer viewer.applyTimeout()()
			// caller.Run would turn some views into read-write transactions.
			err := viewer.client.engine.Run(viewer.task, txn.Options{ReadOnly: true}, func(tx *txn.Tx) (err error) {
				phase.viewRunCount++
				result, err = scenario.View.Run(tx, func(duration time.Duration) { _ = viewer.task.sleep(duration) })
				return err
			})
			if err != nil {
				return err
			}
			return scenario.CheckResult(result)
		})
	}
	for at := c.now; at < c.now+writeTime; at += time.Duration(random.ExpFloat64() / scenario.WriteRate * 1e9) {
		function := scenario.DrawWrite(random)
		start(at, drawElement(c.random, c.loadClients...), &phase.writeLatencies, func(writer *caller) error {
			return writer.Run(txn.Options{}, function)
		})
	}
	for ; pendingCount > 0; c.eventCount = 0 {
		if c.runFor(pollInterval); c.t.Failed() {
			c.t.FailNow()
		}
	}
	slices.Sort(phase.viewLatencies)
	slices.Sort(phase.writeLatencies)
	return phase
}

func (c *depotCluster) setUpScenario(scenario *viewload.Scenario) {
	if scenario.Index != nil {
		(&indexAdministration{simulation: c.simulation}).runToCompletion("building the index", &wire.IndexRequest{Create: scenario.Index})
	}
	for _, function := range scenario.ListSetUps() {
		if err := c.runTransaction(nil, 0, function); err != nil {
			c.t.Fatal(err)
		}
	}
}

// The views' locks overlap almost all of the time. Deadlocks with writers once delayed both by seconds.
func TestFrequentViewsOfOnePageDoNotStallWriters(t *testing.T) {
	t.Parallel()
	scenarios := viewload.ListScenarios()
	scenario := scenarios[slices.IndexFunc(scenarios, func(s *viewload.Scenario) bool { return s.Name == "query_page" })]
	scenario.ViewRate = 100
	c := startDepotClusterWith(t, 2*time.Millisecond, 5, 50)
	c.setUpScenario(scenario)
	phase := c.runViewPhase(scenario, 200, 2*time.Second)
	views, writes := findPercentile(phase.viewLatencies, 99), findPercentile(phase.writeLatencies, 99)
	if t.Logf("the p99 of views is %v, and that of writers %v", views, writes); max(views, writes) > 500*time.Millisecond {
		t.Error("expected both below 500ms")
	}
}

func TestViewsBesideWriters(t *testing.T) {
	t.Parallel()
	for _, scenario := range viewload.ListScenarios() {
		t.Run(scenario.Name, func(t *testing.T) {
			c := startDepotCluster(t)
			c.setUpScenario(scenario)
			idleView := findPercentile(c.runViewPhase(scenario, 3, 0).viewLatencies, 50)
			c.runViewPhase(scenario, 0, time.Second) // the writers learn which objects are hot
			idleWrite := findPercentile(c.runViewPhase(scenario, 0, *viewDuration).writeLatencies, 99)
			writeTime := *viewDuration + time.Duration(scenario.View.ComputeMs)*time.Millisecond
			phase := c.runViewPhase(scenario, int(viewDuration.Seconds()*scenario.ViewRate), writeTime)
			busyView, busyWrite := findPercentile(phase.viewLatencies, 50), findPercentile(phase.writeLatencies, 99)
			toMs := func(duration time.Duration) float64 { return 1000 * duration.Seconds() }
			t.Logf("%s: views: idle %.1f, p50 %.1f, p99 %.1f ms, %.2f runs, %d of %d locked; writers' p99: %.1f, then %.1f ms",
				scenario.Name, toMs(idleView), toMs(busyView), toMs(findPercentile(phase.viewLatencies, 99)),
				float64(phase.viewRunCount)/float64(len(phase.viewLatencies)), c.sumCounter("view_locks"),
				len(phase.viewLatencies), toMs(idleWrite), toMs(busyWrite))
			if busyView > 3*idleView || busyWrite > idleWrite*3/2 {
				t.Error("expected views within 3 times their idle latency, and a writers' p99 within 1.5 times")
			}
		})
	}
}

// A client writes "first" together with another shard, and then "second" alone. Its Decide is slow, and so is that of
// another writer, for which the view waits meanwhile. The view must not see "second" ahead of "first" (V3).
func TestCopyWaitsForVotesThatFollowItsArrival(t *testing.T) {
	t.Parallel()
	runCopiesWithSlowDecides(t, 0, "view_copies")
}

// In half of the rounds, the other writer's Decide comes after the view's lock has expired.
func TestCopyWhoseLockExpiresIsValidated(t *testing.T) {
	t.Parallel()
	runCopiesWithSlowDecides(t, 40*time.Millisecond, "view_copies", "view_copies_expired")
}

func runCopiesWithSlowDecides(t *testing.T, extraLatency time.Duration, counters ...string) {
	const nearSessionServer, slowSessionServer, otherSlowSessionServer, roundCount = 7, 8, 9, 60
	keys := []string{"{copied}/first", "{copied}/second", "{copied}/delaying"}
	scenario{configure: func(c *config) {
		configureSize(9, 1, 2)(c)
		c.transactionCount, c.watcherCount, c.takesSnapshots = 1, 0, false
	}, counters: counters, script: func(s *simulation) {
		s.changeLayout(func(layout *wire.Layout) {
			layout.Shards[0].Servers, layout.Shards[1].Servers = []uint32{1, 2, 3}, []uint32{4, 5, 6}
		})
		s.waitForConvergence()
		shard := keyspace.FindShard(keys[0], 2)
		leader, remoteKey := s.waitForLeader(shard).server.id, s.findKey(int(1-shard))
		s.getLink(slowSessionServer, leader).latency = 15 * time.Millisecond
		s.getLink(otherSlowSessionServer, leader).latency = 15 * time.Millisecond
		var tasks []*task
		startRounds := func(sessionServer uint32, runRound func(*task, *txn.Engine, []byte) error) {
			c := s.addClient(0)
			c.sessionServers = []*server{s.getServer(sessionServer)}
			tasks = append(tasks, s.startTask(func(running *task) {
				for round := range byte(roundCount) {
					_ = running.sleep(s.random.drawAround(20 * time.Millisecond))
					if err := runRound(running, c.engine, []byte{round}); err != nil {
						s.failf("round %d through server %d: %w", round, sessionServer, err)
					}
				}
			}))
		}
		writeWithRemoteRead := func(running *task, engine *txn.Engine, key string, value []byte) error {
			return engine.Run(running, txn.Options{}, func(tx *txn.Tx) error {
				_, err := tx.GetMany(remoteKey)
				return errors.Join(err, tx.Put(key, value))
			})
		}
		startRounds(otherSlowSessionServer, func(running *task, engine *txn.Engine, value []byte) error {
			s.getLink(otherSlowSessionServer, leader).extraLatency = 0
			if value[0]%4 < 2 {
				s.getLink(otherSlowSessionServer, leader).extraLatency = extraLatency
			}
			return writeWithRemoteRead(running, engine, keys[2], value)
		})
		near := s.addClient(0)
		near.sessionServers = []*server{s.getServer(nearSessionServer)}
		startRounds(slowSessionServer, func(running *task, engine *txn.Engine, value []byte) error {
			return errors.Join(writeWithRemoteRead(running, engine, keys[0], value),
				near.engine.Run(running, txn.Options{}, func(tx *txn.Tx) error { return tx.Put(keys[1], value) }))
		})
		startRounds(nearSessionServer, func(running *task, engine *txn.Engine, _ []byte) error {
			return engine.Run(running, txn.Options{ReadOnly: true}, func(tx *txn.Tx) error {
				objects, err := tx.Traverse(txn.Traversal{Roots: keys})
				if err == nil && bytes.Compare(objects[0].Value, objects[1].Value) < 0 {
					return fmt.Errorf("the view saw the second write %v with the first %v", objects[1].Value, objects[0].Value)
				}
				return err
			})
		})
		s.waitForTasks(tasks)
	}}.run(t)
}

func (s *simulation) waitForTasks(tasks []*task) {
	s.waitUntil("the last round", time.Minute, func() error {
		if slices.ContainsFunc(tasks, func(running *task) bool { return !running.isFinished }) {
			return errors.New("a client is still running")
		}
		return nil
	})
}
