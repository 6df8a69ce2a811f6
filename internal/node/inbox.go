package node

import (
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// inboxes hold the frequent inputs until the next flush: those for a replica by lane, and those for
// the home server and coordinator together. Each inbox keeps its order, and different ones can be
// handled in parallel. To the protocol that is a delay of the network, provided that the inboxes are
// drained before a link changes its state and before any other message is handled.
type inboxes struct {
	homeInbox      []input
	laneInboxes    []laneInbox
	inputsPerFlush float64 // of the lanes, smoothed
	isBehind       bool
}

type laneInbox struct {
	queued []input
	taken  []input // by the lane
}

func (i *laneInbox) takeQueued() { i.queued, i.taken = i.taken[:0], i.queued }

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
		n.queueForHome(in)
		return
	}
	if kind == wire.KindAccept && n.replicas[shard] == nil {
		n.joinLanes()
		n.paxos.OpenReplica(shard)
	}
	n.queueForLane(in)
}

func (n *Node) queueForHome(in input) { n.homeInbox = append(n.homeInbox, in) }

func (n *Node) queueForLane(in input) {
	inbox := &n.laneInboxes[n.lanes.GetIndex(in.shard)]
	inbox.queued = append(inbox.queued, in)
}

// drainInboxes joins the lanes, and handles the queued inputs and the steps that have waited for a sync.
func (n *Node) drainInboxes() {
	n.joinLanes()
	n.drainHomeInbox()
	n.drainLaneInboxes()
}

func (n *Node) drainLaneInboxes() {
	for index := range n.laneInboxes {
		n.laneInboxes[index].takeQueued()
		n.handleTakenInputs(index)
	}
}

func (n *Node) drainHomeInbox() {
	for i := range n.homeInbox {
		if i%prefetchWindow == 0 {
			n.prefetchHomeInputs(n.homeInbox[i:min(i+prefetchWindow, len(n.homeInbox))])
		}
		if err := n.handleHomeInput(&n.homeInbox[i]); err != nil {
			n.stopForMessage(n.homeInbox[i].from, err)
			break
		}
	}
	clear(n.homeInbox)
	n.homeInbox = n.homeInbox[:0]
}

func (n *Node) handleTakenInputs(index int) {
	n.paxos.Lanes[index].RunContinuations()
	inputs := n.laneInboxes[index].taken
	for i := range inputs {
		if i%prefetchWindow == 0 {
			n.prefetchInputs(inputs[i:min(i+prefetchWindow, len(inputs))])
		}
		if err := n.handleLaneInput(index, &inputs[i]); err != nil {
			n.stopForMessage(inputs[i].from, err)
			break
		}
	}
	n.paxos.Lanes[index].ApplyChosen()
	n.shards.Lanes[index].SendInvalidations()
	clear(inputs)
}
