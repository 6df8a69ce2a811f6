package frontend

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/hashtable"
	"github.com/dalmoor-freight/qgraph/internal/base/prefetch"
	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/route"
)

const (
	// maxResponseBytes bounds the objects of one response to a client, apart from the last shard's.
	maxResponseBytes = 8 << 20
	// A request for about this many servers saves more by deferred ballot confirmations than it loses.
	wideFanOut = 16
)

// callTable has the requests to shard leaders. They change nothing, so a failover repeats them.
type callTable struct {
	calls       hashtable.Table[uint64, *call]
	activeCalls []uint64 // the IDs in calls, oldest first, and those of some finished calls
}

// callGroup is the calls that answer one request, or one step of it.
type callGroup struct {
	session      *session
	pendingCount int
	response     wire.Response
	bytes        int
	isFinished   bool
	subscribes   bool
	staleShards  []uint32
	// takeResponse, unless nil, takes each successful response, whose items are then not merged.
	takeResponse func(*wire.ShardRequest, *wire.ShardResponse)
	done         func(*wire.Response)
	// itemOwner, unless nil, provides the memory of the items. Otherwise they are on the heap.
	itemOwner *operation
	lastCall  *call // that has been started
}

type call struct {
	group            *callGroup
	request          wire.ShardRequest
	server           uint32 // 0 while parked
	epoch            uint32
	startedAt        time.Duration
	checkedAt        time.Duration
	endsGroupIfStale bool
	isPage           bool   // the response becomes one of wire.Response.Pages
	redirectCount    int    // of the calls that led to this one
	measuredBytes    uint64 // the answer to request.Measure
	parking          route.Parking
	isFinished       bool
	probedRead       *wire.ReadRequest // the client's read, if request has only its first key; see guessNearbyLocation
	previous         *call             // of the group
}

// getMemory returns an arena that lasts as long as g.
func (g *callGroup) getMemory() *wire.Arena {
	if g.itemOwner == nil {
		return new(wire.Arena)
	}
	return g.itemOwner.getMemory()
}

// appendCall appends an empty call to shard.
func appendCall(calls []call, shard uint32) []call {
	calls = append(calls, call{})
	calls[len(calls)-1].request.Shard = shard
	return calls
}

// startCalls sends each call to its shard's leader, and calls done with the merged response.
func (h *Frontend) startCalls(s *session, calls []call, subscribes bool, done func(*wire.Response)) {
	h.startGroup(&callGroup{session: s, subscribes: subscribes, done: done}, calls)
}

func (h *Frontend) startGroup(group *callGroup, calls []call) {
	group.pendingCount += len(calls)
	isWide := min(len(calls), len(h.process.Layout.Servers)) >= wideFanOut
	// A read that is bound to fail must not take advisory locks on the healthy shards.
	for i := range calls {
		if failure := h.routes.CheckAvailability(calls[i].request.Shard); failure != nil {
			h.finishGroup(group, &wire.Response{Failure: failure})
			return
		}
	}
	for i := range calls {
		c := &calls[i]
		c.group, c.request.Id, c.startedAt = group, h.process.DrawID(), h.process.Now
		c.request.MayDeferConfirmation = isWide
		h.calls.Set(c.request.Id, c.request.Id, c)
		h.activeCalls = append(h.activeCalls, c.request.Id)
		c.previous, group.lastCall = group.lastCall, c
		if h.sendCall(c); group.isFinished {
			return
		}
	}
}

// finishGroup abandons the unanswered calls of group, whose memory may be reused once it has passed response to done.
func (h *Frontend) finishGroup(group *callGroup, response *wire.Response) {
	group.isFinished = true
	for c := group.lastCall; c != nil; c = c.previous {
		h.removeCall(c)
	}
	group.done(response)
}

func (h *Frontend) removeCall(c *call) {
	if !c.isFinished {
		h.routes.Unpark(&c.parking)
		c.isFinished = true
		h.calls.Delete(c.request.Id, c.request.Id)
	}
}

