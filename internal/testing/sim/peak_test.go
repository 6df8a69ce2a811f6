package sim

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/fleet"
	"github.com/dalmoor-freight/qgraph/internal/testing/mixedload"
)

var (
	peakServerCount = flag.Int("peak-servers", 24, "the servers of TestFramesPerCommitAtThePeak")
	peakLoadShare   = flag.Float64("peak-load", 0.04, "its share of the peak's depots, watchers and rates; the default keeps the peak's traffic per link")
	peakWarmUp      = flag.Duration("peak-warm-up", 2*time.Second, "its time under load before the measurement; sessions move to their leaders from 5s on")
	peakRoundTrip   = flag.Duration("peak-round-trip", 2*time.Millisecond, "its round trip")
)

const (
	peakRate, peakViewRate, peakWatcherCount, peakDepotCount = 40_000, 6000, 30_000, 20_000
	// departedShipmentCount of the objects on each board are in other depots.
	departedShipmentCount                  = 6
	peakClientCount, peakShipmentsPerTruck = 64, 2
)

// peakCluster has the regional workload with boards: each depot is a group, and each watcher follows one depot's trucks and
// some shipments.
type peakCluster struct {
	*depotCluster
	depotCount int64
	// writtenAt has the start of the last run of each reassignment, by the value that it writes to its depot.
	writtenAt      map[string]time.Duration
	visibleDelays  []time.Duration
	watcherClients []*client
}

func startPeakCluster(t *testing.T, serverCount int, loadShare float64) *peakCluster {
	s := newSimulation(*firstSeed, nil)
	s.config = config{
		serverCount: serverCount, faultTolerance: 2, shardCount: min(8*serverCount, 1024), limits: node.DefaultLimits(1 << 30), segmentBytes: 1 << 20,
		networkLatency: *peakRoundTrip / 2, clientLatency: *peakRoundTrip / 2, diskLatency: dataCenterSync, flushDelay: 50 * time.Microsecond,
		usesRealPlacement: true,
	}
	s.config.sendsDeadlines = true
	t.Cleanup(s.stopTasks)
	s.startCluster()
	c := &peakCluster{
		depotCluster: &depotCluster{simulation: s, t: t}, depotCount: max(int64(peakDepotCount*loadShare), 2*fleet.HotDepotCount),
		writtenAt: map[string]time.Duration{},
	}
	for range max(int(peakClientCount*loadShare), 4) {
		c.loadClients = append(c.loadClients, s.addClient(64<<20))
	}
	c.runInParallel(int(c.depotCount), c.storeDepot)
	c.runInParallel(int(peakWatcherCount*loadShare), c.watchDepot)
	return c
}

// runInParallel runs step(0) to step(count-1), several per client at a time, and waits for them.
func (c *peakCluster) runInParallel(count int, step func(loader *client, running *task, index int) error) {
	const taskCount = 1024
	runningCount := taskCount
	for number := range taskCount {
		c.startTask(func(running *task) {
			for index := number; index < count; index += taskCount {
				if err := step(c.loadClients[number%len(c.loadClients)], running, index); err != nil {
					c.t.Errorf("step %d: %v", index, err)
				}
			}
			runningCount--
		})
	}
	for runningCount > 0 {
		c.advance(pollInterval)
	}
}

func (c *peakCluster) storeDepot(loader *client, running *task, index int) error {
	depot := formatDepotKey(index)
	return loader.engine.Run(running, txn.Options{}, func(tx *txn.Tx) (err error) {
		create := func(key string, refs ...txn.Ref) {
			err = errors.Join(err, tx.Put(key, nil, refs...), tx.SetGroup(key, depot))
		}
		var trucks []txn.Ref
		for truck := range trucksPerDepot {
			trucks = append(trucks, txn.Ref{Label: "truck", Key: formatTruckKey(depot, truck)})
			var shipments []txn.Ref
			for shipment := range peakShipmentsPerTruck {
				shipments = append(shipments, txn.Ref{Label: "shipment", Key: fmt.Sprint(depot, "/shipment/", truck, "/", shipment)})
				create(shipments[shipment].Key, trucks[truck])
			}
			create(trucks[truck].Key, shipments...)
		}
		create(depot, trucks...)
		return err
	})
}

