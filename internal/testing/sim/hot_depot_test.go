package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

const (
	trucksPerDepot    = 12
	shipmentsPerTruck = 8
	hotRoundTrip      = time.Millisecond
	hotTimeout        = 3 * time.Second
)

// depotCluster is a cluster without faults, by default with a round trip of hotRoundTrip and 50 clients.
type depotCluster struct {
	*simulation
	streamTimeout time.Duration // 0 means hotTimeout
	t             *testing.T
	loadClients   []*client
}

func startDepotCluster(t *testing.T) *depotCluster {
	return startDepotClusterWith(t, hotRoundTrip, 5, 50)
}

func startDepotClusterWith(t *testing.T, roundTrip time.Duration, serverCount, clientCount int) *depotCluster {
	return startDepotClusterWithLimits(t, roundTrip, serverCount, clientCount, node.DefaultLimits(4<<30))
}

func startDepotClusterWithLimits(t *testing.T, roundTrip time.Duration, serverCount, clientCount int, limits node.Limits) *depotCluster {
	s := newSimulation(*firstSeed, nil)
	s.config = config{
		serverCount: serverCount, faultTolerance: 2, shardCount: 64, limits: limits, segmentBytes: 1 << 20,
		networkLatency: roundTrip / 2, clientLatency: roundTrip / 2, diskLatency: dataCenterSync,
		flushDelay: hotRoundTrip / 40,
	}
	s.config.sendsDeadlines = true
	t.Cleanup(s.stopTasks)
	s.startCluster()
	for from := range s.links {
		for to := range s.links[from] {
			s.links[from][to].latency = roundTrip / 2
		}
	}
	c := &depotCluster{simulation: s, t: t}
	for range clientCount {
		c.loadClients = append(c.loadClients, s.addClient(64<<20))
	}
	return c
}

func formatTruckKey(depot string, truck int) string { return fmt.Sprint(depot, "/truck/", truck) }

// createDepot puts the depot's objects in one group if isGrouped.
func (c *depotCluster) createDepot(depot string, isGrouped bool) {
	err := c.runTransaction(nil, 0, func(tx *txn.Tx) (err error) {
		create := func(key string, refs ...txn.Ref) {
			if err = errors.Join(err, tx.Put(key, nil, refs...)); isGrouped {
				err = errors.Join(err, tx.SetGroup(key, depot))
			}
		}
		for truck := range trucksPerDepot {
			var refs []txn.Ref
			for shipment := range shipmentsPerTruck {
				refs = append(refs, txn.Ref{Label: "shipment", Key: fmt.Sprint(depot, "/shipment/", truck, "/", shipment)})
				create(refs[shipment].Key)
			}
			create(formatTruckKey(depot, truck), refs...)
		}
		create(depot)
		return err
	})
	if err != nil {
		c.t.Fatal(err)
	}
}

// drawReassignment moves the oldest shipment of the fuller of two trucks to the other one.
func (c *depotCluster) drawReassignment(depot string) func(*txn.Tx) error {
	trucks := c.random.Perm(trucksPerDepot)
	return func(tx *txn.Tx) error {
		objects, err := tx.GetMany(formatTruckKey(depot, trucks[0]), formatTruckKey(depot, trucks[1]), depot)
		if err != nil {
			return err
		}
		source, target := objects[0], objects[1]
		if len(source.Refs) < len(target.Refs) {
			source, target = target, source
		}
		shipment, err := tx.Get(source.Refs[0].Key)
		if err != nil {
			return err
		}
		return errors.Join(tx.Put(source.Key, nil, source.Refs[1:]...), tx.Put(shipment.Key, []byte(target.Key)),
			tx.Put(target.Key, nil, append(target.Refs, source.Refs[0])...), tx.Put(depot, nil))
	}
}

// stream has the results of transactions with Poisson arrivals.
type stream struct {
	name                      string
	latencies, errorLatencies []time.Duration
	lastError                 error
	options                   txn.Options
}

