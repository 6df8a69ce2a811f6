package placement

import (
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// maxLayoutBytes keeps an encoded layout, with its plan, within the size limit of one object.
const maxLayoutBytes = 900 << 10

// ComputeInputsDigest returns a hash of the servers, their health and the preferred zones. A plan is valid while it is unchanged.
func ComputeInputsDigest(layout *wire.Layout, cluster Cluster) uint64 {
	var inputs []byte
	for _, server := range layout.Servers {
		inputs = fmt.Appendln(inputs,
			server.Id, server.Zone, server.Draining, layout.IsForgotten(server.Id), cluster.Health[server.Id])
		if cluster.IsStalled[server.Id] {
			inputs = append(inputs, "stalled\n"...)
		}
	}
	for _, zone := range layout.PreferredZones {
		inputs = fmt.Appendln(inputs, zone)
	}
	return xxhash.Sum64(inputs)
}

// LoadTarget returns the target that AdvanceLayout has stored in layout. It returns nil if that target has
// been reached, or was planned for other servers or another health.
//
// A controller must continue the stored target. One that it planned from a layout halfway to that target could
// reverse the last step, and a step can itself move the controller, so rebalancing would never end.
func LoadTarget(layout *wire.Layout, cluster Cluster) []*wire.ReplicaSet {
	plan := layout.Plan
	if len(plan.GetShards()) != len(layout.Shards) || plan.InputsDigest != ComputeInputsDigest(layout, cluster) {
		return nil
	}
	target := slices.Clone(layout.Shards)
	for shard, set := range plan.Shards {
		if len(set.Servers) > 0 {
			target[shard] = set
		}
	}
	return target
}

// AdvanceLayout applies PlanStep to layout, stores the rest of target in it, and returns the number of replica
// sets that have changed.
func AdvanceLayout(
	layout *wire.Layout, target []*wire.ReplicaSet, cluster Cluster, states []ShardState, moveLimit int,
) (changeCount int) {
	layout.Shards, changeCount = PlanStep(layout, target, cluster, states, moveLimit)
	// PlanTarget does not balance while a server is down, so balancing that has begun is then unfinished.
	isSuspended := layout.Rebalancing && cluster.suspendsBalancing(layout)
	layout.Rebalancing = isSuspended || hasBalancingMoves(layout, cluster, target)
	storeTarget(layout, target, cluster)
	if digest := ComputeInputsDigest(layout, cluster); layout.Plan == nil && changeCount > 0 {
		layout.FinishedInputsDigest = digest
	} else if digest != layout.FinishedInputsDigest && changeCount > 0 {
		layout.FinishedInputsDigest = 0
	}
	return changeCount
}

// storeTarget sets layout.Plan to the sets of target that differ from layout's. It omits those that do not fit
// in maxLayoutBytes, which are planned again after the others.
func storeTarget(layout *wire.Layout, target []*wire.ReplicaSet, cluster Cluster) {
	const emptySetBytes = 2
	layout.Plan = nil
	plan := &wire.Plan{InputsDigest: ComputeInputsDigest(layout, cluster)}
	freeBytes := maxLayoutBytes - layout.SizeVT() - emptySetBytes*len(target)
	for shard, set := range target {
		if slices.Equal(set.Servers, layout.Shards[shard].Servers) || set.SizeVT() > freeBytes {
			set = &wire.ReplicaSet{}
		} else {
			layout.Plan = plan
		}
		freeBytes -= set.SizeVT()
		plan.Shards = append(plan.Shards, set)
	}
}

// hasBalancingMoves reports whether target takes a replica from a server that stays.
func hasBalancingMoves(layout *wire.Layout, cluster Cluster, target []*wire.ReplicaSet) bool {
	for shard, set := range layout.Shards {
		for _, id := range Subtract(set.Servers, target[shard].Servers) {
			if !cluster.MustLeave(layout, id) {
				return true
			}
		}
	}
	return false
}
