package sim

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/fleet"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/generator"
)

var contentionSeconds = flag.Int("contention-seconds", 1, "the simulated seconds that each contention scenario measures")

// contentionScenario is the benchmarks' reassignment, in simulated time. Servers take
// no CPU time here, so it shows what the protocol allows at a given network and disk latency.
type contentionScenario struct {
	fleet        string
	distribution fleet.Distribution
	clientCount  int
	// rate is in arrivals per second. If it is 0, each client runs one transaction after another.
	rate, viewRate, wideRate float64
	// hopLatency is one way. Both latencies vary uniformly by half.
	hopLatency, syncLatency time.Duration
	serverCount             int           // default 5
	duration                time.Duration // default: -contention-seconds
	// prepare, unless nil, is called before the load starts.
	prepare func(*simulation)
}

// contentionRun is a contentionScenario in progress.
type contentionRun struct {
	*simulation
	fleet    fleet.Fleet
	recorder *generator.Recorder
	end      time.Duration
	inFlight int
	// viewCount views have sent viewRequestCount requests.
	viewCount, viewRequestCount int
}

func convertToTime(simulated time.Duration) time.Time { return time.Time{}.Add(simulated) }

func (c contentionScenario) measure(t *testing.T) map[string]*generator.Series {
	const warmUp = 500 * time.Millisecond
	s := newSimulation(*firstSeed, nil)
	s.config = config{
		serverCount: cmp.Or(c.serverCount, 5), faultTolerance: 2, shardCount: 256, limits: node.DefaultLimits(1 << 30), segmentBytes: 1 << 20,
		networkLatency: c.hopLatency, clientLatency: c.hopLatency, diskLatency: c.syncLatency, flushDelay: c.hopLatency / 20,
	}
	defer s.stopTasks()
	defer func() {
		if s.err != nil {
			t.Fatal(recover(), s.err)
		}
	}()
	s.startCluster()
	for from := range s.links {
		for to := range s.links[from] {
			s.links[from][to].latency = c.hopLatency
		}
	}
	for range c.clientCount {
		s.addClient(64 << 20)
	}
	if c.prepare != nil {
		c.prepare(s)
	}
	schedule := generator.Schedule{Start: convertToTime(s.now), WarmUp: warmUp, Duration: cmp.Or(c.duration, time.Duration(*contentionSeconds)*time.Second)}
	r := &contentionRun{simulation: s, recorder: generator.NewRecorder(schedule), end: s.now + warmUp + schedule.Duration}
	r.fleet, _ = fleet.FindPreset(c.fleet)
	r.startStream("reassign", c.rate, txn.Options{}, func() (func(*txn.Tx) error, bool) {
		choice := r.fleet.ChooseReassignment(s.random.Rand, c.distribution, s.now)
		return func(tx *txn.Tx) error { return r.reassignShipment(tx, choice) }, choice.Hot
	})
	if c.viewRate > 0 {
		r.startStream("view", c.viewRate, txn.Options{ReadOnly: true}, r.chooseView)
	}
	if c.wideRate > 0 {
		r.startStream("wide", c.wideRate, txn.Options{}, r.chooseWideWrite)
	}
	for ; s.now < r.end || r.inFlight > 0; s.eventCount = 0 {
		s.runFor(pollInterval)
	}
	return r.reportResults(t)
}

func (r *contentionRun) reportResults(t *testing.T) map[string]*generator.Series {
	r.sumCounters()
	results := r.recorder.Finish()
	report := t.Name()
	for _, name := range slices.Sorted(maps.Keys(results)) {
		if series := results[name]; series.Acknowledged > 0 {
			report += fmt.Sprintf("\n%-13s %6.0f/s  p50 %6s  p99 %6s  max %6s ms  %.3f attempts  clock %d  errors %v", name,
				series.PerSecond, series.P50, series.P99, series.Max, series.AttemptsPerCommit, series.MaxClockEntries, series.Errors)
		}
	}
	report += "\n"
	for _, name := range []string{"stale_refusals", "lock_refusals", "lock_grants", "batch_members", "lock_restarts", "expired_locks", "dependent_aborts", "revokes"} {
		report += fmt.Sprintf(" %s=%d", name, r.counters[name])
	}
	t.Log(report)
	return results
}

// startStream runs the transactions that choose returns. Those scheduled before the end may take
// until a timeout after it.
func (r *contentionRun) startStream(name string, rate float64, options txn.Options, choose func() (function func(*txn.Tx) error, isHot bool)) {
	const drainTimeout = 3 * time.Second
	probe := r.recorder.NewProbe(name, "hot")
	runOne := func(c *client, t *task) {
		function, isHot := choose()
		start, options := r.now, options
		options.Stats, t.deadline = new(txn.Stats), r.end+drainTimeout
		r.inFlight++
		// A run on a hot object precedes its advisory lock and is no attempt to commit.
		options.Tag, t.sentAttempts, t.requestCount = t, nil, 0
		outcome := generator.Outcome{Err: c.engine.Run(t, options, function)}
		outcome.Attempts, outcome.ClockEntries = max(len(t.sentAttempts), options.Stats.Attempts-1, 1), len(options.Stats.Clock)
		if options.ReadOnly {
			r.viewCount, r.viewRequestCount = r.viewCount+1, r.viewRequestCount+t.requestCount
		}
		if r.inFlight--; isHot {
			outcome.Subsets = 1
		}
		probe.Record(convertToTime(start), convertToTime(r.now), outcome)
	}
	if rate == 0 {
		for _, c := range r.clients {
			r.startTask(func(t *task) {
				for r.now < r.end && !t.isStopped {
					runOne(c, t)
				}
			})
		}
		return
	}
	r.startTask(func(t *task) {
		for t.sleep(time.Duration(r.random.ExpFloat64()/rate*float64(time.Second))) == nil && r.now < r.end {
			c := drawElement(r.random, r.clients...)
			r.startTask(func(t *task) { runOne(c, t) })
		}
	})
}

