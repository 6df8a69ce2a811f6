package watch

import (
	"maps"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/link"
	"github.com/dalmoor-freight/qgraph/internal/protocol/nodestate"
	"github.com/dalmoor-freight/qgraph/internal/protocol/query"
	"github.com/dalmoor-freight/qgraph/internal/protocol/route"
)

// HubConfig is what a Hub uses.
type HubConfig struct {
	Process *nodestate.State
	Links   *link.Table
	Routes  *route.Table
	// SendFrame queues frame for a client.
	SendFrame func(client uint32, frame *wire.WatchFrame)
	// RecordLeader reports that leader has pushed a change for a watch of keys and prefixes of client.
	RecordLeader func(client, leader uint32)
	// IsCongested reports whether so much output waits for a client that its watches must wait.
	IsCongested func(client uint32) bool
	// TargetBytes bounds the keys and prefixes of all watches, and separately the versions of listings and held objects.
	// BacklogBytes bounds their unsent changes.
	TargetBytes, BacklogBytes int
	// QueryBytes bounds the objects and changes that all live queries hold.
	QueryBytes int
	// SpareEntries is how many more entries a range's first page has than its live query is expected to use.
	SpareEntries int
	// StarvationTimeout is how long a live query may skip cuts before it asks for pages as of its cut.
	StarvationTimeout time.Duration
	// IsLoading reports whether a client has reads for a watch in progress.
	IsLoading func(client uint32) bool
	// CanRead reports whether a client has the right to read key.
	CanRead func(client uint32, key string) bool
	// GetMemberFilter returns nil unless a client's rights depend on the values of objects.
	GetMemberFilter func(client uint32) *MemberFilter
	// IsIndexReadable reports whether this server's catalog still allows reads of x.
	IsIndexReadable func(x *index.Index) bool
	// IsIndexRebuilt reports whether that catalog has a later index with the definition of x.
	IsIndexRebuilt func(x *index.Index) bool
	// RefreshCatalog updates this server's catalog in the background.
	RefreshCatalog func()
	// ChooseShard returns the shard to ask for key first: that of a hint, else that of nearbyLocation, else its directory.
	ChooseShard func(key string, nearbyLocation uint32) uint32
	// LocateKey reads the location of key, and calls done with the response, possibly before it returns.
	LocateKey func(key string, done func(*wire.Response))
	// Scan sends request to its shard's leader, and calls done with the response, possibly before it returns.
	Scan func(request *wire.ScanRequest, done func(*wire.Response))
}

// Hub serves the watches of a session server's clients. It subscribes once to each watched key, however
// many clients watch it. It stores objects only for live queries. Of the others it stores the versions, and clients load
// them with ordinary reads.
type Hub struct {
	HubConfig
	clients              map[uint32]map[uint64]*watcher
	watchers             []*watcher // the open ones
	targetBytes          int
	versionBytes         int
	backlogBytes         int
	compactedChangeCount int       // since the last tick
	dueChanges           []*change // reused by takeLastChanges

	shards       []subscribedShard
	keys         map[string]*watchedKey
	upstreams    []*upstream
	resumesAt    time.Duration // no key is resumed before
	lastSequence uint64
	pushCount    uint64

	listings        map[string]*listing // by prefix
	pendingListings []*listing          // includes all those with isPending

	watcherScheduler
	loadTable
	subscriptionPacer
	queries queryTable
}

// NewHub returns a Hub with no watches.
func NewHub(config HubConfig) *Hub {
	return &Hub{
		HubConfig: config, clients: map[uint32]map[uint64]*watcher{}, keys: map[string]*watchedKey{}, listings: map[string]*listing{},
		shards:  make([]subscribedShard, len(config.Process.Layout.Shards)),
		queries: queryTable{byName: map[queryName]*liveQuery{}},
	}
}

// CountWatches returns the number of open watches.
func (h *Hub) CountWatches() int { return len(h.watchers) }

// CountQueryBytes returns the memory of all live queries.
func (h *Hub) CountQueryBytes() int { return h.queries.usedBytes }

