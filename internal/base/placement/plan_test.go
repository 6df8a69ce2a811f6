package placement

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

var seedCount = flag.Uint64("seeds", 400, "the number of random layouts from which the planner must converge")

// drawCluster returns a layout with arbitrary zones and replica sets, and an arbitrary health and sizes.
func drawCluster(random *rand.Rand) (*wire.Layout, Cluster) {
	layout := &wire.Layout{FaultTolerance: random.Uint32N(3), Rebalancing: random.IntN(2) == 0}
	replicaCount := layout.CountReplicas()
	layout.Servers = newServers(1, replicaCount+random.IntN([]int{6, 30}[random.IntN(2)]), 0)
	cluster := Cluster{Health: map[uint32]Health{}}
	zoneCount, faultPercent := random.IntN(6), []int{0, 10, 30}[random.IntN(3)]
	for _, server := range layout.Servers {
		if zoneCount > 0 {
			server.Zone = fmt.Sprint("zone", random.IntN(zoneCount))
		}
		if random.IntN(100) >= faultPercent {
			continue
		}
		switch random.IntN(4) {
		case 0:
			server.Draining = true
		case 1:
			AddForgotten(layout, server.Id)
		default:
			cluster.Health[server.Id] = []Health{Down, Lost}[random.IntN(2)]
		}
	}
	usedCount := replicaCount + random.IntN(len(layout.Servers)-replicaCount+1) // the others have just joined
	maxShardBytes := []uint64{1, 1 << 30}[random.IntN(2)]
	for range 1 + random.IntN(96) {
		set := &wire.ReplicaSet{}
		for _, index := range random.Perm(usedCount)[:replicaCount] {
			set.Servers = append(set.Servers, layout.Servers[index].Id)
		}
		layout.Shards = append(layout.Shards, set)
		cluster.ShardBytes = append(cluster.ShardBytes, random.Uint64N(maxShardBytes))
	}
	return layout, cluster
}

// Every step is taken by a new controller, which knows only the layout.
func TestPlannerConvergesFromAnyLayoutAcrossControllers(t *testing.T) {
	const maxChangesPerShard = 3
	for seed := range *seedCount {
		random := rand.New(rand.NewPCG(seed, 4))
		layout, cluster := drawCluster(random)
		moveLimit, totalChangeCount := 1+random.IntN(8), 0
		for changeCount := 1; changeCount > 0; totalChangeCount += changeCount {
			if totalChangeCount > maxChangesPerShard*len(layout.Shards) {
				t.Fatalf("seed %d: %d shards have not converged after %d changes",
					seed, len(layout.Shards), totalChangeCount)
			}
			target := resumeOrPlanTarget(layout, cluster)
			changeCount = AdvanceLayout(layout, target, cluster, newSettledStates(layout, cluster), moveLimit)
		}
		checkSets(t, layout, layout.CountReplicas())
		if layout.Plan != nil {
			t.Fatalf("seed %d: no step is left, but the plan is unfinished: %v", seed, layout.Plan)
		}
		if cluster.suspendsBalancing(layout) {
			continue // some replicas may have no live receiver
		}
		checkSets(t, layout, newAssignment(layout, len(layout.Shards), cluster).zoneLimit)
		replicaCounts := countPositions(layout, layout.CountReplicas())
		for id := range cluster.findLeavingServers(layout) {
			if replicaCounts[id] > 0 {
				t.Fatalf("seed %d: server %d must leave, but has %d replicas", seed, id, replicaCounts[id])
			}
		}
	}
}

// The controller runs on the leader of shard 0, so a step that changes that leader replaces the controller.
func TestGrowthConvergesWhenItsStepsMoveTheController(t *testing.T) {
	const shardCount, moveLimit = 1024, 8
	layout := newTestLayout(t, 5, 0, shardCount, 2)
	for serverCount := 6; serverCount <= 9; serverCount++ {
		layout.Servers = append(layout.Servers, newServers(serverCount, 1, 0)...)
		target := PlanTarget(layout, Cluster{})
		for stepCount, changeCount := 0, 1; changeCount > 0; stepCount++ {
			if stepCount > shardCount {
				t.Fatalf("growth to %d servers has not finished after %d steps", serverCount, stepCount)
			}
			controller := layout.Shards[0].Servers[0]
			changeCount = AdvanceLayout(layout, target, Cluster{}, newSettledStates(layout, Cluster{}), moveLimit)
			if layout.Shards[0].Servers[0] != controller {
				target = resumeOrPlanTarget(layout, Cluster{})
			}
		}
	}
}

