package frontend

import (
	"cmp"
	"slices"
	"strings"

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

// chooseShard returns the shard to ask for key first. It skips each hint whose shard has no leader.
func (h *Frontend) chooseShard(key string, location, nearbyLocation uint32) uint32 {
	if shard, isWatched := h.Watches.FindWatchedShard(key); isWatched {
		return shard // P5
	}
	isUsable := func(shard uint32) bool { return keyspace.IsMovable(key) && h.routes.FindLeader(shard) != 0 }
	if shard := wire.DecodeLocation(location, 0); location != 0 && isUsable(shard) {
		return shard
	}
	if shard, found := h.locations.FindShard(key); found && isUsable(shard) {
		return shard
	}
	if shard := wire.DecodeLocation(nearbyLocation, 0); nearbyLocation != 0 && isUsable(shard) {
		return shard
	}
	return h.getShard(key)
}

func (h *Frontend) recordLocations(items []*wire.Item) {
	for _, item := range items {
		if item.Location != 0 {
			h.locations.Prefetch(item.Key)
		}
	}
	for _, item := range items {
		if item.Location != 0 {
			h.locations.RecordShard(item.Key, wire.DecodeLocation(item.Location, 0))
		}
	}
}

func (h *Frontend) recordRedirects(redirects []*wire.Redirect) {
	for _, redirect := range redirects {
		h.locations.RecordShard(redirect.Read.Key, redirect.Shard)
	}
}

// followRedirects returns the calls that ask other shards for what the shard of c lacks.
func followRedirects(c *call, redirects []*wire.Redirect) (calls []call) {
	slices.SortStableFunc(redirects, func(a, b *wire.Redirect) int { return cmp.Compare(a.Shard, b.Shard) })
	for i, redirect := range redirects {
		if i == 0 || redirect.Shard != redirects[i-1].Shard {
			calls = append(calls, call{redirectCount: c.redirectCount + 1, request: wire.ShardRequest{
				Shard: redirect.Shard, Transaction: c.request.Transaction, View: c.request.View,
				UnchangedSince: c.request.UnchangedSince, HasWait: c.request.HasWait,
			}})
			if request := &calls[len(calls)-1].request; c.request.Read != nil {
				request.Read = c.request.Read.CopyOptions()
			} else {
				request.Validate = &wire.Part{}
			}
		}
		request := &calls[len(calls)-1].request
		if request.Read == nil {
			request.Validate.Reads = append(request.Validate.Reads, redirect.Read)
			continue
		}
		// A leader may keep these strings, and the memory of a response is reused.
		request.Read.Keys = append(request.Read.Keys, strings.Clone(redirect.Read.Key))
		if len(c.request.Read.Counters) > 0 {
			request.Read.Counters = append(request.Read.Counters, strings.Clone(redirect.Read.Counter))
		}
	}
	return calls
}

// commit locates the objects of a commit, measures it and starts it. Most commits need neither of the first two.
func (h *Frontend) commit(op *operation, commit *wire.Commit) {
	op.knownCatalogVersion = commit.CatalogVersion
	if commit.ContendedKey != "" {
		op.contention = findCallContention(commit)
		h.placer.AttachMoves(commit)
	}
	if len(commit.GroupChanges) > 0 {
		op.moveLocks = &moveLocks{transaction: commit.Transaction}
	}
	if reads := h.listPlanningReads(commit); len(reads) > 0 {
		h.readForPlan(op, &relocation.Plan{Commit: commit, Cache: h.locations, Routes: h.routes, Items: map[string]*wire.Item{}}, reads, 0)
	} else {
		h.applyPlan(op, &relocation.Plan{Commit: commit, Cache: h.locations, Routes: h.routes})
	}
}

func (h *Frontend) listPlanningReads(commit *wire.Commit) (reads []*wire.Read) {
	for _, change := range commit.GroupChanges {
		reads = append(reads, &wire.Read{Key: change.Key, Counter: wire.WholeObject})
	}
	if len(commit.Parts) <= maxUnlocatedParts || h.locations.IsEmpty() {
		return reads
	}
	isLocated := map[string]bool{}
	for _, read := range reads {
		isLocated[read.Key] = true
	}
	locateKey := func(key string) {
		if !isLocated[key] && keyspace.IsMovable(key) {
			isLocated[key] = true
			reads = append(reads, &wire.Read{Key: key, Counter: wire.LocationOnly})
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
func (h *Frontend) readForPlan(op *operation, plan *relocation.Plan, reads []*wire.Read, movedBytes uint64) {
	var calls []call
	for _, counter := range []string{wire.WholeObject, wire.LocationOnly} {
		request := &wire.ReadRequest{SkipsCache: true}
		if counter == wire.WholeObject {
			timeout := view.MinLockTimeout + moveLockVotes*h.commits.GetVoteLatency()
			request.Mode, request.HoldMs = wire.ReadMode_READ_MODE_HOLD, uint32(timeout.Milliseconds())
			request.Transaction, request.Priority = plan.Commit.Transaction, plan.Commit.Priority
		}
		for _, read := range reads {
			if read.Counter == counter {
				request.Keys, request.Counters = append(request.Keys, read.Key), append(request.Counters, counter)
			}
		}
		calls = append(calls, h.splitRead(request)...)
	}
	for i := range calls {
		if request := &calls[i].request; request.Read.Mode == wire.ReadMode_READ_MODE_HOLD {
			op.moveLocks.addShard(request.Shard)
		}
	}
	h.startCalls(op.session, calls, false, func(response *wire.Response) {
		for _, item := range response.Items {
			if item.Counter == wire.WholeObject { // a redirect may have led to another shard
				op.moveLocks.addShard(wire.DecodeLocation(item.Location, h.getShard(item.Key)))
			}
			plan.Items[item.Key] = item
			movedBytes += uint64(len(item.Content))
		}
		reads = slices.DeleteFunc(reads, func(read *wire.Read) bool { return plan.Items[read.Key] != nil })
		switch {
		case response.Failure != nil:
			h.finish(op, response)
		case movedBytes > keyspace.MaxRewrittenBytes:
			h.refuseAfterValidation(op, plan.ListObjectReads(), wire.NewRewriteFailure(movedBytes))
		case len(reads) > 0:
			h.readForPlan(op, plan, reads, movedBytes)
		case op.moves != nil && !op.moves.SelectMoves(plan.Items):
			h.finish(op, &wire.Response{})
		default:
			h.applyPlan(op, plan)
		}
	})
}

func (h *Frontend) applyPlan(op *operation, plan *relocation.Plan) {
	switch result, failure := plan.Apply(); {
	case failure != nil:
		h.refuseAfterValidation(op, result.MoveReads, failure)
	case result.Absent != nil:
		failure = wire.NewFailure(wire.Code_CODE_NOT_FOUND, "cannot set the group of %q, which does not exist", result.Absent.Key)
		h.refuseAfterValidation(op, result.MoveReads, failure)
	case h.needsMeasurement(plan.Commit):
		h.measureAndCommit(op, plan.Commit, result)
	default:
		h.indexAndCommit(op, plan.Commit, result)
	}
}
