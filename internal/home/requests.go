package home

import (
	"time"

	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// operation is an admitted request.
type operation struct {
	session   *session
	requestID uint64
	bytes     int
	startedAt time.Duration
	window    int64 // of the loadShedder
	isCommit  bool
}

// HandleRequests processes a client's batch, whose requests have passed wire.CheckRequest. The
// caller must not use the requests afterwards.
func (h *Home) HandleRequests(client uint32, batch *wire.RequestBatch) {
	s := h.sessions[client]
	if s == nil {
		return
	}
	if batch.Ping {
		h.openBatch(s)
	}
	for _, acknowledgement := range batch.Acknowledgements {
		if int(acknowledgement.Shard) >= len(h.process.Layout.Shards) {
			continue
		}
		if leader := h.routes.FindLeader(acknowledgement.Shard); leader != 0 {
			h.links.SendAcknowledge(leader, acknowledgement)
		}
	}
	for _, release := range batch.Releases {
		h.Watches.CloseWatch(client, release.Watch)
		h.forwardRelease(release)
	}
	for _, request := range batch.Requests {
		h.process.Counters.Requests++
		h.handleRequest(s, request)
	}
}

func (h *Home) forwardRelease(release *wire.Release) {
	isSent := map[uint32]bool{}
	for _, key := range release.Keys {
		shard := h.getShard(key)
		if leader := h.routes.FindLeader(shard); leader != 0 && !isSent[shard] {
			isSent[shard] = true
			outgoing := h.links.Send(leader)
			outgoing.Releases = append(outgoing.Releases, &wire.ShardRelease{Shard: shard, Release: &wire.Release{Transaction: release.Transaction}})
		}
	}
}

func (h *Home) handleRequest(s *session, request *wire.Request) {
	if request.Resolve != nil {
		h.resolve(s, request)
		return
	}
	if request.Watch != nil { // answered at once, within the limits of the watches
		h.sendResponse(s, request.Id, &wire.Response{Failure: h.Watches.HandleRequest(s.client, request.Watch)})
		return
	}
	s.requestedAt = h.process.Now
	op := operation{session: s, requestID: request.Id, bytes: request.SizeVT(), startedAt: h.process.Now, isCommit: request.Commit != nil}
	if failure := h.admit(&op, op.isCommit || request.Validate != nil); failure != nil {
		h.process.Counters.OverloadRefusals++
		h.sendResponse(s, request.Id, &wire.Response{Failure: failure})
		return
	}
	switch {
	case request.Read != nil:
		h.read(op, request.Read)
	case request.Commit != nil:
		h.commit(op, request.Commit)
	case request.Validate != nil:
		h.validate(op, request.Validate)
	case request.Scan != nil:
		h.scan(op, request.Scan)
	case request.Routes:
		h.finish(op, &wire.Response{Routes: h.buildRoutes()})
	case request.Snapshot != nil:
		h.forwardSnapshotRequest(op, request.Snapshot)
	case request.Traverse != nil:
		h.traverse(op, request.Traverse)
	default:
		h.finish(op, &wire.Response{Failure: wire.NewFailure(wire.Code_CODE_INVALID, "request has no operation that this server knows")})
	}
}

func (h *Home) admit(op *operation, endsTransaction bool) *wire.Failure {
	switch {
	case h.shedder.shouldRefuse(h.process.Now, endsTransaction):
		return saturatedFailure
	case op.session.requestCount >= h.limits.RequestsPerClient:
		return wire.NewFailure(wire.Code_CODE_OVERLOADED, "the client has %d requests in progress", op.session.requestCount)
	case h.requestCount >= h.limits.Requests || h.requestCount > 0 && h.requestBytes+op.bytes > h.limits.RequestBytes:
		return wire.NewFailure(wire.Code_CODE_OVERLOADED, "the server has %d requests of %d bytes in progress", h.requestCount, h.requestBytes)
	}
	op.session.requestCount++
	h.requestCount++
	h.requestBytes += op.bytes
	op.window = h.shedder.startRequest()
	return nil
}

func (h *Home) finish(op operation, response *wire.Response) {
	op.session.requestCount--
	h.requestCount--
	h.requestBytes -= op.bytes
	if h.shedder.finishRequest(op.window); op.isCommit {
		h.shedder.recordCommit(h.process.Now-op.startedAt, response.Failure)
	}
	h.sendResponse(op.session, op.requestID, response)
}

func (h *Home) sendResponse(s *session, requestID uint64, response *wire.Response) {
	if s.isClosed {
		return
	}
	response.Id = requestID
	batch := h.openBatch(s)
	batch.Responses = append(batch.Responses, response)
	h.subscribe(s, response.Failure.GetItems())
}

func (h *Home) resolve(s *session, request *wire.Request) {
	if h.resolveCount >= h.limits.Requests {
		h.sendResponse(s, request.Id, &wire.Response{Failure: wire.NewFailure(wire.Code_CODE_IN_DOUBT, "the server is resolving %d attempts", h.resolveCount)})
		return
	}
	h.resolveCount++
	h.commits.Resolve(request.Resolve, func(response *wire.Response) {
		h.resolveCount--
		h.sendResponse(s, request.Id, response)
	})
}
