package participant

import (
	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// compileCatalog lets the shards of an executor share one copy of a version. source may be nil.
func (n *Executor) compileCatalog(source *wire.IndexCatalog) *index.Catalog {
	if source.GetVersion() != n.catalog.GetVersion() {
		n.catalog = index.MustCompileCatalog(source)
	}
	return n.catalog
}

func (s *Shard) applyCatalog(encoded []byte) {
	var catalog wire.IndexCatalog
	wire.MustDecode(encoded, &catalog)
	s.catalog = s.executor.compileCatalog(&catalog)
}

// evaluateCatalogRequest logs a newer catalog, and answers once that is chosen (H9).
func (l *leader) evaluateCatalogRequest(r *request) {
	offered := r.message.Catalog.Catalog
	if offered.GetVersion() > l.indexes.loggedCatalog.GetVersion() {
		l.indexes.loggedCatalog = l.executor.compileCatalog(offered)
		l.publisher.trackers.RemoveAll() // their ranges are checked again
		l.publisher.invalidateEntryRanges()
		l.executor.RunExclusively(func() { l.host.Watches.EndSubscriptionsIf(l.number, l.indexes.isIndexDropped) })
		l.log.appendEntry(catalogEntry, offered, nil)
		l.replica.Expedite()
	}
	if offered.GetVersion() > l.catalog.GetVersion() {
		return // until wakeCatalogRequests
	}
	response := new(wire.ShardResponse)
	if l.catalog.GetVersion() > r.message.Catalog.KnownVersion {
		response.Catalog = l.catalog.GetSource()
	}
	l.requests.finish(r)
	l.requests.sendOnceConfirmed(r.from, r.message, response)
}

func (q *requestQueue) wakeCatalogRequests() {
	for _, r := range q.waiting {
		if r.message.GetCatalog() != nil {
			q.wake(r)
		}
	}
}

func (ic *indexChecker) buildCatalogFailure(code wire.Code) *wire.Failure {
	ic.executor.Process.Counters.CatalogRefusals++
	failure := wire.NewFailure(code, "an index is being created or dropped, and shard %d has version %d of the catalog",
		ic.number, ic.loggedCatalog.GetVersion())
	failure.CatalogMismatch = &wire.CatalogMismatch{Shard: ic.number, Catalog: ic.loggedCatalog.GetSource()}
	return failure
}

// checkCatalogVersion refuses the Prepare r unless its entries were derived from this shard's catalog (H9).
func (ic *indexChecker) checkCatalogVersion(r *request) bool {
	if r.prepare.CatalogVersion == ic.loggedCatalog.GetVersion() {
		return true
	}
	failure := ic.buildCatalogFailure(wire.Code_CODE_RETRY)
	failure.HasWrongEntries = true
	ic.requests.refuse(r, failure)
	return false
}

// isIndexDropped reports whether key is among the entries of an index whose maintenance may end (H10). An index
// that is being built passes: a front end reads it only once a later catalog allows that.
func (ic *indexChecker) isIndexDropped(key string) bool {
	if !index.IsEntryKey(key) {
		return false
	}
	x := ic.loggedCatalog.FindByEntryKey(key)
	return x == nil || x.State == wire.IndexState_INDEX_STATE_DROPPING
}

// checkEntryRanges fails the validation of a dropped index's ranges.
func (ic *indexChecker) checkEntryRanges(ranges []*wire.RangeRead) *wire.Failure {
	for _, scanned := range ranges {
		if ic.isIndexDropped(scanned.Start) {
			return ic.buildCatalogFailure(wire.Code_CODE_STALE)
		}
	}
	return nil
}

// checkScannedIndex refuses the scan r if it reads a dropped index. It refuses the builder's scan instead if a vote
// with an older catalog could follow it, as at a deposed leader.
func (ic *indexChecker) checkScannedIndex(r *request) bool {
	scan := r.message.Scan
	if scan.CatalogVersion > ic.catalog.GetVersion() || scan.CatalogVersion == 0 && ic.isIndexDropped(scan.Start) {
		ic.requests.refuse(r, ic.buildCatalogFailure(wire.Code_CODE_RETRY))
		return false
	}
	return true
}
