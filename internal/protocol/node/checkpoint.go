package node

import (
	"sync/atomic"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/storage"
)

// formatVersion is the version of the keys and values in the Store.
const formatVersion = 1

// Every write costs the Store a compaction, so installs, repairs and deletions of replicas are batched
// (journal/rebalancing.md).
const (
	installInterval  = 250 * time.Millisecond
	repairInterval   = time.Second
	deletionInterval = 15 * time.Second
)

// checkpointer moves the state of all replicas to the Store in one atomic batch, after which the
// write-ahead log before it can go. Nothing else writes to a live partition, so the Store is always
// at a checkpoint and a restart only has to replay the log.
type checkpointer struct {
	isCheckpointing bool
	captured        *checkpoint // waits for the write-ahead log
	next            checkpoint  // what the next checkpoint must also do
	installedAt     time.Duration
	// minLogSequence is the batch that the write-ahead log had synced when a replica was last installed.
	minLogSequence uint64

	checkpointedAt    time.Duration
	checkpointedBytes int // paxos.Host.GetLoggedBytes at that time
	// scheduledPermille is how much the checkpoint in progress should have written by now. Its worker reads it.
	scheduledPermille atomic.Int64
}

type checkpoint struct {
	logSequence   uint64
	changeFlush   uint64 // for changelog.Log.IsFlushed
	deletedRanges []storage.KeyRange
	installs      []install
	isPartial     bool // saves only the installed replicas
	hasRepairs    bool
	requesters    []func() // see RequestCheckpoint
	records       []storeRecord
	changes       *storage.FrozenChanges // nil if isPartial
}

// isAwaited reports whether anything but the write-ahead log's space depends on the end of c.
func (c *checkpoint) isAwaited() bool {
	return len(c.installs) > 0 || len(c.requesters) > 0 || c.hasRepairs
}

// install is a replica whose state a transfer has replaced. It accepts nothing until onDurable is called.
type install struct {
	data      *replicaData
	onDurable func()
}

// getPartitionRange returns the keys of the generations in [first, last] of shard.
func getPartitionRange(shard uint32, first, last uint64) storage.KeyRange {
	return storage.KeyRange{Start: storage.EncodePartitionPrefix(shard, first), End: append(storage.EncodePartitionPrefix(shard, last), 0xff)}
}

// replaceData switches a replica to another generation. The switch is durable, atomically, once the
// replica's record is saved (S13). The next checkpoint deletes the old generation.
func (n *Node) replaceData(data *replicaData, state *wire.ShardState, generation uint64) {
	number := data.replica.GetShard()
	n.deletePartition(number, data.generation)
	data.generation = generation
	data.shard.RestoreState(state, n.cache.OpenPartition(number, generation))
}

func (n *Node) deletePartition(shard uint32, generation uint64) {
	n.next.deletedRanges = append(n.next.deletedRanges, getPartitionRange(shard, generation, generation))
}

// ResizeCache replaces Limits.CacheBytes.
func (n *Node) ResizeCache(limitBytes int) {
	n.executors.RunExclusively(func() { n.cache.SetLimitBytes(limitBytes) })
}

// GetCacheBytes returns the memory of the cached objects.
func (n *Node) GetCacheBytes() int { return n.cache.GetUsedBytes() }

// RequestCheckpoint calls done once a new checkpoint is durable, and has truncated the write-ahead log.
func (n *Node) RequestCheckpoint(done func()) { n.next.requesters = append(n.next.requesters, done) }

// considerCheckpoint runs at the end of a flush, when the write-ahead log has every record so far.
func (n *Node) considerCheckpoint() {
	elapsed, dueFraction := n.process.Now-n.checkpointedAt, n.computeDueFraction()
	if n.isCheckpointing {
		if n.next.isAwaited() {
			dueFraction = 1
		}
		// A checkpoint's work is spread over time. It ends halfway to the next, or to a full cache, which refuses writes.
		n.scheduledPermille.Store(int64(2000 * max(dueFraction, n.cache.GetFilledFraction())))
		return
	}
	isDue := dueFraction > 1 || len(n.next.deletedRanges) > 0 && elapsed > deletionInterval ||
		n.next.hasRepairs && elapsed > repairInterval || n.hasUnreadableRecords() || len(n.next.requesters) > 0
	if !isDue {
		n.considerSavingInstalls()
		return
	}
	captured := n.next
	captured.logSequence, captured.records, captured.changes = n.GetLogSequence(), n.captureRecords(), n.cache.Freeze()
	captured.changeFlush = n.changes.RequestFlush()
	if n.hasUnreadableRecords() {
		captured.deletedRanges = append(captured.deletedRanges, recordKeys, copyKeys)
	}
	n.isCheckpointing, n.captured, n.next = true, &captured, checkpoint{}
	n.scheduledPermille.Store(0)
	n.checkpointedAt, n.checkpointedBytes = n.process.Now, n.paxos.GetLoggedBytes()
	n.writeCheckpointOnceSynced()
}