func (h *Frontend) sendCall(c *call) {
	shard := c.request.Shard
	c.server, c.epoch, c.checkedAt = h.routes.FindLeader(shard), h.routes.GetEpoch(shard), h.process.Now
	if c.server != 0 {
		h.routes.Unpark(&c.parking)
		h.links.SendShardRequest(c.server, &c.request)
		return
	}
	if failure := cmp.Or(h.routes.CheckAvailability(shard), h.routes.Park(&c.parking)); failure != nil {
		h.finishCall(c, &wire.ShardResponse{Failure: failure})
	}
}

// Prefetch loads the call that a ShardResponse names.
func (h *Frontend) Prefetch(id uint64, depth prefetch.Depth) {
	if depth == 0 {
		h.calls.Prefetch(id)
	} else if c := h.calls.Get(id, id); c == nil || depth == 1 {
		prefetch.Struct(c)
	} else {
		prefetch.Struct(c.group)
	}
}

// HandleShardResponse processes an encoded ShardResponse, which it borrows.
func (h *Frontend) HandleShardResponse(from uint32, encoded []byte) (err error) {
	var response wire.ShardResponse
	id := wire.PeekFixed64(encoded, 1)
	c := h.calls.Get(id, id)
	if c != nil && c.group.itemOwner != nil {
		err = c.group.itemOwner.decodeItems(encoded, &response)
	} else {
		err = response.UnmarshalVTUnsafe(bytes.Clone(encoded))
	}
	if err != nil {
		return err
	}
	h.reconcileCatalogs(response.Failure)
	if response.Failure.GetCode() == wire.Code_CODE_NOT_LEADER {
		h.routes.HandleNotLeader(from, response.Shard)
		if c != nil && c.server == from {
			h.sendCall(c)
		}
	} else if c != nil {
		h.finishCall(c, &response)
	} else if response.Usage != nil {
		h.placer.HandleReport(&response)
	} else if len(response.PreparedItems) > 0 {
		h.copies.recordVote(response.Id, response.PreparedItems)
		h.advanceCopies()
	}
	return nil
}

// finishCall merges a shard's response. Stale reads are collected from every shard, so that one
// rerun has all current copies; any other failure ends the group at once.
func (h *Frontend) finishCall(c *call, response *wire.ShardResponse) {
	h.removeCall(c)
	group, merged := c.group, &c.group.response
	group.pendingCount--
	if len(response.Redirects) > 0 && c.redirectCount >= maxRedirects {
		response.Failure = wire.NewFailure(wire.Code_CODE_RETRY, "an object was not found after %d redirects", maxRedirects)
	}
	switch failure := response.Failure; {
	case failure == nil && c.isPage:
		group.takePage(response)
	case failure == nil:
		group.takeItems(c, response)
		merged.Referents = group.appendItems(merged.Referents, group.session.selectReferents(response))
		merged.Range, merged.Truncated = response.Range, response.Truncated
		c.measuredBytes = response.MeasuredBytes
		if group.subscribes {
			h.subscribe(group.session, response.Items)
		}
		h.adoptCatalog(response.Catalog)
		h.recordLocations(response.Items)
		h.recordRedirects(response.Redirects)
		if c.probedRead != nil {
			h.startGroup(group, h.followProbe(c, response))
			return
		} else if c.request.Read == nil && c.request.Validate == nil {
			merged.Redirects = append(merged.Redirects, response.Redirects...)
		} else if len(response.Redirects) > 0 {
			h.startGroup(group, followRedirects(c, response.Redirects))
			return
		}
	case failure.Code != wire.Code_CODE_STALE:
		merged.Failure, group.pendingCount = failure, 0
	default:
		if merged.Failure == nil {
			merged.Failure = &wire.Failure{Code: failure.Code, Message: failure.Message}
		}
		merged.Failure.StaleKeys = append(merged.Failure.StaleKeys, failure.StaleKeys...)
		if group.bytes > maxResponseBytes {
			for _, item := range failure.Items {
				merged.Failure.StaleKeys = append(merged.Failure.StaleKeys, item.Key)
			}
		}
		merged.Failure.Items = group.appendItems(merged.Failure.Items, failure.Items)
		group.staleShards = append(group.staleShards, c.request.Shard)
		if c.endsGroupIfStale {
			group.pendingCount = 0
		}
	}
	if group.pendingCount == 0 {
		if merged.Failure != nil {
			merged.Items = nil
		}
		h.finishGroup(group, merged)
	}
}

