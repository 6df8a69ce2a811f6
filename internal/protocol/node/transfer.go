package node

import (
	"fmt"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/buffer"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/paxos"
	"github.com/dalmoor-freight/qgraph/internal/protocol/scheduler"
	"github.com/dalmoor-freight/qgraph/internal/storage"
)

const (
	// A server reads this many checkpoints at once, each with this many unacknowledged chunks.
	maxStreamCount    = 4
	maxChunksInFlight = 4
	// maxOpenTransfers bounds the transfers to one server that have started and are not installed yet.
	maxOpenTransfers = 32
	// After a refusal, no transfer to that server starts for a time that doubles until one succeeds.
	minRefusalBackoff = 10 * time.Millisecond
	maxRefusalBackoff = 2 * time.Second
	// A transfer ends after this long without a message, if the other server is alive or suspected.
	transferIdleTimeout      = 30 * time.Second
	suspectedTransferTimeout = 5 * time.Second
)

// transferTable streams checkpoints to replicas that the log cannot bring up to date, or that are damaged.
type transferTable struct {
	outgoing []*outgoingTransfer

	transferReceiver
	damageTable
}

// transferWindow is shared by the transfers to one server, and counts what it has not acknowledged.
type transferWindow struct {
	openCount, unacknowledgedBytes int
	startsAt                       time.Duration // no transfer starts earlier
	backoff                        time.Duration
}

type outgoingTransfer struct {
	data   *replicaData
	server uint32
	ballot paxos.Ballot
	window *transferWindow

	id         uint64          // 0 while queued
	cursor     *storage.Cursor // nil once it is exhausted
	metadata   []byte          // the part that follows those that were sent
	releaseLog func()          // nil until the checkpoint is captured

	sentCount              uint64
	unacknowledgedSizes    []int // in bytes, of the last chunks that were sent
	sentBytes              int
	copiedChangeBytes      uint64 // by the receiver
	activeAt               time.Duration
	isReading, isFullySent bool
	isEnded                bool
}

// recordAcknowledgement records that the receiver has the first chunkCount chunks.
func (t *outgoingTransfer) recordAcknowledgement(chunkCount uint64) {
	for uint64(len(t.unacknowledgedSizes)) > t.sentCount-chunkCount {
		t.window.unacknowledgedBytes -= t.unacknowledgedSizes[0]
		t.unacknowledgedSizes = t.unacknowledgedSizes[1:]
	}
}

func (n *Node) queueTransfer(replica *paxos.Replica, server uint32) {
	data, window := n.replicas[replica.GetShard()], &transferWindow{}
	for _, t := range n.outgoing {
		if t.server != server {
			continue
		}
		if window = t.window; t.data == data && !t.isEnded {
			return
		}
	}
	n.outgoing = append(n.outgoing, &outgoingTransfer{data: data, server: server, ballot: replica.GetPromise(), window: window})
}

func (n *Node) tickTransfers() {
	n.tickDamage()
	n.advanceTransfers()
	n.tickIncoming()
}

// isTransferIdle reports whether a transfer with server, whose last message was at activeAt, has timed out.
func (n *Node) isTransferIdle(server uint32, activeAt time.Duration) bool {
	idleDuration := n.process.Now - activeAt
	return idleDuration > transferIdleTimeout || idleDuration > suspectedTransferTimeout && !n.links.IsAlive(server)
}

// advanceTransfers only pauses a started transfer to a suspected server. A server that is short of CPU is
// suspected often, and each suspicion would otherwise restart a large checkpoint.
func (n *Node) advanceTransfers() {
	streamCount := 0
	for _, t := range n.outgoing {
		isAlive, isQueued := n.links.IsAlive(t.server), t.id == 0
		if !t.data.replica.IsLeading(t.ballot) || isQueued && !isAlive || !isQueued && n.isTransferIdle(t.server, t.activeAt) {
			n.endOutgoing(t)
		}
		if t.isEnded || t.isFullySent || !isAlive || streamCount == maxStreamCount {
			continue
		}
		hasRoom := t.window.unacknowledgedBytes < n.limits.TransferBufferBytes/4
		if isQueued && hasRoom && t.window.openCount < maxOpenTransfers && n.process.Now >= t.window.startsAt {
			n.startOutgoing(t)
		}
		if t.id == 0 || t.releaseLog == nil && len(t.unacknowledgedSizes) > 0 {
			continue
		}
		if t.releaseLog == nil {
			n.captureOutgoing(t)
		}
		// Each started transfer may have one chunk in flight, so that it does not time out at the receiver.
		if streamCount++; hasRoom || len(t.unacknowledgedSizes) == 0 {
			n.requestChunk(t)
		}
	}
	n.outgoing = slices.DeleteFunc(n.outgoing, func(t *outgoingTransfer) bool { return t.isEnded })
}

