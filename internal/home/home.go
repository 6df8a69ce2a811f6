// Package home serves the clients that are connected to one server. It admits their requests,
// forwards reads to the shards' leaders and commits to a coordinator, and pushes invalidations. It is
// a deterministic state machine, and a waiting request is a table row.
package home

import (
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
