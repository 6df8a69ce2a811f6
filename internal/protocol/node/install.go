package node

import (
	"cmp"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/buffer"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/paxos"
	"github.com/dalmoor-freight/qgraph/internal/storage"
)

const (
	// Received items reach the Store in batches of incomingBatchBytes. It adds each as a table of its own,
	// which causes far less compaction than writes that mix several shards.
	incomingBatchBytes = 2 << 20
	// maxIncomingWriteCount batches are compressed and synced at once, each of another transfer.
	maxIncomingWriteCount = 4
	// A receiver that waits for its own disk repeats its last acknowledgement at this interval, so that
	// the sender's transferIdleTimeout does not expire.
	transferKeepAliveInterval = 2 * time.Second
)

// transferReceiver buffers the items of incoming transfers, and writes them in batches. It withholds
// acknowledgements while it has more than Limits.TransferBufferBytes (journal/catch-up.md).
type transferReceiver struct {
	incoming   []*incomingTransfer
	writeCount int // the batches that the Store is writing
}

// incomingTransfer writes to a new generation, named by the transfer's ID, so that it is installed atomically (S13).
type incomingTransfer struct {
	data       *replicaData
	server     uint32
	ballot     paxos.Ballot
	id         uint64
	releaseLog func()

	receivedCount, acknowledgedCount uint64 // of chunks
	unwritten                        []*wire.CheckpointChunk
	itemBytes                        int // of unwritten and of the batch that is being written
	metadata                         []byte
	hasLastChunk                     bool
	// changesEnd, unless nil, names the changes that the server needs before it acknowledges its last received chunk.
	changesEnd *wire.ChangeLogEnd
	received   *wire.ReplicaCheckpoint // decoded from metadata, after the last chunk
	// The sender reports copiedChangeBytes as progress, without which the controller would replace this server.
	copiedChangeBytes uint64

	activeAt, repliedAt, writtenAt              time.Duration
	isWriting, hasWritten, isInstalled, isEnded bool
}

func (t *incomingTransfer) isComplete() bool { return t.hasLastChunk }

// isWaitingForDisk reports whether the sender waits for this server, and not the reverse.
func (t *incomingTransfer) isWaitingForDisk() bool { return t.acknowledgedCount < t.receivedCount }

func (t *incomingTransfer) getKeyRange() storage.KeyRange {
	return getPartitionRange(t.data.replica.GetShard(), t.id, t.id)
}

func (r *transferReceiver) countBufferedBytes() (bufferedBytes int) {
	for _, t := range r.incoming {
		bufferedBytes += t.itemBytes + len(t.metadata)
	}
	return bufferedBytes
}

func (n *Node) sendCheckpointReply(server uint32, reply *wire.CheckpointReply) {
	batch := n.links.Send(server)
	batch.CheckpointReplies = append(batch.CheckpointReplies, reply)
}

// acknowledgeChunks acknowledges the first chunkCount chunks. For none, Sequence wraps around at both ends.
func (n *Node) acknowledgeChunks(t *incomingTransfer, chunkCount uint64) {
	t.acknowledgedCount, t.activeAt, t.repliedAt = chunkCount, n.process.Now, n.process.Now
	n.sendCheckpointReply(t.server, &wire.CheckpointReply{
		Shard: t.data.replica.GetShard(), Transfer: t.id, Sequence: chunkCount - 1, CopiedChangeBytes: t.copiedChangeBytes,
	})
}

