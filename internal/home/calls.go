package home

import (
	"cmp"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/hashtable"
	"github.com/dalmoor-freight/qgraph/internal/prefetch"
	"github.com/dalmoor-freight/qgraph/internal/route"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

const (
	// callTimeout is longer than any wait at a leader.
	callTimeout = 5 * time.Second
	// A link whose requests are still unanswered after this long is checked for silence.
	livenessCheckInterval = 50 * time.Millisecond
	// maxResponseBytes bounds the objects of one response to a client, apart from the last shard's.
	maxResponseBytes = 8 << 20
	// A request for about this many servers saves more by deferred ballot confirmations than it loses.
	wideFanOut = 16
)

// callTable has the requests to shard leaders. They change nothing, so a failover repeats them.
type callTable struct {
	calls       hashtable.Table[uint64, *call]
	activeCalls []*call // may include finished calls
}

// callGroup is the calls that answer one request, or one step of it.
type callGroup struct {
	session      *session
	pendingCount int
	response     wire.Response
	bytes        int
	isFinished   bool
	subscribes   bool
	atomicRead   *atomicRead // or nil
	done         func(*wire.Response)
}

type call struct {
	group     *callGroup
	request   wire.ShardRequest
	server    uint32 // 0 while parked
	epoch     uint32
	startedAt time.Duration
	checkedAt time.Duration
	// expectedLeaderIndex identifies the leader that an atomic read has to confirm.
	expectedLeaderIndex uint64
	parking             route.Parking
	isFinished          bool
}

// startCalls sends each call to its shard's leader, and calls done with the merged response.
func (h *Home) startCalls(s *session, calls []call, subscribes bool, done func(*wire.Response)) {
	h.startGroup(&callGroup{session: s, subscribes: subscribes, done: done}, calls)
}

func (h *Home) startGroup(group *callGroup, calls []call) {
	group.pendingCount = len(calls)
	isWide := min(len(calls), len(h.process.Layout.Servers)) >= wideFanOut
	// A read that is bound to fail must not reserve hot objects on the healthy shards.
	for i := range calls {
		if failure := h.routes.CheckAvailability(calls[i].request.Shard); failure != nil {
			group.done(&wire.Response{Failure: failure})
			return
		}
	}
	for i := range calls {
		c := &calls[i]
		c.group, c.request.Id, c.startedAt = group, h.process.DrawID(), h.process.Now
		c.request.MayDeferConfirmation = isWide
		h.calls.Set(c.request.Id, c.request.Id, c)
		h.activeCalls = append(h.activeCalls, c)
		if h.sendCall(c); group.isFinished {
			return
		}
	}
}

func (h *Home) sendCall(c *call) {
	shard := c.request.Shard
	c.server, c.epoch, c.checkedAt = h.routes.FindLeader(shard), h.routes.GetEpoch(shard), h.process.Now
	if c.server != 0 {
		h.routes.Unpark(&c.parking)
		c.group.atomicRead.setKnownRound(c)
		h.links.SendShardRequest(c.server, &c.request)
		return
	}
	if failure := cmp.Or(h.routes.CheckAvailability(shard), h.routes.Park(&c.parking)); failure != nil {
		h.finishCall(c, &wire.ShardResponse{Failure: failure})
	}
}

// Prefetch loads the call that a ShardResponse names.
func (h *Home) Prefetch(id uint64, depth prefetch.Depth) {
	if depth == 0 {
		h.calls.Prefetch(id)
	} else if c := h.calls.Get(id, id); c == nil || depth == 1 {
		prefetch.Struct(c)
	} else {
		prefetch.Struct(c.group)
	}
}

// HandleShardResponse processes an encoded ShardResponse.
func (h *Home) HandleShardResponse(from uint32, encoded []byte) error {
	var response wire.ShardResponse
	if err := response.UnmarshalVTUnsafe(encoded); err != nil {
		return err
	}
	c := h.calls.Get(response.Id, response.Id)
	if response.Failure.GetCode() == wire.Code_CODE_NOT_LEADER {
		h.routes.HandleNotLeader(from, response.Shard)
		if c != nil && c.server == from {
			h.sendCall(c)
		}
	} else if c != nil {
		h.finishCall(c, &response)
	}
	return nil
}

// finishCall merges a shard's response. Stale reads are collected from every shard, so that one
// rerun has all current copies; any other failure ends the group at once.
func (h *Home) finishCall(c *call, response *wire.ShardResponse) {
	h.routes.Unpark(&c.parking)
	c.isFinished = true
	h.calls.Delete(c.request.Id, c.request.Id)
	group, merged := c.group, &c.group.response
	if group.isFinished {
		return
	}
	group.pendingCount--
	switch failure := response.Failure; {
	case failure == nil:
		merged.Items = group.appendItems(merged.Items, response.Items)
		merged.Range, merged.Truncated = response.Range, response.Truncated
		group.atomicRead.recordResponse(c, response)
		if group.subscribes {
			h.subscribe(group.session, response.Items)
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
	}
	if group.pendingCount == 0 {
		if group.isFinished = true; merged.Failure != nil {
			merged.Items = nil
		}
		group.done(merged)
	}
}

func (g *callGroup) appendItems(merged, items []*wire.Item) []*wire.Item {
	if g.bytes > maxResponseBytes {
		return merged
	}
	for _, item := range items {
		g.bytes += len(item.Key) + len(item.Content)
	}
	if merged == nil && g.pendingCount == 0 {
		return items
	}
	return append(slices.Grow(merged, len(items)+g.pendingCount), items...)
}

func (h *Home) advanceCalls() {
	now := h.process.Now
	for i := 0; i < len(h.activeCalls); i++ {
		switch c := h.activeCalls[i]; {
		case c.isFinished:
		case c.group.isFinished || now-c.startedAt > callTimeout:
			h.finishCall(c, &wire.ShardResponse{Failure: wire.NewFailure(wire.Code_CODE_RETRY, "shard %d did not answer within %v", c.request.Shard, callTimeout)})
		case c.server == 0 || c.epoch != h.routes.GetEpoch(c.request.Shard):
			h.sendCall(c)
		case now-c.checkedAt > livenessCheckInterval:
			c.checkedAt = now
			h.links.ExpectReply(c.server)
		}
	}
	h.activeCalls = slices.DeleteFunc(h.activeCalls, func(c *call) bool { return c.isFinished })
}