// computeDueFraction exceeds 1 when the log, the changes or their age call for a checkpoint. A checkpoint's cost is
// proportional to the changes, so the log may grow with them, to at most maxLogFactor times CheckpointLogBytes.
func (n *Node) computeDueFraction() float64 {
	const logBytesPerDirtyByte, maxLogFactor = 8, 4
	loggedBytes, dirtyBytes := n.paxos.GetLoggedBytes()-n.checkpointedBytes, n.cache.GetDirtyBytes()
	if loggedBytes == 0 && !n.cache.HasChanges() {
		return 0
	}
	logLimitBytes := min(max(logBytesPerDirtyByte*dirtyBytes, n.limits.CheckpointLogBytes), maxLogFactor*n.limits.CheckpointLogBytes)
	return max(float64(loggedBytes)/float64(n.staggerLimit(logLimitBytes)),
		float64(dirtyBytes)/float64(n.staggerLimit(n.cache.GetLimitBytes()/2)),
		float64(n.process.Now-n.checkpointedAt)/float64(n.getCheckpointInterval()))
}

// considerSavingInstalls makes installed replicas durable without a checkpoint of all the others.
// Their items are in the Store already, so their records suffice, each with the position in the
// write-ahead log from which it continues. Replay then skips their earlier entries, so the changes of
// those are saved first (H7). Their old generations go with the next checkpoint.
func (n *Node) considerSavingInstalls() {
	if len(n.next.installs) == 0 || n.process.Now-n.installedAt < installInterval {
		return
	}
	captured := &checkpoint{logSequence: n.GetLogSequence(), installs: n.next.installs, isPartial: true}
	for _, pending := range captured.installs {
		captured.records = append(captured.records, pending.data.captureRecord(captured.logSequence))
		captured.changeFlush = n.changes.GetShard(pending.data.replica.GetShard()).RequestFlush()
	}
	n.isCheckpointing, n.captured, n.next.installs, n.installedAt = true, captured, nil, n.process.Now
	n.writeCheckpointOnceSynced()
}

// getCheckpointInterval differs between servers, so that a replica set does not checkpoint at once.
func (n *Node) getCheckpointInterval() time.Duration {
	return n.limits.CheckpointInterval - n.limits.CheckpointInterval/512*time.Duration(n.process.Incarnation%256)
}

// staggerLimit lowers a checkpoint's size limit by up to a quarter. The servers of a replica set log the
// same bytes, and would otherwise reach it together.
func (n *Node) staggerLimit(limitBytes int) int {
	return limitBytes - limitBytes/1024*int(n.process.Incarnation%256)
}

func (d *replicaData) captureRecord(logSequence uint64) storeRecord {
	return storeRecord{encodeReplicaKey(d.replica.GetShard()), &wire.ReplicaCheckpoint{
		Acceptor: d.replica.CaptureCheckpoint(), Shard: d.shard.CaptureState(), Generation: d.generation, LogSequence: logSequence,
	}}
}

// captureRecords returns the records of a full checkpoint.
func (n *Node) captureRecords() []storeRecord {
	records := []storeRecord{{[]byte(nodeKey), &wire.NodeCheckpoint{
		FormatVersion: formatVersion, LogSequence: n.GetLogSequence(), Time: n.GetClusterTime(), TimeLimit: n.paxos.GetTimeLimit(),
		ChosenPositions: n.paxos.CapturePositions(),
	}}}
	for _, data := range n.replicas {
		if data != nil {
			records = append(records, data.captureRecord(data.replica.GetPendingSkip()))
		}
	}
	return records
}

// writeCheckpointOnceSynced waits for the log, so that a restart never finds it behind the Store. It also waits for
// the changes that the checkpoint covers, which replay could no longer repeat (H7).
func (n *Node) writeCheckpointOnceSynced() {
	c := n.captured
	if _, synced := n.paxos.GetLogSequences(); c == nil || synced < c.logSequence || !n.changes.IsFlushed(c.changeFlush) {
		return
	}
	n.captured = nil
	n.env.RunAsync(func() error {
		batch := &storage.Batch{DeletedRanges: c.deletedRanges}
		if !c.isPartial {
			batch.Items = c.changes.All
			batch.MayPause = func() bool {
				return !c.isAwaited() && 1000*c.changes.GetProgress() > float64(n.scheduledPermille.Load())
			}
		}
		if err := addRecords(batch, c.records); err != nil {
			return err
		}
		return n.store.Write(batch)
	}, func() {
		n.isCheckpointing = false
		if !c.isPartial {
			n.process.Counters.Checkpoints++
			n.cache.FinishCheckpoint()
			n.env.TruncateLog(c.logSequence)
		}
		for _, saved := range c.installs {
			saved.onDurable()
		}
		for _, done := range c.requesters {
			done()
		}
	})
}
