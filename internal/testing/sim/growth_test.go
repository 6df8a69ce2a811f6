package sim

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// takeP99 returns the 99th percentile of the commits since the last call.
func (l *uniformLoad) takeP99(t *testing.T, phase string) time.Duration {
	latencies := slices.Sorted(slices.Values(l.latencies))
	l.latencies = nil
	getQuantile := func(permille int) time.Duration { return latencies[(len(latencies)-1)*permille/1000] }
	t.Logf("%s: %d commits, p50 %v, p99 %v, p99.9 %v, slowest %v", phase, len(latencies), getQuantile(500), getQuantile(990), getQuantile(999), getQuantile(1000))
	return getQuantile(990)
}

// isBalanced does not wait for the new servers to become acceptors of requests to forget, which they do one per step.
func (s *simulation) isBalanced() bool {
	leader := s.findController(s.findLeader(0))
	return leader != nil && leader.GetStatus().GetIsBalanced() && leader.GetLayout().Version == s.layout.Version
}

// startControlledCluster returns a cluster whose controllers have the settings of a real one.
func startControlledCluster(serverCount, shardCount int, replaceAfter time.Duration) *sizedCluster {
	c := newSizedCluster(serverCount, shardCount)
	c.config.faults = []*faultKind{commandsFaultKind}
	c.startCluster()
	c.startAdministration()
	for p := range c.allProcesses {
		c.stopController(p)
		c.administration.clockRate, c.administration.maxMoveCount, c.administration.replaceAfter = 1, 0, replaceAfter
		c.startController(p)
	}
	return c
}

func (s *simulation) joinServers(count int) {
	for number := range count {
		name := fmt.Sprint("joined", number)
		s.sendCommand(0, &wire.AdminRequest{Join: &wire.ServerInfo{Name: name, Address: name}})
	}
}

// With -size-servers, the cluster grows to that many.
func TestGrowthFromFiveToFiftyServersAtMostDoublesTheP99(t *testing.T) {
	t.Parallel()
	const commitRate = 600
	finalCount := cmp.Or(*sizeServers, 50)
	maxGrowthDuration := time.Duration(finalCount) * 2 * time.Second
	shardCount := 128
	if *isLong {
		shardCount = *sizeShards
	}
	c := startControlledCluster(5, shardCount, 5*time.Second)
	defer c.stopTasks()
	load := c.startUniformLoad(commitRate, never/2)
	c.runLong(2 * time.Second)
	load.latencies = nil
	c.runLong(2 * time.Second)
	before, start := load.takeP99(t, "before"), c.now
	c.joinServers(finalCount - len(c.servers))
	for len(c.servers) < finalCount || !c.isBalanced() {
		if c.runLong(250 * time.Millisecond); c.now-start > maxGrowthDuration {
			t.Fatalf("the growth takes more than %v: %v", maxGrowthDuration, c.checkRebalanced())
		}
		if index := slices.IndexFunc(c.layout.Servers, (*wire.ServerInfo).GetLost); index >= 0 {
			t.Fatalf("server %v is being replaced", c.layout.Servers[index])
		}
	}
	during := load.takeP99(t, fmt.Sprint("growth in ", c.now-start))
	if fewestCount := slices.Min(countReplicasByServer(c.layout)); fewestCount == 0 {
		t.Error("a server has no replica")
	}
	if unfinishedCount := load.startedCount - load.committedCount; during > 2*before || len(c.servers) != finalCount || unfinishedCount > commitRate/20 {
		t.Errorf("the p99 was %v during the growth to %d servers, and %d transactions have not committed; expected at most twice %v, and only the last few",
			during, len(c.servers), unfinishedCount, before)
	}
}

// Each server runs for 5 ms, and then waits for a core for 120 ms on average, as 50 servers on three cores do.
// The control has the same waits without the joins.
func TestGrowthOfStarvedServersFailsFewTransactions(t *testing.T) {
	t.Parallel()
	const runTime, meanWait, duration = 5 * time.Millisecond, 120 * time.Millisecond, 20 * time.Second
	knownbug.ExpectFailure(t, checkAfterControl(t, func(hasJoins bool) error {
		c := startControlledCluster(5, 64, time.Hour)
		defer c.stopTasks()
		c.runLong(2 * time.Second)
		load := c.startUniformLoad(50, duration)
		if hasJoins {
			c.joinServers(45)
		}
		nextPauseAt := map[*process]time.Duration{}
		for end := c.now + duration + hotTimeout; c.now < end; c.runLong(runTime) {
			for p := range c.allProcesses {
				if c.now >= nextPauseAt[p] {
					wait := time.Millisecond + time.Duration(c.random.ExpFloat64()*float64(meanWait))
					p.pause(wait)
					nextPauseAt[p] = c.now + wait + runTime
				}
			}
		}
		if failedCount := load.startedCount - load.committedCount; failedCount > load.startedCount/200 {
			return fmt.Errorf("%d of %d transactions have not committed within %v, expected at most 0.5%%", failedCount, load.startedCount, hotTimeout)
		}
		return nil
	}))
}

func countReplicasByServer(layout *wire.Layout) []int {
	counts := make([]int, len(layout.Servers))
	for _, set := range layout.Shards {
		for _, server := range set.Servers {
			counts[layout.FindPosition(server)]++
		}
	}
	return counts
}
