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
	maxStreamCount      = 4
	maxChunksInFlight   = 4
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
