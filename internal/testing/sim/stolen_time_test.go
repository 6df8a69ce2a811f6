package sim

import (
	"testing"
	"time"
)

// stealHalfOfCPU pauses v for half of duration, in stalls of random length up to maxStall.
func (c *depotCluster) stealHalfOfCPU(v *server, maxStall, duration time.Duration) {
	for delay := time.Duration(0); delay < duration; {
		stall := c.random.drawDuration(maxStall/4, maxStall)
		c.runAfter(delay, func() { v.processes[0].pause(stall) })
		delay += 2 * stall
	}
}

// startBusyCluster returns 20 servers that have sessions and shards, and a source of updates of those shards.
func startBusyCluster(t *testing.T) (c *depotCluster, startUpdates func(duration time.Duration) *stream) {
	c = startPlacedCluster(t, 20, 60, 2*time.Millisecond)
	for range 60 {
		c.loadClients = append(c.loadClients, c.addClient(0))
	}
	drawUpdate := c.drawRewritesOn(1, func([]uint32) bool { return true })
	startUpdates = func(duration time.Duration) *stream { return c.startStream("updates", 200, duration, drawUpdate) }
	startUpdates(2 * time.Second)
	c.advance(2 * time.Second)
	return c, startUpdates
}

func TestServersThatLoseHalfOfTheirCPUHandTheirWorkOverOnce(t *testing.T) {
	t.Parallel()
	const reliefTime, duration, maxStall = 5 * time.Second, 15 * time.Second, 20 * time.Millisecond
	c, startUpdates := startBusyCluster(t)
	starved, shardCount, earlierCount := []*server{c.servers[3], c.servers[5]}, 0, c.sumCounter("elections")
	for _, v := range starved {
		shardCount += v.processes[0].node.CountLedShards()
		c.stealHalfOfCPU(v, maxStall, reliefTime+duration)
	}
	during := startUpdates(reliefTime)
	c.advance(reliefTime)
	after := startUpdates(duration)
	c.advance(duration)
	for _, v := range starved {
		if ledCount, sessionCount := v.processes[0].node.CountLedShards(), getGauge(v, "sessions"); ledCount > 0 || sessionCount > 0 {
			t.Errorf("server %d has %d shards and %d sessions, expected none", v.id, ledCount, sessionCount)
		}
	}
	if count := int(c.sumCounter("elections") - earlierCount); count >= 2*shardCount {
		t.Errorf("%d elections for the %d shards of the starved servers, expected about one for each", count, shardCount)
	}
	c.advance(90 * time.Second)
	c.expectCommits(during, 200*time.Millisecond)
	c.expectCommits(after, maxStall)
	t.Logf("p99 %v during the handover, and %v afterwards", findPercentile(during.latencies, 99), findPercentile(after.latencies, 99))
	if ledCount := starved[0].processes[0].node.CountLedShards(); ledCount == 0 {
		t.Error("the server leads no shard 90 s after its stalls, expected its own")
	}
}

func TestNothingMovesIfAllServersLoseHalfOfTheirCPU(t *testing.T) {
	t.Parallel()
	const duration = 10 * time.Second
	c, startUpdates := startBusyCluster(t)
	earlierCount := c.sumCounter("elections")
	for _, v := range c.servers {
		c.stealHalfOfCPU(v, 20*time.Millisecond, duration)
	}
	startUpdates(duration)
	if c.advance(duration); c.sumCounter("elections") > earlierCount {
		t.Errorf("%d elections, expected none", c.sumCounter("elections")-earlierCount)
	}
}

// Longer iterations would exceed the timeout of the failure detector.
func TestBacklogOfAServerStartsNoHandover(t *testing.T) {
	t.Parallel()
	const duration, maxIterationTime = 10 * time.Second, 55 * time.Millisecond
	c, startUpdates := startBusyCluster(t)
	busy, earlierCount := c.servers[3], c.sumCounter("elections")
	for delay := time.Duration(0); delay < duration; delay += maxIterationTime {
		c.runAfter(delay+time.Microsecond, func() { busy.processes[0].busyUntil = c.now + maxIterationTime - time.Microsecond })
	}
	startUpdates(duration)
	if c.advance(duration); c.sumCounter("elections") > earlierCount {
		t.Errorf("%d elections, expected none", c.sumCounter("elections")-earlierCount)
	}
}

