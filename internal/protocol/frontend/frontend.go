package frontend

import (
	"bytes"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/prefetch"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/affinity"
	"github.com/dalmoor-freight/qgraph/internal/protocol/coordinator"
	"github.com/dalmoor-freight/qgraph/internal/protocol/link"
	"github.com/dalmoor-freight/qgraph/internal/protocol/nodestate"
	"github.com/dalmoor-freight/qgraph/internal/protocol/relocation"
	"github.com/dalmoor-freight/qgraph/internal/protocol/route"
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

// Frontend passes the requests of one server's sessions to its parts. Each part has pointers to only those above it.
type Frontend struct {
	// Watches serves the sessions' watches.
	Watches *watch.Hub
	// RunCall must be set before a call arrives.
	RunCall CallRunner
	// ServeFeed must be set before a request of the change feed arrives.
	ServeFeed FeedServer

	process     *nodestate.State
	links       *link.Table
	routes      *route.Table
	coordinator *coordinator.Table
	limits      Limits

	placer    *affinity.Placer
	waits     *waits.Table
	admission admission
	sessions  sessionTable
	advisor   sessionAdvisor
	locator   locator
	forwards  forwardTable
	calls     callTable
	catalogs  catalogCache
	outages   outageTracker
	locks     lockService
	reads     readService
	commits   commitService

	operations   operationPool
	resolveCount int // has a budget of its own: it ends work instead of adding any
}

// New returns a Frontend with no session. getQueueBytes returns the flushed output that waits for a client.
func New(
	state *nodestate.State, links *link.Table, routes *route.Table, commits *coordinator.Table, getQueueBytes func(client uint32) int, limits Limits,
) *Frontend {
	h := &Frontend{process: state, links: links, routes: routes, coordinator: commits, limits: limits}
	h.Watches = h.newWatchHub(getQueueBytes)
	h.placer = affinity.NewPlacer(state, (*placementEnvironment)(h), limits.MovesPerSecond)
	h.waits = waits.NewTable(limits.WatchBytes, h.sumRouteEpochs, h.sessions.sendWakeUp)
	h.admission = admission{process: state, routes: routes, limits: &h.limits, calls: newCallBudget(&h.limits)}
	h.sessions = sessionTable{
		process: state, hasWatch: h.Watches.HasWatch, advisor: &h.advisor, byClient: map[uint32]*session{},
		interest: subscription.NewQueue(limits.SubscriptionEntries, h.sessions.sendInvalidation),
	}
	h.advisor = sessionAdvisor{process: state, links: links, sessions: &h.sessions}
	h.locator = locator{
		process: state, routes: routes, findWatchedShard: h.Watches.FindWatchedShard,
		cache: relocation.NewCache(uint32(len(state.Layout.Shards)), limits.SubscriptionEntries),
	}
	h.forwards = forwardTable{process: state, links: links, byID: map[uint64]*forward{}}
	h.calls = callTable{process: state, links: links, routes: routes, locator: &h.locator, sessions: &h.sessions}
	h.catalogs = catalogCache{process: state, routes: routes, calls: &h.calls}
	h.outages = outageTracker{process: state, routes: routes, catalogs: &h.catalogs, keyExpiries: map[string]time.Duration{}}
	h.locks = lockService{
		process: state, routes: routes, limits: &h.limits, calls: &h.calls, locator: &h.locator, sessions: &h.sessions,
		placer: h.placer, outages: &h.outages, byID: map[uint64]*advisoryLock{},
		lockQueueTable: lockQueueTable{
			lockQueues: map[lockQueueName]*lockQueue{}, waitersByName: map[waiterName]*lockRequest{},
			lockStatistics: lockStatistics{byKey: map[string]*keyStatistics{}},
		},
	}
	h.reads = readService{
		process: state, links: links, limits: &h.limits, calls: &h.calls, locator: &h.locator, catalogs: &h.catalogs,
		placer: h.placer, waits: h.waits,
	}
	h.commits = commitService{
		process: state, links: links, routes: routes, coordinator: commits, calls: &h.calls, forwards: &h.forwards,
		locator: &h.locator, catalogs: &h.catalogs, locks: &h.locks, placer: h.placer, interest: h.sessions.interest,
	}
	return h
}

// SetAsyncRunner must be called before a schema is in force. runAsync is that of node.Environment.
func (h *Frontend) SetAsyncRunner(runAsync func(work func() error, done func())) {
	h.commits.schemas = schemaChecker{process: h.process, runAsync: runAsync}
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
	// Ranges, unless nil, allows further objects by their values (A1). It needs CanRead.
	Ranges index.Restrictions
	// RightsName is needed with Ranges. It is equal only for clients that may read the same objects.
	RightsName string
}

// OpenSession adds a client.
func (h *Frontend) OpenSession(client uint32, identity Identity) {
	schedule := h.process.Scheduler.NewClient(identity.Principal, identity.Address)
	h.sessions.byClient[client] = &session{
		client: client, principal: identity.Principal, canRead: identity.CanRead, readablePrefixes: identity.ReadablePrefixes,
		isMaintenance: identity.IsMaintenance, schedule: schedule, ranges: identity.Ranges, memberFilter: newMemberFilter(identity),
		affinity: leaderAffinity{openedAt: h.process.Now},
	}
	h.links.SessionCount = len(h.sessions.byClient)
}

// CloseSession removes a client. Its commits in progress run to their end.
func (h *Frontend) CloseSession(client uint32) {
	if s := h.sessions.byClient[client]; s != nil {
		s.isClosed = true
		s.schedule.Close()
		delete(h.sessions.byClient, client)
		h.links.SessionCount = len(h.sessions.byClient)
		h.sessions.interest.RequestSweep()
		h.Watches.CloseClient(client)
		h.locks.advanceLocks()
	}
}

// AddStatus adds the gauges of this component to status.
func (h *Frontend) AddStatus(status *wire.NodeStatus) {
	status.Gauges["queued_moves"] = uint64(h.placer.CountQueuedMoves())
	status.Gauges["sessions"] = uint64(len(h.sessions.byClient))
	status.Gauges["live_query_bytes"] = uint64(h.Watches.CountQueryBytes())
	status.Gauges["watches"] = uint64(h.Watches.CountWatches())
	status.Gauges["requests_in_progress"] = uint64(h.admission.foreground.count + h.admission.background.count + h.admission.callCount + h.resolveCount + h.locks.lockRequestCount)
}

// Flush lends each client's batch to send. It follows a flush of the links, whose batches may refer to requests.
func (h *Frontend) Flush(send func(client uint32, batch *wire.ResponseBatch)) {
	h.sessions.interest.Flush()
	h.Watches.Flush()
	h.sessions.flushSessions(send)
	h.operations.recycle()
}

// FlushClient is the part of Flush that concerns one client's responses.
func (h *Frontend) FlushClient(client uint32, send func(client uint32, batch *wire.ResponseBatch)) {
	if s := h.sessions.byClient[client]; s != nil {
		h.sessions.flushSession(s, send)
	}
}

// HandleBatch processes the forwarded commits and the watch messages in batch.
func (h *Frontend) HandleBatch(from uint32, batch *wire.PeerBatch) {
	h.forwards.handleForwardedResponses(batch)
	h.handleForwardedCalls(from, batch)
	h.Watches.HandleBatch(from, batch)
}

// HandleLinkChange gives up on the commits forwarded to server, if its replies may be lost.
func (h *Frontend) HandleLinkChange(server uint32, isReset bool) {
	h.Watches.HandleLinkChange(server, isReset)
	if isReset || !h.links.IsAlive(server) {
		h.forwards.abandonForwards(func(f *forward) bool { return f.server == server })
	}
}

// Advance runs the timers and reacts to changed routes.
func (h *Frontend) Advance() {
	h.operations.free.Trim()
	h.sessions.freeBatches.Trim()
	h.placer.Advance()
	h.advisor.chooseReceiver()
	h.calls.advanceCalls()
	h.outages.advanceOutage()
	h.locks.advanceLocks()
	h.reads.advanceViews()
	h.waits.Advance(h.process.Now)
	h.sessions.sendOverdueInvalidations()
	h.sessions.sweepSubscriptions()
	h.forwards.abandonForwards(func(f *forward) bool { return h.process.Now > f.deadline })
}

// Prefetch loads the call that a ShardResponse names.
func (h *Frontend) Prefetch(id uint64, depth prefetch.Depth) {
	if depth == 0 {
		h.calls.byID.Prefetch(id)
	} else if c := h.calls.byID.Get(id, id); c == nil || depth == 1 {
		prefetch.Struct(c)
	} else {
		prefetch.Struct(c.group)
	}
}

// HandleShardResponse processes an encoded ShardResponse, which it borrows.
func (h *Frontend) HandleShardResponse(from uint32, encoded []byte) (err error) {
	var response wire.ShardResponse
	id := wire.PeekFixed64(encoded, 1)
	c := h.calls.byID.Get(id, id)
	if c != nil && c.group.itemOwner != nil {
		err = c.group.itemOwner.decodeItems(encoded, &response)
	} else {
		err = response.UnmarshalVTUnsafe(bytes.Clone(encoded))
	}
	if err != nil {
		return err
	}
	h.catalogs.adoptCatalog(response.Catalog)
	h.catalogs.reconcileCatalogs(response.Failure)
	if response.Failure.GetCode() == wire.Code_CODE_NOT_LEADER {
		h.routes.HandleNotLeader(from, response.Shard)
		if c != nil && c.server == from {
			h.calls.sendCall(c)
		}
	} else if c != nil {
		h.calls.finishCall(c, &response)
	} else if response.Usage != nil {
		h.placer.HandleReport(&response)
	} else if len(response.PreparedItems) > 0 {
		h.locks.copies.recordVote(response.Id, response.PreparedItems)
		h.locks.advanceCopies()
	}
	return nil
}

// HandleInvalidation passes an encoded Invalidation on to the clients that cache the object.
func (h *Frontend) HandleInvalidation(encoded []byte) error {
	var invalidation wire.Invalidation
	err := invalidation.UnmarshalVTUnsafe(encoded)
	h.sessions.interest.Invalidate(invalidation.KeyHash, invalidation.Version)
	h.waits.Invalidate(invalidation.KeyHash)
	h.locks.copies.handleInvalidation(invalidation.KeyHash, invalidation.Version, h.process.Now)
	h.locks.advanceCopies()
	return err
}