// startOutgoing first lets the receiver copy the retained changes that it lacks. Those may be far larger than the items,
// and a checkpoint that waited for them would hold the log and a snapshot of the Store for as long.
func (n *Node) startOutgoing(t *outgoingTransfer) {
	t.window.openCount++
	t.id, t.activeAt = n.process.DrawID(), n.process.Now
	if end := n.changes.GetShard(t.data.replica.GetShard()).CaptureEnd(); end != nil {
		n.sendChunk(t, &wire.CheckpointChunk{ChangesEnd: end}, 0)
	}
}

// captureOutgoing captures the chosen state: undecided votes, seals, outcome records, the low watermark and
// the configuration, and a cursor over the items at the same log index (S13).
func (n *Node) captureOutgoing(t *outgoingTransfer) {
	metadata, err := (&wire.ReplicaCheckpoint{Acceptor: t.data.replica.CaptureChosenState(), Shard: t.data.shard.CaptureState()}).MarshalVT()
	if err != nil {
		panic(fmt.Sprintf("encoding a checkpoint: %v", err))
	}
	t.metadata, t.activeAt = metadata, n.process.Now
	t.cursor, t.releaseLog = t.data.shard.GetPartition().OpenFullCursor(), t.data.replica.RetainLog()
}

func (n *Node) requestChunk(t *outgoingTransfer) {
	if t.isReading || len(t.unacknowledgedSizes) >= maxChunksInFlight {
		return
	}
	if t.cursor == nil {
		n.sendMetadata(t)
		return
	}
	t.isReading = true
	t.window.unacknowledgedBytes += n.limits.TransferChunkBytes // until the chunk's size is known
	n.process.Scheduler.Repair.SubmitCopy(func(finish scheduler.FinishCopy) { n.readChunk(t, finish) })
}

func (n *Node) readChunk(t *outgoingTransfer, finish scheduler.FinishCopy) {
	chunk := &wire.CheckpointChunk{}
	chunkBytes, isExhausted := 0, false
	storage.RunAsync(n.env.RunAsync).Read(func() (err error) {
		var items buffer.Slab
		var wholeKey []byte
		isExhausted, err = t.cursor.Read(func(space storage.ColumnFamily, key, value []byte) bool {
			if chunkBytes > 0 && chunkBytes+len(value) > n.limits.TransferChunkBytes {
				return false
			}
			chunkBytes += len(key) + len(value)
			wholeKey = append(append(wholeKey[:0], byte(space)), key...)
			chunk.Keys, chunk.Values = append(chunk.Keys, items.Clone(wholeKey)), append(chunk.Values, items.Clone(value))
			return true
		})
		return err
	}, func(err error) {
		finish(len(chunk.Keys), chunkBytes)
		t.isReading = false
		t.window.unacknowledgedBytes -= n.limits.TransferChunkBytes
		if err != nil || !t.data.replica.IsLeading(t.ballot) {
			n.endOutgoing(t) // a chunk that follows the resignation would make its receiver follow again
		}
		if t.isEnded || isExhausted {
			n.closeCursor(t)
		}
		if t.isEnded {
			return
		}
		if len(chunk.Keys) > 0 {
			n.sendChunk(t, chunk, chunkBytes)
		}
		if isExhausted {
			n.sendMetadata(t)
		}
		n.advanceTransfers()
	})
}

