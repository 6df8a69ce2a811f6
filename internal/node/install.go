package node

import (
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/paxos"
	"github.com/dalmoor-freight/qgraph/internal/storage"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// Received items reach the Store in batches of incomingBatchBytes. It adds each as a table of its own,
// which causes far less compaction than writes that mix several shards.
const incomingBatchBytes = 2 << 20

// incomingTransfer writes to a new generation, named by the transfer's ID, so that it is installed atomically (S13).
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
