package frontend

import (
	"cmp"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/hashtable"
	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/link"
	"github.com/dalmoor-freight/qgraph/internal/protocol/nodestate"
	"github.com/dalmoor-freight/qgraph/internal/protocol/route"
	"github.com/dalmoor-freight/qgraph/internal/protocol/scheduler"
)

const (
	// maxResponseBytes bounds the objects of one response to a client, apart from the last shard's.
	maxResponseBytes = 8 << 20
	// A request for about this many servers saves more by deferred ballot confirmations than it loses.
	wideFanOut = 16
)

// callTable has the requests to shard leaders. They change nothing, so a failover repeats them.
type callTable struct {
	process  *nodestate.State
	links    *link.Table
	routes   *route.Table
	locator  *locator
	sessions *sessionTable

	byID        hashtable.Table[uint64, *call]
	activeCalls []uint64 // the IDs in byID, oldest first, and those of some finished calls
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
	lastCall  *call         // that has been started
	expiresAt time.Duration // 0: only each call has a timeout
	// leaderWait is the time, until leaderWaitEnd, in which a call had no leader, or one that was then replaced.
	leaderWait, leaderWaitEnd time.Duration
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
func (ct *callTable) startCalls(s *session, calls []call, subscribes bool, done func(*wire.Response)) {
	ct.startGroup(&callGroup{session: s, subscribes: subscribes, done: done}, calls)
}

func (ct *callTable) startGroup(group *callGroup, calls []call) {
	group.pendingCount += len(calls)
	isWide := min(len(calls), len(ct.process.Layout.Servers)) >= wideFanOut
	// A read that is bound to fail must not take advisory locks on the healthy shards.
	for i := range calls {
		if failure := ct.routes.CheckAvailability(calls[i].request.Shard); failure != nil {
			ct.finishGroup(group, &wire.Response{Failure: failure})
			return
		}
	}
	for i := range calls {
		c := &calls[i]
		c.group, c.request.Id, c.startedAt = group, ct.process.DrawID(), ct.process.Now
		c.request.MayDeferConfirmation = isWide
		ct.byID.Set(c.request.Id, c.request.Id, c)
		ct.activeCalls = append(ct.activeCalls, c.request.Id)
		c.previous, group.lastCall = group.lastCall, c
		if ct.sendCall(c); group.isFinished {
			return
		}
	}
}

// finishGroup abandons the unanswered calls of group, whose memory may be reused once it has passed response to done.
func (ct *callTable) finishGroup(group *callGroup, response *wire.Response) {
	group.isFinished = true
	for c := group.lastCall; c != nil; c = c.previous {
		ct.removeCall(c)
	}
	group.done(response)
}

func (ct *callTable) removeCall(c *call) {
	if !c.isFinished {
		ct.routes.Unpark(&c.parking)
		c.isFinished = true
		ct.byID.Delete(c.request.Id, c.request.Id)
	}
}

func (ct *callTable) sendCall(c *call) {
	if group, now := c.group, ct.process.Now; now > c.startedAt {
		group.leaderWait += now - max(c.startedAt, group.leaderWaitEnd)
		group.leaderWaitEnd = now
	}
	shard := c.request.Shard
	c.server, c.epoch, c.checkedAt = ct.routes.FindLeader(shard), ct.routes.GetEpoch(shard), ct.process.Now
	if c.server != 0 {
		ct.routes.Unpark(&c.parking)
		ct.links.SendShardRequest(c.server, &c.request)
		return
	}
	if redirects := ct.locator.redirectToDirectories(c); redirects != nil {
		ct.removeCall(c)
		c.group.pendingCount--
		ct.startGroup(c.group, followRedirects(c, redirects))
		return
	}
	if failure := cmp.Or(ct.routes.CheckAvailability(shard), ct.routes.Park(&c.parking, c.request.SizeVT())); failure != nil {
		ct.finishCall(c, &wire.ShardResponse{Failure: failure})
	}
}

// finishCall merges a shard's response. Stale reads are collected from every shard, so that one
// rerun has all current copies; any other failure ends the group at once.
func (ct *callTable) finishCall(c *call, response *wire.ShardResponse) {
	ct.removeCall(c)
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
		merged.Referents = group.appendItems(merged.Referents, group.session.selectReferents(c.request.Read, response))
		merged.Range, merged.Truncated = response.Range, response.Truncated
		c.measuredBytes = response.MeasuredBytes
		if group.subscribes {
			ct.sessions.subscribe(group.session, response.Items)
		}
		ct.locator.recordLocations(response.Items)
		ct.locator.recordRedirects(response.Redirects)
		if c.probedRead != nil {
			ct.startGroup(group, ct.locator.followProbe(c, response))
			return
		} else if c.request.Read == nil && c.request.Validate == nil {
			merged.Redirects = append(merged.Redirects, response.Redirects...)
		} else if len(response.Redirects) > 0 {
			if c.redirectCount == 0 && c.request.Read != nil {
				ct.locator.skipDirectories(c.request.Shard, response.Redirects)
			}
			ct.startGroup(group, followRedirects(c, response.Redirects))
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
		ct.finishGroup(group, merged)
	}
}

func (g *callGroup) takeItems(c *call, response *wire.ShardResponse) {
	if g.takeResponse == nil {
		g.response.Items = g.appendItems(g.response.Items, response.Items)
		return
	}
	if c.request.Read != nil {
		response.Items = g.session.selectTraversed(response.Items, c.request.Read.Keys)
	}
	// The copy keeps the responses to all other calls off the heap.
	g.takeResponse(&c.request, &wire.ShardResponse{
		Items: response.Items, Redirects: response.Redirects, Range: response.Range, Truncated: response.Truncated,
		ItemCount: response.ItemCount, Totals: response.Totals, View: response.View,
	})
}

// selectTraversed takes the items of a leader that has followed references from keys without knowing the client's rights.
// If it has passed a forbidden object, only those of keys remain, because a subscription would reveal its referents (A1).
func (s *session) selectTraversed(items []*wire.Item, keys []string) []*wire.Item {
	readable := slices.DeleteFunc(items, func(item *wire.Item) bool { return s.canRead != nil && !s.canRead(item.Key) })
	if len(readable) == len(items) {
		return readable
	}
	sortedKeys := slices.Sorted(slices.Values(keys))
	return slices.DeleteFunc(readable, func(item *wire.Item) bool {
		_, isRequested := slices.BinarySearch(sortedKeys, item.Key)
		return !isRequested
	})
}

// selectReferents returns the referents of the response to read, or none if a selected reference leads to a key that the session's
// client may not read. The leader's limits have then counted that object, so the others would reveal its size and its references (A1).
func (s *session) selectReferents(read *wire.ReadRequest, response *wire.ShardResponse) []*wire.Item {
	if s.canRead == nil || len(response.Referents) == 0 {
		return response.Referents
	}
	for _, items := range [...][]*wire.Item{response.Items, response.Referents} {
		for _, item := range items {
			for key := range read.AllSelectedRefs(item.Content) {
				if !s.canRead(key) {
					return nil
				}
			}
		}
	}
	return response.Referents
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

func (ct *callTable) advanceCalls() {
	now, keptCount := ct.process.Now, 0
	for i := 0; i < len(ct.activeCalls); i++ { // finishing a call may start others
		id := ct.activeCalls[i]
		switch c := ct.byID.Get(id, id); {
		case c == nil:
			continue
		case c.group.session.isClosed || now-c.startedAt > timeouts.Backstop || c.group.expiresAt != 0 && now > c.group.expiresAt:
			failure := wire.NewFailure(wire.Code_CODE_RETRY, "shard %d did not answer within %v", c.request.Shard, (now - c.startedAt).Truncate(time.Millisecond))
			failure.LacksLeader = true
			ct.finishCall(c, &wire.ShardResponse{Failure: failure})
		case c.server == 0 || c.epoch != ct.routes.GetEpoch(c.request.Shard):
			ct.sendCall(c)
		case now-c.checkedAt > timeouts.Poll:
			c.checkedAt = now
			ct.links.ExpectReply(c.server)
		}
		ct.activeCalls[keptCount] = id
		keptCount++
	}
	ct.activeCalls = ct.activeCalls[:keptCount]
}

// startSpreadGroup is startGroup for calls that may be sent gradually, if backgroundCost is large.
func (ct *callTable) startSpreadGroup(group *callGroup, calls []call, backgroundCost time.Duration) {
	if !ct.process.Scheduler.ShouldSpread(backgroundCost, len(calls)) {
		ct.startGroup(group, calls)
		return
	}
	var fanOut *scheduler.FanOut
	done := group.done
	group.done = func(response *wire.Response) {
		fanOut.Cancel()
		done(response)
	}
	group.pendingCount += len(calls)
	fanOut = ct.process.Scheduler.StartFanOut(backgroundCost, len(calls), func(index int) {
		group.pendingCount--
		ct.startGroup(group, calls[index:index+1])
	})
}
