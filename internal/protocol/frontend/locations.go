package frontend

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/relocation"
	"github.com/dalmoor-freight/qgraph/internal/protocol/view"
)

const (
	// maxRedirects is passed only if an object keeps moving, or a deposed leader answers.
	maxRedirects = 6
	// A commit with writes on more parts has its objects located first. Each attempt would find the moved
	// objects of only one shard.
	maxUnlocatedParts = 8
	// A shared lock keeps writers away from an object between its read and the Prepare of its move. It can deadlock
	// with a voted writer as a view's can, so it expires after view.MinLockTimeout and moveLockVotes vote latencies.
	moveLockVotes = 4
)

// planCommit locates the objects of a commit, measures it and starts it. Most commits need neither of the first two.
func (cs *commitService) planCommit(op *operation, commit *wire.Commit) {
	if commit.ContendedKey != "" {
		op.contention = findCallContention(commit)
		cs.placer.AttachMoves(commit)
	}
	if !cs.placer.IsEnabled() && !commit.IsMaintenance {
		commit.GroupChanges = slices.DeleteFunc(commit.GroupChanges, (*wire.GroupChange).GetIsInitial)
	}
	plan := relocation.Plan{Commit: commit, Cache: cs.locator.cache, Routes: cs.routes}
	op.joins = cs.listJoins(op, plan)
	reads := append(cs.listPlanningReads(commit), listJoinReads(op.joins)...)
	if len(reads) == 0 {
		cs.applyPlan(op, &plan)
		return
	}
	op.moveLocks, plan.Items = &moveLocks{transaction: commit.Transaction}, map[string]*wire.Item{}
	cs.readForPlan(op, new(plan), reads, 0)
}

// planningRead is an item that the plan of a commit needs.
type planningRead struct {
	key, counter string
	location     uint32 // a hint, or 0
	isHeld       bool   // under a shared lock, until the Prepare
}

// listMoveReads returns the reads of commit's group changes. The client has usually just read those objects, so its parts
// have the best hints. A part on the directory shard is also what a client without a hint sends.
func (lc *locator) listMoveReads(commit *wire.Commit) []planningRead {
	if len(commit.GroupChanges) == 0 {
		return nil
	}
	reads, indexes := make([]planningRead, len(commit.GroupChanges)), map[string]int{}
	for index, change := range commit.GroupChanges {
		reads[index], indexes[change.Key] = planningRead{key: change.Key, counter: wire.WholeObject, isHeld: true}, index
	}
	for _, part := range commit.Parts {
		recordHint := func(key string) {
			if index, isMoving := indexes[key]; isMoving && part.Shard != lc.getShard(key) {
				reads[index].location = wire.EncodeLocation(part.Shard)
			}
		}
		for _, write := range part.Writes {
			recordHint(write.Key)
		}
		for _, read := range part.Reads {
			recordHint(read.Key)
		}
	}
	return reads
}

func (cs *commitService) listPlanningReads(commit *wire.Commit) []planningRead {
	reads := cs.locator.listMoveReads(commit)
	if len(commit.Parts) <= maxUnlocatedParts || cs.locator.cache.IsEmpty() {
		return reads
	}
	isLocated := map[string]bool{}
	for _, read := range reads {
		isLocated[read.key] = true
	}
	locateKey := func(key string) {
		if !isLocated[key] && keyspace.IsMovable(key) {
			isLocated[key] = true
			reads = append(reads, planningRead{key: key, counter: wire.LocationOnly})
		}
	}
	for _, part := range commit.Parts {
		for _, read := range part.Reads {
			isLocated[read.Key] = true
		}
		for _, write := range part.Writes {
			locateKey(write.Key)
		}
		for _, add := range part.Adds {
			locateKey(add.Key)
		}
	}
	return reads
}

// readForPlan fills plan.Items in as many rounds as the size of responses requires, and then applies plan.
func (cs *commitService) readForPlan(op *operation, plan *relocation.Plan, reads []planningRead, movedBytes uint64) {
	var calls []call
	for _, isHeld := range []bool{true, false} {
		request := op.getMemory().NewRead(len(reads), true)
		request.Keys, request.Counters, request.Locations, request.SkipsCache = request.Keys[:0], request.Counters[:0], make([]uint32, 0, len(reads)), true
		if isHeld {
			timeout := view.MinLockTimeout + moveLockVotes*cs.coordinator.GetVoteLatency()
			request.Mode, request.HoldMs = wire.ReadMode_READ_MODE_HOLD, uint32(timeout.Milliseconds())
			request.Transaction, request.Priority = plan.Commit.Transaction, plan.Commit.Priority
		}
		for _, read := range reads {
			if read.isHeld == isHeld {
				request.Keys, request.Counters = append(request.Keys, read.key), append(request.Counters, read.counter)
				request.Locations = append(request.Locations, read.location)
			}
		}
		calls = cs.locator.appendReadCalls(calls, request, op.memory)
	}
	group := &callGroup{session: op.session}
	group.done = func(response *wire.Response) {
		op.moveLocks.addShards(group)
		for _, item := range response.Items {
			plan.Items[item.Key] = item
			movedBytes += uint64(len(item.Content))
		}
		reads = slices.DeleteFunc(reads, func(read planningRead) bool { return plan.Items[read.key] != nil })
		switch {
		case len(op.joins) > 0:
			addJoins(op, plan)
			cs.process.Counters.PlacementJoins += uint64(len(op.joins))
			cs.applyPlan(op, plan)
		case response.Failure != nil:
			op.finish(response)
		case movedBytes > keyspace.MaxRewrittenBytes:
			cs.refuseAfterValidation(op, plan.ListObjectReads(), wire.NewRewriteFailure(movedBytes))
		case len(reads) > 0:
			cs.readForPlan(op, plan, reads, movedBytes)
		case op.moves != nil && !op.moves.SelectMoves(plan.Items):
			op.finish(&wire.Response{})
		default:
			cs.applyPlan(op, plan)
		}
	}
	cs.calls.startGroup(group, calls)
}

func (cs *commitService) applyPlan(op *operation, plan *relocation.Plan) {
	result, failure := plan.Apply()
	switch requestPreviousValues(cs.process.ChangeRetention, plan.Commit); {
	case failure != nil:
		cs.refuseAfterValidation(op, result.MoveReads, failure)
	case result.Absent != nil:
		failure = wire.NewObjectFailure(wire.Code_CODE_NOT_FOUND, result.Absent.Key, "cannot set the group of %q, which does not exist", result.Absent.Key)
		cs.refuseAfterValidation(op, result.MoveReads, failure)
	case cs.needsMeasurement(plan.Commit):
		cs.measureAndCommit(op, plan.Commit, result)
	default:
		cs.indexAndCommit(op, plan.Commit, result)
	}
}
