package link

import (
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// Each method encodes its message at once. They take concrete types, because a message passed as an
// interface would have to be on the heap.

// LocalLeaders takes the requests for the shards that this server leads, in order, instead of its link to itself.
// It borrows each message.
type LocalLeaders interface {
	QueuePrepare(prepare *wire.Prepare)
	QueueShardRequest(request *wire.ShardRequest)
	// ReserveMessage queues a message of size bytes for shard, and returns the space to encode it in.
	ReserveMessage(shard uint32, kind wire.MessageKind, size int) []byte
}

// SendAccept sends an encoded Accept.
func (t *Table) SendAccept(server uint32, encoded []byte) {
	copy(t.sendFor(server, causeReplication).ReserveMessage(wire.KindAccept, len(encoded)), encoded)
}

// SendAccepted sends phase 2b.
func (t *Table) SendAccepted(server uint32, m *wire.Accepted) {
	wire.MustEncode(m.MarshalToSizedBufferVT(t.sendFor(server, causeReplication).ReserveMessage(wire.KindAccepted, m.SizeVT())))
}

// SendPrepare sends a Prepare, and expects a reply.
func (t *Table) SendPrepare(server uint32, m *wire.Prepare) {
	if server == t.process.Server {
		t.LocalLeaders.QueuePrepare(m)
		return
	}
	t.ExpectReply(server)
	wire.MustEncode(m.MarshalToSizedBufferVT(t.sendFor(server, causeCommit).ReserveMessage(wire.KindPrepare, m.SizeVT())))
}

// SendVoteReply sends a vote or refusal.
func (t *Table) SendVoteReply(server uint32, m *wire.VoteReply) {
	wire.MustEncode(m.MarshalToSizedBufferVT(t.sendFor(server, causeCommit).ReserveMessage(wire.KindVoteReply, m.SizeVT())))
}

// SendDecisionRequest sends a Decide, Probe, Seal or Revoke.
func (t *Table) SendDecisionRequest(server uint32, m *wire.DecisionRequest) {
	if server == t.process.Server {
		wire.MustEncode(m.MarshalToSizedBufferVT(t.LocalLeaders.ReserveMessage(m.Shard, wire.KindDecisionRequest, m.SizeVT())))
		return
	}
	wire.MustEncode(m.MarshalToSizedBufferVT(t.sendFor(server, causeCommit).ReserveMessage(wire.KindDecisionRequest, m.SizeVT())))
}

// SendAnswer sends an Answer, deferred if it is to a Decide.
func (t *Table) SendAnswer(server uint32, m *wire.Answer) {
	var batch *wire.PeerBatch
	if m.State == wire.AttemptState_ATTEMPT_STATE_DECIDE_LOGGED {
		batch = t.sendDeferred(server, cleanupDeferralTimeout)
	} else {
		batch = t.sendFor(server, causeCommit)
	}
	wire.MustEncode(m.MarshalToSizedBufferVT(batch.ReserveMessage(wire.KindAnswer, m.SizeVT())))
}

// SendShardRequest sends a read, validation or scan, and expects a reply.
func (t *Table) SendShardRequest(server uint32, m *wire.ShardRequest) {
	t.ExpectReply(server)
	t.SendShardNotification(server, m)
}

// SendShardNotification sends a ShardRequest that has no response.
func (t *Table) SendShardNotification(server uint32, m *wire.ShardRequest) {
	if server == t.process.Server {
		t.LocalLeaders.QueueShardRequest(m)
		return
	}
	wire.MustEncode(m.MarshalToSizedBufferVT(t.sendFor(server, causeRead).ReserveMessage(wire.KindShardRequest, m.SizeVT())))
}

// SendShardResponse answers a ShardRequest.
func (t *Table) SendShardResponse(server uint32, m *wire.ShardResponse) {
	wire.MustEncode(m.MarshalToSizedBufferVT(t.sendFor(server, causeRead).ReserveMessage(wire.KindShardResponse, m.SizeVT())))
}

// SendEncodedShardResponse is SendShardResponse for an encoded message.
func (t *Table) SendEncodedShardResponse(server uint32, encoded []byte) {
	copy(t.sendFor(server, causeRead).ReserveMessage(wire.KindShardResponse, len(encoded)), encoded)
}

// SendInvalidation sends a deferred Invalidation.
func (t *Table) SendInvalidation(server uint32, m *wire.Invalidation) {
	wire.MustEncode(m.MarshalToSizedBufferVT(t.sendDeferred(server, deferralTimeout).ReserveMessage(wire.KindInvalidation, m.SizeVT())))
}

// SendRelayedWatchPush passes relayed, which it keeps until then, to its target with the link's next batch, or at the next tick.
func (t *Table) SendRelayedWatchPush(relayed *wire.RelayedWatchPush) {
	batch := t.sendDeferred(relayed.Target, time.Nanosecond)
	batch.RelayedWatchPushes = append(batch.RelayedWatchPushes, relayed)
}

// SendAcknowledge sends a client's acknowledgement, deferred.
func (t *Table) SendAcknowledge(server uint32, m *wire.Acknowledge) {
	if server == t.process.Server {
		wire.MustEncode(m.MarshalToSizedBufferVT(t.LocalLeaders.ReserveMessage(m.Shard, wire.KindAcknowledge, m.SizeVT())))
		return
	}
	wire.MustEncode(m.MarshalToSizedBufferVT(t.sendDeferred(server, cleanupDeferralTimeout).ReserveMessage(wire.KindAcknowledge, m.SizeVT())))
}
