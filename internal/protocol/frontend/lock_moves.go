package frontend

import (
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/protocol/affinity"
)

// A move of an object that a batch uses would abort that batch and its successors. So this server's automatic moves to
// the shard of a backlogged object run between two batches.

// incomingMoves is one attempt of automatic moves.
type incomingMoves struct {
	batch     *affinity.Batch
	shard     uint32 // the target of the first move
	startedAt time.Duration
}

// moveBetweenBatches calls start once the granted batches on the target shard have voted. Later grants wait for
// resumeBatches.
func (ls *lockService) moveBetweenBatches(batch *affinity.Batch, start func()) {
	shard := keyspace.FindGroupShard(batch.Commit.GroupChanges[0].Group, uint32(len(ls.process.Layout.Shards)))
	moves := &incomingMoves{batch, shard, ls.process.Now}
	ls.incomingMoves = append(ls.incomingMoves, moves)
	isRunning := func(lock *advisoryLock) bool {
		return lock.usesCopies && (lock.members != nil || lock.lease != 0) && !lock.isEnded && lock.shards[0] == shard
	}
	isVoting := func(writer *copyWriter) bool {
		return writer.queueKey != "" && writer.shard == shard && writer.lacksVote()
	}
	ls.waitUntil(func() bool {
		return ls.process.Now > moves.startedAt+backlogWindow ||
			!slices.ContainsFunc(ls.activeLocks, isRunning) && !slices.ContainsFunc(ls.copies.writers, isVoting)
	}, func() {
		moves.startedAt = ls.process.Now
		start()
	})
}

func (ls *lockService) resumeBatches(batch *affinity.Batch) {
	ls.incomingMoves = slices.DeleteFunc(ls.incomingMoves, func(moves *incomingMoves) bool { return moves.batch == batch })
	ls.advanceCopies()
}

// isPausedByMoves reports whether lock, which has its first shard, has to wait for resumeBatches.
func (ls *lockService) isPausedByMoves(lock *advisoryLock) bool {
	return lock.usesCopies && slices.ContainsFunc(ls.incomingMoves, func(moves *incomingMoves) bool {
		return moves.shard == lock.shards[0] && ls.process.Now < moves.startedAt+maxPendingTime
	})
}
