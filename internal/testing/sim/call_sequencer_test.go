package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/mixedload"
)

// callStream is a stream of function calls.
type callStream struct {
	stream
	runCount, pendingCount int
}

// startCalls makes calls with Poisson arrivals. draw returns the key and the function of each.
func (c *depotCluster) startCalls(name string, rate float64, duration time.Duration, draw func() (string, func(*txn.Tx) error)) *callStream {
	if c.sentCalls == nil {
		c.sentCalls = map[uint64]*sentCall{}
	}
	result := &callStream{stream: stream{name: name}}
	for at := c.now; at < c.now+duration; at += time.Duration(c.random.ExpFloat64() / rate * float64(time.Second)) {
		c.runAt(at, func() {
			c.startTask(func(running *task) {
				key, function := draw()
				_, err := (&caller{drawElement(c.random, c.loadClients...), running, hotTimeout}).Call(result.options, key,
					func(tx *txn.Tx, _ mixedload.Client, _ wire.AttemptID) ([]byte, error) {
						result.runCount++
						return nil, function(tx)
					})
				if _, isPending := errors.AsType[*txn.PendingError](err); isPending {
					result.pendingCount++
				}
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

// expectCalls is expectCommits with a limit for the mean number of runs.
func (c *depotCluster) expectCalls(calls *callStream, p99Limit time.Duration, maxRunsPerCall float64) {
	c.t.Helper()
	c.expectCommits(&calls.stream, p99Limit)
	runsPerCall := float64(calls.runCount) / float64(len(calls.latencies)+len(calls.errorLatencies))
	if c.t.Logf("%s: %.2f runs per call, %d unknown outcomes", calls.name, runsPerCall, calls.pendingCount); runsPerCall > maxRunsPerCall {
		c.t.Errorf("%s: expected at most %v runs per call", calls.name, maxRunsPerCall)
	}
}

// startRegionalCluster has linked depots, of which the first is scattered if isScattered, and cold reassignments by calls.
func startRegionalCluster(t *testing.T, isScattered bool, roundTrip, duration time.Duration) (*depotCluster, *callStream) {
	c := startDepotClusterWith(t, roundTrip, 12, 200)
	for index := range totalDepotCount {
		if depot := formatDepotKey(index); index == 0 && isScattered {
			c.createLinkedDepotIn(depot, "")
		} else {
			c.createLinkedDepot(depot)
		}
	}
	c.noise.delaySpike = 0.01
	return c, c.startCalls("cold", 2*(totalDepotCount-hotDepotCount), duration, func() (string, func(*txn.Tx) error) {
		depot := c.drawColdDepot()
		return depot, c.drawRegionalReassignment(depot)
	})
}

// One call in ten uses a truck of a cold depot, on another shard, and automatic placement keeps moving shipments.
func TestCallsOnAHotDepotWithoutDeclaredGroups(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name                string
		isScattered         bool
		rate, viewRate      float64
		roundTrip, p99Limit time.Duration
		maxRunsPerCall      float64
	}{
		{"peak with many views", false, 444, 20, 2 * hotRoundTrip, 100 * time.Millisecond, 2},
		{"peak on loaded machines", true, 444, 2, loadedRoundTrip, 1200 * time.Millisecond, 2.6},
		{"saturated", false, 8000, 0.3, 2 * hotRoundTrip, 200 * time.Millisecond, 2},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			duration := min(4*time.Second, time.Duration(12000/test.rate*float64(time.Second)))
			c, cold := startRegionalCluster(t, test.isScattered, test.roundTrip, duration)
			depot := formatDepotKey(0)
			hot := c.startCalls("hot", test.rate, duration, func() (string, func(*txn.Tx) error) {
				return depot, c.drawRegionalReassignment(depot)
			})
			hot.options.MaxQueueDelay = 2 * time.Second
			views := c.startStream("views", test.viewRate, duration, func() func(*txn.Tx) error { return viewDepot(depot) })
			views.options.ReadOnly = true
			c.advance(duration + hotTimeout)
			c.expectCalls(hot, test.p99Limit, test.maxRunsPerCall)
			c.expectCalls(cold, 100*test.roundTrip, 2)
			c.expectCommits(views, hotTimeout)
		})
	}
}

// Every 100 ms a cold depot's truck replaces one of the hot depot's. Its shipments must not move to its old shard.
func TestCallsOnAHotDepotThatReceivesTrucks(t *testing.T) {
	t.Parallel()
	const rate, duration, transferInterval = 8000, 1500 * time.Millisecond, 100 * time.Millisecond
	c := startDepotClusterWith(t, 2*hotRoundTrip, 12, 200)
	for index := range totalDepotCount {
		c.createLinkedDepot(formatDepotKey(index))
	}
	depot, trucks := formatDepotKey(0), make([]string, trucksPerDepot)
	for index := range trucks {
		trucks[index] = formatTruckKey(depot, index)
	}
	for index := range int(duration / transferInterval) {
		c.runAt(c.now+time.Duration(index)*transferInterval, func() {
			trucks[index%len(trucks)] = formatTruckKey(formatDepotKey(hotDepotCount+index), 0)
		})
	}
	calls := c.startCalls("calls", rate, duration, func() (string, func(*txn.Tx) error) {
		order := c.random.Perm(len(trucks))
		first, second := trucks[order[0]], trucks[order[1]]
		return depot, func(tx *txn.Tx) error { return moveShipment(tx, depot, first, second) }
	})
	c.advance(duration + hotTimeout)
	c.expectCalls(calls, 60*time.Millisecond, 1.1)
}

// Each call also reads and writes one of 200 objects of other shards, which updates keep changing. At the highest rate
// of those, about one in ten changes between a call's read and its batch's vote.
func TestCallsWithStaleRemoteReadsDoNotCollapse(t *testing.T) {
	t.Parallel()
	const duration, remoteCount = 2 * time.Second, 200
	for _, updateRate := range []float64{200, 2000} {
		t.Run(fmt.Sprint(updateRate), func(t *testing.T) {
			t.Parallel()
			c := startDepotClusterWith(t, 2*hotRoundTrip, 12, 50)
			drawRemoteKey := func() string { return fmt.Sprint("{remote", c.random.IntN(remoteCount), "}") }
			calls := c.startCalls("calls", 2000, duration, func() (string, func(*txn.Tx) error) {
				return "{hot}", rewriteObjects([]string{"{hot}", drawRemoteKey()})
			})
			updates := c.startStream("updates", updateRate, duration, func() func(*txn.Tx) error {
				return rewriteObjects([]string{drawRemoteKey()})
			})
			c.advance(duration + hotTimeout)
			c.expectCalls(calls, 60*time.Millisecond, 3)
			c.expectCommits(updates, 200*time.Millisecond)
		})
	}
}

func TestCallsOfManyShapesKeepTheirQueue(t *testing.T) {
	t.Parallel()
	type drawCall func(c *depotCluster) (key string, function func(*txn.Tx) error)
	drawPair := func(objectCount int, format string, runTime time.Duration) drawCall {
		return func(c *depotCluster) (string, func(*txn.Tx) error) {
			order := c.random.Perm(objectCount)
			first := fmt.Sprintf(format, order[0])
			rewrite := rewriteObjects([]string{first}, []string{fmt.Sprintf(format, order[1])})
			return first, func(tx *txn.Tx) error { return errors.Join(rewrite(tx), c.runningTask.sleep(runTime)) }
		}
	}
	for _, test := range []struct {
		name           string
		rate           float64
		p99Limit       time.Duration
		maxRunsPerCall float64
		draw           drawCall
	}{
		{"several hot objects of one shard", 4000, 15 * time.Millisecond, 1.1, drawPair(5, "{hot}/%d", 0)},
		{"hot objects of several shards", 2000, 150 * time.Millisecond, 3.5, drawPair(5, "{hot%d}", 0)},
		{"many hot objects of several shards", 3000, 250 * time.Millisecond, 3.5, drawPair(32, "{hot%d}", 100*time.Microsecond)},
		{"a key that is not the hot object", 4000, 15 * time.Millisecond, 2.1, func(c *depotCluster) (string, func(*txn.Tx) error) {
			key := fmt.Sprint("{hot}/", c.random.Uint64())
			return key, rewriteObjects([]string{key, "{hot}"})
		}},
		{"a chain of remote reads", 2000, 30 * time.Millisecond, 3.1, func(c *depotCluster) (string, func(*txn.Tx) error) {
			chain := [][]string{{"{hot}"}}
			for range 6 {
				chain = append(chain, []string{fmt.Sprint("link/", c.random.Uint64())})
			}
			return "{hot}", rewriteObjects(chain...)
		}},
		{"a remote read that the hot object selects", 400, 100 * time.Millisecond, 4, func(*depotCluster) (string, func(*txn.Tx) error) {
			return "{hot}", func(tx *txn.Tx) error {
				number, err := incrementKeys(tx, "{hot}")
				if err != nil {
					return err
				}
				return rewriteObjects([]string{"row/" + string(number)})(tx)
			}
		}},
		{"deletions of recent creations", 200, 100 * time.Millisecond, 4, func(*depotCluster) (string, func(*txn.Tx) error) {
			return "{hot}", func(tx *txn.Tx) error {
				objects, err := tx.GetMany("{hot}", "{hot}/job")
				if err != nil {
					return err
				} else if objects[1].Exists {
					return errors.Join(tx.Put("{hot}", nil), tx.Delete("{hot}/job"))
				}
				return errors.Join(tx.Put("{hot}", nil), tx.Put("{hot}/job", nil))
			}
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			c := startDepotCluster(t)
			calls := c.startCalls("calls", test.rate, time.Second, func() (string, func(*txn.Tx) error) { return test.draw(c) })
			c.advance(time.Second + hotTimeout)
			c.expectCalls(calls, test.p99Limit, test.maxRunsPerCall)
		})
	}
}

// Each slow update must block the object for its run time. The calls return to their batches afterwards.
func TestCallsRecoverFromSlowUpdatesOfTheirObject(t *testing.T) {
	t.Parallel()
	const thinkTime = 100 * time.Millisecond
	c := startDepotCluster(t)
	increment := rewriteObjects([]string{"{hot}"})
	calls := c.startCalls("calls", 4000, 2*time.Second, func() (string, func(*txn.Tx) error) { return "{hot}", increment })
	var updates []*stream
	for range 3 {
		c.advance(500 * time.Millisecond)
		updates = append(updates, c.startOnce("slow", func(tx *txn.Tx) error {
			return errors.Join(increment(tx), c.runningTask.sleep(thinkTime))
		}))
	}
	c.advance(hotTimeout)
	c.expectCalls(calls, thinkTime+30*time.Millisecond, 1.2)
	for _, update := range updates {
		c.expectCommits(update, 3*thinkTime+30*time.Millisecond) // it asks for a lock after two conflicts
	}
}

// Each call has a remote read that the hot object selects, so that object serves under 1,000 a second.
func TestOverloadedQueueRefusesCallsWithinTheirQueueDelayAndSparesOthers(t *testing.T) {
	t.Parallel()
	const duration, maxQueueDelay = 3 * time.Second, hotTimeout / 3
	c := startDepotCluster(t)
	hot := c.startCalls("hot", 2000, duration, func() (string, func(*txn.Tx) error) {
		return "{shard}/hot", func(tx *txn.Tx) error {
			number, err := incrementKeys(tx, "{shard}/hot")
			if err != nil {
				return err
			}
			return rewriteObjects([]string{"row/" + string(number)})(tx)
		}
	})
	neighbour := c.startCalls("neighbour", 1000, duration, func() (string, func(*txn.Tx) error) {
		return "{shard}/neighbour", rewriteObjects([]string{"{shard}/neighbour"})
	})
	c.advance(duration + hotTimeout)
	c.expectCalls(neighbour, 15*time.Millisecond, 1.1)
	refusalTime := findPercentile(hot.errorLatencies, 100)
	t.Logf("%d commits, and %d refusals within %v", len(hot.latencies), len(hot.errorLatencies), refusalTime)
	if len(hot.latencies) < 1500 || hot.pendingCount > 0 || !errors.Is(hot.lastError, txn.ErrOverloaded) || refusalTime > maxQueueDelay+50*time.Millisecond {
		t.Errorf("got %d unknown outcomes and the error %v, expected at least 1,500 commits, and ErrOverloaded within %v",
			hot.pendingCount, hot.lastError, maxQueueDelay)
	}
}

func TestCallsOnAHotDepotRecoverFromEachFault(t *testing.T) {
	t.Parallel()
	const faultCount, faultInterval = 8, 700 * time.Millisecond
	c, depot := startDepotClusterWith(t, 2*hotRoundTrip, 5, 20), formatDepotKey(0)
	c.createLinkedDepotIn(depot, "")
	for index := hotDepotCount; index < totalDepotCount; index++ {
		c.createLinkedDepot(formatDepotKey(index))
	}
	calls := c.startCalls("calls", 444, faultCount*faultInterval, func() (string, func(*txn.Tx) error) {
		return depot, c.drawRegionalReassignment(depot)
	})
	for index := range faultCount {
		processFaults[index%len(processFaults)].inject(c.simulation, c.drawServer().processes[0], faultInterval/2)
		c.advance(faultInterval)
	}
	c.advance(hotTimeout)
	c.expectCalls(calls, time.Second, 2.5)
}

// One call in ten also writes one of 20 objects on a shard that loses its majority. The others need only a healthy shard.
func TestCallsOnAHotObjectGoOnWhileAnotherShardIsDown(t *testing.T) {
	t.Parallel()
	const duration = 4 * time.Second
	c := startClusterWithSeparateShards(t)
	c.addLoadClients(20)
	hot := c.findKeyWithPrefix("hot", 0)
	healthy := c.startCalls("healthy", 900, duration, func() (string, func(*txn.Tx) error) { return hot, rewriteObjects([]string{hot}) })
	c.startCalls("lost", 100, duration, func() (string, func(*txn.Tx) error) {
		return hot, rewriteObjects([]string{hot, c.findKeyWithPrefix(fmt.Sprint("remote", c.random.IntN(20)), 1)})
	})
	c.advance(500 * time.Millisecond)
	c.pauseMajority(time.Hour)
	c.advance(duration + hotTimeout)
	c.expectCalls(healthy, 400*time.Millisecond, 1.5)
}