// readValues takes an absent object for one in its initial state, which saves loading the fleet.
func (r *contentionRun) readValues(tx *txn.Tx, objects ...fleet.Object) (values [][]byte, err error) {
	var keys []string
	for _, object := range objects {
		keys = append(keys, object.String())
	}
	copies, err := tx.GetMany(keys...)
	for index, stored := range copies {
		if !stored.Exists {
			stored.Value = fleet.NewValue(objects[index].Kind, r.fleet.GetInitialField(objects[index]))
		}
		values = append(values, stored.Value)
	}
	return values, err
}

func writeValues(tx *txn.Tx, objects []fleet.Object, values [][]byte) error {
	for index, object := range objects {
		if err := tx.Put(object.String(), values[index]); err != nil {
			return err
		}
	}
	return nil
}

func (r *contentionRun) reassignShipment(tx *txn.Tx, choice fleet.Reassignment) error {
	shipment, err := r.readValues(tx, fleet.Object{Kind: fleet.Shipment, Index: choice.Shipment})
	if err != nil {
		return err
	}
	objects, err := r.fleet.ListObjects(choice, shipment[0])
	if err != nil {
		return err
	}
	others, err := r.readValues(tx, objects[fleet.OldTruckIndex:]...)
	if err != nil {
		return err
	}
	values, err := fleet.Apply(objects, [4][]byte(append(shipment, others...)))
	if err != nil {
		return err
	}
	return writeValues(tx, objects[:], values[:])
}

// chooseView reads a depot, then its trucks, then their first shipments.
func (r *contentionRun) chooseView() (func(*txn.Tx) error, bool) {
	levels := [3][]fleet.Object{{{Kind: fleet.Depot, Index: r.random.Int64N(r.fleet.Depots)}}}
	for truck := range r.fleet.ListTrucks(levels[0][0].Index) {
		levels[1] = append(levels[1], fleet.Object{Kind: fleet.Truck, Index: truck})
		for shipment := range r.fleet.ListInitialShipments(truck) {
			levels[2] = append(levels[2], fleet.Object{Kind: fleet.Shipment, Index: shipment})
		}
	}
	return func(tx *txn.Tx) error {
		for _, level := range levels {
			if _, err := r.readValues(tx, level...); err != nil {
				return err
			}
		}
		return nil
	}, false
}

func (r *contentionRun) chooseWideWrite() (func(*txn.Tx) error, bool) {
	first, trucks := r.random.Int64N(r.fleet.Trucks), make([]fleet.Object, 1000)
	for index := range trucks {
		trucks[index] = fleet.Object{Kind: fleet.Truck, Index: (first + int64(index)) % r.fleet.Trucks}
	}
	return func(tx *txn.Tx) error {
		values, err := r.readValues(tx, trucks...)
		if err != nil {
			return err
		}
		return writeValues(tx, trucks, values)
	}, false
}

const (
	dataCenterHop  = 250 * time.Microsecond
	dataCenterSync = 500 * time.Microsecond
)

func TestOneHotDepotIsAQueueThatDoesNotWaitForSyncs(t *testing.T) {
	t.Parallel()
	const syncLatency = 2 * time.Millisecond
	reassign := contentionScenario{fleet: "small", distribution: fleet.Distribution{SingleDepot: true},
		clientCount: 64, hopLatency: dataCenterHop, syncLatency: syncLatency}.measure(t)["reassign"]
	if reassign.AttemptsPerCommit > 1.1 || reassign.PerSecond <= float64(time.Second/syncLatency) {
		t.Errorf("got %+v, expected at most 1.1 attempts per commit, and more than one commit per sync", reassign.Summary)
	}
}

func TestWideTransactionsAreNotStarvedByHotDepots(t *testing.T) {
	t.Parallel()
	results := contentionScenario{fleet: "small", distribution: fleet.Distribution{HotFraction: 1, HotPeriod: time.Second},
		clientCount: 200, rate: 2000, viewRate: 50, wideRate: 4, hopLatency: dataCenterHop, syncLatency: dataCenterSync}.measure(t)
	for _, name := range []string{"reassign", "view", "wide"} {
		if series := results[name]; series.Completed == 0 || series.Max > 1000 {
			t.Errorf("%s: got %+v, expected every transaction to end within a simulated second", name, series.Summary)
		}
	}
	if attempts := results["reassign"].AttemptsPerCommit; attempts > 1.1 {
		t.Errorf("reassignments took %.2f attempts per commit, expected at most 1.1", attempts)
	}
}
