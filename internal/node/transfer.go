package node

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/paxos"
	"github.com/dalmoor-freight/qgraph/internal/storage"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

const (
	// A server streams this many checkpoints at once, each with this many unacknowledged chunks.
	maxStreamCount    = 4
	maxChunksInFlight = 4
	// Received items reach the Store in batches of this size. It adds such a batch as a table
	// of its own, which causes far less compaction than writes that mix several shards.
	incomingBatchBytes  = 2 << 20
	transferIdleTimeout = 30 * time.Second
)

// transferTable streams checkpoints to replicas that the log cannot bring up to date.
type transferTable struct {
	outgoing []*outgoingTransfer
	incoming []*incomingTransfer
	// transferBudget is the bytes that the rate limit allows now.
	transferBudget int
}

type outgoingTransfer struct {
	data   *replicaData
	server uint32
	ballot paxos.Ballot

	id         uint64 // 0 while queued
	cursor     *storage.Cursor
	metadata   []byte
	releaseLog func()

	sentCount, acknowledgedCount uint64
	sentBytes                    int
	activeAt                     time.Duration
	isReading, isFullySent       bool
	isEnded                      bool
}

// incomingTransfer writes to a new generation, named by the transfer's ID.
type incomingTransfer struct {
	shard, server  uint32
	id             uint64
	nextSequence   uint64
	queue          []*wire.CheckpointChunk
	unwritten      []storage.Mutation // only the work of writeChunk uses these
	unwrittenBytes int
	activeAt       time.Duration
	isWriting      bool
	isEnded        bool
}

func (n *Node) queueTransfer(replica *paxos.Replica, server uint32) {
	data := n.replicas[replica.GetShard()]
	if !slices.ContainsFunc(n.outgoing, func(t *outgoingTransfer) bool { return t.data == data && t.server == server && !t.isEnded }) {
		n.outgoing = append(n.outgoing, &outgoingTransfer{data: data, server: server, ballot: replica.GetPromise()})
	}
}

func (n *Node) tickTransfers() {
	perTick := n.limits.TransferBytesPerSecond / int(time.Second/TickInterval)
	n.transferBudget = min(n.transferBudget+perTick, 2*perTick)
	n.advanceTransfers()
	for _, t := range n.incoming {
		if n.process.Now-t.activeAt > transferIdleTimeout {
			n.endIncoming(t)
		}
	}
	n.incoming = slices.DeleteFunc(n.incoming, func(t *incomingTransfer) bool { return t.isEnded })
}

func (n *Node) advanceTransfers() {
	streamCount := 0
	for _, t := range n.outgoing {
		if !t.data.replica.IsLeading(t.ballot) || t.id != 0 && n.process.Now-t.activeAt > transferIdleTimeout {
			n.endOutgoing(t)
		}
		if t.isEnded || t.isFullySent || streamCount == maxStreamCount {
			continue
		}
		streamCount++
		if t.id == 0 {
			n.startOutgoing(t)
		}
		n.sendChunk(t)
	}
	n.outgoing = slices.DeleteFunc(n.outgoing, func(t *outgoingTransfer) bool { return t.isEnded })
}

// startOutgoing captures the chosen state: undecided votes, seals, outcome records, the floor and
// the configuration, and a cursor over the items at the same log index (S13).
func (n *Node) startOutgoing(t *outgoingTransfer) {
	metadata, err := (&wire.ReplicaCheckpoint{Acceptor: t.data.replica.CaptureChosenState(), Shard: t.data.shard.CaptureState()}).MarshalVT()
	if err != nil {
		panic(fmt.Sprintf("encoding a checkpoint: %v", err))
	}
	t.id, t.metadata, t.activeAt = n.process.DrawID(), metadata, n.process.Now
	t.cursor, t.releaseLog = t.data.shard.GetPartition().OpenFullCursor(), t.data.replica.RetainLog()
}

func (n *Node) sendChunk(t *outgoingTransfer) {
	if t.isReading || t.sentCount-t.acknowledgedCount >= maxChunksInFlight || n.transferBudget <= 0 {
		return
	}
	t.isReading = true
	chunk := &wire.CheckpointChunk{Shard: t.data.replica.GetShard(), Ballot: t.ballot.Encode(), Transfer: t.id, Sequence: t.sentCount}
	chunkBytes, isExhausted := 0, false
	n.env.RunAsync(func() (err error) {
		isExhausted, err = t.cursor.Read(func(space storage.Space, key, value []byte) bool {
			if chunkBytes > 0 && chunkBytes+len(value) > n.limits.TransferChunkBytes {
				return false
			}
			chunkBytes += len(key) + len(value)
			chunk.Keys, chunk.Values = append(chunk.Keys, append([]byte{byte(space)}, key...)), append(chunk.Values, bytes.Clone(value))
			return true
		})
		return err
	}, func() {
		t.isReading = false
		if !t.data.replica.IsLeading(t.ballot) {
			n.endOutgoing(t) // a chunk that follows the resignation would make its receiver follow again
		}
		if t.isEnded || isExhausted {
			n.closeCursor(t)
		}
		if t.isEnded {
			return
		}
		if isExhausted {
			chunk.Metadata, t.isFullySent = t.metadata, true
			chunkBytes += len(t.metadata)
		}
		t.sentCount, t.sentBytes, t.activeAt = t.sentCount+1, t.sentBytes+chunkBytes, n.process.Now
		n.transferBudget -= chunkBytes
		n.process.Counters.TransferredBytes += uint64(chunkBytes)
		batch := n.links.SendRequest(t.server)
		batch.CheckpointChunks = append(batch.CheckpointChunks, chunk)
		n.advanceTransfers()
	})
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
	if t.id != 0 {
		t.releaseLog()
	}
	if !t.isReading {
		n.closeCursor(t)
	}
}

