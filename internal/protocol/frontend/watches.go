package frontend

import (
	"cmp"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/query"
	"github.com/dalmoor-freight/qgraph/internal/protocol/watch"
)

// maxWatchQueueBytes is the waiting output from which a client's watches wait. Each has a window of its own, so
// together they could overflow the connection's queue. It exceeds the limit for reads, which could otherwise stop them.
const maxWatchQueueBytes = 12 << 20

func (h *Frontend) newWatchHub(getQueueBytes func(client uint32) int) *watch.Hub {
	scanner := &session{} // many clients may share a live query, so its scans belong to none, like the samples of locations
	return watch.NewHub(watch.HubConfig{
		Process: h.process, Links: h.links, Routes: h.routes,
		TargetBytes: h.limits.WatchBytes, BacklogBytes: h.limits.WatchBytes, QueryBytes: h.limits.LiveQueryBytes,
		SpareEntries: h.limits.LiveSpareEntries, StarvationTimeout: h.limits.LiveStarvationTimeout,
		SendFrame: func(client uint32, frame *wire.WatchFrame) {
			s := h.sessions.byClient[client]
			batch := h.sessions.openBatch(s)
			batch.WatchFrames = append(batch.WatchFrames, frame)
			for _, item := range frame.Items {
				s.outgoingFrameBytes += len(item.Key) + len(item.Content)
			}
		},
		RecordLeader: func(client, leader uint32) { h.advisor.recordLeader(h.sessions.byClient[client], leader, changeScore) },
		IsCongested: func(client uint32) bool {
			return h.sessions.byClient[client].outgoingFrameBytes+getQueueBytes(client) >= maxWatchQueueBytes
		},
		IsLoading: func(client uint32) bool {
			return h.sessions.byClient[client] != nil && h.sessions.byClient[client].watchLoadCount > 0
		},
		CanRead: func(client uint32, key string) bool {
			s := h.sessions.byClient[client]
			return s.canRead == nil || s.canRead(key) || s.ranges.CoversKey(key) // its filter has passed the member
		},
		GetMemberFilter: func(client uint32) *watch.MemberFilter { return h.sessions.byClient[client].memberFilter },
		IsIndexReadable: func(x *index.Index) bool {
			return slices.ContainsFunc(h.catalogs.current.ListIndexes(), func(listed *index.Index) bool { return listed.ID == x.ID && listed.IsReadable() })
		},
		IsIndexRebuilt: func(x *index.Index) bool { return slices.ContainsFunc(h.catalogs.current.ListIndexes(), x.IsRebuiltAs) },
		RefreshCatalog: h.catalogs.refreshCatalog,
		ChooseShard:    func(key string, nearbyLocation uint32) uint32 { return h.locator.chooseShard(key, 0, nearbyLocation) },
		LocateKey: func(key string, done func(*wire.Response)) {
			read := &wire.ReadRequest{Keys: []string{key}, Counters: []string{wire.LocationOnly}, SkipsCache: true}
			h.calls.startCalls(scanner, h.locator.splitRead(read), false, done)
		},
		Scan: func(request *wire.ScanRequest, done func(*wire.Response)) {
			calls := make([]call, 1)
			calls[0].request.Shard, calls[0].request.Scan = request.Shard, request
			h.calls.startCalls(scanner, calls, false, done)
		},
	})
}

// answerWatch answers request at once, within the limits of the watches. It returns false if that needs another catalog.
func (h *Frontend) answerWatch(s *session, request *wire.Request) (isAnswered bool) {
	answer := func(failure *wire.Failure) { h.sessions.sendResponse(s, request.Id, &wire.Response{Failure: failure}) }
	selected := request.GetWatch().Query.GetSelectedRange()
	if selected == nil {
		answer(h.Watches.HandleRequest(s.client, request.GetWatch()))
		return true
	}
	detached := new(wire.Query) // the plan must not pin the network buffer
	wire.MustDecode(wire.Encode(selected), detached)
	plan, failure := h.compileWatchedRange(s, detached)
	if needsCurrentCatalog(detached, plan) {
		if plan == nil || s.confirmedEmptyRanges == 0 {
			return false
		}
		s.confirmedEmptyRanges--
	}
	if failure == nil {
		failure = h.Watches.OpenWatch(s.client, request.GetWatch(), plan)
	}
	answer(failure)
	return true
}

// compileWatchedRange returns no plan with a failure, so that needsCurrentCatalog holds for every refusal by an index's definition.
func (h *Frontend) compileWatchedRange(s *session, selected *wire.Query) (*query.Plan, *wire.Failure) {
	plan, failure := h.catalogs.compileWithCatalog(s, selected)
	if failure == nil && plan.Index != nil && plan.Index.IsPartitionedByValue() && len(plan.Partitions) > 1 {
		return nil, wire.NewFailure(wire.Code_CODE_INVALID, "index %q is partitioned by %q, so a watched range needs an equal value for that field",
			plan.Index.Definition.Name, plan.Index.Definition.PartitionBy)
	}
	return plan, failure
}

// fetchWatchedIndex opens no watch, because the client may release it before the catalog arrives.
func (h *Frontend) fetchWatchedIndex(op *operation, selected *wire.Query) {
	h.catalogs.fetchCatalog(op.session, func(response *wire.Response) {
		plan, failure := h.compileWatchedRange(op.session, selected)
		if failure = cmp.Or(response.Failure, failure); failure == nil {
			if needsCurrentCatalog(selected, plan) {
				op.session.confirmedEmptyRanges++
			}
			failure = wire.NewFailure(wire.Code_CODE_RETRY, "server %d has just learned of the watched index", h.process.Server)
		}
		h.finish(op, &wire.Response{Failure: failure})
	})
}
