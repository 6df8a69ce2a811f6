// Package frontend serves the clients that are connected to one server. It admits their requests,
// forwards reads to the shards' leaders and commits to a coordinator, and pushes invalidations. It is
// a deterministic state machine, and a waiting request is a table row.
package frontend

import (
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/freelist"
	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/affinity"
	"github.com/dalmoor-freight/qgraph/internal/protocol/coordinator"
	"github.com/dalmoor-freight/qgraph/internal/protocol/link"
	"github.com/dalmoor-freight/qgraph/internal/protocol/nodestate"
	"github.com/dalmoor-freight/qgraph/internal/protocol/relocation"
	"github.com/dalmoor-freight/qgraph/internal/protocol/route"
	"github.com/dalmoor-freight/qgraph/internal/protocol/scheduler"
	"github.com/dalmoor-freight/qgraph/internal/protocol/subscription"
	"github.com/dalmoor-freight/qgraph/internal/protocol/waits"
	"github.com/dalmoor-freight/qgraph/internal/protocol/watch"
)

// Limits bounds the requests in progress.
type Limits struct {
	Requests              int
	RequestBytes          int
	RequestsPerClient     int
	SubscriptionEntries   int
	MovesPerSecond        int
	WatchBytes            int // each of: the watched keys, and the changes not yet sent
	LiveSpareEntries      int
	LiveStarvationTimeout time.Duration
	LiveQueryBytes        int
}

// Frontend has the sessions of one server.
type Frontend struct {
	// Watches serves the sessions' watches.
	Watches *watch.Hub
	// RunCall must be set before a call arrives.
	RunCall CallRunner
	// ServeFeed must be set before a request of the change feed arrives.
	ServeFeed FeedServer

	process *nodestate.State
	links   *link.Table
	routes  *route.Table
	commits *coordinator.Table
	limits  Limits

	sessions           map[uint32]*session
	unflushed          []*session
	deferredSessions   []deferredSession   // by deadline
	interest           *subscription.Queue // which clients cache an object
	waits              *waits.Table
	locations          *relocation.Cache
	placer             *affinity.Placer
	catalog            *index.Catalog // the newest that a shard has reported
	catalogRefreshedAt time.Duration

	// Requests that may wait for the scheduler have a budget of their own.
	foreground, background requestBudget
	resolveCount           int // has a budget of its own too: it ends work instead of adding any
	// occasionalPaidAt is when the occasional large requests' share of time will have covered their cost.
	occasionalPaidAt time.Duration

	operations  operationPool
	freeBatches freelist.List[wire.ResponseBatch]

	callTable
	forwardTable
	lockQueueTable
	lockTable
	viewTable
	coordinatorChoice
}

type session struct {
	client           uint32
	principal        string
	readablePrefixes []string
	internal         *InternalSession // nil for a client
	canRead          func(key string) bool
	isMaintenance    bool
	outgoing         *wire.ResponseBatch
	schedule         *scheduler.Client
	largeUpdateCount int           // large requests of updates, in progress
	jobEndsAt        time.Duration // unless another of those arrives
	exemptCount      int           // see exemptCommitCount
	hasLargeSearches bool          // its last scan or traversal was large
	requestCount     int
	watchLoadCount   int // of those requests
	isClosed         bool

	deferredInvalidations
	outgoingFrameBytes int // of the watches' items in outgoing
	// confirmedEmptyRanges counts the watches of an empty range that were sent back after a fetch of the catalog.
	confirmedEmptyRanges int
}

// New returns a Frontend with no session. getQueueBytes returns the flushed output that waits for a client.
func New(
	state *nodestate.State, links *link.Table, routes *route.Table, commits *coordinator.Table, getQueueBytes func(client uint32) int, limits Limits,
) *Frontend {
	h := &Frontend{
		process: state, links: links, routes: routes, commits: commits, limits: limits, sessions: map[uint32]*session{},
		forwardTable: forwardTable{forwards: map[uint64]*forward{}},
		lockQueueTable: lockQueueTable{
			lockQueues: map[lockQueueName]*lockQueue{}, lockStatistics: lockStatistics{byKey: map[string]*keyStatistics{}},
		},
		lockTable: lockTable{locks: map[uint64]*advisoryLock{}},
	}
	h.locations = relocation.NewCache(uint32(len(h.process.Layout.Shards)), limits.SubscriptionEntries)
	h.placer = affinity.NewPlacer(state, (*placementEnvironment)(h), limits.MovesPerSecond)
	h.waits = waits.NewTable(limits.WatchBytes, h.sumRouteEpochs, h.sendWakeUp)
	h.interest = subscription.NewQueue(limits.SubscriptionEntries, h.sendInvalidation)
	h.Watches = h.newWatchHub(getQueueBytes)
	return h
}