// The slow servers are three members of one replica set. Their neighbours must pass shards on also between the episodes.
func TestServersWhoseStallsComeAndGoHandOverOnce(t *testing.T) {
	t.Parallel()
	const episodeCount, episodeTime, quietTime, maxLedCount = 3, 3 * time.Second, 25 * time.Second, 13
	c := startPlacedCluster(t, 20, 170, 2*time.Millisecond)
	c.config.faults, c.loadClients = []*faultKind{{needsController: true}}, []*client{c.addClient(0)}
	c.startAdministration()
	c.startStream("updates", 50, episodeCount*(episodeTime+quietTime), c.drawRewritesOn(1, func([]uint32) bool { return true }))
	c.advance(2 * time.Second)
	replicas := c.listReplicaServers(0)
	var firstCount uint64
	for episode := range episodeCount {
		for _, index := range []int{0, 1, 3} {
			c.stealHalfOfCPU(replicas[index], 20*time.Millisecond, episodeTime)
		}
		if c.advance(episodeTime + quietTime); episode == 0 {
			firstCount = c.sumCounter("elections")
		}
		for p := range c.allProcesses {
			if count := p.node.CountLedShards(); count > maxLedCount || count > 0 && p.server == replicas[0] {
				t.Fatalf("server %d leads %d shards after episode %d, expected at most %d, and none if it has stalled", p.server.id, count, episode, maxLedCount)
			}
		}
	}
	if count := c.sumCounter("elections") - firstCount; count > 0 {
		t.Errorf("%d elections after the first episode, expected none", count)
	}
}

func TestShardReturnsToItsSecondChoiceWhileTheFirstIsOnProbation(t *testing.T) {
	t.Parallel()
	const shard, probationDelay = 1, 25 * time.Second
	c := startPlacedCluster(t, 7, 7, 2*time.Millisecond)
	c.loadClients = []*client{c.addClient(0)}
	c.startStream("updates", 50, probationDelay, c.drawRewritesOn(1, func([]uint32) bool { return true }))
	replicas := c.listReplicaServers(shard)
	c.stealHalfOfCPU(replicas[0], 20*time.Millisecond, 3*time.Second)
	c.advance(probationDelay)
	second := replicas[1].processes[0]
	for _, isDegraded := range []bool{true, false} {
		second.handleInput(localSource, func() { second.node.SetDegraded(isDegraded) })
		if c.advance(2 * time.Second); (c.findLeader(shard) == second) == isDegraded || c.findLeader(shard).server == replicas[0] {
			t.Errorf("%v leads the shard with the replicas %v while isDegraded is %t for the second", c.findLeader(shard), c.layout.Shards[shard].Servers, isDegraded)
		}
	}
}

func TestStarvedServerShedsItsSessionsWhileAllOthersAreOnProbation(t *testing.T) {
	t.Parallel()
	const duration = 8 * time.Second
	c := startPlacedCluster(t, 5, 10, 2*time.Millisecond)
	starved := c.servers[0]
	for range 2 {
		for _, v := range c.listOtherServers(starved) {
			v.processes[0].pause(time.Second)
			c.advance(1500 * time.Millisecond)
		}
	}
	for range 20 {
		c.loadClients = append(c.loadClients, c.addClient(0))
	}
	drawUpdate := c.drawRewritesOn(1, func([]uint32) bool { return true })
	c.startStream("updates", 200, 2*time.Second+duration, drawUpdate)
	c.advance(2 * time.Second)
	sessionCount := getGauge(starved, "sessions")
	c.stealHalfOfCPU(starved, 20*time.Millisecond, duration)
	c.advance(duration)
	if onProbation := starved.processes[0].getStatus().ServersOnProbation; sessionCount == 0 || len(onProbation) != 4 {
		t.Fatalf("the server had %d sessions, and servers %v are on probation; expected some, and all four others", sessionCount, onProbation)
	}
	if remainingCount := getGauge(starved, "sessions"); remainingCount > 0 {
		t.Errorf("the starved server has %d of its %d sessions, expected none", remainingCount, sessionCount)
	}
}