// sendMetadata sends the next part of the metadata, whose undecided votes may exceed any frame. No part shares its
// chunk with items, because the last is acknowledged only when the install is durable.
func (n *Node) sendMetadata(t *outgoingTransfer) {
	partBytes := maxChunksInFlight * n.limits.TransferChunkBytes
	t.isFullySent = len(t.metadata) <= partBytes
	if t.isFullySent {
		n.sendChunk(t, &wire.CheckpointChunk{Metadata: t.metadata}, len(t.metadata))
		return
	}
	n.sendChunk(t, &wire.CheckpointChunk{MetadataPart: t.metadata[:partBytes]}, partBytes)
	t.metadata = t.metadata[partBytes:]
}

func (n *Node) sendChunk(t *outgoingTransfer, chunk *wire.CheckpointChunk, chunkBytes int) {
	chunk.Shard, chunk.Ballot, chunk.Transfer, chunk.Sequence = t.data.replica.GetShard(), t.ballot.Encode(), t.id, t.sentCount
	t.sentCount, t.sentBytes, t.activeAt = t.sentCount+1, t.sentBytes+chunkBytes, n.process.Now
	t.unacknowledgedSizes = append(t.unacknowledgedSizes, chunkBytes)
	t.window.unacknowledgedBytes += chunkBytes
	n.process.Counters.TransferredBytes += uint64(chunkBytes)
	batch := n.links.SendRequest(t.server)
	batch.CheckpointChunks = append(batch.CheckpointChunks, chunk)
}

func (n *Node) closeCursor(t *outgoingTransfer) {
	if cursor := t.cursor; cursor != nil {
		t.cursor = nil
		n.env.RunAsync(cursor.Close, func() {})
	}
}

func (n *Node) endOutgoing(t *outgoingTransfer) {
	if t.isEnded {
		return
	}
	t.isEnded = true
	if t.releaseLog != nil {
		t.releaseLog()
	}
	if t.id != 0 {
		t.recordAcknowledgement(t.sentCount)
		t.window.openCount--
	}
	if !t.isReading {
		n.closeCursor(t)
	}
}

// cancelTransfers follows a reset of the link to server, which may have lost chunks or acknowledgements. It notifies
// the receiver, which may have opened a transfer after its own reset, and would stay unready for transferIdleTimeout.
func (n *Node) cancelTransfers(server uint32) {
	for _, t := range n.outgoing {
		if t.server != server || t.isEnded {
			continue
		}
		if n.endOutgoing(t); t.sentCount > 0 {
			n.sendCheckpointReply(server, &wire.CheckpointReply{Shard: t.data.replica.GetShard(), Transfer: t.id, Refused: true})
		}
	}
	for _, t := range n.incoming {
		if t.server == server && !t.isComplete() {
			n.abandonIncoming(t)
		}
	}
}

// handleCancellation abandons the incoming transfer that its sender has cancelled, unless all its chunks have arrived.
func (n *Node) handleCancellation(sender uint32, transferID uint64) {
	for _, t := range n.incoming {
		if t.server == sender && t.id == transferID && !t.isComplete() {
			n.abandonIncoming(t)
		}
	}
}

func (n *Node) handleTransfers(from uint32, batch *wire.PeerBatch) {
	if batch.DamageReport != nil {
		n.drainInboxes()
		n.handleDamageReport(from, batch.DamageReport)
	}
	for _, chunk := range batch.CheckpointChunks {
		n.handleChunk(from, chunk)
	}
	for _, reply := range batch.CheckpointReplies {
		index := slices.IndexFunc(n.outgoing, func(t *outgoingTransfer) bool { return t.id == reply.Transfer && !t.isEnded })
		if index < 0 {
			if reply.Refused {
				n.handleCancellation(from, reply.Transfer)
			}
			continue
		}
		t := n.outgoing[index]
		t.activeAt, t.copiedChangeBytes = n.process.Now, reply.CopiedChangeBytes
		if reply.Refused {
			t.window.backoff = min(max(2*t.window.backoff, minRefusalBackoff), maxRefusalBackoff)
			t.window.startsAt = n.process.Now + t.window.backoff
			n.endOutgoing(t)
		} else if t.recordAcknowledgement(reply.Sequence + 1); t.isFullySent && len(t.unacknowledgedSizes) == 0 {
			n.process.Counters.CheckpointsSent++
			t.window.backoff = 0
			if n.endOutgoing(t); t.data.replica.IsLeading(t.ballot) {
				t.data.replica.FinishTransfer(t.server)
			}
		}
		n.advanceTransfers()
	}
}
