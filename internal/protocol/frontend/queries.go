package frontend

import (
	"slices"
	"time"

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

// runQuery scans the query's range, reads the objects of its page and, if the client asks for that, makes both consistent.
func (rs *readService) runQuery(op *operation, request *wire.QueryRequest) {
	if request.Query.SummedField != "" && !rs.process.Layout.HasVersion(wire.Version3) {
		op.finish(&wire.Response{Failure: wire.NewFailure(wire.Code_CODE_INVALID, "a sum needs every server to be upgraded")})
		return
	}
	rs.catalogs.compileQuery(op.session, request, func(plan *query.Plan, failure *wire.Failure) {
		if failure != nil {
			op.finish(&wire.Response{Failure: failure})
			return
		}
		e := query.NewEvaluator(plan)
		catalogVersion := rs.catalogs.current.GetVersion()
		if failure := e.ApplyWrites(request.Writes); failure != nil {
			rs.refuseQuery(op, request, catalogVersion, failure)
			return
		}
		rs.scanQueries(op.session, []*query.Evaluator{e}, func(failure *wire.Failure) {
			switch {
			case failure == nil:
				rs.readQueryObjects(op, e, request.PrefersAtomic)
			case failure.Code == wire.Code_CODE_UNAVAILABLE && !failure.IsTotalOutage && request.Query.NeedsIndex():
				rs.refuseQuery(op, request, catalogVersion, failure)
			default:
				op.finish(&wire.Response{Failure: failure})
			}
		})
	})
}

// refuseQuery reports failure, unless the query's index came from an outdated catalog. If a partition is unavailable or a
// write does not fit, no leader receives a scan, so none would notice that.
func (rs *readService) refuseQuery(op *operation, request *wire.QueryRequest, catalogVersion uint64, failure *wire.Failure) {
	rs.catalogs.fetchCatalog(op.session, func(*wire.Response) {
		if catalogVersion != rs.catalogs.current.GetVersion() {
			rs.runQuery(op, request)
		} else {
			op.finish(&wire.Response{Failure: failure})
		}
	})
}

// scanQueries runs rounds of scans until the results of evaluators are complete, or one scan fails.
func (rs *readService) scanQueries(s *session, evaluators []*query.Evaluator, done func(*wire.Failure)) {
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
			rs.scanQueries(s, evaluators, done)
		}
	}
	rs.calls.startGroup(group, calls)
}

// readQueryObjects reads as many objects as fit in one response. The client reads the others itself.
func (rs *readService) readQueryObjects(op *operation, e *query.Evaluator, prefersAtomic bool) {
	var scanned []*wire.Item
	read := &wire.ReadRequest{SkipsCache: true, NearbyLocation: e.GuessLocation()}
	e.VisitObjects(func(key string, body *wire.Item) {
		if body != nil {
			scanned = append(scanned, body)
		} else {
			read.Keys = append(read.Keys, key)
		}
	})
	done := func(response *wire.Response) {
		if response.Failure != nil {
			op.finish(response)
			return
		}
		response = &wire.Response{Items: append(scanned, response.Items...), Query: e.BuildResult()}
		if prefersAtomic {
			rs.validateQuery(op, e, response)
		} else {
			op.finish(response)
		}
	}
	if len(read.Keys) == 0 || countPageItems(scanned) < len(scanned) {
		done(&wire.Response{})
		return
	}
	slices.Sort(read.Keys)
	read.Keys = slices.Compact(read.Keys)
	rs.calls.startCalls(op.session, rs.locator.splitRead(read), false, done)
}

// validateQuery sends response, the result of e, once it is known to be consistent (S8) or has been refreshed (V1).
// If neither succeeds, the client validates it as usual.
func (rs *readService) validateQuery(op *operation, e *query.Evaluator, response *wire.Response) {
	request := &wire.ValidateRequest{Refresh: &wire.RefreshOptions{RunUs: uint32((rs.process.Now - op.startedAt).Microseconds())}}
	for _, part := range response.Query.Parts {
		request.Parts = append(request.Parts, &wire.Part{Shard: part.Shard, Ranges: slices.Clone(part.Ranges)})
	}
	for _, item := range response.Items {
		part := wire.OpenPart(&request.Parts, wire.DecodeLocation(item.Location, rs.locator.getShard(item.Key)))
		part.Reads = append(part.Reads, wire.NewRead(item))
	}
	if len(request.Parts) == 0 {
		op.finish(response)
		return
	}
	rs.validateReads(op, request, []*query.Evaluator{e}, func(validation *wire.Response) {
		if response.IsAtomic = validation.Failure == nil; validation.Refresh != nil {
			response.Query = validation.Refresh.Queries[0]
			response.Items = selectItems(response.Query.Keys, append(response.Items, validation.Items...))
		}
		op.finish(response)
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
func (rs *readService) startRefresh(r *refresh, request *wire.ValidateRequest, evaluators []*query.Evaluator, create func() *view.Refresh) {
	start := func(evaluators []*query.Evaluator, isComplete bool) {
		if !isComplete {
			rs.process.Counters.ViewRefreshFailures++
			r.done(r.refusal)
			return
		}
		r.Refresh = create()
		r.AddQueries(evaluators)
		rs.continueRefresh(r)
	}
	if evaluators != nil {
		start(evaluators, true)
	} else {
		rs.restartQueries(r.session, request.Refresh.Queries, false, start)
	}
}

// restartQueries evaluates the queries of a stale read set again. It passes isComplete = false if one fails.
func (rs *readService) restartQueries(s *session, sources []*wire.Query, hasCurrentCatalog bool, done func(evaluators []*query.Evaluator, isComplete bool)) {
	evaluators, partitionCount := make([]*query.Evaluator, len(sources)), 0
	for i, source := range sources {
		plan, failure := rs.catalogs.compileWithCatalog(s, source)
		if !hasCurrentCatalog && needsCurrentCatalog(source, plan) {
			rs.catalogs.fetchCatalog(s, func(response *wire.Response) {
				if response.Failure != nil {
					done(nil, false)
				} else {
					rs.restartQueries(s, sources, true, done)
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
	rs.scanQueries(s, evaluators, func(failure *wire.Failure) { done(evaluators, failure == nil) })
}
