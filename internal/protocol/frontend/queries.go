package frontend

import (
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/query"
	"github.com/dalmoor-freight/qgraph/internal/protocol/view"
)

const (
	// maxRefreshedPartitions bounds the scans with which one refresh starts its queries.
	maxRefreshedPartitions = 16 << 10
	// catalogRetryInterval limits the requests for the catalog that ranges of unknown indexes and waiting live queries cause.
	catalogRetryInterval = 10 * time.Millisecond
)

// compileQuery calls done, possibly at once, with a plan or a failure. The plan's index may have been dropped since;
// its leaders then refuse to scan it. Any other result for an index comes from a catalog that was fetched for it.
func (h *Frontend) compileQuery(s *session, source *wire.Query, done func(*query.Plan, *wire.Failure)) {
	if plan, failure := h.compileWithCatalog(s, source); !needsCurrentCatalog(source, plan) {
		done(plan, failure)
	} else {
		h.fetchCatalog(s, func(response *wire.Response) {
			if response.Failure != nil {
				done(nil, response.Failure)
			} else {
				done(h.compileWithCatalog(s, source))
			}
		})
	}
}

func (h *Frontend) compileWithCatalog(s *session, source *wire.Query) (*query.Plan, *wire.Failure) {
	return query.Compile(source, h.catalog, uint32(len(h.process.Layout.Shards)), s.canRead)
}

// needsCurrentCatalog reports whether plan, which is nil after a failure, depends on the catalog but reaches no
// leader that would notice an outdated one.
func needsCurrentCatalog(source *wire.Query, plan *query.Plan) bool {
	return source.NeedsIndex() && (plan == nil || len(plan.Partitions) == 0)
}

// runQuery scans the query's range, reads the objects of its page and, if the client asks for that, makes both consistent.
func (h *Frontend) runQuery(op *operation, request *wire.QueryRequest) {
	h.compileQuery(op.session, request.Query, func(plan *query.Plan, failure *wire.Failure) {
		if failure != nil {
			h.finish(op, &wire.Response{Failure: failure})
			return
		}
		e := query.NewEvaluator(plan)
		if err := e.ApplyWrites(request.Writes); err != nil {
			h.finish(op, &wire.Response{Failure: wire.NewFailure(wire.Code_CODE_TOO_LARGE, "%v", err)})
			return
		}
		catalogVersion := h.catalog.GetVersion()
		h.scanQueries(op.session, []*query.Evaluator{e}, func(failure *wire.Failure) {
			switch {
			case failure == nil:
				h.readQueryObjects(op, e, request.PrefersAtomic)
			case failure.Code == wire.Code_CODE_UNAVAILABLE && !failure.IsTotalOutage && request.Query.NeedsIndex():
				h.refuseUnavailableQuery(op, request, catalogVersion, failure)
			default:
				h.finish(op, &wire.Response{Failure: failure})
			}
		})
	})
}

// refuseUnavailableQuery reports failure, unless the query's partitions came from an outdated catalog. If one of them is
// unavailable, no leader receives a scan, so none would notice that.
func (h *Frontend) refuseUnavailableQuery(op *operation, request *wire.QueryRequest, catalogVersion uint64, failure *wire.Failure) {
	h.fetchCatalog(op.session, func(*wire.Response) {
		if catalogVersion != h.catalog.GetVersion() {
			h.runQuery(op, request)
		} else {
			h.finish(op, &wire.Response{Failure: failure})
		}
	})
}

// scanQueries runs rounds of scans until the results of evaluators are complete, or one scan fails.
func (h *Frontend) scanQueries(s *session, evaluators []*query.Evaluator, done func(*wire.Failure)) {
	var calls []call
	owners := map[*wire.ScanRequest]*query.Evaluator{}
	for _, e := range evaluators {
		scans := e.PlanScans()
		calls = slices.Grow(calls, len(scans))
		for _, scan := range scans {
			calls, owners[scan] = append(calls, call{request: wire.ShardRequest{Shard: scan.Shard, Scan: scan}}), e
		}
	}
	if len(calls) == 0 {
		done(nil)
		return
	}
	group := &callGroup{session: s}
	group.takeResponse = func(request *wire.ShardRequest, response *wire.ShardResponse) {
		owners[request.Scan].AddPage(request.Scan, response)
	}
	group.done = func(response *wire.Response) {
		if response.Failure != nil {
			done(response.Failure)
		} else {
			h.scanQueries(s, evaluators, done)
		}
	}
	h.startGroup(group, calls)
}

// readQueryObjects reads as many objects as fit in one response. The client reads the others itself.
func (h *Frontend) readQueryObjects(op *operation, e *query.Evaluator, prefersAtomic bool) {
	var scanned []*wire.Item
	read := &wire.ReadRequest{SkipsCache: true}
	e.VisitObjects(func(key string, body *wire.Item) {
		if body != nil {
			scanned = append(scanned, body)
		} else {
			read.Keys = append(read.Keys, key)
		}
	})
	done := func(response *wire.Response) {
		if response.Failure != nil {
			h.finish(op, response)
			return
		}
		response = &wire.Response{Items: append(scanned, response.Items...), Query: e.BuildResult()}
		if prefersAtomic {
			h.validateQuery(op, e, response)
		} else {
			h.finish(op, response)
		}
	}
	if len(read.Keys) == 0 || countPageItems(scanned) < len(scanned) {
		done(&wire.Response{})
		return
	}
	slices.Sort(read.Keys)
	read.Keys = slices.Compact(read.Keys)
	h.startCalls(op.session, h.splitRead(read), false, done)
}