func (n *Node) handleChunk(from uint32, chunk *wire.CheckpointChunk) {
	t := n.openIncoming(from, chunk)
	if t == nil || t.id != chunk.Transfer || t.receivedCount != chunk.Sequence {
		n.sendCheckpointReply(from, &wire.CheckpointReply{Shard: chunk.Shard, Transfer: chunk.Transfer, Refused: true})
		return
	}
	t.receivedCount, t.activeAt, t.hasLastChunk = t.receivedCount+1, n.process.Now, len(chunk.Metadata) > 0
	t.metadata = append(append(t.metadata, chunk.MetadataPart...), chunk.Metadata...)
	if len(chunk.Keys) > 0 {
		t.unwritten, t.itemBytes = append(t.unwritten, chunk), t.itemBytes+chunk.SizeVT()
	}
	t.changesEnd = chunk.ChangesEnd
	if t.hasLastChunk {
		t.received = &wire.ReplicaCheckpoint{}
		if wire.Decode(t.metadata, t.received) != nil {
			n.abandonIncoming(t)
			return
		}
		t.changesEnd = &wire.ChangeLogEnd{Position: t.received.Shard.GetChangePosition(), UnretainedTime: t.received.Shard.GetUnretainedTime()}
	}
	if n.findAwaitedGap(t) != nil {
		n.feed.CopyChanges()
	}
	n.advanceIncoming()
}

// findAwaitedGap returns changes that t has to wait for, or nil. A replica is installed only with all the shard's retained
// changes, so every voter has them or the log entries that produce them, and any other server may discard its copy (H7).
func (n *Node) findAwaitedGap(t *incomingTransfer) *wire.ChangeRange {
	if t.isEnded || t.isInstalled || t.changesEnd == nil {
		return nil
	}
	return n.changes.GetShard(t.data.replica.GetShard()).FindGapBefore(t.changesEnd)
}

// openIncoming returns the current transfer of chunk's shard, which a first chunk starts, or nil.
func (n *Node) openIncoming(from uint32, chunk *wire.CheckpointChunk) *incomingTransfer {
	ballot := paxos.DecodeBallot(chunk.Ballot)
	if !n.paxos.OpenReplica(chunk.Shard).FollowLeader(from, ballot) {
		return nil
	}
	data := n.replicas[chunk.Shard]
	for _, t := range n.incoming {
		if t.data != data || t.isEnded {
			continue
		}
		if chunk.Sequence > 0 || t.isInstalled || t.isComplete() && t.ballot == ballot {
			return t
		}
		n.abandonIncoming(t)
	}
	// Withheld acknowledgements bound the bytes per sender. This bounds those of many senders.
	if chunk.Sequence > 0 || n.countBufferedBytes() > 4*n.limits.TransferBufferBytes {
		return nil
	}
	t := &incomingTransfer{
		data: data, server: from, ballot: ballot, id: chunk.Transfer, releaseLog: data.replica.RetainLog(), writtenAt: n.process.Now,
	}
	n.incoming = append(n.incoming, t)
	return t
}

// advanceIncoming installs the transfers whose items are all in the Store and whose changes have arrived, acknowledges the chunks for
// which the buffer has room, and starts the writes of the transfers that have waited longest.
func (n *Node) advanceIncoming() {
	isBufferFull, unreadable := n.countBufferedBytes() > n.limits.TransferBufferBytes, n.store.GetUnreadableRanges()
	var writable []*incomingTransfer
	for _, t := range n.incoming {
		// The first write deletes the new generation's keys, if damage next to them has made them unreadable.
		needsWrite := t.itemBytes >= incomingBatchBytes || t.itemBytes > 0 && (isBufferFull || t.isComplete()) ||
			t.isComplete() && !t.hasWritten && unreadable.Overlaps(t.getKeyRange())
		switch {
		case t.isEnded || t.isInstalled || t.isWriting:
		case needsWrite:
			writable = append(writable, t)
		case n.findAwaitedGap(t) != nil:
		case t.isComplete():
			n.install(t)
		case t.isWaitingForDisk():
			n.acknowledgeChunks(t, t.receivedCount)
		}
	}
	slices.SortStableFunc(writable, func(a, b *incomingTransfer) int { return cmp.Compare(a.writtenAt, b.writtenAt) })
	for _, t := range writable[:min(len(writable), maxIncomingWriteCount-n.writeCount)] {
		n.writeItems(t, !t.hasWritten && unreadable.Overlaps(t.getKeyRange()))
	}
}