func (c *depotCluster) startStream(
	name string, rate float64, duration time.Duration, draw func() func(*txn.Tx) error,
) *stream {
	return c.startClientStream(name, nil, rate, duration, draw)
}

// startClientStream uses clients or, if that is nil, all of c.loadClients.
func (c *depotCluster) startClientStream(
	name string, clients []*client, rate float64, duration time.Duration, draw func() func(*txn.Tx) error,
) *stream {
	result := &stream{name: name}
	getClients := func() []*client {
		if clients == nil {
			return c.loadClients
		}
		return clients
	}
	drawGap := func() time.Duration { return time.Duration(c.random.ExpFloat64() / rate * float64(time.Second)) }
	for at := c.now; at < c.now+duration; at += drawGap() {
		c.runAt(at, func() {
			c.startTask(func(running *task) {
				err := (&caller{drawElement(c.random, getClients()...), running, cmp.Or(c.streamTimeout, hotTimeout)}).Run(result.options, draw())
				if err == nil {
					result.latencies = append(result.latencies, c.now-at)
				} else {
					result.errorLatencies, result.lastError = append(result.errorLatencies, c.now-at), err
				}
			})
		})
	}
	return result
}

func (c *depotCluster) startReassignments(depot string, rate float64, duration time.Duration) *stream {
	return c.startStream(depot, rate, duration, func() func(*txn.Tx) error { return c.drawReassignment(depot) })
}

func (c *depotCluster) startOnce(name string, function func(*txn.Tx) error) *stream {
	return c.startStream(name, 1, time.Nanosecond, func() func(*txn.Tx) error { return function })
}

func (c *depotCluster) advance(duration time.Duration) {
	for end := c.now + duration; c.now < end; c.eventCount = 0 {
		c.runFor(min(pollInterval, end-c.now))
	}
}

func findPercentile(latencies []time.Duration, percent int) time.Duration {
	if slices.Sort(latencies); len(latencies) == 0 {
		return never
	}
	return latencies[min(len(latencies)*percent/100, len(latencies)-1)]
}

// expectCommits fails the test unless every transaction of result has committed, with a p99 of at most limit.
func (c *depotCluster) expectCommits(result *stream, limit time.Duration) {
	c.t.Helper()
	if err := c.checkCommits(result, limit); err != nil {
		c.t.Error(err)
	}
}

func (c *depotCluster) checkCommits(result *stream, limit time.Duration) error {
	c.t.Helper()
	p99 := findPercentile(result.latencies, 99)
	report := fmt.Sprintf("%s: %d commits, p50 %v, p99 %v, maximum %v;", result.name, len(result.latencies),
		findPercentile(result.latencies, 50), p99, findPercentile(result.latencies, 100))
	for _, name := range []string{"lock_grants", "batch_members", "lock_restarts", "expired_locks", "stale_refusals", "lock_refusals", "objects_moved", "move_attempts", "move_aborts"} {
		report += fmt.Sprintf(" %s=%d", name, c.sumCounter(name))
	}
	if c.t.Log(report); len(result.errorLatencies) > 0 || p99 > limit {
		return fmt.Errorf("%s: %d errors (%s) and a p99 of %v, expected none and at most %v",
			result.name, len(result.errorLatencies), fmt.Sprint(result.lastError), p99, limit)
	}
	return nil
}

func forEachPlacement(t *testing.T, test func(c *depotCluster)) {
	for _, placement := range []string{"grouped", "scattered"} {
		t.Run(placement, func(t *testing.T) {
			t.Parallel()
			c := startDepotCluster(t)
			c.createDepot("depot", placement == "grouped")
			test(c)
		})
	}
}

// The depot is cold when the load starts, so this also covers its first second.
func TestHotDepotCommitsTwoThousandPerSecond(t *testing.T) {
	t.Parallel()
	forEachPlacement(t, func(c *depotCluster) {
		reassignments := c.startReassignments("depot", 2000, 1500*time.Millisecond)
		c.advance(hotTimeout + 2*time.Second)
		c.expectCommits(reassignments, 250*time.Millisecond)
	})
}

