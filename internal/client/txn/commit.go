package txn

import (
	"cmp"
	"errors"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/committime"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/base/workcost"
)

// validate returns errConflict if the read set is stale (S8). With a nonzero transactionID it also
// ends the advisory locks.
func (t *Tx) validate(transactionID uint64) error {
	// The writer of a speculative read may not have voted on the other shards yet, so their
	// validation would miss its writes. A first round waits until it has committed.
	if t.hasSpeculativeRead() {
		if err := t.sendValidation(0); err != nil {
			return err
		}
		for i := range t.entries {
			t.entries[i].body.speculativeBallot = 0
		}
	}
	return t.sendValidation(transactionID)
}

func (t *Tx) sendValidation(transactionID uint64) error {
	parts := t.buildParts(false)
	if len(parts) == 0 {
		return nil
	}
	if t.lock == nil {
		transactionID = 0
	}
	_, err := t.call(&wire.Request{Operation: &wire.Request_Validate{Validate: &wire.ValidateRequest{Parts: parts, Transaction: transactionID}}})
	if transactionID != 0 && (err == nil || errors.Is(err, errConflict)) {
		t.lock = nil
	}
	return err
}

// getTimestampOffset returns how far ahead to date an attempt, so that it reaches its leaders before
// their floors pass it (S6). A large one is allowed about a second per MiB, and twice the time that recent ones
// have waited for a scheduler.
func (t *Tx) getTimestampOffset(commit *wire.Commit) time.Duration {
	const bytesPerRead, largeCommitBytes = 64, 64 << 10
	lead := t.retries.timestampOffset
	if size := t.writtenBytes + bytesPerRead*t.readObjects; size > largeCommitBytes {
		lead += time.Duration(size) * time.Microsecond
	}
	if t.options.IsBackground || workcost.EstimateCommitCost(commit) >= workcost.LargeCost/2 {
		lead += 2 * time.Duration(t.engine.backgroundLatency.Load())
	}
	return lead
}

// commit makes one attempt, and sends it once (S3). It returns errConflict only if the attempt is
// known not to have committed.
func (t *Tx) commit() error {
	defer t.trace.setPhase(t.trace.enterPhase(phaseCommit))
	if err := t.ctx.Err(); err != nil {
		return err
	}
	if _, err := t.waitForSessionServer(); err != nil {
		return err
	}
	runtime := t.engine.runtime
	commit := &t.memory.commit
	*commit = wire.Commit{
		RetryCount:   uint32(max(t.retries.failoverCount, min(t.retries.wrongEntryCount, 1))),
		Parts:        t.buildParts(true),
		GroupChanges: t.listGroupChanges(),
		SkipsCache:   t.copies.skipsCache || t.sequence.hasReads,
		IsDirect:     t.lockLocation != 0,
	}
	commit.SetAttemptID(runtime.GetClusterTime()+uint64(t.getTimestampOffset(commit).Microseconds()), runtime.DrawRandom())
	commit.Transaction, commit.Priority = t.getLockOwner()
	commit.KeepsAdvisoryLock = t.retries.wasRefused && t.lock != nil && t.committedBatch == nil
	t.describeIndexedWrites(commit)
	commit.Principal, commit.Annotation, commit.WaivesMaintenance = t.options.Principal, t.options.Annotation, t.waivesMaintenance()
	if b := t.committedBatch; b != nil {
		b.describeMembers(commit)
		if _, found := wire.FindPart(commit.Parts, b.lock.Shards[0]); found { // unless the object has moved
			commit.RetainingShard = &b.lock.Shards[0] // all members touch the shard of the hot object (M3)
		}
		if !t.engine.beginAttempt(b, newAttempt(t.sessionServer.ClusterID, commit)) {
			return errConflict
		}
	}
	t.memory.commitOperation.Commit = commit
	t.memory.request = wire.Request{Operation: &t.memory.commitOperation, ClientTime: committime.FromMicroseconds(t.lastVersion)}
	sentAt := runtime.GetMonotonicTime()
	t.copies.setCopiesHidden(true)
	response, sent, err := t.send(&t.memory.request, commit.IsDirect)
	if err != nil || response.Failure != nil {
		t.copies.setCopiesHidden(false)
	}
	t.engine.RecordIndexedPrefixes(response)
	if sent && (!commit.KeepsAdvisoryLock || !response.GetFailure().NeedsValidation()) {
		// The Prepares or the front end have ended the lock, unless the server has refused the request before it got there.
		if failure := response.GetFailure(); t.lock != nil && failure != nil && !failure.IsConflict() {
			t.engine.postRelease(t.lock)
		}
		t.lock = nil
	}
	isInDoubt := err != nil && sent || response.GetFailure().GetCode() == wire.Code_CODE_IN_DOUBT
	mayAcknowledge, failoverCount := true, t.retries.failoverCount
	if isInDoubt {
		t.copies.dropWrites()
	} else {
		t.recordResult(response, err, sentAt)
	}
	if b := t.committedBatch; b != nil {
		if isInDoubt {
			return errBatchInDoubt
		}
		mayAcknowledge = t.engine.recordAttempt(b, err == nil && response.Failure == nil, response.GetClock())
	}
	switch {
	case isInDoubt:
		err = t.resolveAttempt(newAttempt(t.sessionServer.ClusterID, commit), sentAt)
	case errors.Is(err, ErrWindowFull):
		return t.commit()
	case errors.Is(err, ErrConnectionLost):
		err = cmp.Or(t.backOffAfterFailover(), errConflict)
	case err != nil:
	case len(response.Failure.GetRedirects()) > 0 && t.retries.redirectCount < maxRedirectedAttempts:
		t.retries.redirectCount++
		return t.commit()
	case response.Failure.GetHasWrongEntries() && t.retries.wrongEntryCount < maxWrongEntryAttempts:
		t.retries.wrongEntryCount++
		return t.commit()
	case response.Failure.NeedsValidation():
		return t.handleRefusal(response.Failure)
	case response.Failure != nil:
		err = cmp.Or(t.handleFailure(response.Failure, sentAt), errConflict)
	case t.options.Stats != nil && t.committedBatch == nil: // takeOutcome sets a member's clock
		t.stats.Clock = decodeClock(response.Clock)
	}
	if t.retries.failoverCount > failoverCount && t.committedBatch == nil && !t.sequence.hasReads {
		t.keepBodiesForRerun(nil) // a failover changes no object, and may have ended the cache
	}
	if err == nil && mayAcknowledge {
		t.memory.acknowledgement = wire.Acknowledge{AttemptTime: commit.AttemptTime, AttemptNonce: commit.AttemptNonce, Shard: commit.FindRetainingShard()}
		runtime.PostAcknowledgement(&t.memory.acknowledgement)
	}
	return err
}

// handleRefusal returns failure as an error if the run's reads are current (S8).
func (t *Tx) handleRefusal(failure *wire.Failure) error {
	if t.committedBatch != nil { // no member reports the failure: each finds its own result alone (M3)
		return ConvertFailure(failure)
	}
	t.retries.wasRefused, t.locking.runsAlone = true, true // it would probably fail a whole batch
	if !failure.DependsOnState() || !t.hasSpeculativeRead() {
		return t.validateResult(ConvertFailure(t.hideUnreadableKey(failure)))
	}
	// The refusal may describe the state before a write that the function has already read.
	if err := t.validate(0); err != nil {
		return err
	}
	return t.commit()
}