func (c *peakCluster) watchDepot(_ *client, running *task, _ int) error {
	keys := []string{c.drawDepot()}
	for truck := range trucksPerDepot {
		keys = append(keys, formatTruckKey(keys[0], truck))
	}
	for range departedShipmentCount {
		keys = append(keys, c.drawDepot()+"/shipment/0/0")
	}
	depot, watching := keys[0], c.addClient(0)
	c.watcherClients = append(c.watcherClients, watching)
	watch, err := watching.engine.Watch(running, txn.WatchOptions{Keys: keys})
	if err != nil {
		return err
	}
	_, err = watch.Next(running)
	c.startTask(func(running *task) {
		for frame, err := watch.Next(running); err == nil; frame, err = watch.Next(running) {
			for _, object := range frame.Objects {
				if object.Key == depot {
					c.visibleDelays = append(c.visibleDelays, c.now-c.writtenAt[string(object.Value)])
				}
			}
		}
	})
	return err
}

func (c *peakCluster) drawDepot() string { return formatDepotKey(int(c.random.Int64N(c.depotCount))) }

// drawPeakReassignment moves one shipment in ten to another depot's group.
func (c *peakCluster) drawPeakReassignment() func(*txn.Tx) error {
	choice := fleet.Fleet{Depots: c.depotCount, Trucks: 2, Shipments: 1}.ChooseReassignment(c.random.Rand, fleet.Distribution{HotFraction: 0.05}, 0)
	depot, trucks, value := formatDepotKey(int(choice.Depot)), c.random.Perm(trucksPerDepot), fmt.Sprint(c.random.Uint64())
	depots := [2]string{depot, depot}
	if c.random.drawBool(0.1) {
		depots[1] = c.drawDepot()
	}
	return func(tx *txn.Tx) error {
		objects, err := tx.GetMany(formatTruckKey(depots[0], trucks[0]), formatTruckKey(depots[1], trucks[1]), depot)
		if err != nil {
			return err
		}
		source, target, targetDepot := objects[0], objects[1], depots[1]
		if len(source.Refs) < len(target.Refs) {
			source, target, targetDepot = target, source, depot
		}
		if len(source.Refs) == 0 {
			return nil
		}
		shipment, err := tx.Get(source.Refs[0].Key)
		c.writtenAt[value] = c.now
		err = errors.Join(err, tx.Put(shipment.Key, nil, txn.Ref{Label: "truck", Key: target.Key}), tx.Put(source.Key, nil, source.Refs[1:]...),
			tx.Put(target.Key, nil, slices.Concat(target.Refs, source.Refs[:1])...), tx.Put(depot, []byte(value), objects[2].Refs...))
		if depots[0] != depots[1] {
			err = errors.Join(err, tx.SetGroup(shipment.Key, targetDepot))
		}
		return err
	}
}

func (c *peakCluster) drawPeakView() func(*txn.Tx) error {
	traversal := txn.Traversal{Roots: []string{c.drawDepot()}, Depth: 2}
	return func(tx *txn.Tx) error { _, err := tx.Traverse(traversal); return err }
}

// measureCounters returns the growth of the servers' counters during duration, and counts all frames as frames_sent.
func (c *peakCluster) measureCounters(duration time.Duration) map[string]float64 {
	takeCounters := func() map[string]uint64 {
		c.counters = map[string]uint64{}
		c.sumCounters()
		return maps.Clone(c.counters)
	}
	earlier, growth := takeCounters(), map[string]float64{}
	c.observeResponses = func(*wire.ResponseBatch) { growth["frames_sent"]++ }
	c.advance(duration)
	c.observeResponses = nil
	for name, count := range takeCounters() {
		growth[name] = float64(count) - float64(earlier[name])
	}
	growth["frames_sent"] += growth["batches_sent"]
	return growth
}

