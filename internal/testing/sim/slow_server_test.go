package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// startPlacedCluster returns idle servers with F=2 and the production placement.
func startPlacedCluster(t *testing.T, serverCount, shardCount int, roundTrip time.Duration, adjustments ...func(*config)) *depotCluster {
	s := newSimulation(*firstSeed, nil)
	s.config = config{
		serverCount: serverCount, faultTolerance: 2, shardCount: shardCount, limits: node.DefaultLimits(1 << 30), segmentBytes: 1 << 20,
		networkLatency: roundTrip / 2, clientLatency: roundTrip / 2, diskLatency: dataCenterSync, latencySpread: 1,
		flushDelay: hotRoundTrip / 40, usesRealPlacement: true,
	}
	s.config.sendsDeadlines, s.config.limits.MovesPerSecond = true, 0
	for _, adjust := range adjustments {
		adjust(&s.config)
	}
	t.Cleanup(s.stopTasks)
	t.Cleanup(func() {
		if s.err != nil {
			t.Error(s.err)
		}
	})
	s.startCluster()
	return &depotCluster{simulation: s, t: t}
}

// stallPeriodically makes each iteration of v's event loop take 16 ms. That saturates v, but is too little for a
// handover of its shards.
func (c *depotCluster) stallPeriodically(v *server, duration time.Duration) {
	const iterationTime = 16 * time.Millisecond
	for delay := time.Duration(0); delay < duration; delay += iterationTime {
		c.runAfter(delay+time.Microsecond, func() { v.processes[0].busyUntil = c.now + iterationTime - time.Microsecond })
	}
}

// drawRewritesOn returns a source of transactions that each rewrite keyCount new objects, on shards for which isEligible
// returns true.
func (c *depotCluster) drawRewritesOn(keyCount int, isEligible func(replicas []uint32) bool) func() func(*txn.Tx) error {
	shards := slices.DeleteFunc(c.listShards(), func(shard int) bool { return !isEligible(c.layout.Shards[shard].Servers) })
	return func() func(*txn.Tx) error {
		var keys []string
		for range keyCount {
			keys = append(keys, c.findKeyWithPrefix(fmt.Sprint(c.random.Uint64()), uint32(drawElement(c.random, shards...))))
		}
		return rewriteObjects(keys)
	}
}

// connectClient returns a new client that has the addresses of all servers, and its session server.
func (c *depotCluster) connectClient() (*client, *server) {
	added := c.addClient(0)
	c.startClientStream("connect", []*client{added}, 1, time.Nanosecond, c.drawRewrites(0))
	c.advance(500 * time.Millisecond)
	return added, added.findSessionServerConnection().process.server
}

func TestSlowServerDoesNotLimitTransactionsOnOtherServers(t *testing.T) {
	t.Parallel()
	const warmUp, duration = 2 * time.Second, 2 * time.Second
	err := checkAfterControl(t, func(isSlow bool) error {
		c := startPlacedCluster(t, 10, 10, 20*time.Millisecond)
		large, sessionServer := c.connectClient()
		slow := c.listOtherServers(sessionServer)[0]
		drawLed := c.drawRewritesOn(1, func(replicas []uint32) bool { return replicas[0] == slow.id })
		drawHealthy := c.drawRewritesOn(1, func(replicas []uint32) bool { return !slices.Contains(replicas, slow.id) })
		for range 150 {
			small := c.addClient(0)
			small.sessionServers, c.loadClients = []*server{slow}, append(c.loadClients, small)
		}
		if isSlow {
			c.stallPeriodically(slow, warmUp+duration+hotTimeout)
		}
		c.startStream("small clients", 1500, warmUp+duration, drawLed)
		c.startClientStream("on the slow server", []*client{large}, 100, warmUp+duration, drawLed)
		c.startClientStream("warm-up", []*client{large}, 500, warmUp, drawHealthy)
		c.advance(warmUp)
		healthy := c.startClientStream("healthy", []*client{large}, 500, duration, drawHealthy)
		c.advance(duration + hotTimeout)
		return checkLatencies(healthy, 300*time.Millisecond)
	})
	if err != nil {
		t.Error(err)
	}
}

