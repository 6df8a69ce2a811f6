package shard

import (
	"cmp"

	"github.com/dalmoor-freight/qgraph/internal/freelist"
	"github.com/dalmoor-freight/qgraph/internal/interest"
	"github.com/dalmoor-freight/qgraph/internal/lane"
	"github.com/dalmoor-freight/qgraph/internal/vclock"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// Lane is the state that the shards of one lane share. Its exported methods may run in parallel with
// those of the other lanes. They change the Host only in the elements of their own shards.
type Lane struct {
	*lane.Lane
	host *Host

	watermarks    []uint64        // a copy of Config.Watermarks; each tick merges them
	interest      *interest.Queue // which servers cache an object
	merger        vclock.Merger
	leaderCount   int
	unusedVotes   freelist.List[vote]
	unusedObjects freelist.List[object]
	pendingWrites []pendingWrite // of the shard that is applying entries

	largeReadQueue

	// Reused messages:
	decodedVote                    wire.Vote
	decodedPart                    wire.Part
	decodedDecision, builtDecision wire.Decision
	decodedRequest                 wire.ShardRequest
	decodedInquiry                 wire.Inquiry
	decodedRead                    wire.ReadRequest
	builtItem                      wire.Item
}

func (h *Host) newLane(shared *lane.Lane) *Lane {
	n := &Lane{Lane: shared, host: h, watermarks: h.Watermarks}
	if len(h.LaneSet.Lanes) > 1 {
		n.watermarks = make([]uint64, len(h.Watermarks))
	}
	n.interest = interest.NewQueue(h.InterestEntries/len(h.LaneSet.Lanes), func(server uint32, hash, version uint64) {
		if !n.Links.IsSuspected(server) {
			n.Links.SendInvalidation(server, &wire.Invalidation{KeyHash: hash, Version: version})
		}
	})
	return n
}

// SendInvalidations follows each series of inputs.
func (n *Lane) SendInvalidations() { n.interest.Flush() }

// HandleRelease ends a transaction's reservations on a shard.
func (n *Lane) HandleRelease(release *wire.ShardRelease) {
	if l := n.host.findLeader(release.Shard); l != nil {
		l.releaseTransaction(release.Release.GetTransaction())
		l.runRequests()
	}
}

// HandleInquiry processes an encoded Decide, Probe, Seal or Revoke.
func (n *Lane) HandleInquiry(from uint32, encoded []byte) error {
	inquiry := &n.decodedInquiry
	*inquiry = wire.Inquiry{}
	if err := inquiry.UnmarshalVTUnsafe(encoded); err != nil {
		return err
	}
	if l := n.host.findLeader(inquiry.Shard); l != nil {
		l.handleInquiry(from, inquiry)
		l.runRequests()
	} else {
		n.sendAnswer(from, inquiry, &wire.Answer{State: wire.AttemptState_ATTEMPT_STATE_NOT_LEADER})
	}
	return nil
}

// HandlePrepare processes an encoded Prepare.
func (n *Lane) HandlePrepare(from uint32, encoded []byte) error {
	v := n.unusedVotes.Take()
	if err := v.decodePrepare(encoded); err != nil {
		return err
	}
	n.Process.Counters.PreparesHandled++
	from = cmp.Or(v.prepare.Coordinator, from)
	if l := n.host.findLeader(v.part.Shard); l != nil {
		l.handlePrepare(from, v)
		l.runRequests()
	} else {
		n.Links.SendVoteReply(from, &wire.VoteReply{Run: v.prepare.Run, Shard: v.part.Shard, Failure: notLeader})
	}
	return nil
}

// HandleShardRequest processes an encoded read, validation or scan.
func (n *Lane) HandleShardRequest(from uint32, encoded []byte) error {
	n.decodedRead = wire.ReadRequest{Keys: n.decodedRead.Keys[:0]}
	n.decodedRequest = wire.ShardRequest{Read: &n.decodedRead}
	message := &n.decodedRequest
	if err := message.UnmarshalVTUnsafe(encoded); err != nil {
		return err
	}
	switch l := n.host.findLeader(message.Shard); {
	case l == nil:
		n.sendResponse(from, message, &wire.ShardResponse{Failure: notLeader})
	case !l.readUncontended(from, message) && !l.validateUncontended(from, message):
		kept := &wire.ShardRequest{Id: message.Id, Shard: message.Shard, Validate: message.Validate, Scan: message.Scan, Transaction: message.Transaction}
		kept.IsAnchor, kept.KnownIncarnation, kept.KnownRound = message.IsAnchor, message.KnownIncarnation, message.KnownRound
		kept.ConfirmsBallot, kept.MayDeferConfirmation = message.ConfirmsBallot, message.MayDeferConfirmation
		if len(message.Read.Keys) > 0 {
			kept.Read = message.Read.CloneVT()
		}
		l.handleShardRequest(from, kept)
		l.runRequests()
	}
	return nil
}

// HandleAcknowledge processes a client's encoded acknowledgement.
func (n *Lane) HandleAcknowledge(encoded []byte) error {
	var message wire.Acknowledge
	err := message.UnmarshalVTUnsafe(encoded)
	if s := n.host.shards[message.Shard]; err == nil && s != nil && s.leader != nil {
		s.leader.handleAcknowledgement(wire.AttemptID{Time: message.AttemptTime, Nonce: message.AttemptNonce})
	}
	return err
}

func (n *Lane) sendAnswer(server uint32, inquiry *wire.Inquiry, answer *wire.Answer) {
	answer.Id, answer.Shard = inquiry.Id, inquiry.Shard
	n.Links.SendAnswer(server, answer)
}

func (n *Lane) sendResponse(server uint32, request *wire.ShardRequest, response *wire.ShardResponse) {
	response.Id, response.Shard = request.Id, request.Shard
	n.Links.SendShardResponse(server, response)
}