func TestStalledClientDoesNotStallOthers(t *testing.T) {
	t.Parallel()
	const stall = 500 * time.Millisecond
	forEachPlacement(t, func(c *depotCluster) {
		c.startReassignments("depot", 200, 300*time.Millisecond)
		c.advance(300 * time.Millisecond)
		others := c.startReassignments("depot", 200, 2*stall)
		runCount, reassign := 0, c.drawReassignment("depot")
		stalled := c.startOnce("stalled", func(tx *txn.Tx) error {
			err := reassign(tx)
			switch runCount++; runCount {
			case 1: // loses to another transaction, in requests that do not lengthen its lease
				for index := range 20 {
					_, _ = tx.GetMany(fmt.Sprint("absent/", index))
				}
			case 2:
				_ = c.runningTask.sleep(stall)
			}
			return err
		})
		c.advance(hotTimeout)
		c.expectCommits(others, 50*time.Millisecond)
		c.expectCommits(stalled, stall+200*time.Millisecond)
		if c.sumCounter("expired_locks") == 0 {
			c.t.Error("the stalled run had no advisory lock")
		}
	})
}

func TestSlowFunctionIsNotStarved(t *testing.T) {
	t.Parallel()
	const thinkTime = 500 * time.Millisecond
	forEachPlacement(t, func(c *depotCluster) {
		others, reassign := c.startReassignments("depot", 400, 2*time.Second), c.drawReassignment("depot")
		c.advance(100 * time.Millisecond)
		slow := c.startOnce("slow", func(tx *txn.Tx) error { return errors.Join(reassign(tx), c.runningTask.sleep(thinkTime)) })
		c.advance(hotTimeout + 2*time.Second)
		c.expectCommits(slow, 2*thinkTime+200*time.Millisecond)
		c.expectCommits(others, thinkTime+250*time.Millisecond)
	})
}

func TestWideUpdateCommitsBesideHotDepot(t *testing.T) {
	t.Parallel()
	const objectCount = 5000
	forEachPlacement(t, func(c *depotCluster) {
		keys := []string{"depot"}
		for index := range objectCount - 1 {
			keys = append(keys, fmt.Sprint("cold/", index))
		}
		hot := c.startReassignments("depot", 1000, time.Second)
		cold := c.startStream("cold", 1000, time.Second, func() func(*txn.Tx) error {
			return rewriteObjects([]string{drawElement(c.random, keys[1:]...), drawElement(c.random, keys[1:]...)})
		})
		c.advance(300 * time.Millisecond)
		wide := c.startOnce("wide", rewriteObjects(keys))
		c.advance(hotTimeout + time.Second)
		c.expectCommits(wide, 500*time.Millisecond)
		c.expectCommits(hot, 300*time.Millisecond)
		c.expectCommits(cold, 100*time.Millisecond)
	})
}

func TestReadersOfHotDepotAreNotStarved(t *testing.T) {
	t.Parallel()
	forEachPlacement(t, func(c *depotCluster) {
		writers := c.startReassignments("depot", 1000, time.Second)
		readers := c.startStream("readers", 100, time.Second, func() func(*txn.Tx) error {
			report, writesReport := fmt.Sprint("report/", c.random.Uint64()), c.random.drawBool(0.5)
			return func(tx *txn.Tx) error {
				depot, err := tx.Get("depot")
				if err != nil || !writesReport {
					return err
				}
				return tx.Put(report, depot.Value)
			}
		})
		c.advance(hotTimeout + time.Second)
		c.expectCommits(readers, 100*time.Millisecond)
		c.expectCommits(writers, 400*time.Millisecond)
	})
}

