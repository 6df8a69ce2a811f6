package node

import (
	"golang.org/x/sys/cpu"

	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// inboxes hold the frequent inputs until the next flush: those for a replica by lane, and those for
// the home server and coordinator together. Each inbox keeps its order, and different ones can be
// handled in parallel. To the protocol that is a delay of the network, provided that the inboxes are
// drained before a link changes its state and before any other message is handled.
type inboxes struct {
	homeInbox   []input
	laneInboxes []laneInbox
	inputCount  int
	// isSerial is set while other cores should not be used.
	isSerial bool
}

type laneInbox struct {
	inputs []input
	_      cpu.CacheLinePad
}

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

// SetSerial makes the node use one core, as it should when its machine has none to spare, or ends that.
func (n *Node) SetSerial(isSerial bool) { n.isSerial = isSerial }

func (n *Node) queueMessage(from uint32, kind wire.MessageKind, encoded []byte) {
	shard, isForReplica := wire.PeekShard(kind, encoded)
	in := input{from: from, shard: shard, kind: kind, encoded: encoded}
	if !isForReplica {
		n.queueForHome(in, 1)
		return
	}
	if kind == wire.KindAccept && n.replicas[shard] == nil {
		n.paxos.OpenReplica(shard)
	}
	n.queueForLane(in)
}

func (n *Node) queueForHome(in input, weight int) {
	n.homeInbox = append(n.homeInbox, in)
	n.inputCount += weight
}

func (n *Node) queueForLane(in input) {
	inbox := &n.laneInboxes[n.lanes.GetIndex(in.shard)]
	inbox.inputs = append(inbox.inputs, in)
	n.inputCount++
}

// drainInboxes handles the queued inputs, and the steps that have waited for a sync.
func (n *Node) drainInboxes() {
	n.runTasks(n.isWorthForking(n.inputCount), n.drainHomeInbox, n.drainLaneInbox)
}

func (n *Node) isWorthForking(inputCount int) bool {
	return inputCount >= n.limits.MinParallelInputs && len(n.laneInboxes) > 1 && !n.isSerial
}

// runTasks runs homeTask, which may use everything but the replicas, and laneTask for each lane.
func (n *Node) runTasks(isParallel bool, homeTask func(), laneTask func(index int)) {
	if !isParallel {
		homeTask()
		for index := range n.laneInboxes {
			laneTask(index)
		}
		return
	}
	n.forkTasks(homeTask, laneTask)
}

func (n *Node) forkTasks(homeTask func(), laneTask func(index int)) {
	n.lanes.Fork()
	n.env.RunParallel(1+len(n.laneInboxes), func(index int) {
		if index == 0 {
			homeTask()
		} else {
			laneTask(index - 1)
		}
	})
	n.lanes.Join()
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
	n.homeInbox, n.inputCount = n.homeInbox[:0], 0
}

func (n *Node) drainLaneInbox(index int) {
	n.paxos.Lanes[index].RunContinuations()
	inputs := n.laneInboxes[index].inputs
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
	n.laneInboxes[index].inputs = inputs[:0]
}