func TestSlowSessionServerDoesNotLimitTransactionsOnOtherServers(t *testing.T) {
	t.Parallel()
	const warmUp, duration, rate = 2 * time.Second, time.Second, 2000
	err := checkAfterControl(t, func(isSlow bool) error {
		c := startPlacedCluster(t, 10, 10, 20*time.Millisecond)
		large, sessionServer := c.connectClient()
		c.loadClients = []*client{large}
		drawHealthy := c.drawRewritesOn(2, func(replicas []uint32) bool { return !slices.Contains(replicas, sessionServer.id) })
		if isSlow {
			c.stallPeriodically(sessionServer, warmUp+duration+hotTimeout)
		}
		c.startStream("warm-up", rate, warmUp, drawHealthy)
		c.advance(warmUp)
		healthy := c.startStream("healthy", rate, duration, drawHealthy)
		c.advance(duration + hotTimeout)
		return checkLatencies(healthy, 300*time.Millisecond)
	})
	if err != nil {
		t.Error(err)
	}
}

// Most of the client's requests are for the saturated server, whose grants must neither be ignored nor limit the others.
func TestSaturatedServerWithMostRequestsIsProtectedAndLimitsNoOther(t *testing.T) {
	t.Parallel()
	const warmUp, duration, hotRate, maxRequestCount = 2 * time.Second, time.Second, 2000, 80
	c := startPlacedCluster(t, 10, 10, 20*time.Millisecond)
	large, sessionServer := c.connectClient()
	c.loadClients = []*client{large}
	hot := c.listOtherServers(sessionServer)[0]
	drawHealthy := c.drawRewritesOn(1, func(replicas []uint32) bool { return !slices.Contains(replicas, hot.id) })
	c.stallPeriodically(hot, warmUp+duration+hotTimeout)
	excess := c.startStream("hot", hotRate, warmUp+duration, c.drawRewritesOn(1, func(replicas []uint32) bool { return replicas[0] == hot.id }))
	c.startStream("warm-up", hotRate/10, warmUp, drawHealthy)
	c.advance(warmUp)
	healthy := c.startStream("healthy", hotRate/10, duration, drawHealthy)
	for end := c.now + duration; c.now < end; c.advance(duration / 20) {
		if count := hot.processes[0].getStatus().Gauges["requests_in_progress"]; count > maxRequestCount {
			t.Fatalf("the saturated server has %d requests in progress, expected at most %d", count, maxRequestCount)
		}
	}
	if c.advance(hotTimeout); len(excess.latencies) < hotRate/2 || !errors.Is(excess.lastError, txn.ErrOverloaded) {
		t.Errorf("the saturated server has committed %d transactions, with the last error %v; expected at least %d and ErrOverloaded",
			len(excess.latencies), excess.lastError, hotRate/2)
	}
	if err := checkLatencies(healthy, 100*time.Millisecond); err != nil {
		t.Error(err)
	}
}

// The session server leads the shard of most of the client's updates. In the control it is not saturated.
func TestSaturatedSessionServerWithMostRequestsLimitsNoOther(t *testing.T) {
	t.Parallel()
	const warmUp, duration, hotRate = 2 * time.Second, time.Second, 2000
	knownbug.ExpectFailure(t, checkAfterControl(t, func(isSaturated bool) error {
		c := startPlacedCluster(t, 10, 10, 20*time.Millisecond)
		large, hot := c.connectClient()
		c.loadClients = []*client{large}
		drawHealthy := c.drawRewritesOn(1, func(replicas []uint32) bool { return !slices.Contains(replicas, hot.id) })
		if isSaturated {
			c.stallPeriodically(hot, warmUp+duration+hotTimeout)
		}
		c.startStream("hot", hotRate, warmUp+duration, c.drawRewritesOn(1, func(replicas []uint32) bool { return replicas[0] == hot.id }))
		c.startStream("warm-up", hotRate/10, warmUp, drawHealthy)
		c.advance(warmUp)
		healthy := c.startStream("healthy", hotRate/10, duration, drawHealthy)
		c.advance(duration + hotTimeout)
		return checkLatencies(healthy, 100*time.Millisecond)
	}))
}