func (g *callGroup) takeItems(c *call, response *wire.ShardResponse) {
	if g.takeResponse == nil {
		g.response.Items = g.appendItems(g.response.Items, response.Items)
		return
	}
	if c.request.Read != nil { // a leader follows references without knowing the client's rights
		response.Items = g.session.selectReadable(response.Items)
	}
	// The copy keeps the responses to all other calls off the heap.
	g.takeResponse(&c.request, &wire.ShardResponse{
		Items: response.Items, Redirects: response.Redirects, Range: response.Range, Truncated: response.Truncated,
		ItemCount: response.ItemCount, View: response.View,
	})
}

// selectReadable removes the items that the session's client may not read.
func (s *session) selectReadable(items []*wire.Item) []*wire.Item {
	return slices.DeleteFunc(items, func(item *wire.Item) bool { return s.canRead != nil && !s.canRead(item.Key) })
}

// selectReferents returns the referents of response that the session's client may read, except those that only
// a forbidden object refers to, because they would reveal its references.
func (s *session) selectReferents(response *wire.ShardResponse) []*wire.Item {
	referents := s.selectReadable(response.Referents)
	if len(referents) == len(response.Referents) {
		return referents
	}
	isReached := make(map[string]bool, len(referents))
	for _, item := range referents {
		isReached[item.Key] = false
	}
	markReferents := func(item *wire.Item) {
		for _, key := range wire.AllRefs(item.Content) {
			if _, isReferent := isReached[key]; isReferent {
				isReached[key] = true
			}
		}
	}
	for _, item := range response.Items {
		markReferents(item)
	}
	reached := referents[:0]
	for _, item := range referents { // in breadth-first order
		if isReached[item.Key] {
			markReferents(item)
			reached = append(reached, item)
		}
	}
	return reached
}

func (g *callGroup) appendItems(merged, items []*wire.Item) []*wire.Item {
	if g.bytes > maxResponseBytes || len(items) == 0 {
		return merged
	}
	for _, item := range items {
		g.bytes += len(item.Key) + len(item.Content)
	}
	if merged == nil && g.pendingCount == 0 {
		return items
	}
	if g.itemOwner != nil {
		return g.itemOwner.memory.AppendItems(merged, items)
	}
	return append(slices.Grow(merged, len(items)+g.pendingCount), items...)
}

func (h *Frontend) advanceCalls() {
	now, keptCount := h.process.Now, 0
	for i := 0; i < len(h.activeCalls); i++ { // finishing a call may start others
		id := h.activeCalls[i]
		switch c := h.calls.Get(id, id); {
		case c == nil:
			continue
		case c.group.session.isClosed || now-c.startedAt > timeouts.Backstop:
			h.finishCall(c, &wire.ShardResponse{Failure: wire.NewFailure(wire.Code_CODE_RETRY, "shard %d did not answer within %v", c.request.Shard, timeouts.Backstop)})
		case c.server == 0 || c.epoch != h.routes.GetEpoch(c.request.Shard):
			h.sendCall(c)
		case now-c.checkedAt > timeouts.Poll:
			c.checkedAt = now
			h.links.ExpectReply(c.server)
		}
		h.activeCalls[keptCount] = id
		keptCount++
	}
	h.activeCalls = h.activeCalls[:keptCount]
}
