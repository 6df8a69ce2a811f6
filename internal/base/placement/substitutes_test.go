package placement

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// listActingLeaders returns the first fit server of each replica set.
func listActingLeaders(layout *wire.Layout, cluster Cluster) (leaders []uint32) {
	for _, set := range layout.Shards {
		leaders = append(leaders, set.Servers[max(slices.IndexFunc(set.Servers, func(id uint32) bool { return !cluster.IsUnfit[id] }), 0)])
	}
	return leaders
}

// A tenth of the servers are unfit, and one of them changes in each round.
func TestLeadersStayEvenWithFewTransfersWhileTheUnfitServersChange(t *testing.T) {
	const serverCount, shardCount, roundCount, maxLedCount = 120, 1024, 100, 13 // the mean is 9.5
	const maxTransferCount = roundCount * shardCount / serverCount              // half of those that the unfit servers cause themselves
	random, layout := rand.New(rand.NewPCG(1, 1)), newTestLayout(t, serverCount, 0, shardCount, 2)
	var unfit []uint32
	transferCount, highestCount := 0, 0
	for range roundCount {
		for len(unfit) < serverCount/10 {
			unfit = append(unfit, 1+random.Uint32N(serverCount))
		}
		cluster := Cluster{IsUnfit: map[uint32]bool{}, HasFitnessChanged: true}
		for _, id := range unfit {
			cluster.IsUnfit[id] = true
		}
		before, ledCounts := listActingLeaders(layout, cluster), map[uint32]int{}
		applyPlan(layout, cluster)
		for shard, leader := range listActingLeaders(layout, cluster) {
			if ledCounts[leader]++; leader != before[shard] {
				transferCount++
			}
			highestCount = max(highestCount, ledCounts[leader])
		}
		cluster.HasFitnessChanged = false
		if target := PlanTarget(layout, cluster); !slices.Equal(listActingLeaders(&wire.Layout{Shards: target}, cluster), listActingLeaders(layout, cluster)) {
			t.Fatal("a second plan for the same servers changes a leader")
		}
		unfit = unfit[1:]
	}
	t.Logf("%d transfers in %d rounds; a server has led at most %d shards", transferCount, roundCount, highestCount)
	if highestCount > maxLedCount || transferCount > maxTransferCount {
		t.Errorf("expected at most %d transfers and %d shards", maxTransferCount, maxLedCount)
	}
}

func TestLoadIsBalancedWhileServersAreUnfit(t *testing.T) {
	const serverCount, shardCount = 20, 170
	layout := newTestLayout(t, serverCount, 0, shardCount, 2)
	cluster := Cluster{
		Health: map[uint32]Health{2: Down}, IsUnfit: map[uint32]bool{2: true, 4: true},
		Loads: drawLoads(rand.New(rand.NewPCG(1, 1)), shardCount, 400),
	}
	if _, copyCount := applyPlan(layout, cluster); copyCount > 0 {
		t.Errorf("%d replicas were copied, expected none", copyCount)
	}
	loads, total := make([]float64, serverCount+1), 0.0
	for shard, leader := range listActingLeaders(layout, cluster) {
		loads[leader] += cluster.Loads[shard].AccessRate
		total += cluster.Loads[shard].AccessRate
	}
	if ratio := slices.Max(loads) * (serverCount - 2) / total; ratio > 1+leaderLimits.trigger {
		t.Errorf("the busiest server has %.2f times the mean load, expected at most %.2f", ratio, 1+leaderLimits.trigger)
	}
}

// The relief of a substitute also moves the shards of fit servers, which no return of a first choice undoes.
func TestLeadersAreEvenAgainOnceNoServerIsUnfit(t *testing.T) {
	const serverCount, shardCount = 20, 170
	layout := newTestLayout(t, serverCount, 0, shardCount, 2)
	for _, isUnfit := range []map[uint32]bool{{1: true, 2: true, 4: true}, {2: true, 5: true, 6: true}, {}} {
		applyPlan(layout, Cluster{IsUnfit: isUnfit, HasFitnessChanged: true})
	}
	ledCounts := make([]int, serverCount)
	for _, leader := range listActingLeaders(layout, Cluster{}) {
		ledCounts[leader-1]++
	}
	if slices.Max(ledCounts)-slices.Min(ledCounts) > 1 {
		t.Errorf("the servers lead %v shards, expected a difference of at most 1", ledCounts)
	}
}
