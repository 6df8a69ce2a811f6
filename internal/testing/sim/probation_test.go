package sim

import (
	"testing"
	"time"
)

// The server loses its shards, gets them back after its first fault, and loses them again: three elections per shard, and
// now and then a fourth because the first successor has a shorter log than another.
func TestServerThatFailsRepeatedlyTakesItsShardsBackOnce(t *testing.T) {
	t.Parallel()
	const faultCount, faultInterval = 5, 15 * time.Second
	for name, injectFault := range map[string]func(*simulation, *server){
		"stalls": func(_ *simulation, v *server) { v.processes[0].pause(900 * time.Millisecond) },
		"slow network": func(s *simulation, v *server) {
			setLatency := func(latency time.Duration) {
				for _, other := range s.listOtherServers(v) {
					s.getLink(v.id, other.id).extraLatency = latency
				}
			}
			setLatency(50 * time.Millisecond)
			s.runAfter(time.Second, func() { setLatency(0) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startDepotClusterWith(t, 2*time.Millisecond, 7, 1)
			c.createDepot("depot", false)
			reassignments := c.startReassignments("depot", 20, faultCount*faultInterval)
			c.advance(3 * time.Second)
			faulty := c.servers[0]
			countLedShards := faulty.processes[0].node.CountLedShards
			shardCount, earlierCount := countLedShards(), c.sumCounter("elections")
			for range faultCount {
				injectFault(c.simulation, faulty)
				c.advance(faultInterval)
			}
			if count := int(c.sumCounter("elections") - earlierCount); count < 3*shardCount || count >= 4*shardCount {
				t.Errorf("%d elections for the %d shards of the faulty server, expected about three for each", count, shardCount)
			}
			c.expectCommits(reassignments, time.Second)
			if c.advance(5 * time.Minute); countLedShards() != shardCount {
				t.Errorf("the server leads %d shards after five healthy minutes, expected %d", countLedShards(), shardCount)
			}
		})
	}
}

// On a contended host, a server is slow while it leads, and just below that limit while it does not.
func TestServerThatStaysSlowerThanItsPeersGetsNoShardBack(t *testing.T) {
	t.Parallel()
	const duration = time.Minute
	c := startDepotClusterWith(t, 2*time.Millisecond, 7, 1)
	c.createDepot("depot", false)
	reassignments := c.startReassignments("depot", 20, duration)
	c.advance(3 * time.Second)
	contended := c.servers[0]
	setLatency := func(latency time.Duration) {
		for _, other := range c.listOtherServers(contended) {
			c.getLink(contended.id, other.id).extraLatency = latency
		}
	}
	countLedShards := contended.processes[0].node.CountLedShards
	shardCount, earlierCount := countLedShards(), c.sumCounter("elections")
	for end := c.now + duration; c.now < end; c.advance(100 * time.Millisecond) {
		if setLatency(15 * time.Millisecond); countLedShards() > 0 {
			setLatency(50 * time.Millisecond)
		}
	}
	if count := int(c.sumCounter("elections") - earlierCount); count >= 2*shardCount {
		t.Errorf("%d elections for the %d shards of the contended server, expected about one for each", count, shardCount)
	}
	c.expectCommits(reassignments, time.Second)
	setLatency(0)
	if c.advance(40 * time.Second); countLedShards() != shardCount {
		t.Errorf("the server leads %d shards 40 s after the contention, expected %d", countLedShards(), shardCount)
	}
}
