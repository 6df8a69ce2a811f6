package callworker

import (
	"cmp"
	"context"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/sequencer"
)

// StartAttempt implements sequencer.Environment.
func (q *queue) StartAttempt(b *sequencer.Batch) {
	b.MoveObjects(q.shard, func(key string, keyHash uint64) bool {
		return q.worker.replicas.ReadConcurrently(q.shard, key, keyHash, new(wire.Item))
	})
	indexing := wire.IndexingBuilder{Prefixes: q.worker.engine.GetIndexedPrefixes()}
	parts, groupChanges := b.BuildParts(&indexing)
	var acknowledgement *wire.Acknowledge
	request := new(wire.Request)
	if b.HasWrites() {
		commit := q.buildCommit(b, parts, groupChanges)
		commit.CatalogVersion = indexing.Prefixes.GetCatalogVersion()
		request.Operation, parts = &wire.Request_Commit{Commit: commit}, commit.Parts
		acknowledgement = &wire.Acknowledge{AttemptTime: commit.AttemptTime, AttemptNonce: commit.AttemptNonce, Shard: q.shard}
	} else {
		request.Operation = &wire.Request_Validate{Validate: &wire.ValidateRequest{Parts: parts, Transaction: b.Lock.GetLock()}}
	}
	shards := make([]uint32, len(parts))
	for i, part := range parts {
		shards[i] = part.Shard
	}
	q.worker.submitRequest(request, func(response *wire.Response) {
		if response.Failure != nil {
			q.recordRefusal(b, response.Failure)
		} else if acknowledgement != nil {
			q.worker.runtime.PostAcknowledgement(acknowledgement)
		}
		now := q.lock()
		defer q.unlock()
		q.sequencer.FinishAttempt(b, shards, response, now)
	})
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
func (q *queue) buildCommit(b *sequencer.Batch, parts []*wire.Part, groupChanges []*wire.GroupChange) *wire.Commit {
	runtime := q.worker.runtime
	now, secret := runtime.GetClusterTime(), runtime.DrawRandom()
	commit := &wire.Commit{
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
	return commit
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
		principal := t.Owner.(*call).request.Caller.GetName()
		if writerCount == 1 {
			commit.Principal = principal
			return
		}
		member := &wire.BatchMember{Principal: principal}
		for i := range t.Accesses {
			if a := &t.Accesses[i]; a.IsPut || a.IsDelete {
				member.Writes = append(member.Writes, &wire.Write{Key: a.Key, Content: a.Content, Delete: a.IsDelete, ClearCounters: a.ClearsCounters && a.IsPut})
			}
		}
		commit.Members = append(commit.Members, member)
	}
	wire.OmitLastWrites(commit.Members)
}
