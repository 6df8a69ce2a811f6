package sim

import (
	"flag"
	"fmt"
	"math/bits"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
)

var (
	isLong      = flag.Bool("long", false, "compare 120 with 1,000 servers in TestCostsDoNotGrowWithTheCluster; needs 40 GB")
	sizeServers = flag.Int("size-servers", 0, "only print the costs of this many servers in that test")
	sizeShards  = flag.Int("size-shards", keyspace.DefaultShardCount, "the shards of -size-servers")
	sizeRate    = flag.Float64("size-rate", 50, "the commits per server and second in that test; the peak has 333")
)

// traffic is what the servers send each other, and the allocations of the whole simulation.
type traffic struct{ messages, frames, bytes, allocations float64 }

func (t traffic) String() string {
	return fmt.Sprintf("%.1f messages, %.1f frames, %.0f bytes, %.0f allocations", t.messages, t.frames, t.bytes, t.allocations)
}

// sizeCosts has the costs of one size of cluster.
type sizeCosts struct {
	start        traffic // per server and shard: a server learns each shard's route and position
	idle         traffic // per server and second
	commit       traffic // per commit
	layoutChange traffic // per server, for the move of one leader's replica
	restart      traffic // per server, for one server's crash and return
}

// sizedCluster is a simulation without faults that counts its traffic.
type sizedCluster struct {
	*simulation
	frameCount, byteCount int
}

func newSizedCluster(serverCount, shardCount int) *sizedCluster {
	c := &sizedCluster{simulation: newSimulation(1, nil)}
	configureSize(serverCount, 2, shardCount)(&c.config)
	c.config.usesRealPlacement, c.config.latencySpread = true, 1
	c.config.limits, c.config.segmentBytes, c.config.flushDelay = node.DefaultLimits(256<<20), 256<<10, 100*time.Microsecond
	c.config.networkLatency, c.config.clientLatency, c.config.diskLatency = dataCenterHop, dataCenterHop, dataCenterSync
	c.config.limits.CheckpointInterval = 500 * time.Millisecond // a simulated log takes pages of memory per batch
	c.editPeerBatch = func(_ *server, batch *wire.PeerBatch) {
		c.frameCount, c.byteCount = c.frameCount+1, c.byteCount+batch.SizeVT()
	}
	return c
}

// runLong is runFor without the limit on events.
func (c *sizedCluster) runLong(duration time.Duration) {
	for end := c.now + duration; c.now < end; c.eventCount = 0 {
		c.runFor(min(pollInterval, end-c.now))
	}
}

func (c *sizedCluster) countMessages() (count uint64) {
	for _, p := range c.deadProcesses {
		count += p.node.GetStatus().Counters["messages_sent"]
	}
	return count + c.sumCounter("messages_sent")
}

// measureTraffic returns the traffic during run, divided by divisor.
func (c *sizedCluster) measureTraffic(t *testing.T, name string, divisor float64, run func()) traffic {
	var before, after runtime.MemStats
	messageCount := c.countMessages()
	c.frameCount, c.byteCount, c.eventCount = 0, 0, 0
	runtime.ReadMemStats(&before)
	start, simulatedStart := time.Now(), c.now
	run()
	elapsed := time.Since(start)
	runtime.ReadMemStats(&after)
	measured := traffic{
		messages: float64(c.countMessages()-messageCount) / divisor, frames: float64(c.frameCount) / divisor,
		bytes: float64(c.byteCount) / divisor, allocations: float64(after.Mallocs-before.Mallocs) / divisor,
	}
	t.Logf("%d servers, %d shards, %s: %v, %v; %v simulated, heap %d MiB", c.config.serverCount, c.config.shardCount, name, measured,
		elapsed/time.Duration(divisor), c.now-simulatedStart, after.HeapAlloc>>20)
	return measured
}

// measureSizeCosts runs commitsPerServer a second, of which one in ten is on three shards.
func measureSizeCosts(t *testing.T, serverCount, shardCount int, commitsPerServer float64) (costs sizeCosts) {
	c := newSizedCluster(serverCount, shardCount)
	defer c.stopTasks()
	servers := float64(serverCount)

	costs.start = c.measureTraffic(t, "start", servers*float64(shardCount), c.startCluster)
	c.runLong(4 * time.Second)
	costs.idle = c.measureTraffic(t, "idle", 2*servers, func() { c.runLong(2 * time.Second) })

	const warmUp, measuredDuration = 2500 * time.Millisecond, time.Second // the first records are forgotten after 2 s
	load := c.startUniformLoad(commitsPerServer*servers, warmUp+measuredDuration)
	c.runLong(warmUp)
	costs.commit = c.measureTraffic(t, "commit", commitsPerServer*servers, func() { c.runLong(measuredDuration) })
	if c.runLong(4 * time.Second); load.committedCount != load.startedCount {
		t.Fatalf("%d of %d transactions committed", load.committedCount, load.startedCount)
	}

	costs.layoutChange = c.measureTraffic(t, "layout change", servers, func() {
		c.changeLayout(func(layout *wire.Layout) {
			set := layout.Shards[1]
			set.Servers = append(set.Servers[1:], uint32(serverCount/2))
		})
		c.runLong(time.Second)
	})
	c.waitForConvergence()
	costs.restart = c.measureTraffic(t, "restart", servers, func() {
		c.killServer(c.servers[serverCount/2], false, time.Second)
		c.runLong(3 * time.Second)
	})
	c.waitForConvergence()
	return costs
}

