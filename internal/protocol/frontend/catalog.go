package frontend

import (
	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// adoptCatalog takes a shard's catalog, or nil.
func (h *Frontend) adoptCatalog(catalog *wire.IndexCatalog) {
	if catalog.GetVersion() > h.catalog.GetVersion() {
		h.catalog = index.MustCompileCatalog(catalog)
	}
}

// reconcileCatalogs updates the older one if failure, which may be nil, reports that a shard has another catalog (H9).
func (h *Frontend) reconcileCatalogs(failure *wire.Failure) {
	mismatch := failure.GetCatalogMismatch()
	if mismatch == nil {
		return
	}
	failure.CatalogMismatch = nil
	h.adoptCatalog(mismatch.Catalog)
	if mismatch.Catalog.GetVersion() < h.catalog.GetVersion() {
		h.startCalls(&session{}, listInstallations(h.catalog.GetSource(), mismatch.Shard, 1), false, func(*wire.Response) {})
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
func (h *Frontend) installCatalog(op *operation, catalog *wire.IndexCatalog) {
	if _, err := index.CompileCatalog(catalog); err != nil {
		h.finish(op, &wire.Response{Failure: wire.NewFailure(wire.Code_CODE_INVALID, "%v", err)})
		return
	}
	h.startCalls(op.session, listInstallations(catalog, 0, len(h.process.Layout.Shards)), false, func(response *wire.Response) {
		h.finish(op, response)
	})
}

// fetchCatalog makes h.catalog at least as new as the last version that every shard has logged.
func (h *Frontend) fetchCatalog(s *session, done func(*wire.Response)) {
	shardCount := uint32(len(h.process.Layout.Shards))
	shard := uint32(h.process.DrawID() % uint64(shardCount))
	for i := uint32(0); i < shardCount && h.routes.FindLeader(shard) == 0; i++ {
		shard = (shard + 1) % shardCount
	}
	h.fetchCatalogFrom(s, shard, done)
}

// refreshCatalog fetches the catalog in the background, at most once per catalogRetryInterval.
func (h *Frontend) refreshCatalog() {
	if h.process.Now-h.catalogRefreshedAt > catalogRetryInterval {
		h.catalogRefreshedAt = h.process.Now
		h.fetchCatalog(&session{}, func(*wire.Response) {})
	}
}

func (h *Frontend) fetchCatalogFrom(s *session, shard uint32, done func(*wire.Response)) {
	calls := make([]call, 1)
	calls[0].request.Shard, calls[0].request.Catalog = shard, &wire.CatalogRequest{KnownVersion: h.catalog.GetVersion()}
	h.startCalls(s, calls, false, done)
}
