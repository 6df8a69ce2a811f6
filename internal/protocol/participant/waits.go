package participant

import (
	"math"

	"github.com/dalmoor-freight/qgraph/internal/protocol/waits"
)

// subscribeToReads makes the next change of the reads of the validation r send an invalidation to its server.
func (p *changePublisher) subscribeToReads(r *request) {
	p.waitedPrefixes.AddPart(r.message.Validate)
	waits.VisitSubscriptions(r.message.Validate, func(hash, version uint64) {
		p.executor.interest.Subscribe(r.from, hash, version)
	})
}

// invalidatePrefixes follows a change of the body or a counter of key.
func (p *changePublisher) invalidatePrefixes(key string) {
	p.waitedPrefixes.VisitHashes(key, func(hash uint64) { p.executor.interest.Invalidate(hash, math.MaxUint64) })
}

// invalidateEntryRanges makes the waits for ranges of indexes validate again.
func (p *changePublisher) invalidateEntryRanges() {
	p.executor.interest.Invalidate(waits.CatalogHash, math.MaxUint64)
}