type uniformLoad struct {
	startedCount, committedCount int
	latencies                    []time.Duration // of the commits
}

// startUniformLoad has as many commits per client as the peak.
func (c *sizedCluster) startUniformLoad(rate float64, duration time.Duration) *uniformLoad {
	load, end := &uniformLoad{}, c.now+duration
	const commitsPerClient = 625
	var clients []*client
	for range int(rate/commitsPerClient) + 1 {
		clients = append(clients, c.addClient(1<<20))
	}
	var startNext func()
	startNext = func() {
		keys := make([]string, 1)
		if load.startedCount++; load.startedCount%10 == 0 {
			keys = make([]string, 3)
		}
		for index := range keys {
			keys[index] = fmt.Sprint("object/", c.random.Uint64())
		}
		start := c.now
		c.startTask(func(running *task) {
			if (&caller{drawElement(c.random, clients...), running, 3 * time.Second}).Run(txn.Options{}, rewriteObjects(keys)) == nil {
				load.committedCount++
				load.latencies = append(load.latencies, c.now-start)
			}
		})
		if gap := time.Duration(c.random.ExpFloat64() / rate * float64(time.Second)); c.now+gap < end {
			c.runAfter(gap, startNext)
		}
	}
	startNext()
	return load
}

// checkGrowth ignores a difference of less than one, since an idle server sends no message but pings.
func checkGrowth(t *testing.T, name string, small, large traffic) {
	const maxRatio = 1.5
	exceeds := func(small, large float64) bool { return large > max(maxRatio*small, small+1) }
	if exceeds(small.messages, large.messages) || exceeds(small.frames, large.frames) || exceeds(small.bytes, large.bytes) ||
		exceeds(small.allocations, large.allocations) {
		t.Errorf("%s costs %v in the larger cluster, expected at most %v times %v", name, large, maxRatio, small)
	}
}

// Each server leads about 16 shards. The test is not parallel, because it counts allocations.
func TestCostsDoNotGrowWithTheCluster(t *testing.T) {
	if *sizeServers > 0 {
		measureSizeCosts(t, *sizeServers, *sizeShards, *sizeRate)
		return
	}
	smallCount, largeCount := 30, 120
	if *isLong {
		smallCount, largeCount = 120, 1000
	}
	countShards := func(serverCount int) int { return 16 << bits.Len(uint(serverCount)) }
	small := measureSizeCosts(t, smallCount, countShards(smallCount), *sizeRate)
	large := measureSizeCosts(t, largeCount, countShards(largeCount), *sizeRate)
	checkGrowth(t, "the first start", small.start, large.start)
	checkGrowth(t, "an idle server", small.idle, large.idle)
	checkGrowth(t, "a commit", small.commit, large.commit)
	checkGrowth(t, "a change of the layout", small.layoutChange, large.layoutChange)
	checkGrowth(t, "a restart", small.restart, large.restart)
}

func TestClientConnectsToNoMoreServersThanItHasCallsPerSecond(t *testing.T) {
	t.Parallel()
	const serverCount, commitRate, maxConnectionCount = 100, 30, 75 // a commit has two calls
	c := newSizedCluster(serverCount, 256)
	defer c.stopTasks()
	c.startCluster()
	load := c.startUniformLoad(commitRate, 10*time.Second)
	c.runLong(11 * time.Second)
	connectionCount := 0
	for p := range c.allProcesses {
		connectionCount += len(slices.DeleteFunc(slices.Clone(p.connections), func(open *connection) bool { return open == nil }))
	}
	if load.committedCount != load.startedCount || connectionCount < commitRate || connectionCount > maxConnectionCount {
		t.Errorf("%d of %d transactions committed, over %d connections; expected all, over %d to %d",
			load.committedCount, load.startedCount, connectionCount, commitRate, maxConnectionCount)
	}
}