func (n *Node) cancelTransfers(server uint32) {
	for _, t := range n.outgoing {
		if t.server == server {
			n.endOutgoing(t)
		}
	}
	for _, t := range n.incoming {
		if t.server == server {
			n.endIncoming(t)
		}
	}
}

func (n *Node) handleTransfers(from uint32, batch *wire.PeerBatch) {
	for _, chunk := range batch.CheckpointChunks {
		n.handleChunk(from, chunk)
	}
	for _, reply := range batch.CheckpointReplies {
		index := slices.IndexFunc(n.outgoing, func(t *outgoingTransfer) bool { return t.id == reply.Transfer && !t.isEnded })
		if index < 0 {
			continue
		}
		t := n.outgoing[index]
		t.acknowledgedCount, t.activeAt = reply.Sequence+1, n.process.Now
		if reply.Refused {
			n.endOutgoing(t)
		} else if t.isFullySent && t.acknowledgedCount == t.sentCount {
			n.process.Counters.CheckpointsSent++
			if n.endOutgoing(t); t.data.replica.IsLeading(t.ballot) {
				t.data.replica.FinishTransfer(t.server)
			}
		}
		n.advanceTransfers()
	}
}

func (n *Node) replyToChunk(server uint32, chunk *wire.CheckpointChunk, isRefused bool) {
	batch := n.links.Send(server)
	batch.CheckpointReplies = append(batch.CheckpointReplies, &wire.CheckpointReply{Shard: chunk.Shard, Transfer: chunk.Transfer, Sequence: chunk.Sequence, Refused: isRefused})
}

func (n *Node) handleChunk(from uint32, chunk *wire.CheckpointChunk) {
	var t *incomingTransfer
	if index := slices.IndexFunc(n.incoming, func(t *incomingTransfer) bool { return t.shard == chunk.Shard && !t.isEnded }); index >= 0 {
		t = n.incoming[index]
	}
	isCurrent := n.paxos.OpenReplica(chunk.Shard).FollowLeader(from, paxos.DecodeBallot(chunk.Ballot))
	if isCurrent && chunk.Sequence == 0 {
		if t != nil {
			n.endIncoming(t)
		}
		t = &incomingTransfer{shard: chunk.Shard, server: from, id: chunk.Transfer}
		n.incoming = append(n.incoming, t)
	}
	if !isCurrent || t == nil || t.id != chunk.Transfer || t.nextSequence != chunk.Sequence {
		n.replyToChunk(from, chunk, true)
		return
	}
	t.nextSequence, t.activeAt, t.queue = t.nextSequence+1, n.process.Now, append(t.queue, chunk)
	n.writeChunk(t)
}

// writeChunk handles the next queued chunk. All items are in the Store before the last is installed.
func (n *Node) writeChunk(t *incomingTransfer) {
	if t.isWriting || len(t.queue) == 0 {
		return
	}
	chunk := t.queue[0]
	t.isWriting, t.queue = true, t.queue[1:]
	n.env.RunAsync(func() error {
		prefix := storage.EncodePartitionPrefix(t.shard, t.id)
		for i, key := range chunk.Keys {
			t.unwritten = append(t.unwritten, storage.Mutation{Key: slices.Concat(prefix, key), Value: chunk.Values[i]})
			t.unwrittenBytes += len(key) + len(chunk.Values[i])
		}
		if len(t.unwritten) == 0 || t.unwrittenBytes < incomingBatchBytes && len(chunk.Metadata) == 0 {
			return nil
		}
		batch := &storage.Batch{Mutations: t.unwritten}
		t.unwritten, t.unwrittenBytes = nil, 0
		return n.store.Write(batch)
	}, func() {
		t.isWriting, t.activeAt = false, n.process.Now
		switch {
		case t.isEnded:
			n.deletePartition(t.shard, t.id)
		case len(chunk.Metadata) > 0:
			n.install(t, chunk)
		default:
			n.replyToChunk(t.server, chunk, false)
			n.writeChunk(t)
		}
	})
}

// install replaces the replica's state, and acknowledges the last chunk once that is durable.
func (n *Node) install(t *incomingTransfer, chunk *wire.CheckpointChunk) {
	data := n.replicas[t.shard]
	var received wire.ReplicaCheckpoint
	if received.UnmarshalVT(chunk.Metadata) != nil || data.replica.GetPromise() != paxos.DecodeBallot(chunk.Ballot) || !data.replica.NeedsCheckpoint(received.Acceptor) {
		n.endIncoming(t)
		return
	}
	t.isEnded = true
	n.replaceData(data, received.Shard, t.id)
	if data.replica.BeginInstall(received.Acceptor); data.replica.IsVoter() {
		n.installedAt = -installInterval // the shard may need this vote, and has none until the install is saved
	}
	n.next.installs = append(n.next.installs, install{data, func() {
		n.process.Counters.CheckpointsInstalled++
		data.replica.FinishInstall()
		n.replyToChunk(t.server, chunk, false)
	}})
}

// endIncoming tells the sender, which may not have noticed the reason.
func (n *Node) endIncoming(t *incomingTransfer) {
	if t.isEnded {
		return
	}
	if t.isEnded = true; !t.isWriting {
		n.deletePartition(t.shard, t.id)
	}
	n.replyToChunk(t.server, &wire.CheckpointChunk{Shard: t.shard, Transfer: t.id}, true)
}