func TestTrucksOfHotDepotCanMove(t *testing.T) {
	t.Parallel()
	c := startDepotCluster(t)
	c.createDepot("depot", false)
	reassignments := c.startReassignments("depot", 1000, 1500*time.Millisecond)
	var moves []*stream
	for truck := range trucksPerDepot + 1 {
		c.advance(80 * time.Millisecond)
		key := "depot"
		if truck > 0 {
			key = formatTruckKey("depot", truck-1)
		}
		moves = append(moves, c.startOnce(key, func(tx *txn.Tx) error { return tx.SetGroup(key, "region") }))
	}
	c.advance(hotTimeout + time.Second)
	for _, move := range moves {
		c.expectCommits(move, 100*time.Millisecond)
	}
	c.expectCommits(reassignments, 400*time.Millisecond)
}

// Each transaction has a cold read whose key is new in each run, so the object serves under 1,000 a second.
func TestOverloadedHotObjectKeepsItsGoodputAndSparesColdTransactions(t *testing.T) {
	t.Parallel()
	const duration = 3 * time.Second
	c := startDepotCluster(t)
	drawUpdate := func() func(*txn.Tx) error {
		return func(tx *txn.Tx) error {
			return rewriteObjects([]string{"hot"}, []string{fmt.Sprint("row/", c.random.Uint64())})(tx)
		}
	}
	const onsetDuration = hotTimeout / 3 // until the queue's delay is measured
	onset := c.startStream("onset", 3000, onsetDuration, drawUpdate)
	cold := c.startStream("cold", 300, duration, func() func(*txn.Tx) error {
		return rewriteObjects([]string{fmt.Sprint("cold/", c.random.Uint64())})
	})
	c.advance(onsetDuration)
	hot := c.startStream("hot", 3000, duration-onsetDuration, drawUpdate)
	c.advance(duration - onsetDuration)
	goodput := float64(len(onset.latencies)+len(hot.latencies)) / duration.Seconds()
	c.advance(hotTimeout)
	c.expectCommits(cold, 10*hotRoundTrip)
	commitCount := len(onset.latencies) + len(hot.latencies)
	onsetRefusalTime, refusalTime := findPercentile(onset.errorLatencies, 75), findPercentile(hot.errorLatencies, 95)
	t.Logf("%.0f commits a second and %d in all; %d errors at the onset with a p75 of %v, and %d later with a p95 of %v", goodput,
		commitCount, len(onset.errorLatencies), onsetRefusalTime, len(hot.errorLatencies), refusalTime)
	if goodput < 295 || refusalTime > 10*time.Millisecond || onsetRefusalTime > hotTimeout/3 {
		t.Errorf("%.0f commits a second, and refusals within %v at the onset and %v later, expected at least 295, and at most %v and 10ms",
			goodput, onsetRefusalTime, refusalTime, hotTimeout/3)
	}
	if commitCount < 1500 {
		t.Errorf("%d commits in all, expected at least 1500", commitCount)
	}
	t.Run("refusals from the onset", func(t *testing.T) {
		var violation error
		if p95 := findPercentile(slices.Concat(onset.errorLatencies, hot.errorLatencies), 95); p95 > 10*time.Millisecond {
			violation = fmt.Errorf("the p95 of all refusals is %v, expected at most 10ms", p95)
		}
		knownbug.ExpectFailure(t, violation)
	})
}

// A batch that has not read the hot object gets no dependent vote, so only larger batches can raise the throughput.
func TestBlindWritesOfHotObjectCommitInBatches(t *testing.T) {
	t.Parallel()
	c := startDepotClusterWith(t, hotRoundTrip, 5, 16)
	writes := c.startStream("blind", 2000, 500*time.Millisecond, func() func(*txn.Tx) error {
		row := fmt.Sprint("row/", c.random.Uint64())
		return func(tx *txn.Tx) error { return errors.Join(tx.Put("hot", nil), tx.Put(row, nil)) }
	})
	c.advance(time.Second)
	c.expectCommits(writes, 100*time.Millisecond)
}
