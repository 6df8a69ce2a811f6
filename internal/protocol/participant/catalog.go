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
	if offered.GetVersion() > l.loggedCatalog.GetVersion() {
		l.loggedCatalog = l.executor.compileCatalog(offered)
		l.trackers.RemoveAll() // their ranges are checked again
		l.executor.RunExclusively(func() { l.host.Watches.EndSubscriptionsIf(l.number, l.isIndexDropped) })
		l.appendEntry(catalogEntry, offered, nil)
		l.replica.Expedite()
	}
	if offered.GetVersion() > l.catalog.GetVersion() {
		return // until wakeCatalogRequests
	}
	response := new(wire.ShardResponse)
	if l.catalog.GetVersion() > r.message.Catalog.KnownVersion {
		response.Catalog = l.catalog.GetSource()
	}
	l.finish(r)
	l.sendOnceConfirmed(r.from, r.message, response)
}

func (l *leader) wakeCatalogRequests() {
	for _, r := range l.waiting {
		if r.message.GetCatalog() != nil {
			l.wake(r)
		}
	}
}

func (l *leader) buildCatalogFailure(code wire.Code) *wire.Failure {
	l.executor.Process.Counters.CatalogRefusals++
	failure := wire.NewFailure(code, "an index is being created or dropped, and shard %d has version %d of the catalog",
		l.number, l.loggedCatalog.GetVersion())
	failure.CatalogMismatch = &wire.CatalogMismatch{Shard: l.number, Catalog: l.loggedCatalog.GetSource()}
	return failure
}

// checkCatalogVersion refuses the Prepare r unless its entries were derived from this shard's catalog (H9).
func (l *leader) checkCatalogVersion(r *request) bool {
	if r.prepare.CatalogVersion == l.loggedCatalog.GetVersion() {
		return true
	}
	failure := l.buildCatalogFailure(wire.Code_CODE_RETRY)
	failure.HasWrongEntries = true
	l.refuse(r, failure)
	return false
}

// isIndexDropped reports whether key is among the entries of an index whose maintenance may end (H10). An index
// that is being built passes: a front end reads it only once a later catalog allows that.
func (l *leader) isIndexDropped(key string) bool {
	if !index.IsEntryKey(key) {
		return false
	}
	x := l.loggedCatalog.FindByEntryKey(key)
	return x == nil || x.State == wire.IndexState_INDEX_STATE_DROPPING
}

// checkEntryRanges fails the validation of a dropped index's ranges.
func (l *leader) checkEntryRanges(ranges []*wire.RangeRead) *wire.Failure {
	for _, scanned := range ranges {
		if l.isIndexDropped(scanned.Start) {
			return l.buildCatalogFailure(wire.Code_CODE_STALE)
		}
	}
	return nil
}

// checkScannedIndex refuses the scan r if it reads a dropped index. It refuses the builder's scan instead if a vote
// with an older catalog could follow it, as at a deposed leader.
func (l *leader) checkScannedIndex(r *request) bool {
	scan := r.message.Scan
	if scan.CatalogVersion > l.catalog.GetVersion() || scan.CatalogVersion == 0 && l.isIndexDropped(scan.Start) {
		l.refuse(r, l.buildCatalogFailure(wire.Code_CODE_RETRY))
		return false
	}
	return true
}
