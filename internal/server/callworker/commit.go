package callworker

import (
	"context"
	"errors"
	"math/bits"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// If the predecessors of an open batch make no progress for predecessorTimeout, its calls run again without them.
// A predecessor may wait for a shard that is down, and that those calls do not need.
const predecessorTimeout = 100 * time.Millisecond

const maxRedirectedAttempts = 4

var errInDoubt = errors.New("the outcome of the call's batch is not known")

// commitBatch commits b or, if no member writes, validates it. It first waits for the predecessors of b.
func (q *queue) commitBatch(ctx context.Context, b *batch) {
	if b.wake != nil && !q.waitAndSeal(ctx, b) {
		return
	}
	for attemptCount := 1; !q.sendAttempt(ctx, b, attemptCount); {
		attemptCount++
	}
}

// sendAttempt makes one attempt for the sealed batch b. It finishes b unless objects have moved or index entries
// were wrong.
func (q *queue) sendAttempt(ctx context.Context, b *batch, attemptCount int) (isFinished bool) {
	mayRepeat := attemptCount < maxRedirectedAttempts
	runtime, isContended := q.worker.engine.GetRuntime(), b.wake != nil
	sessionServer, err := runtime.GetSessionServer(ctx)
	if err != nil {
		q.handleRefusal(b, nil, nil)
		return true
	}
	indexing := wire.IndexingBuilder{Prefixes: q.worker.engine.GetIndexedPrefixes()}
	parts, groupChanges := b.buildParts(&indexing)
	if len(parts) == 0 {
		q.handleSuccess(b, nil, new(wire.Response))
		return true
	}
	var acknowledgement *wire.Acknowledge
	request := new(wire.Request)
	if b.hasWrites() {
		commit := q.buildCommit(b, parts, groupChanges)
		commit.CatalogVersion, commit.IsBatch = indexing.Prefixes.GetCatalogVersion(), len(b.members) > 1
		commit.RetryCount = uint32(min(attemptCount-1, 1))
		if commit.IsDirect = isContended; isContended {
			commit.ContendedKey = b.members[0].request.Key
		}
		request.Operation, parts = &wire.Request_Commit{Commit: commit}, commit.Parts
		acknowledgement = &wire.Acknowledge{AttemptTime: commit.AttemptTime, AttemptNonce: commit.AttemptNonce, Shard: q.shard}
	} else {
		request.Operation = &wire.Request_Validate{Validate: &wire.ValidateRequest{Parts: parts}}
	}
	shards := make([]uint32, len(parts))
	for i, part := range parts {
		shards[i] = part.Shard
	}
	response, sent, err := runtime.Call(ctx, request, txn.CallOptions{ClusterID: sessionServer.ClusterID, IsTransferred: true})
	q.worker.engine.RecordIndexedPrefixes(response)
	response.UpdateRetainsChanges(&q.worker.retainsChanges)
	switch {
	case err == nil && response.Failure == nil:
		if q.handleSuccess(b, shards, response); acknowledgement != nil {
			runtime.PostAcknowledgement(acknowledgement)
		}
	case err != nil && sent || response.GetFailure().GetCode() == wire.Code_CODE_IN_DOUBT:
		q.handleDoubt(b)
	case mayRepeat && response.GetFailure().GetHasWrongEntries():
		return false
	case mayRepeat && len(response.GetFailure().GetRedirects()) > 0:
		q.applyRedirects(b, response.Failure.Redirects)
		return false
	default:
		q.handleRefusal(b, response.GetFailure(), sessionServer.Cache)
	}
	return true
}

// applyRedirects prepares b for another attempt. A move keeps an object's version, so no call has to run again (P3).
func (q *queue) applyRedirects(b *batch, redirects []*wire.Redirect) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, redirect := range redirects {
		if o := b.findObject(redirect.Read.Key); o != nil {
			o.Shard, o.Location = redirect.Shard, wire.EncodeLocation(redirect.Shard)
		}
	}
}

// waitAndSeal waits until the predecessors of the open batch b have finished, and reports whether to send b.
func (q *queue) waitAndSeal(ctx context.Context, b *batch) bool {
	runtime := q.worker.runtime
	openedAt := runtime.GetMonotonicTime()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for err := error(nil); b.state == batchOpen; {
		b.predecessors = slices.DeleteFunc(b.predecessors, (*batch).isFinished)
		timeout := computeDeadline(b.predecessors, openedAt) - runtime.GetMonotonicTime()
		switch {
		case len(b.predecessors) == 0 && len(b.members) > 0:
			b.seal()
			q.open = nil
			q.requeueLocked(b.deferred...)
			return true
		case len(b.predecessors) == 0 || timeout <= 0 || err != nil:
			calls := q.cancelOpenBatchLocked()
			for _, predecessor := range b.predecessors {
				q.overlay.removeBatch(predecessor)
				predecessor.isOverdue = true
			}
			q.requeueLocked(calls...)
		default:
			q.mutex.Unlock()
			err = runtime.Sleep(ctx, timeout, b.wake)
			q.mutex.Lock()
		}
	}
	return false
}

