package placement

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// applyPlan makes one plan and carries it out. It returns the leadership transfers and the copied replicas.
func applyPlan(layout *wire.Layout, cluster Cluster) (leadershipTransferCount, copyCount int) {
	before, target := layout.Shards, PlanTarget(layout, cluster)
	for changeCount := 1; changeCount > 0; {
		changeCount = AdvanceLayout(layout, target, cluster, newSettledStates(layout, cluster), 1000)
	}
	for shard, set := range layout.Shards {
		if copyCount += len(Subtract(set.Servers, before[shard].Servers)); set.Servers[0] != before[shard].Servers[0] {
			leadershipTransferCount++
		}
	}
	return leadershipTransferCount, copyCount
}

// drawLoads returns loads that differ from rate by up to a fifth.
func drawLoads(random *rand.Rand, shardCount int, rate float64) []ShardLoad {
	loads := make([]ShardLoad, shardCount)
	for shard := range loads {
		loads[shard].EntryRate = rate * (0.8 + 0.4*random.Float64())
		loads[shard].AccessRate = 8 * loads[shard].EntryRate
	}
	return loads
}

// computeImbalance returns the highest load over the mean, of the first positionCount servers of each set.
func computeImbalance(layout *wire.Layout, loads []ShardLoad, positionCount int) float64 {
	sums, total := make([]float64, len(layout.Servers)+1), 0.0
	for shard, set := range layout.Shards {
		for _, id := range set.Servers[:positionCount] {
			sums[id] += loads[shard].EntryRate
			total += loads[shard].EntryRate
		}
	}
	return slices.Max(sums) * float64(len(layout.Servers)) / total
}

func TestEvenOrLightLoadMovesNothing(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, serverCount := range []int{5, 20, 120} {
		layout := newTestLayout(t, serverCount, 0, 1024, 2)
		for round := range 10 {
			loads := drawLoads(random, 1024, 400)
			if round%2 == 0 {
				loads = make([]ShardLoad, 1024)
				loads[0], loads[serverCount] = ShardLoad{400, 50}, ShardLoad{400, 50}
			}
			if leadershipTransferCount, copyCount := applyPlan(layout, Cluster{Loads: loads}); leadershipTransferCount+copyCount > 0 {
				t.Fatalf("%d servers: %d leadership transfers and %d copies, expected none", serverCount, leadershipTransferCount, copyCount)
			}
		}
	}
}

func TestSkewedLoadIsBalancedAndStays(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, size := range [][2]int{{5, 0}, {20, 0}, {21, 3}, {120, 0}} {
		layout, loads := newTestLayout(t, size[0], size[1], 1024, 2), drawLoads(random, 1024, 40)
		for shard, set := range layout.Shards {
			if set.Servers[0] <= 2 {
				loads[shard] = ShardLoad{AccessRate: 8 * 240, EntryRate: 240}
			}
		}
		leadersBefore, replicasBefore := computeImbalance(layout, loads, 1), computeImbalance(layout, loads, 5)
		var planCount, totalLeadershipTransfers, totalCopies int
		for ; planCount < 10; planCount++ {
			leadershipTransferCount, copyCount := applyPlan(layout, Cluster{Loads: loads})
			if leadershipTransferCount+copyCount == 0 {
				break
			}
			totalLeadershipTransfers, totalCopies = totalLeadershipTransfers+leadershipTransferCount, totalCopies+copyCount
		}
		leaders, replicas := computeImbalance(layout, loads, 1), computeImbalance(layout, loads, 5)
		t.Logf("%d servers: leaders %.2f to %.2f, replicas %.2f to %.2f, by %d plans, %d leadership transfers and %d copies",
			size[0], leadersBefore, leaders, replicasBefore, replicas, planCount, totalLeadershipTransfers, totalCopies)
		if planCount == 10 || leaders > 1.4 || replicas > 1.5 {
			t.Error("expected fewer than 10 plans, and at most 1.4 for leaders and 1.5 for replicas")
		}
		checkSets(t, layout, 2+3*(1-min(size[1], 1)))
		// A new controller has measured nothing, and later the load ends.
		for _, later := range [][]ShardLoad{nil, make([]ShardLoad, 1024)} {
			if leadershipTransferCount, copyCount := applyPlan(layout, Cluster{Loads: later}); leadershipTransferCount+copyCount > 0 {
				t.Errorf("%d leadership transfers and %d copies without a load, expected none", leadershipTransferCount, copyCount)
			}
		}
	}
}