// validateQuery sends response, the result of e, once it is known to be consistent (S8) or has been refreshed (V1).
// If neither succeeds, the client validates it as usual.
func (h *Frontend) validateQuery(op *operation, e *query.Evaluator, response *wire.Response) {
	request := &wire.ValidateRequest{Refresh: &wire.RefreshOptions{RunUs: uint32((h.process.Now - op.startedAt).Microseconds())}}
	for _, part := range response.Query.Parts {
		request.Parts = append(request.Parts, &wire.Part{Shard: part.Shard, Ranges: slices.Clone(part.Ranges)})
	}
	for _, item := range response.Items {
		part := wire.OpenPart(&request.Parts, wire.DecodeLocation(item.Location, h.getShard(item.Key)))
		part.Reads = append(part.Reads, wire.NewRead(item))
	}
	if len(request.Parts) == 0 {
		h.finish(op, response)
		return
	}
	h.validateReads(op, request, []*query.Evaluator{e}, func(validation *wire.Response) {
		if response.IsAtomic = validation.Failure == nil; validation.Refresh != nil {
			response.Query = validation.Refresh.Queries[0]
			response.Items = selectItems(response.Query.Keys, append(response.Items, validation.Items...))
		}
		h.finish(op, response)
	})
}

// selectItems returns the last item of each of keys, as far as they fit in one response.
func selectItems(keys []string, items []*wire.Item) (selected []*wire.Item) {
	latest := make(map[string]*wire.Item, len(items))
	for _, item := range items {
		latest[item.Key] = item
	}
	for _, key := range keys {
		if item := latest[key]; item != nil {
			selected = append(selected, item)
			delete(latest, key)
		}
	}
	return selected[:countPageItems(selected)]
}

// startRefresh follows the failed validation of request (V1). evaluators, unless it is nil, has its queries.
func (h *Frontend) startRefresh(r *refresh, request *wire.ValidateRequest, evaluators []*query.Evaluator, create func() *view.Refresh) {
	start := func(evaluators []*query.Evaluator, isComplete bool) {
		if !isComplete {
			h.process.Counters.ViewRefreshFailures++
			r.done(r.refusal)
			return
		}
		r.Refresh = create()
		r.AddQueries(evaluators)
		h.continueRefresh(r)
	}
	if evaluators != nil {
		start(evaluators, true)
	} else {
		h.restartQueries(r.session, request.Refresh.Queries, false, start)
	}
}

// restartQueries evaluates the queries of a stale read set again. It passes isComplete = false if one fails.
func (h *Frontend) restartQueries(s *session, sources []*wire.Query, hasCurrentCatalog bool, done func(evaluators []*query.Evaluator, isComplete bool)) {
	evaluators, partitionCount := make([]*query.Evaluator, len(sources)), 0
	for i, source := range sources {
		plan, failure := h.compileWithCatalog(s, source)
		if !hasCurrentCatalog && needsCurrentCatalog(source, plan) {
			h.fetchCatalog(s, func(response *wire.Response) {
				if response.Failure != nil {
					done(nil, false)
				} else {
					h.restartQueries(s, sources, true, done)
				}
			})
			return
		}
		if failure != nil || partitionCount > maxRefreshedPartitions {
			done(nil, false)
			return
		}
		evaluators[i], partitionCount = query.NewEvaluator(plan), partitionCount+len(plan.Partitions)
	}
	h.scanQueries(s, evaluators, func(failure *wire.Failure) { done(evaluators, failure == nil) })
}

// checkEntryRights refuses request and returns false, unless the client may read the index of each range of entries
// in it. Package auth checks all other ranges, but has no catalog.
func (h *Frontend) checkEntryRights(s *session, request *wire.Request) bool {
	for _, parts := range [...][]*wire.Part{request.GetCommit().GetParts(), request.GetValidate().GetParts(), request.GetLock().GetParts()} {
		for _, part := range parts {
			for _, scanned := range part.Ranges {
				if failure := h.checkEntryRange(s, scanned); failure != nil {
					h.sendResponse(s, request.Id, &wire.Response{Failure: failure})
					return false
				}
			}
		}
	}
	return true
}

func (h *Frontend) checkEntryRange(s *session, scanned *wire.RangeRead) *wire.Failure {
	if !index.IsEntryKey(scanned.Start) {
		return nil
	}
	x := h.catalog.FindByEntryKey(keyspace.FindCommonPrefix(scanned.Start, scanned.End))
	if x == nil { // it has been dropped, or another server has answered the query
		h.refreshCatalog()
		return wire.NewFailure(wire.Code_CODE_STALE, "a range belongs to no index that this server knows")
	}
	if !s.canRead(x.Definition.Prefix) {
		return wire.NewQueryDenial(x.Definition.Prefix)
	}
	return nil
}
