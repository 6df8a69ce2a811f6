package watch

import (
	"github.com/dalmoor-freight/qgraph/internal/base/totals"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// rangeTotals is the state of a live query that counts its range, and has no members. It keeps the entries, because
// only they tell whether a scan already includes a pushed change.
type rangeTotals struct {
	// ofEntries covers the entries of all sources.
	ofEntries totals.Accumulator
	selected  *wire.Totals // by the last selection; immutable
}

// selectTotals needs the whole range of each source, unless their entries already reach limit.
func (t *rangeTotals) selectTotals(h *Hub, sources []*rangeSource, limit int) {
	t.selected = t.ofEntries.BuildTotals()
	t.selected.Count = min(t.selected.Count, uint64(limit))
	isLimitReached := t.ofEntries.Count >= limit
	for _, s := range sources {
		if s.usedCount = min(len(s.entries), limit); !isLimitReached && s.covered != s.keyRange {
			s.growPage(h)
		}
	}
}

func areTotalsEqual(a, b *wire.Totals) bool {
	return a.GetCount() == b.GetCount() && a.GetNumberCount() == b.GetNumberCount() && a.GetSum() == b.GetSum()
}
