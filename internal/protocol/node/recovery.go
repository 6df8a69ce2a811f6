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
	if batch.Sequence%256 == 0 {
		n.paxos.TrimLogs()
	}
	n.cache.Evict()
	return nil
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
