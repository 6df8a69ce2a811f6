package node

import (
	"fmt"

	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// HandlePeerBatch processes a batch from another server.
func (n *Node) HandlePeerBatch(from uint32, batch *wire.PeerBatch) { n.receiveBatch(from, 0, batch) }

func (n *Node) receiveBatch(from, relay uint32, batch *wire.PeerBatch) {
	if from == n.process.Server || !n.links.Receive(from, relay, batch) {
		return
	}
	n.handleLayout(from, batch)
	n.dispatch(from, batch)
	for _, relayed := range batch.Relayed {
		layout := n.process.Layout
		switch {
		case relayed.Batch == nil || layout.FindServer(relayed.Source) == nil || layout.FindServer(relayed.Target) == nil:
		case relayed.Target == n.process.Server:
			n.receiveBatch(relayed.Source, from, relayed.Batch)
		default:
			n.links.Forward(relayed)
		}
	}
}

func (n *Node) dispatch(from uint32, batch *wire.PeerBatch) {
	n.home.HandleForwardedCommits(from, batch)
	for rest, prefetchedCount := batch.Messages, 0; len(rest) > 0; prefetchedCount-- {
		if prefetchedCount == 0 {
			prefetchedCount = n.prefetchMessages(rest)
		}
		kind, encoded, next, err := wire.CutMessage(rest)
		if rest = next; err == nil {
			err = n.handleMessage(from, kind, encoded)
		}
		if err != nil {
			// The frame has passed its checksum, and skipping a message would break the link's order.
			n.env.Stop(fmt.Errorf("server %d sent a malformed message: %w", from, err))
			return
		}
	}
	n.paxos.HandleBatch(from, batch)
	n.shards.HandleBatch(from, batch)
	n.commits.HandleBatch(batch)
	n.home.HandleBatch(from, batch)
	n.handleTransfers(from, batch)
	for _, announced := range batch.Routes {
		n.routes.HandleRoute(from, announced)
	}
	for _, queried := range batch.RouteQueries {
		if n.IsLeader(queried) {
			reply := n.links.Send(from)
			reply.Routes = append(reply.Routes, n.replicas[queried].replica.BuildRoute())
		}
	}
}

// handleMessage decodes and processes one element of wire.Messages.
func (n *Node) handleMessage(from uint32, kind wire.MessageKind, encoded []byte) error {
	switch kind {
	case wire.KindAccept:
		return n.paxos.HandleAccept(from, encoded)
	case wire.KindAccepted:
		return n.paxos.HandleAccepted(from, encoded)
	case wire.KindPrepare:
		return n.shards.HandlePrepare(from, encoded)
	case wire.KindVoteReply:
		return n.commits.HandleVoteReply(from, encoded)
	case wire.KindInquiry:
		return n.shards.HandleInquiry(from, encoded)
	case wire.KindAnswer:
		return n.commits.HandleAnswer(from, encoded)
	case wire.KindShardRequest:
		return n.shards.HandleShardRequest(from, encoded)
	case wire.KindShardResponse:
		return n.home.HandleShardResponse(from, encoded)
	case wire.KindInvalidation:
		return n.home.HandleInvalidation(encoded)
	case wire.KindAcknowledge:
		return n.shards.HandleAcknowledge(encoded)
	}
	return fmt.Errorf("unknown message kind %d", kind)
}