// Identity describes the client of a session.
type Identity struct {
	Principal, Address string
	// CanRead, unless nil, tells which objects a traversal may return.
	CanRead func(key string) bool
	// IsMaintenance marks the cluster's own requests, whose latency does not limit background work.
	IsMaintenance bool
	// ReadablePrefixes has the application keys that CanRead accepts, unless that is nil.
	ReadablePrefixes []string
}

// OpenSession adds a client.
func (h *Frontend) OpenSession(client uint32, identity Identity) {
	schedule := h.process.Scheduler.NewClient(identity.Principal, identity.Address)
	h.sessions[client] = &session{
		client: client, principal: identity.Principal, canRead: identity.CanRead, readablePrefixes: identity.ReadablePrefixes,
		isMaintenance: identity.IsMaintenance, schedule: schedule,
	}
}

// CloseSession removes a client. Its commits in progress run to their end.
func (h *Frontend) CloseSession(client uint32) {
	if s := h.sessions[client]; s != nil {
		s.isClosed = true
		s.schedule.Close()
		delete(h.sessions, client)
		h.Watches.CloseClient(client)
		h.advanceLocks()
	}
}

// AddStatus adds the gauges of this component to status.
func (h *Frontend) AddStatus(status *wire.NodeStatus) {
	status.Gauges["queued_moves"] = uint64(h.placer.CountQueuedMoves())
	status.Gauges["sessions"] = uint64(len(h.sessions))
	status.Gauges["live_query_bytes"] = uint64(h.Watches.CountQueryBytes())
	status.Gauges["watches"] = uint64(h.Watches.CountWatches())
	status.Gauges["requests_in_progress"] = uint64(h.foreground.count + h.background.count + h.resolveCount + h.lockRequestCount)
}

func (h *Frontend) openBatch(s *session) *wire.ResponseBatch {
	if s.outgoing == nil {
		s.outgoing = h.freeBatches.Get()
		h.unflushed = append(h.unflushed, s)
		s.moveInvalidations()
	}
	return s.outgoing
}

// Flush lends each client's batch to send. It follows a flush of the links, whose batches may refer to requests.
func (h *Frontend) Flush(send func(client uint32, batch *wire.ResponseBatch)) {
	h.interest.Flush()
	h.Watches.Flush()
	for _, s := range h.unflushed {
		h.flushSession(s, send)
	}
	h.operations.recycle()
	clear(h.unflushed)
	h.unflushed = h.unflushed[:0]
}

// FlushClient is the part of Flush that concerns one client's responses.
func (h *Frontend) FlushClient(client uint32, send func(client uint32, batch *wire.ResponseBatch)) {
	if s := h.sessions[client]; s != nil {
		h.flushSession(s, send)
	}
}

func (h *Frontend) flushSession(s *session, send func(client uint32, batch *wire.ResponseBatch)) {
	batch := s.outgoing
	if batch == nil {
		return
	}
	if !s.isClosed {
		batch.Time = h.process.GetClusterTime()
		send(s.client, batch)
	}
	*batch = wire.ResponseBatch{
		Responses: resetList(batch.Responses), InvalidatedHashes: resetList(batch.InvalidatedHashes),
		InvalidatedVersions: resetList(batch.InvalidatedVersions),
	}
	h.freeBatches.Put(batch)
	s.outgoing, s.outgoingFrameBytes = nil, 0
}

func (h *Frontend) getShard(key string) uint32 {
	return keyspace.FindShard(key, uint32(len(h.process.Layout.Shards)))
}

// HandleBatch processes the forwarded commits and the watch messages in batch.
func (h *Frontend) HandleBatch(from uint32, batch *wire.PeerBatch) {
	h.handleForwardedResponses(batch)
	h.handleForwardedCalls(from, batch)
	h.Watches.HandleBatch(from, batch)
}

// HandleLinkChange gives up on the commits forwarded to server, if its replies may be lost.
func (h *Frontend) HandleLinkChange(server uint32, isReset bool) {
	h.Watches.HandleLinkChange(server, isReset)
	if isReset || !h.links.IsAlive(server) {
		h.abandonForwards(func(f *forward) bool { return f.server == server })
	}
}

// Advance runs the timers and reacts to changed routes.
func (h *Frontend) Advance() {
	h.operations.free.Trim()
	h.freeBatches.Trim()
	h.placer.Advance()
	h.advanceCalls()
	h.advanceLocks()
	h.advanceViews()
	h.waits.Advance(h.process.Now)
	h.sendOverdueInvalidations()
	h.abandonForwards(func(f *forward) bool { return h.process.Now > f.deadline })
}
