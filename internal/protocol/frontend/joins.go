package frontend

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/affinity"
	"github.com/dalmoor-freight/qgraph/internal/protocol/relocation"
)

// listJoins returns none for a commit that other transactions wait for, because a join needs a read first.
func (cs *commitService) listJoins(op *operation, plan relocation.Plan) []affinity.Join {
	commit := plan.Commit
	if len(commit.GroupChanges) > 0 || len(commit.Parts) > maxUnlocatedParts || op.lock != nil || commit.ContendedKey != "" {
		return nil
	}
	return cs.placer.ListJoins(commit, plan.FindShard)
}

// listJoinReads reads each object as for a move. Of an anchor, only the group is needed.
func listJoinReads(joins []affinity.Join) (reads []planningRead) {
	for _, join := range joins {
		reads = append(reads, planningRead{key: join.Key, counter: wire.WholeObject, isHeld: true})
		if !slices.ContainsFunc(reads, func(read planningRead) bool { return read.key == join.AnchorKey }) {
			reads = append(reads, planningRead{key: join.AnchorKey, counter: wire.WholeObject, location: wire.EncodeLocation(join.AnchorShard)})
		}
	}
	return reads
}

// addJoins adds the group changes of the joins whose reads have succeeded. A join only saves time, so it fails no commit.
func addJoins(plan *relocation.Plan, joins []affinity.Join) {
	for _, join := range joins {
		item, anchorItem := plan.Items[join.Key], plan.Items[join.AnchorKey]
		if item == nil || anchorItem == nil {
			continue
		}
		if change := join.BuildGroupChange(item, anchorItem); change != nil {
			plan.Commit.GroupChanges = append(plan.Commit.GroupChanges, change)
		}
	}
}
