package frontend

import "github.com/dalmoor-freight/qgraph/internal/base/wire"

// forwardSnapshotRequest passes one step of a snapshot to the server that has the pin, or to the
// shard's leader if the step needs that. The client repeats a step that gets no answer.
func (h *Frontend) forwardSnapshotRequest(op *operation, request *wire.SnapshotRequest) {
	// An older client would give the cut a cursor that sorts before all of this cluster's, so a switch or an archive would lose changes.
	if request.BinaryVersion < wire.Version4 && len(h.process.Layout.CommitClockJumps) > 0 {
		h.finish(op, &wire.Response{Failure: wire.NewFailure(wire.Code_CODE_INVALID,
			"this command cannot compare the cursors of a standby, or of a promoted or restored cluster; upgrade it to the servers' release")})
		return
	}
	if request.Owner = ""; op.session.canRead != nil {
		request.Owner = op.session.principal
	}
	server := request.Server
	if request.Step.NeedsLeader() {
		if server = h.routes.FindLeader(request.Shard); server == 0 {
			h.finish(op, &wire.Response{Failure: wire.NewFailure(wire.Code_CODE_RETRY, "shard %d has no leader", request.Shard)})
			return
		}
	} else if h.process.Layout.FindServer(server) == nil {
		h.finish(op, &wire.Response{Failure: wire.NewFailure(wire.Code_CODE_NOT_FOUND, "the cluster has no server %d", server)})
		return
	}
	if h.links.IsSuspected(server) {
		h.links.Ping(server) // its answer would end the suspicion
		h.finish(op, &wire.Response{Failure: wire.NewFailure(wire.Code_CODE_UNAVAILABLE, "server %d is unreachable", server)})
		return
	}
	id := h.forwards.startForward(server, 0, func(response *wire.Response) {
		switch response.Failure.GetCode() {
		case wire.Code_CODE_NOT_LEADER:
			h.routes.HandleNotLeader(server, request.Shard)
			response.Failure = &wire.Failure{Code: wire.Code_CODE_RETRY, Message: response.Failure.Message}
		case wire.Code_CODE_IN_DOUBT:
			response.Failure = wire.NewFailure(wire.Code_CODE_UNAVAILABLE, "server %d did not answer", server)
		}
		h.finish(op, response)
	})
	batch := h.links.SendRequest(server)
	batch.SnapshotRequests = append(batch.SnapshotRequests, &wire.ForwardedSnapshotRequest{Id: id, Request: request})
}
