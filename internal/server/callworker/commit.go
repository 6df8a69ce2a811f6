package callworker

import (
	"cmp"
	"context"

	"github.com/dalmoor-freight/qgraph/internal/base/buffer"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/sequencer"
)

// attempt is the commit or the validation of a batch. It has the memory for that of one call on one or two shards.
type attempt struct {
	queue  *queue
	batch  *sequencer.Batch
	shards []uint32 // of the parts, which the node may change
	// acknowledgement is zero for a validation.
	acknowledgement wire.Acknowledge

	request      wire.Request
	operation    wire.Request_Commit
	commit       wire.Commit
	inlineShards [2]uint32
}

// StartAttempt implements sequencer.Environment.
func (q *queue) StartAttempt(b *sequencer.Batch) {
	b.MoveObjects(q.shard, q.hasObject)
	indexing := wire.IndexingBuilder{Prefixes: q.worker.engine.GetIndexedPrefixes()}
	parts, groupChanges := b.BuildParts(&indexing)
	a := &attempt{queue: q, batch: b}
	if commit := &a.commit; b.HasWrites() {
		q.buildCommit(commit, b, parts, groupChanges)
		q.worker.admission.recordCommit(commit, len(b.Members), func(index int) *call {
			if t := b.Members[index]; t.HasWrites() {
				return t.Owner.(*call)
			}
			return nil
		})
		commit.CatalogVersion = indexing.Prefixes.GetCatalogVersion()
		a.request.Operation, a.operation.Commit, parts = &a.operation, commit, commit.Parts
		a.acknowledgement = wire.Acknowledge{AttemptTime: commit.AttemptTime, AttemptNonce: commit.AttemptNonce, Shard: q.shard}
	} else {
		a.request.Operation = &wire.Request_Validate{Validate: &wire.ValidateRequest{Parts: parts, Transaction: b.Lock.GetLock()}}
	}
	a.shards = a.inlineShards[:0]
	for _, part := range parts {
		a.shards = append(a.shards, part.Shard)
	}
	q.worker.submitRequest(&a.request, a.handleResponse)
}

// hasObject reports whether the replica of q caches a body of key.
func (q *queue) hasObject(key string, keyHash uint64) bool {
	memory := new(buffer.Arena)
	defer memory.Reset()
	return q.worker.replicas.ReadConcurrently(q.shard, key, keyHash, 0, memory, new(wire.Item))
}

func (a *attempt) handleResponse(response *wire.Response) {
	q := a.queue
	if response.Failure != nil {
		q.recordRefusal(a.batch, response.Failure)
	} else if a.acknowledgement.AttemptTime != 0 {
		q.worker.runtime.PostAcknowledgement(&a.acknowledgement)
	}
	now := q.lock()
	defer q.unlock()
	q.sequencer.FinishAttempt(a.batch, a.shards, response, now)
}

// recordRefusal makes the next runs of the members of b avoid what failure names.
func (q *queue) recordRefusal(b *sequencer.Batch, failure *wire.Failure) {
	if sessionServer, err := q.worker.runtime.GetSessionServer(context.Background()); err == nil {
		for _, key := range sequencer.ListRefusedKeys(failure) {
			sessionServer.Cache.DropCopy(key)
		}
	}
	for _, t := range b.Members {
		t.Owner.(*call).recordRefusal(failure)
	}
}

// buildCommit lists each member that writes, with its result, in the part for the queue's shard (C1).
func (q *queue) buildCommit(commit *wire.Commit, b *sequencer.Batch, parts []*wire.Part, groupChanges []*wire.GroupChange) {
	runtime := q.worker.runtime
	now, secret := runtime.GetClusterTime(), runtime.DrawRandom()
	*commit = wire.Commit{
		Transaction: cmp.Or(b.Lock.GetLock(), runtime.DrawRandom()|1), Priority: now, ContendedKey: b.FindContendedKey(),
		Parts: parts, GroupChanges: groupChanges, RetainingShard: new(q.shard), SkipsCache: true, ReturnsVersions: true,
		IsBatch: len(b.Members) > 1, RetryCount: uint32(min(b.AttemptCount-1, 1)),
	}
	commit.IsDirect = commit.ContendedKey != ""
	commit.SetAttemptID(now, secret)
	part := wire.OpenPart(&commit.Parts, q.shard)
	for _, t := range b.Members {
		if commit.Priority = min(commit.Priority, t.Priority); t.HasWrites() {
			part.Calls = append(part.Calls, t.Owner.(*call).buildRecord())
		}
	}
	describeMembers(b, commit, len(part.Calls), q.worker.retainsChanges.Load())
}

// describeMembers tells the change feed what each of the writerCount calls with writes has changed (H7).
func describeMembers(b *sequencer.Batch, commit *wire.Commit, writerCount int, retainsChanges bool) {
	if commit.OmitsMembers = writerCount > 1 && !retainsChanges; commit.OmitsMembers {
		return
	}
	for _, t := range b.Members {
		if !t.HasWrites() {
			continue
		}
		request := t.Owner.(*call).request
		if writerCount == 1 {
			commit.Principal, commit.Annotation = request.Caller.GetName(), request.Annotation
			return
		}
		member := &wire.BatchMember{Principal: request.Caller.GetName(), Annotation: request.Annotation}
		for i := range t.Accesses {
			if a := &t.Accesses[i]; a.IsPut || a.IsDelete {
				member.Writes = append(member.Writes, &wire.Write{Key: a.Key, Content: a.Content, Delete: a.IsDelete, ClearCounters: a.ClearsCounters && a.IsPut})
			}
		}
		commit.Members = append(commit.Members, member)
	}
	wire.OmitLastWrites(commit.Members)
}
