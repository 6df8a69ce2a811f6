package frontend

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/affinity"
	"github.com/dalmoor-freight/qgraph/internal/protocol/relocation"
)

// A join moves an object in the attempt of a client's transaction. It only saves time, so it must fail no transaction.

var joinUnavailable = &wire.Failure{Code: wire.Code_CODE_RETRY, Message: "a shard that the placement of an object needs is unavailable"}

// listJoins returns none for a commit that other transactions wait for, because a join needs a read first.
func (cs *commitService) listJoins(op *operation, plan relocation.Plan) []affinity.Join {
	commit := plan.Commit
	if len(commit.GroupChanges) > 0 || len(commit.Parts) > maxUnlocatedParts || commit.RetryCount > 0 ||
		op.lock != nil || commit.ContendedKey != "" {
		return nil
	}
	joins := cs.placer.ListJoins(commit, plan.FindShard)
	for index := 0; index < len(joins) && cs.locator.replicas != nil; index++ {
		join := &joins[index]
		join.AnchorGroup = cs.locator.replicas.FindGroup(join.AnchorKey, join.AnchorShard)
	}
	return slices.DeleteFunc(joins, func(join affinity.Join) bool {
		return cs.routes.FindLeader(cs.locator.getShard(join.Key)) == 0
	})
}

// listJoinReads reads each object as for a move. Of an anchor, only the group is needed, unless a local replica has told it.
func listJoinReads(joins []affinity.Join) (reads []planningRead) {
	addRead := func(key string, shard uint32, isHeld bool) {
		if !slices.ContainsFunc(reads, func(read planningRead) bool { return read.key == key }) {
			reads = append(reads, planningRead{key, wire.WholeObject, wire.EncodeLocation(shard), isHeld})
		}
	}
	for _, join := range joins {
		addRead(join.Key, join.Shard, true)
	}
	for _, join := range joins {
		if join.AnchorGroup == 0 {
			addRead(join.AnchorKey, join.AnchorShard, false)
		}
	}
	return reads
}

// addJoins turns the joins of op into group changes, if their reads have succeeded, and drops the others.
func addJoins(op *operation, plan *relocation.Plan) {
	op.joins = slices.DeleteFunc(op.joins, func(join affinity.Join) bool {
		item, anchorItem := plan.Items[join.Key], plan.Items[join.AnchorKey]
		if item == nil || anchorItem == nil && join.AnchorGroup == 0 {
			return true
		}
		change := join.BuildGroupChange(item, anchorItem)
		if change != nil {
			plan.Commit.GroupChanges = append(plan.Commit.GroupChanges, change)
		}
		return change == nil
	})
}
