package node

import (
	"errors"
	"fmt"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/storage"
)

func (n *Node) loadCheckpoint() error {
	saved, err := ReadCheckpoint(n.store)
	if err != nil {
		return err
	}
	n.paxos.SetLogSequence(saved.LogSequence)
	n.process.ObserveClusterTime(saved.Time)
	n.paxos.RestoreTimeLimit(saved.TimeLimit)
	n.paxos.RestorePositions(saved.ChosenPositions)
	for shard := range uint32(len(n.replicas)) {
		if err := n.loadReplica(shard); err != nil {
			return err
		}
	}
	return n.deleteUnusedPartitions()
}

func (n *Node) loadReplica(number uint32) error {
	value, err := readRecord(n.store, encodeReplicaKey(number))
	if err != nil || value == nil {
		return err
	}
	var saved wire.ReplicaCheckpoint
	if wire.Decode(value, &saved) != nil || saved.Acceptor == nil {
		return fmt.Errorf("%w: the replica checkpoint of shard %d cannot be decoded", storage.ErrCorrupt, number)
	}
	replica := n.paxos.OpenReplica(number)
	data := n.replicas[number]
	data.generation = saved.Generation
	data.shard.RestoreState(saved.Shard, n.cache.OpenPartition(number, saved.Generation))
	replica.RestoreCheckpoint(saved.Acceptor)
	replica.SkipReplayThrough(saved.LogSequence)
	n.minLogSequence = max(n.minLogSequence, saved.LogSequence)
	return nil
}

// deleteUnusedPartitions removes what transfers had received when the last process ended.
func (n *Node) deleteUnusedPartitions() error {
	snapshot, batch := n.store.OpenSnapshot(), &storage.Batch{}
	for shard := range uint32(len(n.replicas)) {
		unused := storage.RangeSet{{Start: storage.EncodePartitionPrefix(shard, 0), End: storage.EncodePartitionPrefix(shard+1, 0)}}
		if data := n.replicas[shard]; data != nil {
			unused = unused.Subtract(getPartitionRange(shard, data.generation, data.generation))
		}
		for _, keys := range unused {
			hasItems := false
			err := snapshot.Scan(keys.Start, keys.End, func(_, _ []byte) bool {
				hasItems = true
				return false
			})
			if hasItems || errors.Is(err, storage.ErrUnreadable) {
				batch.DeletedRanges = append(batch.DeletedRanges, keys)
			} else if err != nil {
				return errors.Join(err, snapshot.Close())
			}
		}
	}
	if err := snapshot.Close(); err != nil || len(batch.DeletedRanges) == 0 {
		return err
	}
	return n.store.Write(batch)
}

// Replay repeats the next batch of the write-ahead log.
func (n *Node) Replay(batch *wire.LogBatch) error {
	if expected := n.GetLogSequence() + 1; batch.Sequence != expected {
		return fmt.Errorf("%w: the write-ahead log has batch %d where %d is expected", storage.ErrCorrupt, batch.Sequence, expected)
	}
	n.process.ObserveClusterTime(batch.Time)
	n.cache.SetReadAhead(true) // for the bases of deltas
	if err := n.paxos.Replay(batch); err != nil {
		return fmt.Errorf("%w: batch %d of the write-ahead log: %w", storage.ErrCorrupt, batch.Sequence, err)
	}
	n.cache.Evict()
	return nil
}

// AsyncWorkRunner completes the calls of Environment.RunAsync during a replay, which has no event loop. It returns when
// none is left, and calls afterCompletion after each.
type AsyncWorkRunner func(afterCompletion func()) error

// maxReplayBacklogBytes bounds the entries that a replay has read and not applied.
const maxReplayBacklogBytes = 16 << 20

func (n *Node) getReplayBacklogLimit() int { return min(n.limits.LogBytes/2, maxReplayBacklogBytes) }

// LimitReplayMemory is DrainReplay if that is due. It keeps a replay within the limits of a running server.
func (n *Node) LimitReplayMemory(runAsyncWork AsyncWorkRunner) error {
	if n.paxos.GetLoggedBytes()-n.drainedReplayBytes <= n.getReplayBacklogLimit() {
		return nil
	}
	return n.DrainReplay(runAsyncWork)
}

// DrainReplay applies the replayed entries, and writes the change log and the cache when they are full. All replayed batches must be
// durable. It may leave a small backlog to the running server, which votes meanwhile: that can expand to gigabytes.
func (n *Node) DrainReplay(runAsyncWork AsyncWorkRunner) error {
	n.drainedReplayBytes = n.paxos.GetLoggedBytes()
	for {
		n.paxos.ApplyReplayedEntries()
		if err := runAsyncWork(n.cache.Evict); err != nil {
			return err
		}
		n.paxos.TrimLogs()
		n.cache.Evict()
		switch {
		case n.cache.IsFull():
			n.RequestCheckpoint(func() {})
			n.considerCheckpoint()
		case n.changes.IsFull():
			n.changes.RequestFlush()
		default:
			return nil
		}
		if err := runAsyncWork(n.cache.Evict); err != nil || n.paxos.CountBlockedBytes() <= n.getReplayBacklogLimit() {
			return err
		}
	}
}

// FinishReplay follows the last Replay. It fails if the write-ahead log has lost a batch that the
// Store relies on: a later batch would reuse its sequence, and the next replay would skip it.
func (n *Node) FinishReplay() error {
	n.cache.SetReadAhead(false)
	if sequence := n.GetLogSequence(); sequence < n.minLogSequence {
		return fmt.Errorf("%w: the write-ahead log ends at batch %d, but had reached batch %d", storage.ErrCorrupt, sequence, n.minLogSequence)
	}
	return nil
}