// computeDeadline returns when to stop waiting for predecessors. Many fallback calls compete with each other, and get
// longer. If batches competed with them too, those would fail and fall back, and the queue would never recover.
func computeDeadline(predecessors []*batch, openedAt time.Duration) (deadline time.Duration) {
	for _, b := range predecessors {
		timeout := predecessorTimeout * time.Duration(max(bits.Len(uint(b.fallbackCount)), 1))
		deadline = max(deadline, max(openedAt, b.progressAt)+timeout)
	}
	return deadline
}

// buildCommit lists each member that writes, with its result, in the part for the queue's shard (C1).
func (q *queue) buildCommit(b *batch, parts []*wire.Part, groupChanges []*wire.GroupChange) *wire.Commit {
	runtime := q.worker.runtime
	now, secret := runtime.GetClusterTime(), runtime.DrawRandom()
	commit := &wire.Commit{
		Transaction: runtime.DrawRandom() | 1, Priority: now,
		Parts: parts, GroupChanges: groupChanges, RetainingShard: new(q.shard), SkipsCache: true, ReturnsVersions: true,
	}
	commit.SetAttemptID(now, secret)
	part := wire.OpenPart(&commit.Parts, q.shard)
	for _, c := range b.members {
		if c.request.Priority != 0 {
			commit.Priority = min(commit.Priority, c.request.Priority)
		}
		if c.hasWrites() {
			part.Calls = append(part.Calls, c.buildRecord())
		}
	}
	b.describeMembers(commit, len(part.Calls), q.worker.retainsChanges.Load())
	return commit
}

// describeMembers tells the change feed what each of the writerCount calls with writes has changed (H7).
func (b *batch) describeMembers(commit *wire.Commit, writerCount int, retainsChanges bool) {
	if commit.OmitsMembers = writerCount > 1 && !retainsChanges; commit.OmitsMembers {
		return
	}
	for _, c := range b.members {
		if !c.hasWrites() {
			continue
		}
		if writerCount == 1 {
			commit.Principal = c.request.Caller.GetName()
			return
		}
		member := &wire.BatchMember{Principal: c.request.Caller.GetName()}
		for i := range c.accesses {
			if a := &c.accesses[i]; a.IsPut || a.IsDelete {
				member.Writes = append(member.Writes, &wire.Write{Key: a.Key, Content: a.Content, Delete: a.IsDelete, ClearCounters: a.ClearsCounters && a.IsPut})
			}
		}
		commit.Members = append(commit.Members, member)
	}
	wire.OmitLastWrites(commit.Members)
}

// finishBatchLocked ends the wait for b. Unless isUsable, no call may follow the writes of b: if the open batch
// does, it is cancelled, and its calls are returned.
func (q *queue) finishBatchLocked(b *batch, isUsable bool) (cancelled []*call) {
	isAwaited := q.open != nil && slices.Contains(q.open.predecessors, b)
	if isAwaited && !isUsable {
		cancelled = q.cancelOpenBatchLocked()
	} else if isAwaited {
		signalWake(q.open.wake)
	}
	if b.state = batchFinished; !isUsable {
		q.overlay.removeBatch(b)
	}
	q.overlay.removeOldBatches()
	return cancelled
}

// cancelOpenBatchLocked returns the calls of the open batch, which has not been sent.
func (q *queue) cancelOpenBatchLocked() []*call {
	b := q.open
	q.open, b.state = nil, batchFinished
	q.overlay.removeBatch(b)
	q.startRunnerLocked()
	signalWake(b.wake)
	return slices.Concat(b.members, b.deferred)
}

func signalWake(wake chan struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}

// handleSuccess answers the members of b, which has committed or is validated (C2).
func (q *queue) handleSuccess(b *batch, shards []uint32, response *wire.Response) {
	q.mutex.Lock()
	hasVersions := b.recordVersions(shards, response)
	for _, o := range b.objects {
		if !o.IsPut {
			q.overlay.removeWrite(o)
		}
	}
	q.requeueLocked(q.finishBatchLocked(b, hasVersions)...)
	members := b.members
	b.members, b.deferred, b.objectsByKey = nil, nil, nil
	q.mutex.Unlock()
	for _, c := range members {
		c.isInAttempt.Store(c.hasWrites())
		q.worker.finishCall(c, c.functionError)
	}
}

// handleDoubt tells the clients of the members that write to resolve their calls (C1). The others run again.
func (q *queue) handleDoubt(b *batch) {
	var readers []*call
	for _, c := range b.members {
		if c.hasWrites() {
			q.worker.finishCall(c, errInDoubt)
		} else {
			readers = append(readers, c)
		}
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.requeueLocked(append(readers, q.finishBatchLocked(b, false)...)...)
}