func (n *Node) writeItems(t *incomingTransfer, deletesKeysFirst bool) {
	chunks, batchBytes, keys := t.unwritten, t.itemBytes, t.getKeyRange()
	n.writeCount++
	t.unwritten, t.isWriting, t.hasWritten = nil, true, true
	n.env.RunAsync(func() error {
		batch := &storage.Batch{Mutations: listMutations(keys.Start, chunks)}
		if deletesKeysFirst {
			batch.DeletedRanges = []storage.KeyRange{keys}
		}
		return n.store.Write(batch)
	}, func() {
		n.writeCount--
		t.isWriting, t.writtenAt = false, n.process.Now
		if t.isEnded {
			n.deletePartition(t.data.replica.GetShard(), t.id)
		} else {
			t.itemBytes -= batchBytes
		}
		n.advanceIncoming()
	})
}

// listMutations returns the items of chunks, with prefix before each key.
func listMutations(prefix []byte, chunks []*wire.CheckpointChunk) (mutations []storage.Mutation) {
	var keys buffer.Slab
	var key []byte
	for _, chunk := range chunks {
		mutations = slices.Grow(mutations, len(chunk.Keys))
		for i, suffix := range chunk.Keys {
			key = append(append(key[:0], prefix...), suffix...)
			mutations = append(mutations, storage.Mutation{Key: keys.Clone(key), Value: chunk.Values[i]})
		}
	}
	return mutations
}

// install replaces the replica's state, and acknowledges the last chunk once that is durable. If the
// replica needs only the items, install repairs it instead.
func (n *Node) install(t *incomingTransfer) {
	data, received := t.data, t.received
	switch {
	case data.replica.GetPromise() != t.ballot:
		n.abandonIncoming(t)
	case data.replica.NeedsCheckpoint(received.Acceptor):
		t.isInstalled = true
		n.acknowledgeChunks(t, t.receivedCount-1)
		n.replaceData(data, received.Shard, t.id)
		data.shard.RaiseWatermark(received.Acceptor.GetAppliedIndex())
		if data.replica.BeginInstall(received.Acceptor); data.replica.IsVoter() {
			n.installedAt = -installInterval // the shard may need this vote, and has none until the install is saved
		}
		n.next.installs = append(n.next.installs, install{data, func() {
			n.process.Counters.CheckpointsInstalled++
			data.replica.FinishInstall()
			n.finishIncoming(t)
		}})
	case n.repairReplica(data, received, t.id):
		n.finishIncoming(t)
	default:
		n.abandonIncoming(t)
	}
}

func (n *Node) finishIncoming(t *incomingTransfer) {
	t.end()
	n.reportDamage()
	n.acknowledgeChunks(t, t.receivedCount)
}

// abandonIncoming drops a transfer that is not installed. It tells the sender, which may not have
// noticed the reason.
func (n *Node) abandonIncoming(t *incomingTransfer) {
	if t.isEnded || t.isInstalled {
		return
	}
	shard := t.data.replica.GetShard()
	if t.end(); t.hasWritten && !t.isWriting {
		n.deletePartition(shard, t.id)
	}
	n.process.Counters.TransfersAbandoned++
	n.sendCheckpointReply(t.server, &wire.CheckpointReply{Shard: shard, Transfer: t.id, Refused: true})
}

func (t *incomingTransfer) end() {
	t.isEnded, t.unwritten, t.itemBytes, t.metadata, t.received = true, nil, 0, nil, nil
	t.releaseLog()
}

func (n *Node) tickIncoming() {
	if len(n.incoming) > 0 {
		n.advanceIncoming() // awaited changes may have expired
	}
	for _, t := range n.incoming {
		switch {
		case t.isEnded:
		case !t.isInstalled && t.data.replica.GetPromise() != t.ballot, !t.isWaitingForDisk() && n.isTransferIdle(t.server, t.activeAt):
			n.abandonIncoming(t)
		case t.isWaitingForDisk() && n.process.Now-t.repliedAt > transferKeepAliveInterval:
			n.acknowledgeChunks(t, t.acknowledgedCount)
		}
	}
	n.incoming = slices.DeleteFunc(n.incoming, func(t *incomingTransfer) bool { return t.isEnded })
}
