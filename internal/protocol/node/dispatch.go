package node

import (
	"fmt"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// HandlePeerBatch takes a batch from another server. It borrows batch and batch.Messages, and keeps the other fields.
func (n *Node) HandlePeerBatch(from uint32, batch *wire.PeerBatch) { n.receiveBatch(from, 0, batch) }

func (n *Node) receiveBatch(from, relay uint32, batch *wire.PeerBatch) {
	if from == n.process.Server {
		return
	}
	if batch.CloneToStop == n.process.Incarnation {
		n.env.Stop(fmt.Errorf("another process runs as this server, and server %d hears both", from))
		return
	}
	if !n.links.IsRoutine(from, batch) || batch.Layout != nil || batch.LayoutDelta != nil {
		n.drainInboxes()
	}
	if !n.links.Receive(from, relay, batch) {
		return
	}
	n.process.Scheduler.ReadSignals(from, batch)
	n.handleLayout(from, batch)
	n.changes.ExpireThrough(batch.ChangeExpiryTime)
	n.readCatalogGeneration(from, batch)
	n.readMetadataVersion(from, batch)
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

// dispatch queues the frequent parts of batch, and handles the others.
func (n *Node) dispatch(from uint32, batch *wire.PeerBatch) {
	if len(batch.ForwardedCommits) > 0 {
		n.queueForFrontend(from, 0).batch = &wire.PeerBatch{ForwardedCommits: batch.ForwardedCommits}
	}
	if len(batch.ForwardedCalls) > 0 {
		n.queueForFrontend(from, 0).batch = &wire.PeerBatch{ForwardedCalls: batch.ForwardedCalls}
	}
	for rest := batch.Messages; len(rest) > 0; {
		kind, encoded, next, err := wire.CutMessage(rest)
		if rest = next; err != nil {
			n.stopForMessage(from, err)
			return
		}
		n.queueMessage(from, kind, encoded)
	}
	for _, release := range batch.Releases {
		in, _ := n.queueForExecutor(from, release.Shard, 0)
		in.release = release
	}
	if len(batch.ForwardedResponses)+len(batch.WatchPushes)+len(batch.RelayedWatchPushes) > 0 {
		n.queueForFrontend(from, 0).batch = &wire.PeerBatch{
			ForwardedResponses: batch.ForwardedResponses, WatchPushes: batch.WatchPushes, RelayedWatchPushes: batch.RelayedWatchPushes,
		}
	}
	if hasOrderedFields(batch) {
		n.drainInboxes()
	}
	n.paxos.HandleBatch(from, batch)
	n.shards.HandleBatch(from, batch)
	n.commits.HandleBatch(from, batch)
	n.feed.HandleBatch(from, batch)
	n.handleTransfers(from, batch)
	n.handleRoutes(from, batch)
}

// hasOrderedFields reports whether batch has a part that is not queued, and must not overtake those that are.
func hasOrderedFields(batch *wire.PeerBatch) bool {
	return batch.Inheritance != nil ||
		len(batch.Elections)+len(batch.Routes)+len(batch.RouteQueries)+len(batch.WatchSubscriptions)+len(batch.SnapshotRequests)+
			len(batch.BarrierRequests)+len(batch.BarrierReplies)+
			len(batch.CheckpointChunks)+len(batch.CheckpointReplies) > 0
}

func (n *Node) handleRoutes(from uint32, batch *wire.PeerBatch) {
	for _, announced := range batch.Routes {
		n.routes.HandleRoute(from, announced)
	}
	// The sender has missed an announcement, and on an idle shard no other request would correct its route.
	for _, election := range batch.Elections {
		if election.Kind == wire.ElectionKind_ELECTION_KIND_POSITION_REQUEST && !n.IsLeader(election.Shard) {
			reply := n.links.Send(from)
			reply.Routes = append(reply.Routes, &wire.Route{Shard: election.Shard})
		}
	}
	for _, queried := range batch.RouteQueries {
		if n.IsLeader(queried) {
			reply := n.links.Send(from)
			reply.Routes = append(reply.Routes, n.replicas[queried].replica.BuildRoute())
		} else {
			n.routes.SuggestLeader(from, queried)
		}
	}
}

// stopForMessage follows a frame that has passed its checksum. Skipping a message would break the link's order.
func (n *Node) stopForMessage(from uint32, cause error) {
	n.env.Stop(fmt.Errorf("server %d sent a malformed message: %w", from, cause))
}

// handleExecutorInput processes an input for a replica of the executor with the given index.
func (n *Node) handleExecutorInput(index int, in *input) error {
	replicas, shards := n.paxos.Executors[index], n.shards.Executors[index]
	switch in.kind {
	case wire.KindAccept:
		return replicas.HandleAccept(in.from, in.encoded)
	case wire.KindAccepted:
		return replicas.HandleAccepted(in.from, in.encoded)
	case wire.KindPrepare:
		shards.HandlePrepare(in.from, in.prepare)
		return nil
	case wire.KindDecisionRequest:
		return shards.HandleDecisionRequest(in.from, in.encoded)
	case wire.KindShardRequest:
		shards.HandleShardRequest(in.from, in.request)
		return nil
	case wire.KindAcknowledge:
		return shards.HandleAcknowledge(in.encoded)
	}
	shards.HandleRelease(in.release)
	return nil
}

// handleFrontendInput processes an input for the session server or the coordinator.
func (n *Node) handleFrontendInput(in *input) error {
	switch {
	case in.requests != nil:
		n.frontend.HandleRequests(in.from, in.requests)
		return nil
	case in.batch != nil:
		n.frontend.HandleForwardedCommits(in.from, in.batch)
		n.frontend.HandleBatch(in.from, in.batch)
		return nil
	}
	switch in.kind {
	case wire.KindVoteReply:
		return n.commits.HandleVoteReply(in.from, in.encoded)
	case wire.KindAnswer:
		return n.commits.HandleAnswer(in.from, in.encoded)
	case wire.KindShardResponse:
		return n.frontend.HandleShardResponse(in.from, in.encoded)
	case wire.KindInvalidation:
		return n.frontend.HandleInvalidation(in.encoded)
	}
	return fmt.Errorf("unknown message kind %d", in.kind)
}
