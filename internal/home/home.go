// Package home serves the clients that are connected to one server. It admits their requests,
// forwards reads to the shards' leaders and commits to a coordinator, and pushes invalidations. It is
// a deterministic state machine, and a waiting request is a table row.
package home

import (
	"time"

	"github.com/dalmoor-freight/qgraph/internal/commit"
	"github.com/dalmoor-freight/qgraph/internal/freelist"
	"github.com/dalmoor-freight/qgraph/internal/interest"
	"github.com/dalmoor-freight/qgraph/internal/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/link"
	"github.com/dalmoor-freight/qgraph/internal/process"
	"github.com/dalmoor-freight/qgraph/internal/route"
	"github.com/dalmoor-freight/qgraph/internal/watch"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// Limits bounds the requests in progress.
type Limits struct {
	Requests          int
	RequestBytes      int
	RequestsPerClient int
	InterestEntries   int
	WatchBytes        int // each of: the watched keys, and the changes not yet sent
}

// Home has the sessions of one server.
type Home struct {
	// Watches serves the sessions' watches.
	Watches *watch.Hub

	process *process.State
	links   *link.Table
	routes  *route.Table
	commits *commit.Table
	limits  Limits

	sessions         map[uint32]*session
	unflushed        []*session
	deferredSessions []deferredSession // by deadline
	interest         *interest.Queue   // which clients cache an object

	requestCount, requestBytes int
	resolveCount               int // has a budget of its own: it ends work instead of adding any

	shedder loadShedder

	callTable
	forwardTable
	coordinatorChoice
	unusedCommits freelist.List[pendingCommit]
}

type session struct {
	client       uint32
	canRead      func(key string) bool
	outgoing     *wire.ResponseBatch
	requestCount int
	isClosed     bool

	deferredInvalidations
}

// operation is an admitted request.
type operation struct {
	session   *session
	requestID uint64
	bytes     int
	startedAt time.Duration
	window    int64 // of the loadShedder
	isCommit  bool
}

// New returns a Home with no session.
func New(state *process.State, links *link.Table, routes *route.Table, commits *commit.Table, limits Limits) *Home {
	h := &Home{
		process: state, links: links, routes: routes, commits: commits, limits: limits, sessions: map[uint32]*session{},
		forwardTable: forwardTable{forwards: map[uint64]*forward{}},
	}
	h.interest = interest.NewQueue(limits.InterestEntries, h.sendInvalidation)
	h.Watches = watch.NewHub(watch.HubConfig{
		Process: state, Links: links, Routes: routes, TargetBytes: limits.WatchBytes, BacklogBytes: limits.WatchBytes,
		SendFrame: func(client uint32, frame *wire.WatchFrame) {
			batch := h.openBatch(h.sessions[client])
			batch.WatchFrames = append(batch.WatchFrames, frame)
		},
	})
	return h
}

// OpenSession adds a client. canRead, unless nil, tells which objects a traversal may return.
func (h *Home) OpenSession(client uint32, canRead func(key string) bool) {
	h.sessions[client] = &session{client: client, canRead: canRead}
}

// CloseSession removes a client. Its commits in progress run to their end.
func (h *Home) CloseSession(client uint32) {
	if s := h.sessions[client]; s != nil {
		s.isClosed = true
		delete(h.sessions, client)
		h.Watches.CloseClient(client)
	}
}

// AddStatus adds the gauges of this component to status.
func (h *Home) AddStatus(status *wire.NodeStatus) {
	status.Gauges["sessions"] = uint64(len(h.sessions))
	status.Gauges["watches"] = uint64(h.Watches.CountWatches())
	status.Gauges["requests_in_progress"] = uint64(h.requestCount + h.resolveCount)
}

func (h *Home) openBatch(s *session) *wire.ResponseBatch {
	if s.outgoing == nil {
		s.outgoing = &wire.ResponseBatch{}
		h.unflushed = append(h.unflushed, s)
		s.moveInvalidations()
	}
	return s.outgoing
}

// Flush passes each client's batch to send.
func (h *Home) Flush(send func(client uint32, batch *wire.ResponseBatch)) {
	h.interest.Flush()
	h.Watches.Flush()
	for _, s := range h.unflushed {
		if !s.isClosed {
			s.outgoing.Time = h.process.GetClusterTime()
			send(s.client, s.outgoing)
		}
		s.outgoing = nil
	}
	clear(h.unflushed)
	h.unflushed = h.unflushed[:0]
}

func (h *Home) getShard(key string) uint32 {
	return keyspace.FindShard(key, uint32(len(h.process.Layout.Shards)))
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
		return saturated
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

func (h *Home) subscribe(s *session, items []*wire.Item) {
	for _, item := range items {
		if item.Counter != "" || item.SpeculativeBallot != 0 {
			continue
		}
		version := item.Version
		if item.Absent {
			version = 0
		}
		h.interest.Subscribe(s.client, keyspace.HashKey(item.Key), version)
	}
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

// HandleInvalidation passes an encoded Invalidation on to the clients that cache the object.
func (h *Home) HandleInvalidation(encoded []byte) error {
	var invalidation wire.Invalidation
	err := invalidation.UnmarshalVTUnsafe(encoded)
	h.interest.Invalidate(invalidation.KeyHash, invalidation.Version)
	return err
}

// HandleBatch processes the forwarded commits and the watch messages in batch.
func (h *Home) HandleBatch(from uint32, batch *wire.PeerBatch) {
	h.handleForwardedResponses(batch)
	h.Watches.HandleBatch(from, batch)
}

// HandleLinkChange gives up on the commits forwarded to server, if its replies may be lost.
func (h *Home) HandleLinkChange(server uint32, isReset bool) {
	h.Watches.HandleLinkChange(server, isReset)
	if isReset || !h.links.IsAlive(server) {
		h.abandonForwards(func(f *forward) bool { return f.server == server })
	}
}

// Advance runs the timers and reacts to changed routes.
func (h *Home) Advance() {
	h.shedder.advance(h.process.Now)
	h.advanceCalls()
	h.sendOverdueInvalidations()
	h.abandonForwards(func(f *forward) bool { return h.process.Now > f.deadline })
}
