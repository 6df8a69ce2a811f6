package node

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/storage"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// formatVersion is the version of the keys and values in the Store.
const formatVersion = 1

// Store keys, beside the partitions of package storage.
const (
	nodeKey          = "n" // wire.NodeCheckpoint
	replicaKeyPrefix = 'r' // and the shard: wire.ReplicaCheckpoint
)

// Every checkpoint costs the Store a compaction, so those for installed and deleted replicas are
// spaced out: an isolated install is prompt, and a series is batched (journal/rebalancing.md).
const (
	minInstallInterval = 100 * time.Millisecond
	maxInstallInterval = time.Second
	deletionInterval   = 15 * time.Second
)

// checkpointer moves the state of all replicas to the Store in one atomic batch, after which the
// write-ahead log before it can go. Nothing else writes to a live partition, so the Store is always
// at a checkpoint and a restart only has to replay the log.
type checkpointer struct {
	isCheckpointing bool
	captured        *checkpoint   // waits for the write-ahead log
	next            checkpoint    // what the next checkpoint must also do
	installInterval time.Duration // between checkpoints that installs wait for

	checkpointedAt    time.Duration
	checkpointedBytes int // paxos.Host.GetLoggedBytes at that time
}

type checkpoint struct {
	logSequence   uint64
	deletedRanges []storage.KeyRange
	onDurable     []func()
	listMutations func() ([]storage.Mutation, error)
}

func encodeReplicaKey(shard uint32) []byte {
	return binary.BigEndian.AppendUint32([]byte{replicaKeyPrefix}, shard)
}

// getPartitionRange returns the keys of the generations in [first, last] of shard.
func getPartitionRange(shard uint32, first, last uint64) storage.KeyRange {
	return storage.KeyRange{Start: storage.EncodePartitionPrefix(shard, first), End: append(storage.EncodePartitionPrefix(shard, last), 0xff)}
}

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

// replaceData switches a replica to another generation. The next checkpoint makes the switch durable
// and deletes the old generation, atomically (S13).
func (n *Node) replaceData(data *replicaData, state *wire.ShardState, generation uint64) {
	number := data.replica.GetShard()
	n.deletePartition(number, data.generation)
	data.generation = generation
	data.shard.RestoreState(state, n.cache.OpenPartition(number, generation))
}

func (n *Node) deletePartition(shard uint32, generation uint64) {
	n.next.deletedRanges = append(n.next.deletedRanges, getPartitionRange(shard, generation, generation))
}

// considerCheckpoint runs at the end of a flush, when the write-ahead log has every record so far.
func (n *Node) considerCheckpoint() {
	elapsed, loggedBytes := n.process.Now-n.checkpointedAt, n.paxos.GetLoggedBytes()-n.checkpointedBytes
	isDue := loggedBytes > n.limits.CheckpointLogBytes || n.cache.NeedsCheckpoint() ||
		(loggedBytes > 0 || n.cache.HasChanges()) && elapsed > n.getCheckpointInterval() ||
		len(n.next.onDurable) > 0 && elapsed > n.installInterval || len(n.next.deletedRanges) > 0 && elapsed > deletionInterval
	if n.isCheckpointing || !isDue {
		return
	}
	if n.installInterval = min(2*n.installInterval, maxInstallInterval); n.installInterval == 0 || elapsed > 2*maxInstallInterval {
		n.installInterval = minInstallInterval
	}
	captured := n.next
	captured.logSequence, captured.listMutations = n.GetLogSequence(), n.captureState()
	n.isCheckpointing, n.captured, n.next = true, &captured, checkpoint{}
	n.checkpointedAt, n.checkpointedBytes = n.process.Now, n.paxos.GetLoggedBytes()
	n.writeCheckpointOnceSynced()
}

// getCheckpointInterval differs between servers, so that a replica set does not checkpoint at once.
func (n *Node) getCheckpointInterval() time.Duration {
	return n.limits.CheckpointInterval - n.limits.CheckpointInterval/512*time.Duration(n.process.Incarnation%256)
}

// captureState returns a function that lists the current state as mutations, on any goroutine.
func (n *Node) captureState() func() ([]storage.Mutation, error) {
	type record struct {
		key     []byte
		message interface{ MarshalVT() ([]byte, error) }
	}
	records := []record{{[]byte(nodeKey), &wire.NodeCheckpoint{FormatVersion: formatVersion, LogSequence: n.GetLogSequence(), Time: n.GetClusterTime()}}}
	for number, data := range n.replicas {
		if data != nil {
			saved := &wire.ReplicaCheckpoint{Acceptor: data.replica.CaptureCheckpoint(), Shard: data.shard.CaptureState(), Generation: data.generation}
			records = append(records, record{encodeReplicaKey(uint32(number)), saved})
		}
	}
	listChanges := n.cache.Freeze()
	return func() ([]storage.Mutation, error) {
		mutations := listChanges()
		for _, r := range records {
			value, err := r.message.MarshalVT()
			if err != nil {
				return nil, err
			}
			mutations = append(mutations, storage.Mutation{Key: r.key, Value: value})
		}
		return mutations, nil
	}
}

// writeCheckpointOnceSynced waits for the log, so that a restart never finds it behind the Store.
func (n *Node) writeCheckpointOnceSynced() {
	c := n.captured
	if _, synced := n.paxos.GetLogSequences(); c == nil || synced < c.logSequence {
		return
	}
	n.captured = nil
	n.env.RunAsync(func() error {
		mutations, err := c.listMutations()
		if err != nil {
			return err
		}
		return n.store.Write(&storage.Batch{DeletedRanges: c.deletedRanges, Mutations: mutations, Sync: true})
	}, func() {
		n.process.Counters.Checkpoints++
		n.isCheckpointing = false
		n.cache.FinishCheckpoint()
		n.env.TruncateLog(c.logSequence)
		for _, callback := range c.onDurable {
			callback()
		}
	})
}
