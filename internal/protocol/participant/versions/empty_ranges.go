package versions

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// A scan of a queue's head would pass over the tombstones of all its consumed entries. So a leader remembers the
// empty starts of its last maxEmptyRanges scanned ranges.
const maxEmptyRanges = 32

// emptyRange is an interval [start, end) of keys with one tag, in which no object exists.
type emptyRange struct {
	start, end string
	isReverse  bool // that of its last scan
}

// findEmptyRange returns the empty range that contains key or ends at it, or nil.
func (r *Ranges) findEmptyRange(key string) *emptyRange {
	for index := range r.emptyRanges {
		if empty := &r.emptyRanges[index]; empty.start <= key && key <= empty.end {
			return empty
		}
	}
	return nil
}

// SkipEmptyKeys returns the bounds of scan, without those of its first keys that have no object.
func (r *Ranges) SkipEmptyKeys(scan *wire.ScanRequest) (start, end string) {
	if empty := r.findEmptyRange(scan.Start); empty != nil && scan.End != "" && !scan.IsReverse {
		return min(empty.end, scan.End), scan.End
	}
	if empty := r.findEmptyRange(scan.End); empty != nil && scan.IsReverse {
		return scan.Start, max(empty.start, scan.Start)
	}
	return scan.Start, scan.End
}

// RecordPage takes the result of a scan, which later writes may have changed. firstKey is empty if it has no item.
func (r *Ranges) RecordPage(scanned *wire.RangeRead, firstKey string, isReverse bool) {
	found := emptyRange{scanned.Start, cmp.Or(firstKey, scanned.End), isReverse}
	if isReverse && firstKey != "" {
		found.start, found.end = firstKey+"\x00", scanned.End
	}
	hasAllChanges := r.VisitChanges([]*wire.RangeRead{scanned}, func(key string) bool {
		found.excludeKey(key)
		return true
	})
	// Only the changes of tagged keys are always recorded.
	if _, isTagged := keyspace.FindTag(keyspace.FindCommonPrefix(found.start, found.end)); !isTagged || !hasAllChanges {
		return
	}
	found.start, found.end = strings.Clone(found.start), strings.Clone(found.end)
	if empty := cmp.Or(r.findEmptyRange(found.start), r.findEmptyRange(found.end)); empty != nil {
		*empty = emptyRange{min(empty.start, found.start), max(empty.end, found.end), isReverse}
		return
	}
	if len(r.emptyRanges) == maxEmptyRanges {
		r.emptyRanges = slices.Delete(r.emptyRanges, 0, 1)
	}
	r.emptyRanges = append(r.emptyRanges, found)
}

// shortenEmptyRanges follows a change of key.
func (r *Ranges) shortenEmptyRanges(key string) {
	for index := range r.emptyRanges {
		r.emptyRanges[index].excludeKey(key)
	}
}

// excludeKey keeps the side from which the scan has come.
func (e *emptyRange) excludeKey(key string) {
	switch {
	case key < e.start || key >= e.end:
	case e.isReverse:
		e.start = key + "\x00"
	default:
		e.end = strings.Clone(key)
	}
}
