package frontend

import (
	"cmp"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/nodestate"
	"github.com/dalmoor-freight/qgraph/internal/protocol/query"
	"github.com/dalmoor-freight/qgraph/internal/protocol/route"
)

// catalogCache has the newest catalog of indexes that a shard has reported.
type catalogCache struct {
	process *nodestate.State
	routes  *route.Table
	calls   *callTable

	current     *index.Catalog
	refreshedAt time.Duration
	// suspendedSince is when a query first met a suspended index in current, or 0.
	suspendedSince time.Duration
}

// adoptCatalog takes a shard's catalog, or nil.
func (cc *catalogCache) adoptCatalog(catalog *wire.IndexCatalog) {
	if catalog.GetVersion() > cc.current.GetVersion() {
		cc.current, cc.suspendedSince = index.MustCompileCatalog(catalog), 0
	}
}

// translateVersion converts the version of a catalog to that of its wire.IndexedPrefixes, or back. A cluster with ancestors
// gets their clients, so it mixes its ID in: their prefixes must not pass for its own.
func (cc *catalogCache) translateVersion(version uint64) uint64 {
	if layout := cc.process.Layout; version != 0 && len(layout.AncestorClusterIds) > 0 {
		return version ^ (layout.ClusterId | 1<<63)
	}
	return version
}

// describePrefixes returns what a client needs to know of the current catalog.
func (cc *catalogCache) describePrefixes() *wire.IndexedPrefixes {
	prefixes := cc.current.GetPrefixes().CloneVT()
	prefixes.CatalogVersion = cc.translateVersion(prefixes.CatalogVersion)
	return prefixes
}

// reconcileCatalogs updates the older one if failure, which may be nil, reports that a shard has another catalog (H9).
func (cc *catalogCache) reconcileCatalogs(failure *wire.Failure) {
	mismatch := failure.GetCatalogMismatch()
	if mismatch == nil {
		return
	}
	failure.CatalogMismatch = nil
	cc.adoptCatalog(mismatch.Catalog)
	if mismatch.Catalog.GetVersion() < cc.current.GetVersion() {
		cc.calls.startCalls(&session{}, listInstallations(cc.current.GetSource(), mismatch.Shard, 1), false, func(*wire.Response) {})
	}
}

func listInstallations(catalog *wire.IndexCatalog, firstShard uint32, shardCount int) []call {
	calls, request := make([]call, shardCount), &wire.CatalogRequest{Catalog: catalog, KnownVersion: catalog.Version}
	for i := range calls {
		calls[i].request.Shard, calls[i].request.Catalog = firstShard+uint32(i), request
	}
	return calls
}

// installCatalog answers once every shard has logged catalog, or a later one.
func (cc *catalogCache) installCatalog(op *operation, catalog *wire.IndexCatalog) {
	if _, err := index.CompileCatalog(catalog); err != nil {
		op.finish(&wire.Response{Failure: wire.NewFailure(wire.Code_CODE_INVALID, "%v", err)})
		return
	}
	cc.calls.startCalls(op.session, listInstallations(catalog, 0, len(cc.process.Layout.Shards)), false, func(response *wire.Response) {
		op.finish(response)
	})
}

// fetchCatalog makes cc.current at least as new as the last version that every shard has logged.
func (cc *catalogCache) fetchCatalog(s *session, done func(*wire.Response)) {
	shardCount := uint32(len(cc.process.Layout.Shards))
	shard := uint32(cc.process.DrawID() % uint64(shardCount))
	for i := uint32(0); i < shardCount && cc.routes.FindLeader(shard) == 0; i++ {
		shard = (shard + 1) % shardCount
	}
	cc.fetchCatalogFrom(s, shard, done)
}

// refreshCatalog fetches the catalog in the background, at most once per catalogRetryInterval.
func (cc *catalogCache) refreshCatalog() {
	if cc.process.Now-cc.refreshedAt > catalogRetryInterval {
		cc.refreshedAt = cc.process.Now
		cc.fetchCatalog(&session{}, func(*wire.Response) {})
	}
}

func (cc *catalogCache) fetchCatalogFrom(s *session, shard uint32, done func(*wire.Response)) {
	calls := make([]call, 1)
	calls[0].request.Shard, calls[0].request.Catalog = shard, &wire.CatalogRequest{KnownVersion: cc.current.GetVersion()}
	cc.calls.startCalls(s, calls, false, done)
}

// compileQuery calls done, possibly at once, with a plan or a failure. The plan's index may have been dropped since;
// its leaders then refuse to scan it. Any other result for an index comes from a catalog that was fetched for it.
func (cc *catalogCache) compileQuery(s *session, request *wire.QueryRequest, done func(*query.Plan, *wire.Failure)) {
	source, rights := request.Query, s.restrictRights(request.CallerRights)
	if plan, failure := cc.compileWithCatalog(rights, source); !needsCurrentCatalog(source, plan) {
		done(plan, failure)
	} else {
		cc.fetchCatalog(s, func(response *wire.Response) {
			if response.Failure != nil {
				done(nil, response.Failure)
			} else {
				done(cc.compileWithCatalog(rights, source))
			}
		})
	}
}

func (cc *catalogCache) compileWithCatalog(s *session, source *wire.Query) (*query.Plan, *wire.Failure) {
	plan, failure := query.Compile(source, cc.current, cc.process.Layout, s.canRead)
	if s.ranges != nil && failure.GetCode() == wire.Code_CODE_PERMISSION_DENIED {
		return cc.compileRangeQuery(s, source, failure)
	}
	if failure.GetCode() == wire.Code_CODE_RETRY { // clients repeat that until their deadline, and a rebuild can take hours
		if cc.suspendedSince = cmp.Or(cc.suspendedSince, cc.process.Now); cc.process.Now-cc.suspendedSince > timeouts.Outage {
			failure.Code = wire.Code_CODE_INVALID
		}
	}
	return plan, failure
}

// needsCurrentCatalog reports whether plan, which is nil after a failure, depends on the catalog but reaches no
// leader that would notice an outdated one.
func needsCurrentCatalog(source *wire.Query, plan *query.Plan) bool {
	return source.NeedsIndex() && (plan == nil || len(plan.Partitions) == 0)
}

// checkEntryRights returns a failure unless the client may read the index of each range of entries in request. Package
// auth checks all other ranges, but has no catalog.
func (cc *catalogCache) checkEntryRights(s *session, request *wire.Request) *wire.Failure {
	for _, parts := range [...][]*wire.Part{request.GetCommit().GetParts(), request.GetValidate().GetParts(), request.GetLock().GetParts()} {
		for _, part := range parts {
			for _, scanned := range part.Ranges {
				if failure := cc.checkEntryRange(s, scanned); failure != nil {
					return failure
				}
			}
		}
	}
	return nil
}

func (cc *catalogCache) checkEntryRange(s *session, scanned *wire.RangeRead) *wire.Failure {
	if !index.IsEntryKey(scanned.Start) {
		return nil
	}
	commonPrefix := keyspace.FindCommonPrefix(scanned.Start, scanned.End)
	x := cc.current.FindByEntryKey(commonPrefix)
	if x == nil { // it has been dropped, or another server has answered the query
		cc.refreshCatalog()
		return wire.NewFailure(wire.Code_CODE_STALE, "a range belongs to no index that this server knows")
	}
	if _, head, _ := index.ParseEntryKey(commonPrefix); !s.canRead(x.Definition.Prefix) && !s.ranges.AllowsEntries(x, head) {
		return wire.NewQueryDenial(x.Definition.Prefix)
	}
	return nil
}
