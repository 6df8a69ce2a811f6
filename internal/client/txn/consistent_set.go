package txn

import (
	"maps"
	"slices"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/rangeset"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// consistentSet is a view's private copy of items and ranges that were all current at one instant of its call (V2).
// The zero value is empty.
type consistentSet struct {
	items   map[itemName]setItem
	ranges  []shardRange // of scans
	queries querySet
	marker  *wire.Marker // precedes that instant (V4); nil until a refresh
	// rangeEntries has the existing bodies in ranges, by key. It is nil until a scan needs it.
	rangeEntries []*wire.Item
}

type setItem struct {
	*wire.Item
	isScanned bool // validated by a range
}

func (s *consistentSet) isEmpty() bool { return len(s.items)+len(s.ranges)+len(s.queries.list) == 0 }

func (s *consistentSet) addItem(item *wire.Item, isScanned bool) {
	name := itemName{item.Key, item.Counter}
	if isScanned {
		known, found := s.items[name]
		isScanned = !found || known.isScanned
	}
	if s.items == nil {
		s.items = map[itemName]setItem{}
	}
	s.items[name], s.rangeEntries = setItem{item, isScanned}, nil
}

// addRun adds the reads of a run, which must be validated before the set is used again. Its queries replace the
// earlier ones, because a rerun often has other bounds.
func (s *consistentSet) addRun(entries []entry, ranges []shardRange, queries *querySet) {
	if s.items == nil {
		s.items = make(map[itemName]setItem, len(entries))
	}
	for i := range entries {
		e := &entries[i]
		if e.hasBody() {
			s.addItem(e.buildItem(), e.source == sourceScan)
		}
		for _, item := range e.counters {
			s.addItem(item, false)
		}
	}
	s.ranges, s.rangeEntries = slices.DeleteFunc(append(s.ranges, ranges...), shardRange.isQuery), nil
	s.queries = queries.cloneSet()
}

// collectNewReads returns the reads of entries that s lacks.
func (s *consistentSet) collectNewReads(entries []entry) (added consistentSet) {
	for i := range entries {
		e := &entries[i]
		if e.hasBody() && s.items[itemName{key: e.key}].Item == nil {
			added.addItem(e.buildItem(), false)
		}
		for _, item := range e.counters {
			if s.items[itemName{item.Key, item.Counter}].Item == nil {
				added.addItem(item, false)
			}
		}
	}
	return added
}

// applyRefresh replaces the ranges, drops the removed objects, and adds the changed items.
func (s *consistentSet) applyRefresh(result *wire.RefreshResult, changes []*wire.Item) {
	s.ranges, s.rangeEntries, s.marker = appendPartRanges(nil, result.Parts), nil, result.Marker
	if removedKeys := slices.Sorted(slices.Values(result.RemovedKeys)); len(removedKeys) > 0 {
		maps.DeleteFunc(s.items, func(name itemName, _ setItem) bool {
			_, isRemoved := slices.BinarySearch(removedKeys, name.key)
			return isRemoved
		})
	}
	covered := collectRanges(s.ranges)
	for _, item := range changes {
		s.addItem(item, item.Counter == "" && covered.Contains(item.Key))
	}
}

func (r shardRange) isQuery() bool { return r.read.IsQuery }

// collectRanges omits the ranges of queries.
func collectRanges(ranges []shardRange) *rangeset.Set {
	union := rangeset.New()
	for _, scanned := range ranges {
		if !scanned.isQuery() {
			union.Add(scanned.read.Start, scanned.read.End)
		}
	}
	return union
}

func compareItemKey(item *wire.Item, key string) int { return strings.Compare(item.Key, key) }

// scanPage answers request as a leader would, or returns nil if its start is outside the set.
func (s *consistentSet) scanPage(request *wire.ScanRequest) *wire.Response {
	index := slices.IndexFunc(s.ranges, func(r shardRange) bool { return r.containsStartOf(request) })
	if index < 0 {
		return nil
	}
	return selectPage(s.ranges[index].read, s.listRangeEntries(), request)
}

func (r shardRange) containsStartOf(request *wire.ScanRequest) bool {
	return r.shard == request.Shard && r.read.GetStart() <= request.Start && request.Start < r.read.GetEnd()
}

// selectPage answers request, whose start is in scanned. entries is sorted, and has all existing bodies in scanned.
func selectPage(scanned *wire.RangeRead, entries []*wire.Item, request *wire.ScanRequest) *wire.Response {
	page := scanned.CloneVT()
	page.Start, page.End = request.Start, min(request.End, page.End)
	first, _ := slices.BinarySearchFunc(entries, page.Start, compareItemKey)
	end, _ := slices.BinarySearchFunc(entries, page.End, compareItemKey)
	if end-first > int(request.Limit) {
		end = first + int(request.Limit)
		page.End = entries[end-1].Key + "\x00"
	}
	return &wire.Response{Items: entries[first:end], Range: page}
}

func (s *consistentSet) listRangeEntries() []*wire.Item {
	if s.rangeEntries != nil {
		return s.rangeEntries
	}
	covered := collectRanges(s.ranges)
	s.rangeEntries = make([]*wire.Item, 0, len(s.items))
	for _, item := range s.items {
		if item.Counter == "" && !item.Absent && (item.isScanned || covered.Contains(item.Key)) {
			s.rangeEntries = append(s.rangeEntries, item.Item)
		}
	}
	slices.SortFunc(s.rangeEntries, func(a, b *wire.Item) int { return compareItemKey(a, b.Key) })
	return s.rangeEntries
}

// buildParts returns the parts that validate the set.
func (s *consistentSet) buildParts(shardCount uint32) (parts []*wire.Part) {
	for _, item := range s.items {
		if !item.isScanned {
			part := wire.OpenPart(&parts, wire.DecodeLocation(item.Location, keyspace.FindShard(item.Key, shardCount)))
			part.Reads = append(part.Reads, wire.NewRead(item.Item))
		}
	}
	for _, part := range parts { // the simulator needs an order that does not depend on the map
		slices.SortFunc(part.Reads, func(a, b *wire.Read) int {
			return slices.Compare([]string{a.Key, a.Counter}, []string{b.Key, b.Counter})
		})
	}
	for _, answered := range s.queries.list {
		parts = addRanges(parts, appendPartRanges(nil, answered.result.Parts))
	}
	return addRanges(parts, s.ranges)
}
