package frontend

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/indexing"
	"github.com/dalmoor-freight/qgraph/internal/protocol/relocation"
)

// indexedCommit is what the maintenance of indexes keeps of a commit in progress.
type indexedCommit struct {
	entries *indexing.Plan
	// repeatable is the commit if it has one participant. Its refusal then leaves no trace of the attempt, so the front
	// end may start a second run (S2), which spares the client a round trip.
	repeatable *wire.Commit
}

var outdatedCatalog = &wire.Failure{Code: wire.Code_CODE_RETRY, HasWrongEntries: true, Message: "an index or a schema is being changed"}

// indexAndCommit adds the index entries that commit changes (H10), and starts it.
func (cs *commitService) indexAndCommit(op *operation, commit *wire.Commit, plan relocation.Result) {
	if cs.hasOutdatedSchemas(op) {
		cs.refuseCommit(op, commit, outdatedCatalog)
		return
	}
	indexed := indexedCommit{entries: cs.planEntries(op, commit)}
	// A second run would lack the hints, without which a move or a batch is not safe.
	if len(commit.Parts) == 1 && len(plan.MoveReads) == 0 && !commit.IsBatch {
		indexed.repeatable = commit
	}
	if indexed.entries == nil {
		cs.startCommit(op, commit, plan, indexed)
		return
	}
	if lock := cs.locks.findGrantedLock(commit.Transaction); lock != nil && indexed.entries.BuildRead() != nil {
		cs.locks.extendLock(lock)
	}
	cs.readReplacedBodies(op, commit, plan, indexed)
}

func (cs *commitService) planEntries(op *operation, commit *wire.Commit) *indexing.Plan {
	return indexing.NewPlan(cs.catalogs.current, commit, op.knownCatalogVersion, uint32(len(cs.process.Layout.Shards)))
}

// readReplacedBodies completes the entries in as many rounds as the size of responses requires, and starts commit.
func (cs *commitService) readReplacedBodies(op *operation, commit *wire.Commit, plan relocation.Result, indexed indexedCommit) {
	request := indexed.entries.BuildRead()
	if request == nil {
		cs.startIndexedCommit(op, commit, plan, indexed)
		return
	}
	cs.calls.startCalls(op.session, cs.locator.splitRead(request), false, func(response *wire.Response) {
		if response.Failure != nil {
			cs.refuseCommit(op, commit, response.Failure)
			return
		}
		indexed.entries.AddBodies(response.Items)
		cs.readReplacedBodies(op, commit, plan, indexed)
	})
}

func (cs *commitService) startIndexedCommit(op *operation, commit *wire.Commit, plan relocation.Result, indexed indexedCommit) {
	if indexed.entries.HasWrites() {
		indexed.repeatable = nil
	}
	switch failure := indexed.entries.FindFailure(commit); {
	case failure == nil:
		cs.startCommit(op, commit, plan, indexed)
	case commit.IsBatch && failure.Code == wire.Code_CODE_INVALID: // its members run alone (M3)
		cs.refuseCommit(op, commit, failure)
	default:
		cs.locks.endRefusedLock(commit)
		cs.refuseEntries(op, commit, plan, indexed.entries, failure)
	}
}

// refuseEntries reports a failure that the front end has derived from its catalog, if that is current. No leader
// receives a Prepare of commit, so none would notice that an index has been dropped (H9).
func (cs *commitService) refuseEntries(op *operation, commit *wire.Commit, plan relocation.Result, entries *indexing.Plan, failure *wire.Failure) {
	cs.catalogs.fetchCatalogFrom(op.session, commit.Parts[0].Shard, func(response *wire.Response) {
		switch {
		case response.Failure != nil:
			op.finish(&wire.Response{Failure: response.Failure})
		case commit.CatalogVersion != cs.catalogs.current.GetVersion():
			op.finish(&wire.Response{Failure: outdatedCatalog})
		case failure.UniqueViolation != nil:
			cs.reportViolation(op, plan, entries, failure)
		default:
			cs.refuseAfterValidation(op, slices.Concat(plan.MoveReads, entries.GetBodyReads()), failure)
		}
	})
}

// refuseCommit also ends the commit's advisory lock, as its Prepares would have.
func (cs *commitService) refuseCommit(op *operation, commit *wire.Commit, failure *wire.Failure) {
	cs.locks.endRefusedLock(commit)
	op.finish(&wire.Response{Failure: failure})
}

// handleIndexRefusal reports whether it has taken over the commit that failure refuses.
func (cs *commitService) handleIndexRefusal(op *operation, failure *wire.Failure) bool {
	pending := &op.commit
	cs.catalogs.reconcileCatalogs(failure)
	commit := pending.indexed.repeatable
	switch entries := pending.indexed.entries; {
	case entries.IsAddedShardUnavailable(failure) && cs.routes.FindLeader(entries.GetRetainingShard()) != 0:
		// No leader may have received a Prepare, and noticed that the index on that shard has been dropped (H9).
		cs.catalogs.fetchCatalogFrom(op.session, entries.GetRetainingShard(), func(*wire.Response) {
			if entries.GetCatalogVersion() != cs.catalogs.current.GetVersion() {
				failure = outdatedCatalog
			}
			op.finish(&wire.Response{Failure: failure})
		})
	case failure.UniqueViolation != nil:
		cs.reportViolation(op, pending.plan, entries, failure)
	case failure.HasWrongEntries && commit != nil && !cs.hasOutdatedSchemas(op):
		entries = cs.planEntries(op, commit)
		if entries != nil {
			entries.AddBodies(failure.Items)
		}
		cs.readReplacedBodies(op, commit, pending.plan, indexedCommit{entries: entries})
	case failure.HasWrongEntries:
		failure.Items = nil // they have no subscriptions
		return false
	default:
		return false
	}
	return true
}

// reportViolation refuses a commit because of a unique index, if the bodies that led to that are current (S8).
func (cs *commitService) reportViolation(op *operation, plan relocation.Result, entries *indexing.Plan, failure *wire.Failure) {
	reads := entries.AppendViolationReads(plan.MoveReads, failure.UniqueViolation)
	if op.session.canRead != nil {
		failure = failure.HideExistingKey(op.session.canRead)
	}
	cs.refuseAfterValidation(op, reads, failure)
}
