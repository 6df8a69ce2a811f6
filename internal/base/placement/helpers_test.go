package placement

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// newServers returns count servers with consecutive IDs, dealt to zoneCount zones (0: no zones).
func newServers(firstID, count, zoneCount int) (servers []*wire.ServerInfo) {
	for id := firstID; id < firstID+count; id++ {
		server := &wire.ServerInfo{Id: uint32(id), Name: fmt.Sprint("s", id), Address: fmt.Sprint("host", id, ":7400")}
		if zoneCount > 0 {
			server.Zone = fmt.Sprint("zone", id%zoneCount)
		}
		servers = append(servers, server)
	}
	return servers
}

func newTestLayout(t *testing.T, serverCount, zoneCount, shardCount, faultTolerance int) *wire.Layout {
	t.Helper()
	layout, err := NewLayout(1, newServers(1, serverCount, zoneCount), shardCount, faultTolerance)
	if err != nil {
		t.Fatal(err)
	}
	return layout
}

// countPositions counts each server's appearances in the first positionCount positions of the sets.
func countPositions(layout *wire.Layout, positionCount int) map[uint32]int {
	counts := map[uint32]int{}
	for _, server := range layout.Servers {
		counts[server.Id] = 0
	}
	for _, set := range layout.Shards {
		for _, id := range set.Servers[:positionCount] {
			counts[id]++
		}
	}
	return counts
}

func countPeers(layout *wire.Layout) map[uint32]int {
	pairs, counts := map[[2]uint32]bool{}, map[uint32]int{}
	for _, set := range layout.Shards {
		for _, id := range set.Servers {
			for _, peer := range set.Servers {
				if pair := [2]uint32{id, peer}; id != peer && !pairs[pair] {
					pairs[pair] = true
					counts[id]++
				}
			}
		}
	}
	return counts
}

func findRange(counts map[uint32]int) (lowest, highest int) {
	values := slices.Collect(maps.Values(counts))
	return slices.Min(values), slices.Max(values)
}

// checkSets verifies that each set has 2F+1 distinct servers, at most zoneLimit of them in one zone.
func checkSets(t *testing.T, layout *wire.Layout, zoneLimit int) {
	t.Helper()
	for shard, set := range layout.Shards {
		if len(set.Servers) != layout.CountReplicas() || len(slices.Compact(slices.Sorted(slices.Values(set.Servers)))) != len(set.Servers) {
			t.Fatalf("shard %d has the replica set %v", shard, set.Servers)
		}
		zoneCounts := map[string]int{}
		for _, id := range set.Servers {
			zone := layout.FindServer(id).Zone
			if zoneCounts[zone]++; zone != "" && zoneCounts[zone] > zoneLimit {
				t.Fatalf("shard %d has more than %d replicas in %s: %v", shard, zoneLimit, zone, set.Servers)
			}
		}
	}
}

// rebalance applies steps until none is left, as the controller does, and returns the number of
// replicas that were copied. Each step is complete before the next.
func rebalance(t *testing.T, layout *wire.Layout, cluster Cluster) (copyCount int) {
	t.Helper()
	target := PlanTarget(layout, cluster)
	for {
		states := newSettledStates(layout, cluster)
		sets, changeCount := PlanStep(layout, target, cluster, states, 1000)
		if changeCount == 0 {
			return copyCount
		}
		incoming := map[uint32]int{}
		for shard, set := range sets {
			for _, id := range Subtract(set.Servers, layout.Shards[shard].Servers) {
				copyCount++
				if incoming[id]++; incoming[id] > slotCount || !cluster.isLive(layout, id) {
					t.Fatalf("server %d receives %d replicas in one step; its health is %v", id, incoming[id], cluster.Health[id])
				}
			}
		}
		layout.Shards = sets
	}
}

func newSettledStates(layout *wire.Layout, cluster Cluster) (states []ShardState) {
	for _, set := range layout.Shards {
		leader := set.Servers[max(0, slices.IndexFunc(set.Servers, func(id uint32) bool { return cluster.isLive(layout, id) }))]
		states = append(states, ShardState{Leader: leader, Voters: set.Servers})
	}
	return states
}

// drainAndRemove empties the given servers and removes them. It returns the number of replicas that
// were copied, and the number that the servers held.
func drainAndRemove(t *testing.T, layout *wire.Layout, servers []*wire.ServerInfo) (copyCount, minimum int) {
	t.Helper()
	before := countPositions(layout, layout.CountReplicas())
	for _, server := range servers {
		server.Draining = true
		minimum += before[server.Id]
	}
	copyCount = rebalance(t, layout, Cluster{})
	after := countPositions(layout, layout.CountReplicas())
	for _, server := range servers {
		if after[server.Id] > 0 {
			t.Fatalf("drained server %d still has %d replicas", server.Id, after[server.Id])
		}
	}
	layout.Servers = slices.DeleteFunc(layout.Servers, (*wire.ServerInfo).GetDraining)
	return copyCount, minimum
}
