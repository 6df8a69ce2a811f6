package sim

import (
	"fmt"
	"testing"
	"time"
)

// A stall exceeds the shortest timeout only if a ping arrives at its start, so the test tries many seeds.
func TestFirstStallsOf58MillisecondsCauseNoElection(t *testing.T) {
	t.Parallel()
	const maxSeedCount = 500
	var violation error
	for seed := uint64(1); seed <= maxSeedCount && violation == nil; seed++ {
		s := newQuietSimulation(seed, nil, 8)
		result := s.runScript(func() {
			s.waitForConvergence()
			s.runFor(3 * time.Second)
			electionCount := s.sumCounter("elections")
			for _, v := range s.servers {
				v.processes[0].pause(58 * time.Millisecond)
				s.runFor(s.random.drawAround(200 * time.Millisecond))
			}
			if count := s.sumCounter("elections") - electionCount; count > 0 {
				violation = fmt.Errorf("%d elections with seed %d, expected none", count, seed)
			}
			s.expectCommit(nil, time.Second, s.listShards()...)
		})
		if result.Err != nil {
			t.Fatalf("seed %d: %v", seed, result.Err)
		}
	}
	if violation != nil {
		t.Error(violation)
	}
}

// A starved server stalls repeatedly, and reads only some of its connections in between. The others try relays meanwhile. Those
// copies must not overtake the batches that wait, because each reset ends the watches' streams and repeats the lock requests.
func TestStallsOfAServerResetNoLink(t *testing.T) {
	t.Parallel()
	const stallCount, stallInterval = 5, 150 * time.Millisecond
	c := startDepotClusterWith(t, 2*time.Millisecond, 12, 1)
	c.createDepot("depot", false)
	reassignments := c.startReassignments("depot", 50, 3*time.Second)
	c.advance(time.Second)
	resetCount, starved := c.sumCounter("link_resets"), c.servers[0]
	for _, other := range c.servers[6:] {
		c.blockLink(other.id, starved.id, stallCount*stallInterval, true)
		c.blockLink(starved.id, other.id, stallCount*stallInterval, true)
	}
	for range stallCount {
		starved.processes[0].pause(stallInterval - 5*time.Millisecond)
		c.advance(stallInterval)
	}
	c.advance(3 * time.Second)
	if count := c.sumCounter("link_resets") - resetCount; count > 0 {
		t.Errorf("%d links were reset, expected none", count)
	}
	c.expectCommits(reassignments, 2*time.Second)
}
