package node

import (
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// The peer of both test servers is server 3. The receiver has handled its own reset before the first chunk, and its
// log needs no checkpoint, so no later transfer replaces the cancelled one.
func TestLinkResetAtTheSenderEndsTheTransferAtTheReceiver(t *testing.T) {
	const peer, transferID = 3, 7
	sender, receiver := newTestServer(t), newTestServer(t)
	sender.node.Bootstrap()
	receiver.node.Bootstrap()
	replica := receiver.node.paxos.FindReplica(0)
	state := replica.CaptureChosenState()
	state.Configuration = &wire.Configuration{Voters: []*wire.Voter{{Server: 1, Incarnation: receiver.node.process.Incarnation}, {Server: 2}, {Server: peer}}}
	replica.RestoreCheckpoint(state)
	deliverBatch := func() {
		batch := sender.node.links.Send(peer)
		receiver.node.dispatch(peer, &wire.PeerBatch{CheckpointChunks: batch.CheckpointChunks, CheckpointReplies: batch.CheckpointReplies})
		batch.CheckpointChunks, batch.CheckpointReplies = nil, nil
	}

	transfer := &outgoingTransfer{data: sender.node.replicas[0], server: peer, ballot: currentBallot, window: &transferWindow{openCount: 1}, id: transferID}
	sender.node.outgoing = append(sender.node.outgoing, transfer)
	sender.node.sendChunk(transfer, &wire.CheckpointChunk{MetadataPart: []byte{0}}, 1)
	deliverBatch()
	if !receiver.node.hasLaggingVoter() {
		t.Fatal("hasLaggingVoter is false after the first chunk, expected true")
	}

	receiver.node.dispatch(peer, &wire.PeerBatch{CheckpointReplies: []*wire.CheckpointReply{{Transfer: transferID + 1, Refused: true}}})
	if !receiver.node.hasLaggingVoter() {
		t.Fatal("hasLaggingVoter is false after the cancellation of another transfer, expected true")
	}

	(*linkObserver)(sender.node).HandleLinkChange(peer, true)
	deliverBatch()
	if receiver.node.hasLaggingVoter() {
		t.Error("hasLaggingVoter is true after the sender has cancelled the transfer, expected false")
	}
}
