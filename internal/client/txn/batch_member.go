package txn

import (
	"cmp"
	"errors"
	"slices"
	"time"
)

// A transaction that has left maxLeaveCount batches runs alone. If only the first member of each batch can commit, the
// others would otherwise run once for each transaction ahead of them.
const maxLeaveCount = 2

var (
	// errLeftBatch ends the run of a member that cannot follow the earlier ones (M1).
	errLeftBatch = errors.New("qgraph: the transaction cannot share an attempt with others and will be rerun")
	// errBatchInDoubt reports that each member has to resolve the batch's attempt.
	errBatchInDoubt = errors.New("qgraph: the outcome of a batch is unknown")
)

// joinBatch waits until the earlier members have run, and then returns errGranted. The first member's response starts
// the batch, and gets lost if its context has ended, so the others wait at most for lease.
func (t *Tx) joinBatch(m *member, lease time.Duration) error {
	isTurn, err := t.engine.waitForTurn(t.ctx, m, t.engine.runtime.GetMonotonicTime()+lease)
	if !isTurn {
		return cmp.Or(err, errConflict)
	}
	t.member, t.lock = m, m.batch.lock
	t.memory.isShared = true
	t.trace.recordGrant(t.lock.Key)
	return errGranted
}

// beginMemberRun continues the run of the earlier members.
func (t *Tx) beginMemberRun() {
	shared := &t.member.batch.run
	t.entries, t.entryIndexes, t.ranges = shared.entries, shared.entryIndexes, shared.ranges
	t.readObjects, t.writtenObjects, t.writtenBytes = shared.readObjects, shared.writtenObjects, shared.writtenBytes
	t.overlay = shared.overlay
	t.touchedIndexes, t.earlierRangeCount = nil, len(t.ranges)
}

// finishMember ends the turn of a member whose function has returned result, and waits for the batch. A member
// without keepsWrites adds only its reads (M1).
func (t *Tx) finishMember(result error, keepsWrites bool) error {
	defer t.trace.setPhase(t.trace.enterPhase(phaseCommit))
	if keepsWrites {
		result = t.checkMemberBounds()
		keepsWrites = result == nil
	}
	if t.hasUsedReplaceableVersion(keepsWrites) && t.runError == nil {
		// A writer would probably leave the next batch too, while the losers of a compare-and-set all finish in it.
		isWriter := keepsWrites && len(t.undoLog) > 0
		_, keepsWrites = t.leaveBatch(isWriter), false // the error is t.runError
	}
	m, runError := t.member, t.runError
	if runError != nil && !errors.Is(runError, errLeftBatch) && !errors.Is(runError, errWait) {
		return t.cancelBatch(runError)
	}
	if runError == nil {
		t.saveMemberRun()
	} else if errors.Is(runError, errLeftBatch) {
		t.locking.leaveCount++
		t.locking.runsAlone = t.locking.runsAlone || t.locking.leaveCount >= maxLeaveCount
	}
	if !keepsWrites {
		t.undoChanges(0)
	}
	var carried *Member
	if runError == nil {
		carried = &Member{Tag: t.options.Tag, HasWrites: len(t.undoLog) > 0, Err: result, caller: t.options.Principal, annotation: t.options.Annotation}
		if carried.HasWrites && m.batch.listsChanges {
			carried.changes = t.listMemberChanges()
		}
	}
	t.markChangesInherited()
	t.engine.finishTurn(m, &t.run, carried)
	t.run, t.member, t.lock = run{}, nil, nil
	if errors.Is(runError, errWait) { // a run outside the batch finds what to wait for
		t.locking, t.retries = lockState{}, retryState{}
	}
	if runError != nil {
		return errConflict
	}
	t.releaseSlot()
	defer t.resumeSlot()
	if memory := t.options.WaitingMemory; memory != nil {
		defer memory.Release()
		if !memory.Reserve(t.measureHeldBytes(), false) {
			t.discardRun() // the batch has the rest of its memory
		}
	}
	isTurn, err := t.engine.waitForTurn(t.ctx, m, 0)
	if err != nil {
		return err
	}
	if isTurn {
		t.commitBatch(m.batch)
	}
	return t.takeOutcome(m, result)
}

// cancelBatch follows a failed read, which may have left the shared run incomplete. The failure may be caused by the
// other members, so the transaction finds its own result alone (M3).
func (t *Tx) cancelBatch(runError error) error {
	t.releaseLock()
	t.run = run{}
	t.locking.runsAlone = t.locking.runsAlone || !errors.Is(runError, errConflict)
	return cmp.Or(t.ctx.Err(), errConflict)
}

// commitBatch commits the run of b or, if no member has written, validates it. b then has an outcome.
func (t *Tx) commitBatch(b *batch) {
	t.run, t.lock, t.committedBatch = b.run, b.lock, b
	t.runError = nil
	t.clearProvisionalVersions()
	conflictCount := t.retries.conflictCount
	var err error
	if t.writtenObjects > 0 {
		err = t.commit()
	} else {
		err = t.validate(b.lock.Lock)
	}
	outcome := batchFailed
	switch {
	case err == nil:
		outcome = batchCommitted
	case errors.Is(err, errBatchInDoubt):
		outcome = batchInDoubt
	case t.retries.conflictCount > conflictCount:
		outcome = batchConflicted
	case errors.Is(err, errConflict) || t.ctx.Err() != nil:
		outcome = batchCancelled
	case t.engine.recordRefusedBound(err):
		outcome = batchRefused
	}
	t.releaseLock()
	t.copies.storeDeferredBodies()
	t.run, t.committedBatch, t.retries.conflictCount = run{}, nil, conflictCount
	t.engine.finishBatch(b, outcome, t.locking.refusals)
}

// takeOutcome returns the result of a member whose function has returned result, and whose batch has ended.
func (t *Tx) takeOutcome(m *member, result error) error {
	switch b := m.batch; {
	case b.outcome == batchCommitted:
		if m.HasWrites {
			t.stats.Clock = slices.Clone(b.clock)
		}
		return result
	case b.outcome == batchInDoubt && m.HasWrites:
		return t.resolveAttempt(b.attempt, t.engine.runtime.GetMonotonicTime())
	case b.outcome == batchConflicted:
		t.retries.conflictCount++
		t.locking.refusals = b.refusals
	case b.outcome == batchRefused:
		t.locking.runsAlone = t.locking.runsAlone || t.locking.grantCount >= maxRefusedGrants
	case b.outcome == batchFailed:
		t.locking.runsAlone = true // after any other failure, members run alone (M3)
	}
	return cmp.Or(t.ctx.Err(), errConflict)
}

// listMembers returns CallOptions.Members for the request that ends the run.
func (t *Tx) listMembers(isCommit bool) (members []Member) {
	if t.committedBatch != nil {
		for _, m := range t.committedBatch.carried {
			members = append(members, m.Member)
		}
	} else if t.options.Tag != nil && !t.running {
		members = append(members, Member{Tag: t.options.Tag, HasWrites: isCommit, Err: t.result})
	}
	return members
}
