package placement

import (
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// Health is a server's availability.
type Health int

// The values of Health.
const (
	Live Health = iota
	Down        // does not answer; keeps its replicas
	Lost        // has been down for so long that its replicas are rebuilt elsewhere
)

// ClassifyServers returns the health of the servers in downtimes. One that has been down for
// replaceAfter is lost, unless more than F servers and more than a quarter of all are down. That is
// an outage of a zone or the network, and copying so much would overload the servers that remain.
func ClassifyServers(layout *wire.Layout, downtimes map[uint32]time.Duration, replaceAfter time.Duration) map[uint32]Health {
	health, downCount := map[uint32]Health{}, 0
	for id := range downtimes {
		if !layout.IsForgotten(id) {
			downCount++
		}
	}
	isOutage := downCount > max(int(layout.FaultTolerance), len(layout.Servers)/4)
	for id, downtime := range downtimes {
		health[id] = Down
		if downtime >= replaceAfter && !isOutage {
			health[id] = Lost
		}
	}
	return health
}

// Cluster is what has been observed of a running cluster.
type Cluster struct {
	Health     map[uint32]Health // by server ID; a server that is absent is Live
	ShardBytes []uint64          // by shard; may be nil
	Loads      []ShardLoad       // by shard; may be nil
	IsUnfit    map[uint32]bool   // by server ID; see substitutes.go
	// IsStalled has the servers whose disk makes no progress. They receive no replicas, but balancing may still relieve them.
	IsStalled map[uint32]bool
	// HasFitnessChanged is set if IsUnfit differs from that of the last plan. Otherwise uneven counts are due to load.
	HasFitnessChanged bool
}

func (c Cluster) isLive(layout *wire.Layout, id uint32) bool {
	return c.Health[id] == Live && !layout.IsForgotten(id)
}

func (c Cluster) canReceive(layout *wire.Layout, id uint32) bool {
	return c.isLive(layout, id) && !c.IsStalled[id]
}

// MustLeave reports whether a server is draining, forgotten or lost.
func (c Cluster) MustLeave(layout *wire.Layout, id uint32) bool {
	return layout.FindServer(id).GetDraining() || layout.IsForgotten(id) || c.Health[id] == Lost
}

// findLeavingServers returns the servers to empty: the forgotten, the lost and the draining, in that
// order of priority, for as long as 2F+1 others remain.
func (c Cluster) findLeavingServers(layout *wire.Layout) map[uint32]bool {
	leaving := map[uint32]bool{}
	for _, mustLeave := range []func(*wire.ServerInfo) bool{
		func(server *wire.ServerInfo) bool { return layout.IsForgotten(server.Id) },
		func(server *wire.ServerInfo) bool { return c.Health[server.Id] == Lost },
		(*wire.ServerInfo).GetDraining,
	} {
		for _, server := range layout.Servers {
			if mustLeave(server) && len(layout.Servers)-len(leaving) > layout.CountReplicas() {
				leaving[server.Id] = true
			}
		}
	}
	return leaving
}

// suspendsBalancing reports whether a server that keeps its replicas is down.
func (c Cluster) suspendsBalancing(layout *wire.Layout) bool {
	leaving := c.findLeavingServers(layout)
	return slices.ContainsFunc(layout.Servers, func(server *wire.ServerInfo) bool {
		return !c.isLive(layout, server.Id) && !leaving[server.Id]
	})
}

func (c Cluster) getShardBytes(shard int) uint64 {
	if c.ShardBytes == nil {
		return 0
	}
	return c.ShardBytes[shard]
}

// PlanTarget returns the replica sets that the cluster should reach from layout. It empties the
// servers that are draining, forgotten or lost, spreads zones, and, unless a server is down,
// balances bytes and limits peers. If that leaves nothing to do, it balances load.
func PlanTarget(layout *wire.Layout, cluster Cluster) []*wire.ReplicaSet {
	a := newAssignment(layout, len(layout.Shards), cluster)
	for shard, set := range layout.Shards {
		var members []int
		for _, id := range set.Servers {
			members = append(members, slices.IndexFunc(a.servers, func(server serverLoad) bool { return server.id == id }))
		}
		a.setMembers(shard, members)
	}
	currentSets := slices.Clone(a.sets)
	a.evictReplicas()
	if !cluster.suspendsBalancing(layout) {
		if layout.Rebalancing || !a.isBalanced(triggerTolerance) {
			a.balanceLoad(a.computeGoalTolerance())
		}
		a.limitPeers()
	}
	keepsReplicas := slices.EqualFunc(currentSets, a.sets, slices.Equal)
	// Counts that are uneven after a finished plan are so because of load or substitutes. A server that is down or stalled makes them no less even.
	keepsLeaders := keepsReplicas &&
		(layout.FinishedInputsDigest == ComputeInputsDigest(layout, cluster) || cluster.suspendsBalancing(layout) || len(cluster.IsStalled) > 0)
	if cluster.HasFitnessChanged && len(cluster.IsUnfit) == 0 {
		keepsLeaders = false // the last substitute is gone
	}
	firstChoices := a.chooseLeaders(layout.Shards, !keepsLeaders)
	balancesLoad := cluster.Loads != nil && keepsReplicas
	isUnavailable := func(server serverLoad) bool { return server.isDown || server.isLeaving || server.isUnfit }
	if balancesLoad && !slices.ContainsFunc(a.servers, isUnavailable) {
		a.balanceReplicaLoad(firstChoices, cluster.Loads)
	}
	leaders := a.findActingLeaders(firstChoices, layout.Shards)
	if cluster.HasFitnessChanged || !keepsLeaders {
		a.relieveSubstitutes(firstChoices, leaders)
	}
	if balancesLoad {
		a.balanceLeaderLoad(leaders, cluster.Loads)
	}
	for shard, leader := range leaders {
		if !a.servers[firstChoices[shard]].isUnfit || a.servers[leader].isUnfit {
			firstChoices[shard] = leader
		}
	}
	return a.orderSets(firstChoices, leaders)
}
