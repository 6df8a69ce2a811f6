package node

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/buffer"
	"github.com/dalmoor-freight/qgraph/internal/base/prefetch"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// inboxes hold the frequent inputs until the next flush: those for a replica by executor, and those for
// the session server and coordinator together. Each inbox keeps its order, and different ones can be
// handled in parallel. To the protocol that is a delay of the network, provided that the inboxes are
// drained before a link changes its state and before any other message is handled.
type inboxes struct {
	frontendInbox   inputList
	executorInboxes []executorInbox
}

type executorInbox struct {
	queued inputList
	taken  inputList // by the executor
}

func (i *executorInbox) takeQueued() { i.queued, i.taken = i.taken, i.queued }

// inputList owns the encoded messages of its inputs. Each handler borrows its message until it returns.
type inputList struct {
	inputs       []input
	memory       buffer.Arena
	messages     wire.Arena
	requestBytes buffer.Slab // of the requests for leaders, which keep keys and contents
}

// addInput appends an input, which the caller completes.
func (l *inputList) addInput(from, shard uint32, kind wire.MessageKind) *input {
	l.inputs = append(l.inputs, input{})
	in := &l.inputs[len(l.inputs)-1]
	in.from, in.shard, in.kind = from, shard, kind
	return in
}

func (l *inputList) reset() {
	clear(l.inputs)
	l.inputs = l.inputs[:0]
	l.memory.Reset()
	l.messages.ResetQueue()
}

// input is a message of some kind, or else one of release, requests and batch.
type input struct {
	from    uint32 // a server, or the client of requests
	shard   uint32
	kind    wire.MessageKind
	encoded []byte
	prepare *wire.Prepare      // see leader_requests.go
	request *wire.ShardRequest //

	release  *wire.ShardRelease
	requests *wire.RequestFrame
	batch    *wire.PeerBatch
}

func (n *Node) queueMessage(from uint32, kind wire.MessageKind, encoded []byte) {
	shard, isForReplica := wire.PeekShard(kind, encoded)
	if !isForReplica {
		n.queueForFrontend(from, kind).encoded = n.frontendInbox.memory.Clone(encoded)
		return
	}
	if kind == wire.KindAccept && n.replicas[shard] == nil {
		n.joinExecutors()
		n.paxos.OpenReplica(shard)
	}
	if in, list := n.queueForExecutor(from, shard, kind); kind == wire.KindPrepare || kind == wire.KindShardRequest {
		in.encoded = list.requestBytes.Clone(encoded)
	} else {
		in.encoded = list.memory.Clone(encoded)
	}
}

// queueForFrontend returns a new input, which the caller completes. kind is 0 unless that is a message.
func (n *Node) queueForFrontend(from uint32, kind wire.MessageKind) *input {
	n.idle.inputCount++
	return n.frontendInbox.addInput(from, 0, kind)
}

// queueForExecutor is queueForFrontend for the executor of shard. It also returns the list that has the input.
func (n *Node) queueForExecutor(from, shard uint32, kind wire.MessageKind) (*input, *inputList) {
	n.idle.inputCount++
	list := &n.executorInboxes[n.executors.GetIndex(shard)].queued
	return list.addInput(from, shard, kind), list
}

// drainInboxes joins the executors, and handles the queued inputs and the steps that have waited for a sync.
func (n *Node) drainInboxes() {
	n.joinExecutors()
	n.drainFrontendInbox()
	n.runExecutorInboxes(n.drainExecutorTask)
}

func (n *Node) drainFrontendInbox() {
	inputs := n.frontendInbox.inputs
	for i := range inputs {
		if i%prefetch.Window == 0 {
			n.prefetchFrontendInputs(inputs[i:min(i+prefetch.Window, len(inputs))])
		}
		if err := n.handleFrontendInput(&inputs[i]); err != nil {
			n.stopForMessage(inputs[i].from, err)
			break
		}
	}
	n.frontendInbox.reset()
}

func (n *Node) handleTakenInputs(index int) {
	n.paxos.Executors[index].RunContinuations()
	taken := &n.executorInboxes[index].taken
	for window := range slices.Chunk(taken.inputs, prefetch.Window) {
		if failed, err := n.handleExecutorInputs(index, taken, window); err != nil {
			n.stopForMessage(failed.from, err)
			break
		}
	}
	n.paxos.Executors[index].ApplyChosen()
	n.shards.Executors[index].SendInvalidations()
	taken.reset()
}

// handleExecutorInputs processes up to prefetch.Window inputs of list. With an error, it returns the malformed one.
func (n *Node) handleExecutorInputs(index int, list *inputList, inputs []input) (*input, error) {
	for i := range inputs {
		if err := list.decodeRequest(&inputs[i]); err != nil {
			return &inputs[i], err
		}
	}
	n.prefetchInputs(inputs)
	for i := range inputs {
		if err := n.handleExecutorInput(index, &inputs[i]); err != nil {
			return &inputs[i], err
		}
	}
	return nil, nil
}
