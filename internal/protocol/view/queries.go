package view

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/rangeset"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/participant/readset"
	"github.com/dalmoor-freight/qgraph/internal/protocol/query"
)

// queryTable has the queries of a read set. Their ranges are tracked like any other, but the changes go to their
// evaluators, and the client gets the new results and the objects that have joined them.
type queryTable struct {
	queries    []*query.Evaluator
	queryScans map[*wire.ScanRequest]*query.Evaluator // of this round
	// scannedKeys has the ranges whose changes the client needs. It is nil if there is no query.
	scannedKeys *rangeset.Set
}

// removeQueryRanges returns a copy.
func removeQueryRanges(ranges []*wire.RangeRead) []*wire.RangeRead {
	return slices.DeleteFunc(slices.Clone(ranges), (*wire.RangeRead).GetIsQuery)
}

// AddQueries adds evaluators, whose results are complete, before the first round.
func (r *Refresh) AddQueries(evaluators []*query.Evaluator) {
	if r.queries = evaluators; len(evaluators) == 0 {
		return
	}
	r.scannedKeys = rangeset.New()
	for _, shard := range r.shards {
		for _, scanned := range shard.ranges {
			r.scannedKeys.Add(scanned.Start, scanned.End)
		}
	}
	for _, scan := range r.limitedScans {
		r.scannedKeys.Add(scan.Start, scan.End)
	}
	for _, e := range evaluators {
		e.VisitReads(func(number uint32, read *wire.RangeRead) {
			shard := r.openShard(number)
			shard.ranges = append(shard.ranges, read)
		})
	}
}

// planQueryScans appends the scans that the queries need after their changes, and adds the objects of the others.
func (r *Refresh) planQueryScans(requests []*wire.ShardRequest) []*wire.ShardRequest {
	r.queryScans = map[*wire.ScanRequest]*query.Evaluator{}
	for _, e := range r.queries {
		scans := e.PlanScans()
		for _, scan := range scans {
			r.queryScans[scan] = e
			requests = append(requests, &wire.ShardRequest{Shard: scan.Shard, Scan: scan})
		}
		if len(scans) == 0 {
			e.VisitObjects(func(key string, _ *wire.Item) { r.addKey(key) })
		}
	}
	return requests
}

// applyQueryPage returns false unless request is a query's scan.
func (r *Refresh) applyQueryPage(shard *shardState, request *wire.ShardRequest, response *wire.ShardResponse) bool {
	e := r.queryScans[request.Scan]
	if e != nil {
		e.AddPage(request.Scan, response)
		shard.ranges, shard.hasChanged, shard.isConfirmed = append(shard.ranges, response.Range), true, false
	}
	return e != nil
}

// applyQueryChange passes item to the queries, and reports whether nothing else needs it.
func (r *Refresh) applyQueryChange(shard *shardState, item *wire.Item) (isConsumed bool) {
	for _, e := range r.queries {
		if e.ApplyChange(shard.number, item) {
			shard.hasChanged = true
		}
	}
	return r.scannedKeys != nil && !r.scannedKeys.Contains(item.Key) &&
		r.members[readset.Name{Key: item.Key, Counter: item.Counter}] == nil
}
