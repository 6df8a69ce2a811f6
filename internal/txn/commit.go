package txn

import (
	"cmp"
	"errors"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// validate returns errConflict if the read set is stale (S8). With a nonzero transactionID it also
// ends the reservations.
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

func (t *Tx) hasSpeculativeRead() bool {
	for i := range t.entries {
		if t.entries[i].body.speculativeBallot != 0 {
			return true
		}
	}
	return false
}

func (t *Tx) sendValidation(transactionID uint64) error {
	parts := t.buildParts(false)
	if len(parts) == 0 {
		return nil
	}
	if len(t.reservedKeys) == 0 {
		transactionID = 0
	}
	_, err := t.call(&wire.Request{Validate: &wire.ValidateRequest{Parts: parts, Transaction: transactionID}})
	if transactionID != 0 && (err == nil || errors.Is(err, errConflict)) {
		t.forgetEndedReservations()
	}
	return err
}

// getAttemptLead returns how far ahead to date an attempt, so that it reaches its leaders before
// their floors pass it (S6). A large one is allowed about a second per MiB.
func (t *Tx) getAttemptLead() time.Duration {
	const bytesPerRead, largeCommitBytes = 64, 64 << 10
	if size := t.writtenBytes + bytesPerRead*t.readObjects; size > largeCommitBytes {
		return t.retries.attemptLead + time.Duration(size)*time.Microsecond
	}
	return t.retries.attemptLead
}

// commit makes one attempt, and sends it once (S3). It returns errConflict only if the attempt is
// known not to have committed.
func (t *Tx) commit() error {
	if err := t.ctx.Err(); err != nil {
		return err
	}
	if _, err := t.waitForHome(); err != nil {
		return err
	}
	runtime := t.engine.runtime
	commit := &t.memory.commit
	*commit = wire.Commit{
		AttemptTime:  runtime.GetClusterTime() + uint64(t.getAttemptLead().Microseconds()),
		AttemptNonce: runtime.DrawRandom(),
		Transaction:  t.id,
		Priority:     t.priority,
		RetryCount:   uint32(t.retries.failoverCount),
		Parts:        t.buildParts(true),
		SkipsCache:   t.skipsCache,
		IsDirect:     t.direct.address != "",
	}
	t.memory.request = wire.Request{Commit: commit}
	sentAt := runtime.GetMonotonicTime()
	response, sent, err := t.send(&t.memory.request, commit.IsDirect)
	if sent {
		t.forgetEndedReservations()
	}
	isInDoubt := err != nil && sent || response.GetFailure().GetCode() == wire.Code_CODE_IN_DOUBT
	if !isInDoubt {
		t.recordResult(response, err, sentAt)
	}
	switch {
	case isInDoubt:
		err = t.resolveCommit(commit, sentAt)
	case errors.Is(err, ErrConnectionLost):
		err = cmp.Or(t.backOffAfterFailover(), errConflict)
	case err != nil:
	case dependsOnState(response.Failure) && t.hasSpeculativeRead():
		// The refusal may describe the state before a write that the function has already read.
		if err = t.validate(0); err == nil {
			return t.commit()
		}
	case response.Failure != nil:
		err = t.handleRefusal(response.Failure, sentAt)
	case t.options.Stats != nil:
		t.stats.Clock = decodeClock(response.Clock)
	}
	if err == nil {
		t.memory.acknowledgement = wire.Acknowledge{AttemptTime: commit.AttemptTime, AttemptNonce: commit.AttemptNonce, Shard: commit.Parts[0].Shard}
		runtime.PostAcknowledgement(&t.memory.acknowledgement)
	}
	return err
}

// handleRefusal never returns nil.
func (t *Tx) handleRefusal(failure *wire.Failure, sentAt time.Duration) error {
	if dependsOnState(failure) {
		// The function may have chosen the refused operation because of a stale read.
		return t.validateResult(ConvertFailure(failure))
	}
	return cmp.Or(t.handleFailure(failure, sentAt), errConflict)
}

// dependsOnState reports whether failure, which may be nil, is a final refusal because of the objects' state.
func dependsOnState(failure *wire.Failure) bool {
	code := failure.GetCode()
	return code == wire.Code_CODE_BOUND || code == wire.Code_CODE_NOT_FOUND || code == wire.Code_CODE_TOO_LARGE
}

// resolveCommit learns the outcome of an attempt whose response was lost or in doubt.
func (t *Tx) resolveCommit(commit *wire.Commit, sentAt time.Duration) error {
	t.dropWrites()
	attempt := newAttempt(t.home.ClusterID, commit)
	committed, err := false, t.ctx.Err()
	if err == nil {
		committed, err = t.engine.Resolve(t.ctx, attempt)
	}
	switch {
	case err != nil:
		return &PendingError{Attempt: attempt, Cause: err}
	case committed:
		return nil
	}
	t.recordPendingTime(sentAt)
	return cmp.Or(t.backOffAfterFailover(), errConflict)
}
