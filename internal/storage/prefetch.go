package storage

import "github.com/dalmoor-freight/qgraph/internal/base/prefetch"

// PrefetchTables loads what a lookup or a write of any key needs, once p itself is loaded.
func (p *Partition) PrefetchTables() {
	prefetch.All(p.items.segments)
	prefetch.Tail(p.dirty)
}
