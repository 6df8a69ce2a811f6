package placement

import (
	"fmt"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// Health is a server's availability.
type Health int

// The values of Health.
const (
	Live Health = iota
	Down        // does not answer; keeps its replicas
	Lost        // has been down for so long that its replicas are rebuilt elsewhere
)

// Cluster is what has been observed of a running cluster.
type Cluster struct {
	Health     map[uint32]Health // by server ID; a server that is absent is Live
	ShardBytes []uint64          // by shard; may be nil
}

func (c Cluster) isLeaving(layout *wire.Layout, server *wire.ServerInfo) bool {
	return server.Draining || c.Health[server.Id] == Lost || layout.IsForgotten(server.Id)
}

func (c Cluster) getShardBytes(shard int) uint64 {
	if c.ShardBytes == nil {
		return 0
	}
	return c.ShardBytes[shard]
}

// PlanTarget returns the replica sets that the cluster should reach from layout. It empties the
// servers that are draining, forgotten or lost, spreads zones, and, unless a server is down,
// balances bytes. It fails if fewer than 2F+1 servers would remain.
func PlanTarget(layout *wire.Layout, cluster Cluster) ([]*wire.ReplicaSet, error) {
	stayingCount, hasDownServer := 0, false
	for _, server := range layout.Servers {
		if !cluster.isLeaving(layout, server) {
			stayingCount++
			hasDownServer = hasDownServer || cluster.Health[server.Id] == Down
		}
	}
	if stayingCount < CountReplicas(layout) {
		return nil, fmt.Errorf("only %d servers would remain, but each shard needs %d replicas: add a server first", stayingCount, CountReplicas(layout))
	}
	a := newAssignment(layout, len(layout.Shards), cluster)
	for shard, set := range layout.Shards {
		var members []int
		for _, id := range set.Servers {
			members = append(members, slices.IndexFunc(a.servers, func(server serverLoad) bool { return server.id == id }))
		}
		a.setMembers(shard, members)
	}
	a.evictReplicas()
	if !hasDownServer && !a.isBalanced(triggerTolerance) {
		a.balanceLoad(goalTolerance)
	}
	return a.orderSets(layout.Shards), nil
}
