package node

import (
	"github.com/dalmoor-freight/qgraph/internal/base/prefetch"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// inboxes hold the frequent inputs until the next flush: those for a replica by executor, and those for
// the session server and coordinator together. Each inbox keeps its order, and different ones can be
// handled in parallel. To the protocol that is a delay of the network, provided that the inboxes are
// drained before a link changes its state and before any other message is handled.
type inboxes struct {
	frontendInbox   []input
	executorInboxes []executorInbox
}

type executorInbox struct {
	queued []input
	taken  []input // by the executor
}

func (i *executorInbox) takeQueued() { i.queued, i.taken = i.taken[:0], i.queued }

// input is an encoded message, or else one of release, requests and batch.
type input struct {
	from    uint32 // a server, or the client of requests
	shard   uint32
	kind    wire.MessageKind
	encoded []byte

	release  *wire.ShardRelease
	requests *wire.RequestBatch
	batch    *wire.PeerBatch
}

func (n *Node) queueMessage(from uint32, kind wire.MessageKind, encoded []byte) {
	shard, isForReplica := wire.PeekShard(kind, encoded)
	in := input{from: from, shard: shard, kind: kind, encoded: encoded}
	if !isForReplica {
		n.queueForFrontend(in)
		return
	}
	if kind == wire.KindAccept && n.replicas[shard] == nil {
		n.joinExecutors()
		n.paxos.OpenReplica(shard)
	}
	n.queueForExecutor(in)
}

func (n *Node) queueForFrontend(in input) {
	n.idle.inputCount++
	n.frontendInbox = append(n.frontendInbox, in)
}

func (n *Node) queueForExecutor(in input) {
	n.idle.inputCount++
	inbox := &n.executorInboxes[n.executors.GetIndex(in.shard)]
	inbox.queued = append(inbox.queued, in)
}

// drainInboxes joins the executors, and handles the queued inputs and the steps that have waited for a sync.
func (n *Node) drainInboxes() {
	n.joinExecutors()
	n.drainFrontendInbox()
	n.drainExecutorInboxes()
}

func (n *Node) drainExecutorInboxes() {
	for index := range n.executorInboxes {
		n.executorInboxes[index].takeQueued()
		n.handleTakenInputs(index)
	}
}

func (n *Node) drainFrontendInbox() {
	for i := range n.frontendInbox {
		if i%prefetch.Window == 0 {
			n.prefetchFrontendInputs(n.frontendInbox[i:min(i+prefetch.Window, len(n.frontendInbox))])
		}
		if err := n.handleFrontendInput(&n.frontendInbox[i]); err != nil {
			n.stopForMessage(n.frontendInbox[i].from, err)
			break
		}
	}
	clear(n.frontendInbox)
	n.frontendInbox = n.frontendInbox[:0]
}

func (n *Node) handleTakenInputs(index int) {
	n.paxos.Executors[index].RunContinuations()
	inputs := n.executorInboxes[index].taken
	for i := range inputs {
		if i%prefetch.Window == 0 {
			n.prefetchInputs(inputs[i:min(i+prefetch.Window, len(inputs))])
		}
		if err := n.handleExecutorInput(index, &inputs[i]); err != nil {
			n.stopForMessage(inputs[i].from, err)
			break
		}
	}
	n.paxos.Executors[index].ApplyChosen()
	n.shards.Executors[index].SendInvalidations()
	clear(inputs)
}