// HandleRequest opens a watch without a range, or records its client's progress, and returns the failure to answer with.
func (h *Hub) HandleRequest(client uint32, request *wire.WatchRequest) *wire.Failure {
	if len(request.Keys)+len(request.Prefixes) > 0 || request.Query != nil {
		return h.OpenWatch(client, request, nil)
	}
	w := h.clients[client][request.Id]
	if w == nil {
		return wire.NewFailure(wire.Code_CODE_NOT_FOUND, "this connection has no watch %x", request.Id)
	}
	if w.queuedTargets != nil {
		return nil
	}
	w.reportedPosition = min(max(w.reportedPosition, request.Position), w.position)
	if !w.isLoaded && w.reloadPosition != 0 && request.LoadedPosition == w.reloadPosition {
		// The client's reads have passed through this server, so its clock is past all that they have seen,
		// and past every time that their leaders had closed before.
		w.lowWatermark = max(w.lowWatermark, h.Process.GetCommitClockBase(), h.readClock())
		w.isLoaded, w.dueAt = true, 0
		h.endLoad(w)
		h.wake(w)
	}
	h.schedule(w)
	return h.checkProgress(w)
}

func measureTargets(request *wire.WatchRequest) int {
	const overheadBytes = 160
	size := 0
	if request.Query != nil {
		size = cursorBytes
	}
	for _, text := range slices.Concat(request.Keys, request.Prefixes) {
		size += overheadBytes + len(text)
	}
	return size
}

// OpenWatch replaces the client's watch with the same ID. plan is that of request's range, if it has one.
func (h *Hub) OpenWatch(client uint32, request *wire.WatchRequest, plan *query.Plan) *wire.Failure {
	h.CloseWatch(client, request.Id)
	size := measureTargets(request)
	if h.targetBytes+size > h.TargetBytes {
		h.Process.Counters.OverloadRefusals++
		return wire.NewFailure(wire.Code_CODE_OVERLOADED, "the watches of server %d use its limit of %d bytes", h.Process.Server, h.TargetBytes)
	}
	w := &watcher{client: client, id: request.Id, targetBytes: size, interval: time.Duration(request.IntervalMs) * time.Millisecond, needsFullReload: true}
	if request.Query != nil {
		if failure := h.openCursor(w, request.Query, plan); failure != nil {
			return failure
		}
	}
	w.held = h.copyHeldObjects(request.Held)
	if h.clients[client] == nil {
		h.clients[client] = map[uint64]*watcher{}
	}
	w.index = len(h.watchers)
	h.clients[client][w.id], h.watchers = w, append(h.watchers, w)
	h.targetBytes += size
	if w.cursor != nil {
		h.schedule(w)
		return nil
	}
	w.queuedTargets, h.queuedWatchers = listTargets(request.Keys, request.Prefixes), append(h.queuedWatchers, w)
	h.startQueuedWatchers()
	return nil
}

// CloseWatch ends a watch, if it exists. Its subscriptions may last for some more ticks.
func (h *Hub) CloseWatch(client uint32, id uint64) {
	w := h.clients[client][id]
	if w == nil {
		return
	}
	if delete(h.clients[client], id); len(h.clients[client]) == 0 {
		delete(h.clients, client)
	}
	lastIndex := len(h.watchers) - 1
	h.watchers[w.index], h.watchers[lastIndex].index = h.watchers[lastIndex], w.index
	h.watchers = slices.Delete(h.watchers, lastIndex, lastIndex+1)
	h.dropHeldObjects(w)
	h.closeCursor(w)
	h.dropBacklog(w)
	h.endLoad(w)
	w.isClosed, w.queuedTargets = true, nil
	h.queueUnsubscription(w)
}

// CloseClient ends all watches of a client.
func (h *Hub) CloseClient(client uint32) {
	for _, id := range slices.Sorted(maps.Keys(h.clients[client])) {
		h.CloseWatch(client, id)
	}
}

// Tick follows the shards' leaders, and selects the watchers that the next flushes serve.
func (h *Hub) Tick() {
	h.finishTick()
	h.expireLoads()
	h.compactedChangeCount = 0
	h.queries.requestedCount, h.spentTargetCount = 0, max(h.spentTargetCount-targetsPerTick, 0)
	h.tickUnsubscriptions()
	if len(h.watchers)+len(h.upstreams)+len(h.scheduled)+len(h.queuedWatchers)+len(h.pendingListings) == 0 {
		return
	}
	h.followLeaders()
	h.startQueuedWatchers()
	h.tickUpstreams()
	h.startListings()
	h.limitBacklogs()
	h.selectDueWatchers()
}

// HasWatch reports whether client has an open watch.
func (h *Hub) HasWatch(client uint32) bool { return h.clients[client] != nil }
