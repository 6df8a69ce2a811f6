package txn

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// recordScan keeps the first page's request of a scan, so that the grant of an advisory lock can bring that page.
func (t *Tx) recordScan(request *wire.ScanRequest) {
	if !t.options.ReadOnly && len(t.scans) < wire.MaxLockedScans {
		t.scans = append(t.scans, request)
	}
}

// locateWrittenScan returns the location of the first of scans on whose shard entries write, or 0.
func locateWrittenScan(scans []*wire.ScanRequest, entries []entry) (location uint32) {
	for _, scan := range scans {
		writesShard := func(e entry) bool { return e.change.kind != changeNone && e.getShard() == scan.Shard }
		if slices.ContainsFunc(entries, writesShard) {
			return wire.EncodeLocation(scan.Shard)
		}
	}
	return 0
}

// scanPage answers request from the pages of the grant, or returns nil. l may be nil.
func (l *heldLock) scanPage(request *wire.ScanRequest) *wire.Response {
	if l == nil {
		return nil
	}
	for _, page := range l.pages {
		if (shardRange{page.Shard, page.Range}).containsStartOf(request) {
			return selectPage(page.Range, page.Items, request)
		}
	}
	return nil
}
