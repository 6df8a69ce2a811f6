package txn

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/vclock"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// slab allocates the elements of many short lists of messages in two arrays.
type slab[T any] struct {
	values   []T
	pointers []*T
}

func newSlab[T any](capacity int) slab[T] {
	return slab[T]{make([]T, capacity), make([]*T, 0, capacity)}
}

// extend adds a zero element to list, which must be empty or the list that was last extended.
func (s *slab[T]) extend(list *[]*T) *T {
	value := &s.values[len(s.pointers)]
	s.pointers = append(s.pointers, value)
	end := len(s.pointers)
	*list = s.pointers[end-len(*list)-1 : end : end]
	return value
}

// buildParts groups the read set and, if withWrites, the write set by shard.
func (t *Tx) buildParts(withWrites bool) (parts []*wire.Part) {
	order := make([]uint64, 0, maxLinearEntries) // shard and entry index
	readCount, writeCount := 0, 0
	for i := range t.entries {
		e := &t.entries[i]
		entryReadCount := len(e.counters)
		if e.needsRead() {
			entryReadCount++
		}
		if withWrites && e.change.kind != changeNone {
			writeCount++
		}
		if readCount += entryReadCount; entryReadCount > 0 || (withWrites && !e.change.isEmpty()) {
			order = append(order, uint64(e.shard)<<32|uint64(i))
		}
	}
	slices.Sort(order)
	partSlab := newSlab[wire.Part](min(len(order), int(t.home.ShardCount)))
	reads, writes := newSlab[wire.Read](readCount), newSlab[wire.Write](writeCount)
	var part *wire.Part
	for _, position := range order {
		e := &t.entries[uint32(position)]
		if part == nil || part.Shard != e.shard {
			part = partSlab.extend(&parts)
			part.Shard = e.shard
		}
		e.addReads(part, &reads)
		if withWrites {
			e.addWrites(part, &writes)
		}
	}
	return t.addRanges(parts)
}

func (e *entry) addReads(part *wire.Part, reads *slab[wire.Read]) {
	if e.needsRead() {
		*reads.extend(&part.Reads) = wire.Read{Key: e.key, Version: e.body.version, Absent: e.body.absent, SpeculativeBallot: e.body.speculativeBallot}
	}
	for _, item := range e.counters {
		*reads.extend(&part.Reads) = wire.Read{Key: e.key, Counter: item.Counter, Version: item.Version, Absent: item.Absent, SpeculativeBallot: item.SpeculativeBallot}
	}
}

func (e *entry) addWrites(part *wire.Part, writes *slab[wire.Write]) {
	c := &e.change
	if c.kind != changeNone {
		*writes.extend(&part.Writes) = wire.Write{
			Key: e.key, Content: c.content, RefEdits: c.edits,
			Delete: c.kind == changeDelete, ClearCounters: c.clearsCounters && c.kind == changePut,
		}
	}
	part.Adds = append(part.Adds, c.adds...)
}

func (t *Tx) addRanges(parts []*wire.Part) []*wire.Part {
	for _, scanned := range t.ranges {
		index, found := slices.BinarySearchFunc(parts, scanned.shard, func(part *wire.Part, shard uint32) int { return cmp.Compare(part.Shard, shard) })
		if !found {
			parts = slices.Insert(parts, index, &wire.Part{Shard: scanned.shard})
		}
		parts[index].Ranges = append(parts[index].Ranges, scanned.read)
	}
	return parts
}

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
	runtime := t.engine.runtime
	commit := &wire.Commit{
		AttemptTime:  runtime.GetClusterTime() + uint64(t.getAttemptLead().Microseconds()),
		AttemptNonce: runtime.DrawRandom(),
		Transaction:  t.id,
		Priority:     t.priority,
		RetryCount:   uint32(t.retries.failoverCount),
		Parts:        t.buildParts(true),
		IsDirect:     t.direct.address != "",
	}
	sentAt := runtime.GetMonotonicTime()
	response, sent, err := t.send(&wire.Request{Commit: commit}, commit.IsDirect)
	if sent {
		t.forgetEndedReservations()
	}
	switch {
	case err != nil && sent, response.GetFailure().GetCode() == wire.Code_CODE_IN_DOUBT:
		err = t.resolveCommit(commit)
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
		t.stats.Clock = slices.Collect(vclock.Clock(response.Clock).All())
	}
	if err == nil {
		runtime.PostAcknowledgement(&wire.Acknowledge{AttemptTime: commit.AttemptTime, AttemptNonce: commit.AttemptNonce, Shard: commit.Parts[0].Shard})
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
func (t *Tx) resolveCommit(commit *wire.Commit) error {
	attempt := newAttempt(t.home.ClusterID, commit)
	committed, err := false, t.ctx.Err()
	if err == nil {
		committed, err = t.engine.Resolve(t.ctx, attempt)
	}
	switch {
	case err != nil:
		return &PendingError{Attempt: attempt, Cause: err}
	case committed:
		t.home.Cache.dropWrites(commit)
		return nil
	}
	return cmp.Or(t.backOffAfterFailover(), errConflict)
}
