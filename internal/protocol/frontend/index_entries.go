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

var wrongGuess = &wire.Failure{Code: wire.Code_CODE_RETRY, HasWrongEntries: true, Message: "a blind write may release a unique value"}

var outdatedCatalog = &wire.Failure{Code: wire.Code_CODE_RETRY, HasWrongEntries: true, Message: "an index is being created or dropped"}

// indexAndCommit adds the index entries that commit changes (H10), and starts it.
func (h *Frontend) indexAndCommit(op *operation, commit *wire.Commit, plan relocation.Result) {
	indexed := indexedCommit{entries: h.planEntries(op, commit)}
	// A second run would lack the hints, without which a move or a batch is not safe.
	if len(commit.Parts) == 1 && len(plan.MoveReads) == 0 && !commit.IsBatch {
		indexed.repeatable = commit
	}
	if indexed.entries == nil {
		h.startCommit(op, commit, plan, indexed)
		return
	}
	// A wrong guess would end the advisory lock, and the next run would meet its next holder.
	if lock := h.findGrantedLock(commit.Transaction); lock != nil {
		if indexed.entries.StopGuessing(); indexed.entries.BuildRead() != nil {
			h.extendLock(lock)
		}
	}
	h.readReplacedBodies(op, commit, plan, indexed)
}

func (h *Frontend) planEntries(op *operation, commit *wire.Commit) *indexing.Plan {
	return indexing.NewPlan(h.catalog, commit, op.knownCatalogVersion, uint32(len(h.process.Layout.Shards)))
}

// readReplacedBodies completes the entries in as many rounds as the size of responses requires, and starts commit.
func (h *Frontend) readReplacedBodies(op *operation, commit *wire.Commit, plan relocation.Result, indexed indexedCommit) {
	request := indexed.entries.BuildRead()
	if request == nil {
		h.startIndexedCommit(op, commit, plan, indexed)
		return
	}
	h.startCalls(op.session, h.splitRead(request), false, func(response *wire.Response) {
		if response.Failure != nil {
			h.refuseCommit(op, commit, response.Failure)
			return
		}
		indexed.entries.AddBodies(response.Items)
		h.readReplacedBodies(op, commit, plan, indexed)
	})
}

func (h *Frontend) startIndexedCommit(op *operation, commit *wire.Commit, plan relocation.Result, indexed indexedCommit) {
	if indexed.entries.HasWrites() {
		indexed.repeatable = nil
	}
	switch failure := indexed.entries.FindFailure(commit); {
	case failure == nil:
		h.startCommit(op, commit, plan, indexed)
	case commit.IsBatch && failure.Code == wire.Code_CODE_INVALID: // its members run alone (M3)
		h.refuseCommit(op, commit, failure)
	default:
		h.endLock(h.findGrantedLock(commit.Transaction), nil)
		h.refuseEntries(op, commit, plan, indexed.entries, failure)
	}
}

// refuseEntries reports a failure that the front end has derived from its catalog, if that is current. No leader
// receives a Prepare of commit, so none would notice that an index has been dropped (H9).
func (h *Frontend) refuseEntries(op *operation, commit *wire.Commit, plan relocation.Result, entries *indexing.Plan, failure *wire.Failure) {
	h.fetchCatalogFrom(op.session, commit.Parts[0].Shard, func(response *wire.Response) {
		switch {
		case response.Failure != nil:
			h.finish(op, &wire.Response{Failure: response.Failure})
		case commit.CatalogVersion != h.catalog.GetVersion():
			h.finish(op, &wire.Response{Failure: outdatedCatalog})
		case failure.UniqueViolation != nil:
			h.reportViolation(op, plan, entries, failure)
		default:
			h.refuseAfterValidation(op, slices.Concat(plan.MoveReads, entries.GetBodyReads()), failure)
		}
	})
}

// refuseCommit also ends the commit's advisory lock, as its Prepares would have.
func (h *Frontend) refuseCommit(op *operation, commit *wire.Commit, failure *wire.Failure) {
	h.endLock(h.findGrantedLock(commit.Transaction), nil)
	h.finish(op, &wire.Response{Failure: failure})
}

// handleIndexRefusal reports whether it has taken over the commit that failure refuses.
func (h *Frontend) handleIndexRefusal(op *operation, failure *wire.Failure) bool {
	pending := &op.commit
	h.reconcileCatalogs(failure)
	commit := pending.indexed.repeatable
	switch entries := pending.indexed.entries; {
	case entries.IsAddedShardUnavailable(failure) && h.routes.FindLeader(entries.GetRetainingShard()) != 0:
		// No leader may have received a Prepare, and noticed that the index on that shard has been dropped (H9).
		h.fetchCatalogFrom(op.session, entries.GetRetainingShard(), func(*wire.Response) {
			if entries.GetCatalogVersion() != h.catalog.GetVersion() {
				failure = outdatedCatalog
			}
			h.finish(op, &wire.Response{Failure: failure})
		})
	case failure.UniqueViolation != nil:
		h.reportViolation(op, pending.plan, entries, failure)
	case failure.HasWrongEntries && commit != nil:
		entries = h.planEntries(op, commit)
		if entries != nil {
			entries.StopGuessing()
			entries.AddBodies(failure.Items)
		}
		h.readReplacedBodies(op, commit, pending.plan, indexedCommit{entries: entries})
	case failure.HasWrongEntries:
		failure.Items = nil // they have no subscriptions
		return false
	default:
		return false
	}
	return true
}

// reportViolation refuses a commit because of a unique index, if the bodies that led to that are current (S8).
func (h *Frontend) reportViolation(op *operation, plan relocation.Result, entries *indexing.Plan, failure *wire.Failure) {
	reads, isGuessed := entries.AppendViolationReads(plan.MoveReads, failure.UniqueViolation)
	if isGuessed {
		reads, failure = nil, wrongGuess
	} else if op.session.canRead != nil {
		failure = failure.HideExistingKey(op.session.canRead)
	}
	h.refuseAfterValidation(op, reads, failure)
}
