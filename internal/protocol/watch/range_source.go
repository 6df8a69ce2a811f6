package watch

import (
	"slices"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

const (
	// A range's pages double each time that the members use one up, until they have maxSpareEntries more than their
	// share of the limit.
	maxSpareEntries = 512
	// entryOverheadBytes is the memory of a rangeEntry, apart from its keys.
	entryOverheadBytes = 64
)

// keyRange is the keys in [start, end).
type keyRange struct{ start, end string }

func (r keyRange) contains(key string) bool { return r.start <= key && key < r.end }

// rangeBounds describes the part of a live query's range that is on one shard.
type rangeBounds struct {
	keyRange
	// sortKeyOffset is the length of an index partition's prefix, or 0 for a range of objects.
	sortKeyOffset int
	isReverse     bool
}

// rangeEntry is an object of a range, or an index entry.
type rangeEntry struct {
	key, objectKey string
	object         *objectCopy // nil if the query uses key sources
}

func (e *rangeEntry) measure() int {
	if e.object != nil {
		return measureItem(e.object.item)
	}
	return entryOverheadBytes + len(e.key) + len(e.objectKey)
}

// rangeSource keeps the first entries of a range on one shard current. It loads its page with ordinary scans that
// follow the subscription. A change that the page already includes is applied again, which does no harm to a body.
type rangeSource struct {
	source
	rangeBounds
	sequence uint64 // of the subscription

	entries []rangeEntry // all those in covered, in the range's order
	covered keyRange
	// A page has up to pageSize entries. It has at least minEntryCount, unless it covers the range.
	pageSize, minEntryCount int
	maxPageSize             int
	usedCount               int // the entries that the last selection has passed
	hasPage                 bool
	load                    *rangeLoad // nil unless a scan is running
}

// rangeLoad is a page in progress.
type rangeLoad struct{ remaining keyRange }

// openRangeSource subscribes to prefix, which has a tag and starts every key of bounds.
func (h *Hub) openRangeSource(q *liveQuery, prefix string, bounds rangeBounds, expectedCount int) *rangeSource {
	s := &rangeSource{
		source:      source{query: q, target: target{text: prefix, isPrefix: true}, shard: h.findDirectory(prefix)},
		rangeBounds: bounds, minEntryCount: expectedCount,
		pageSize: expectedCount + h.SpareEntries, maxPageSize: expectedCount + maxSpareEntries,
	}
	s.sequence = h.addTargets(s.shard, []target{s.target}, s)
	h.followLeader(s.shard)
	return s
}

func (s *rangeSource) close(h *Hub) {
	s.dropPage()
	h.removeTargets(s.shard, []target{s.target}, s)
}

func (s *rangeSource) dropPage() {
	s.dropBacklog()
	s.replaceEntries(0, len(s.entries))
	s.hasPage, s.load, s.query.needsSelection = false, nil, true
}

func (s *rangeSource) replaceEntries(start, end int, replacements ...rangeEntry) {
	totals := s.query.totals
	for _, entry := range s.entries[start:end] {
		if s.query.addCopyBytes(-entry.measure()); totals != nil {
			totals.ofEntries.RemoveEntry(entry.key[s.sortKeyOffset:])
		}
	}
	for _, entry := range replacements {
		if s.query.addCopyBytes(entry.measure()); totals != nil {
			totals.ofEntries.AddEntry(entry.key[s.sortKeyOffset:])
		}
	}
	s.entries = slices.Replace(s.entries, start, end, replacements...)
}

// compareKeys compares keys, or sort keys, in the range's order.
func (s *rangeSource) compareKeys(a, b string) int {
	if s.isReverse {
		a, b = b, a
	}
	return strings.Compare(a, b)
}

// findNextSortKey returns that of the first unused entry or, if the page is used up, a bound that no later entry precedes.
// found is false at the end of the range.
func (s *rangeSource) findNextSortKey() (sortKey string, found bool) {
	switch {
	case s.usedCount < len(s.entries):
		sortKey = s.entries[s.usedCount].key
	case s.covered == s.keyRange:
		return "", false
	case s.isReverse:
		sortKey = s.covered.start
	default:
		sortKey = s.covered.end
	}
	return sortKey[s.sortKeyOffset:], true
}

// growPage replaces a page that has too few entries.
func (s *rangeSource) growPage(h *Hub) {
	s.minEntryCount = max(s.minEntryCount, len(s.entries)+1)
	s.pageSize = max(min(2*s.pageSize, s.maxPageSize), 2*s.minEntryCount)
	s.dropPage()
	h.Process.Counters.LiveQueryRefills++
}

// requestPage does nothing unless a page is needed and the leader has the subscription.
func (s *rangeSource) requestPage(h *Hub) {
	if !s.hasPage && s.load == nil && h.shards[s.shard].isAcknowledged(s.sequence) && h.queries.tryRequest(scanCost) {
		s.load = &rangeLoad{remaining: s.keyRange}
		s.scanRemainder(h, s.load)
	}
}

func (s *rangeSource) scanRemainder(h *Hub, load *rangeLoad) {
	request := &wire.ScanRequest{
		Shard: s.shard, Start: load.remaining.start, End: load.remaining.end, IsReverse: s.isReverse,
		Limit: uint32(min(s.pageSize-len(s.entries), keyspace.MaxKeysPerRead)),
	}
	h.Scan(request, func(response *wire.Response) {
		switch {
		case s.load != load:
		// After a change of the route, another leader than the subscription's may have answered.
		case response.Failure != nil || h.shards[s.shard].routeEpoch != h.Routes.GetEpoch(s.shard):
			s.dropPage()
		default:
			s.takeScan(h, load, response)
		}
	})
}

func (s *rangeSource) takeScan(h *Hub, load *rangeLoad, response *wire.Response) {
	for _, item := range response.Items {
		s.replaceEntries(len(s.entries), len(s.entries), s.newEntry(&change{WatchChange: &wire.WatchChange{Item: item}}))
	}
	if s.covered = s.keyRange; s.isReverse {
		s.covered.start = strings.Clone(response.Range.Start)
		load.remaining.end = s.covered.start
	} else {
		s.covered.end = strings.Clone(response.Range.End)
		load.remaining.start = s.covered.end
	}
	if s.query.handleGrowth(h); s.load != load || s.query.failure != nil {
		return
	}
	if s.covered != s.keyRange && len(s.entries) < s.minEntryCount {
		s.scanRemainder(h, load)
		return
	}
	// The clock is past all that the scans have seen, and past every time that their leader had closed before.
	s.hasPage, s.load, s.pageTime, s.query.needsSelection = true, nil, h.readClock(), true
}

func (s *rangeSource) newEntry(c *change) rangeEntry {
	if !s.query.usesKeySources {
		item := c.getDetachedItem()
		return rangeEntry{item.Key, item.Key, &objectCopy{objectState: objectState{item: item}}}
	}
	key := strings.Clone(c.Item.Key)
	if s.query.totals != nil {
		return rangeEntry{key: key}
	} else if s.sortKeyOffset == 0 {
		return rangeEntry{key: key, objectKey: key}
	}
	return rangeEntry{key: key, objectKey: strings.Clone(index.DecodeEntryContent(c.Item.Content))}
}

func (s *rangeSource) takeChange(h *Hub, c *change) {
	if c.Item.Counter == "" && (s.hasPage && s.covered.contains(c.Item.Key) || s.load != nil && s.contains(c.Item.Key)) {
		s.appendChange(h, c, c.Time)
	}
}

func (s *rangeSource) missChanges(h *Hub, _ target) {
	s.dropPage()
	s.query.wakeWatchers(h)
}

// followKey is never called, because a key with a tag does not move.
func (s *rangeSource) followKey(*Hub, *watchedKey, uint32) {}

// findFrontier returns the time below which s has every change.
func (s *rangeSource) findFrontier(h *Hub) uint64 {
	if !s.hasPage {
		return 0
	}
	return h.shards[s.shard].findResolvedTime(s.covered.start, false, s.covered.contains)
}

func (s *rangeSource) applyChange(c *change) {
	if !s.covered.contains(c.Item.Key) {
		return
	}
	q := s.query
	position, found := slices.BinarySearchFunc(s.entries, c.Item.Key, func(entry rangeEntry, key string) int {
		return s.compareKeys(entry.key, key)
	})
	needsSelection := position <= s.usedCount
	switch {
	case c.Item.Absent && found:
		s.replaceEntries(position, position+1)
	case c.Item.Absent:
		return
	case !found:
		s.replaceEntries(position, position, s.newEntry(c))
	case s.entries[position].object != nil:
		object, item := s.entries[position].object, c.getDetachedItem()
		q.addCopyBytes(len(item.Content) - len(object.item.Content))
		object.item, needsSelection = item, false
	default: // an entry of a unique index may name another object now
		entry := s.newEntry(c)
		needsSelection = needsSelection && entry != s.entries[position]
		s.replaceEntries(position, position+1, entry)
	}
	q.needsSelection = q.needsSelection || needsSelection
}

// trimEntries keeps at most spareCount unused entries, which must be positive.
func (s *rangeSource) trimEntries(spareCount int) {
	keptCount := s.usedCount + spareCount
	if len(s.entries) <= keptCount {
		return
	}
	if s.isReverse {
		s.covered.start = s.entries[keptCount-1].key
	} else {
		s.covered.end = s.entries[keptCount].key
	}
	s.replaceEntries(keptCount, len(s.entries))
}