func resumeOrPlanTarget(layout *wire.Layout, cluster Cluster) []*wire.ReplicaSet {
	if target := LoadTarget(layout, cluster); target != nil {
		return target
	}
	return PlanTarget(layout, cluster)
}

func TestStoredPlanIsVoidOnceAServerFails(t *testing.T) {
	layout := newTestLayout(t, 5, 0, 64, 2)
	layout.Servers = append(layout.Servers, newServers(6, 1, 0)...)
	target := PlanTarget(layout, Cluster{})
	AdvanceLayout(layout, target, Cluster{}, newSettledStates(layout, Cluster{}), 1)
	if !slices.EqualFunc(LoadTarget(layout, Cluster{}), target, wire.Equal) {
		t.Error("LoadTarget does not return the target of the last step")
	}
	if LoadTarget(layout, Cluster{Health: map[uint32]Health{6: Down}}) != nil {
		t.Error("LoadTarget returns a target whose receiver is down")
	}
}

func TestLargestLayoutFitsInAnObjectWithItsPlan(t *testing.T) {
	layout := &wire.Layout{FaultTolerance: 8, Servers: newServers(1, maxServerCount, 0)}
	current, next := make([]uint32, layout.CountReplicas()), make([]uint32, layout.CountReplicas())
	for index := range current {
		current[index], next[index] = uint32(1000+index), uint32(2000+index)
	}
	layout.Shards = slices.Repeat([]*wire.ReplicaSet{{Servers: current}}, MaxShardCount)
	storeTarget(layout, slices.Repeat([]*wire.ReplicaSet{{Servers: next}}, MaxShardCount), Cluster{})
	if size := layout.SizeVT(); size > 1<<20 || layout.Plan == nil {
		t.Errorf("the layout has %d bytes, and has a plan: %t; expected at most 1 MiB with a plan",
			size, layout.Plan != nil)
	}
}

func TestStalledBalancingDoesNotDelayReplacement(t *testing.T) {
	const moveLimit = 8
	layout := newTestLayout(t, 12, 0, 256, 2)
	layout.Servers = append(layout.Servers, newServers(13, 1, 0)...)
	states := newSettledStates(layout, Cluster{})
	stalledCount := 0
	for shard, set := range layout.Shards {
		if !slices.Contains(set.Servers, 1) && stalledCount < moveLimit { // server 13 never finishes these copies
			layout.Shards[shard] = &wire.ReplicaSet{Servers: append(slices.Clone(set.Servers[:4]), 13)}
			stalledCount++
		}
	}
	cluster := Cluster{Health: map[uint32]Health{1: Lost}}
	before := countPositions(layout, 5)[1]
	AdvanceLayout(layout, PlanTarget(layout, cluster), cluster, states, moveLimit)
	if movedCount := before - countPositions(layout, 5)[1]; movedCount != moveLimit {
		t.Errorf("%d replicas of the lost server have begun to move, expected %d", movedCount, moveLimit)
	}
}

func TestMoveToAServerThatFailsIsPlannedAgain(t *testing.T) {
	layout := newTestLayout(t, 8, 0, 64, 2)
	layout.Servers[0].Draining = true
	states := newSettledStates(layout, Cluster{})
	AdvanceLayout(layout, PlanTarget(layout, Cluster{}), Cluster{}, states, 1000)
	cluster := Cluster{Health: map[uint32]Health{5: Down}}
	for shard, set := range PlanTarget(CancelBlockedMoves(layout, cluster, states), cluster) {
		if slices.Contains(set.Servers, 1) || slices.Contains(Subtract(set.Servers, states[shard].Voters), 5) {
			t.Fatalf("shard %d is to move from %v to %v, with server 1 draining and 5 down",
				shard, states[shard].Voters, set.Servers)
		}
	}
}