// The flags -peak-servers 120 -peak-load 1 give the whole peak, which takes minutes.
func TestFramesPerCommitAtThePeak(t *testing.T) {
	t.Parallel()
	const duration = time.Second
	warmUp := *peakWarmUp
	c, rate := startPeakCluster(t, *peakServerCount, *peakLoadShare), peakRate**peakLoadShare
	reassignments := c.startStream("reassignments", rate, warmUp+duration, c.drawPeakReassignment)
	views := c.startStream("views", peakViewRate**peakLoadShare, warmUp+duration, c.drawPeakView)
	views.options.ReadOnly = true
	c.advance(warmUp)
	c.visibleDelays = nil
	perCommit := c.measureCounters(duration)
	for name := range perCommit {
		perCommit[name] /= rate * duration.Seconds()
	}
	c.advance(hotTimeout / 10)
	visibleP99 := findPercentile(c.visibleDelays, 99)
	t.Logf("frames per commit: %s; visible after a p99 of %v", bench.FormatFrameCauses(perCommit), visibleP99)
	if perCommit["batches_for_watches"] > 3.5 || perCommit["frames_sent"] > 21 || visibleP99 > 100*time.Millisecond {
		t.Error("expected at most 3.5 frames for watches between servers, 21 frames in all, and a p99 of 100ms")
	}
	c.expectCommits(reassignments, 100*time.Millisecond)
	c.expectCommits(views, 100*time.Millisecond)
}

// One depot is far too popular for all its clients to move to its leader.
func TestSessionsMoveToTheLeaderOfTheirCallsAndChanges(t *testing.T) {
	t.Parallel()
	const serverCount, callerCount, duration = 24, 24, 20 * time.Second
	c := startPeakCluster(t, serverCount, 0.002)
	c.sentCalls = map[uint64]*sentCall{}
	startCaller := func(key string) *client {
		added := c.addClient(0)
		c.startTask(func(running *task) {
			for end := c.now + duration; c.now < end && running.sleep(c.random.drawAround(time.Second)) == nil; {
				_, err := (&caller{added, running, hotTimeout}).Call(txn.Options{}, key,
					func(tx *txn.Tx, _ mixedload.Client, _ wire.AttemptID) ([]byte, error) { return incrementKeys(tx, key) })
				if err != nil && !running.isStopped {
					t.Errorf("a call on %s failed: %v", key, err)
				}
			}
		})
		return added
	}
	findSessionServer := func(of *client) *server { return of.findSessionServerConnection().process.server }
	var popularCallers []*client
	for index := range callerCount {
		startCaller(fmt.Sprint("own/", index))
	}
	reassignments := c.startStream("reassignments", 200, duration, c.drawPeakReassignment)
	early := c.measureCounters(4 * time.Second)
	c.advance(duration - 8*time.Second)
	late := c.measureCounters(4 * time.Second)
	c.expectCommits(reassignments, time.Second)
	t.Logf("forwarded calls: %v, and then %v; frames for watches: %v, and then %v", early["calls_forwarded"], late["calls_forwarded"],
		early["batches_for_watches"], late["batches_for_watches"])
	if late["calls_forwarded"] > early["calls_forwarded"]*2/3 { // a third of the leaders are replication peers
		t.Error("expected at least a third fewer forwarded calls")
	}
	if p99 := findPercentile(c.visibleDelays, 99); p99 > 150*time.Millisecond {
		t.Errorf("changes were visible after a p99 of %v while the sessions moved, expected at most 150ms", p99)
	}

	for range 10 * serverCount {
		popularCallers = append(popularCallers, startCaller("popular"))
	}
	c.advance(duration)
	counts := map[*server]int{}
	for _, popular := range popularCallers {
		counts[findSessionServer(popular)]++
	}
	if highest := slices.Max(slices.Collect(maps.Values(counts))); highest > len(popularCallers)/3 {
		t.Errorf("%d of %d callers of one object have one session server, expected at most a third", highest, len(popularCallers))
	}
}
