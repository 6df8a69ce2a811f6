package versions

import (
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func TestScanSkipsOnlyKeysThatAreKnownToBeEmpty(t *testing.T) {
	scan := &wire.ScanRequest{Start: "{queue}/", End: "{queue}0"}
	ranges := NewRanges(&Budget{LimitBytes: 1 << 20}, 1)
	expectStart := func(step, expected string) {
		t.Helper()
		if actual, _ := ranges.SkipEmptyKeys(scan); actual != expected {
			t.Errorf("after %s: the scan starts at %q, expected %q", step, actual, expected)
		}
	}
	ranges.RecordPage(ranges.RecordScan(scan), "{queue}/5", false)
	expectStart("a page", "{queue}/5")
	ranges.RecordChange("{queue}/3", false)
	expectStart("an earlier entry", "{queue}/3")
	scanned := ranges.RecordScan(scan)
	ranges.RecordChange("{queue}/7", false)
	ranges.RecordPage(scanned, "", false)
	expectStart("a write during an empty page's read", "{queue}/7")

	scan = &wire.ScanRequest{Start: "a", End: "z"}
	ranges.RecordPage(ranges.RecordScan(scan), "", false)
	expectStart("a page of keys without a tag", "a")
}

func TestReverseScanSkipsOnlyKeysThatAreKnownToBeEmpty(t *testing.T) {
	scan := &wire.ScanRequest{Start: "{stack}/", End: "{stack}0", IsReverse: true}
	ranges := NewRanges(&Budget{LimitBytes: 1 << 20}, 1)
	expectEnd := func(step, expected string) {
		t.Helper()
		if start, end := ranges.SkipEmptyKeys(scan); start != scan.Start || end != expected {
			t.Errorf("after %s: the scan covers [%q, %q), expected the end %q", step, start, end, expected)
		}
	}
	ranges.RecordPage(ranges.RecordScan(scan), "{stack}/5", true)
	expectEnd("a page", "{stack}/5\x00")
	ranges.RecordChange("{stack}/7", false)
	expectEnd("a later entry", "{stack}/7\x00")
}
