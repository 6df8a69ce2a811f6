package node

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/dalmoor-freight/qgraph/internal/storage"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

func (n *Node) loadCheckpoint() error {
	data, err := n.store.Get([]byte(nodeKey))
	if err != nil {
		return err
	}
	var saved wire.NodeCheckpoint
	if err := saved.UnmarshalVT(data); err != nil {
		return fmt.Errorf("%w: node checkpoint: %w", storage.ErrCorrupt, err)
	}
	if data != nil && saved.FormatVersion != formatVersion {
		return fmt.Errorf("the store has format version %d, and this release reads version %d", saved.FormatVersion, formatVersion)
	}
	n.paxos.SetLogSequence(saved.LogSequence)
	n.process.ObserveClusterTime(saved.Time)
	snapshot := n.store.OpenSnapshot()
	var loadErr error
	err = snapshot.Scan([]byte{replicaKeyPrefix}, []byte{replicaKeyPrefix + 1}, func(key, value []byte) bool {
		loadErr = n.loadReplica(key, value)
		return loadErr == nil
	})
	if err = errors.Join(err, loadErr); err == nil {
		err = n.deleteUnusedPartitions(snapshot)
	}
	return errors.Join(err, snapshot.Close())
}

func (n *Node) loadReplica(key, value []byte) error {
	var saved wire.ReplicaCheckpoint
	if len(key) != 5 || int(binary.BigEndian.Uint32(key[1:])) >= len(n.replicas) || saved.UnmarshalVT(value) != nil || saved.Acceptor == nil {
		return fmt.Errorf("%w: replica checkpoint with key %x", storage.ErrCorrupt, key)
	}
	number := binary.BigEndian.Uint32(key[1:])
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
func (n *Node) deleteUnusedPartitions(snapshot storage.Snapshot) error {
	all := storage.KeyRange{Start: storage.EncodePartitionPrefix(0, 0), End: storage.EncodePartitionPrefix(uint32(len(n.replicas)), 0)}
	batch := &storage.Batch{}
	for isFound := true; isFound; {
		isFound = false
		err := snapshot.Scan(all.Start, all.End, func(key, _ []byte) bool {
			number, generation := storage.DecodePartitionPrefix(key)
			found := getPartitionRange(number, generation, generation)
			if n.replicas[number] == nil || n.replicas[number].generation != generation {
				batch.DeletedRanges = append(batch.DeletedRanges, found)
			}
			all.Start, isFound = found.End, true
			return false
		})
		if err != nil {
			return err
		}
	}
	if len(batch.DeletedRanges) == 0 {
		return nil
	}
	return n.store.Write(batch)
}

// Replay repeats the next batch of the write-ahead log.
func (n *Node) Replay(batch *wire.LogBatch) error {
	if expected := n.GetLogSequence() + 1; batch.Sequence != expected {
		return fmt.Errorf("%w: the write-ahead log has batch %d where %d is expected", storage.ErrCorrupt, batch.Sequence, expected)
	}
	n.process.ObserveClusterTime(batch.Time)
	if err := n.paxos.Replay(batch); err != nil {
		return fmt.Errorf("%w: batch %d of the write-ahead log: %w", storage.ErrCorrupt, batch.Sequence, err)
	}
	if batch.Sequence%256 == 0 {
		n.paxos.TrimLogs()
	}
	return nil
}

// FinishReplay follows the last Replay. It fails if the write-ahead log has lost a batch that the
// Store relies on: a later batch would reuse its sequence, and the next replay would skip it.
func (n *Node) FinishReplay() error {
	if sequence := n.GetLogSequence(); sequence < n.minLogSequence {
		return fmt.Errorf("%w: the write-ahead log ends at batch %d, but had reached batch %d", storage.ErrCorrupt, sequence, n.minLogSequence)
	}
	return nil
}
