package watch

import (
	"math"
	"slices"
	"strings"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/query"
	"github.com/dalmoor-freight/qgraph/internal/protocol/view"
)

const (
	// A former member stays subscribed for spareTimeout, so that its return needs no page.
	spareTimeout = 2 * time.Second
	// maxSpareBytes is the size of a query's copies up to which it keeps those of other objects than its members.
	maxSpareBytes = wire.MaxLiveQueryBytes
)

// selector has the sources of a live query, and the members that their copies imply.
type selector struct {
	// ranges has the definition's prefixes, or else the partitions of its range.
	ranges       []*rangeSource
	keySources   []*keySource // in order of creation
	sourcesByKey map[string]*keySource
	// usesKeySources is false if the entries of the ranges are the members themselves.
	usesKeySources bool

	members        []*objectCopy
	memberSources  []*keySource
	selection      uint64 // counts the calls of selectMembers
	needsSelection bool

	totals *rangeTotals // nil unless the query counts
}

func (s *selector) getSelectedTotals() *wire.Totals {
	if s.totals == nil {
		return nil
	}
	return s.totals.selected
}

func (q *liveQuery) openSources(h *Hub) {
	q.sourcesByKey, q.needsSelection = map[string]*keySource{}, true
	q.usesKeySources = q.plan == nil || q.plan.Index != nil || q.hasCounters() || q.plan.CountsOnly || q.definition.RootRange != nil
	if q.plan != nil && q.plan.CountsOnly {
		q.totals = new(rangeTotals)
		q.totals.ofEntries.SummedField = q.plan.SummedField
	}
	for _, prefix := range q.definition.Prefixes {
		bounds := rangeBounds{keyRange: keyRange{prefix, keyspace.FindPrefixEnd(prefix)}}
		q.ranges = append(q.ranges, h.openRangeSource(q, prefix, bounds, q.limit))
	}
	if q.plan != nil {
		for _, partition := range q.plan.Partitions {
			q.ranges = append(q.ranges, q.openPartition(h, partition))
		}
	}
}

func (q *liveQuery) openPartition(h *Hub, partition query.Partition) *rangeSource {
	keys, prefix := keyRange{partition.Prefix + q.plan.Start, partition.Prefix + q.plan.End}, q.plan.KeyPrefix
	if q.plan.Index != nil {
		prefix = strings.ToValidUTF8(keyspace.FindCommonPrefix(keys.start, keys.end), "") // its last character may be incomplete
	}
	meanCount := float64(q.rangeLimit) / float64(len(q.plan.Partitions)) // entries are spread at random
	expectedCount := min(int(meanCount+3*math.Sqrt(meanCount))+1, q.rangeLimit)
	return h.openRangeSource(q, prefix, rangeBounds{keys, len(partition.Prefix), q.plan.IsReverse}, expectedCount)
}

func (q *liveQuery) closeSources(h *Hub) {
	for _, s := range q.ranges {
		s.close(h)
	}
	for _, s := range q.keySources {
		s.close(h)
	}
	q.selector = selector{}
}

// selectMembers evaluates the query on the copies. needsSelection stays set if it cannot finish.
func (q *liveQuery) selectMembers(h *Hub) {
	if slices.ContainsFunc(q.ranges, func(s *rangeSource) bool { return !s.hasPage }) {
		return
	}
	for _, s := range q.memberSources {
		s.neededAt = h.Process.Now
	}
	clear(q.members)
	clear(q.memberSources)
	q.members, q.memberSources, q.needsSelection = q.members[:0], q.memberSources[:0], false
	q.selection++
	switch {
	case q.totals != nil:
		q.totals.selectTotals(h, q.ranges, q.rangeLimit)
	case q.plan == nil:
		q.selectTraversal(h, q.definition.Roots)
	default:
		if q.selectEntries(h, q.ranges); q.definition.RootRange != nil && !q.needsSelection {
			q.selectTraversal(h, listKeys(q.members))
		}
	}
	for i := range q.definition.Prefixes {
		q.selectEntries(h, q.ranges[i:i+1])
	}
	if !q.needsSelection {
		q.dropSpareSources(h)
	}
}

func (q *liveQuery) selectTraversal(h *Hub, roots []string) {
	walk := view.NewWalk(roots, q.definition.Labels, q.definition.Depth, q.limit)
	for i := 0; i < len(walk.Nodes); i++ {
		if s := q.addKey(h, walk.Nodes[i].Key); s != nil {
			walk.ExpandNode(walk.Nodes[i], s.item.Content)
		}
	}
}

// selectEntries merges the entries of sources, and adds their objects up to the limit.
func (q *liveQuery) selectEntries(h *Hub, sources []*rangeSource) {
	for _, s := range sources {
		s.usedCount = 0
	}
	for len(q.members) < q.rangeLimit && !q.needsSelection {
		s := findNextSource(sources)
		if s == nil {
			return
		}
		if s.usedCount == len(s.entries) {
			s.growPage(h)
			return
		}
		if entry := s.entries[s.usedCount]; entry.object != nil {
			q.members = append(q.members, entry.object)
		} else {
			q.addKey(h, entry.objectKey)
		}
		s.usedCount++
	}
}

// findNextSource returns the source that has, or may have, the first unused entry. It returns nil if all have ended.
func findNextSource(sources []*rangeSource) (next *rangeSource) {
	var nextSortKey string
	for _, s := range sources {
		if sortKey, found := s.findNextSortKey(); found && (next == nil || s.compareKeys(sortKey, nextSortKey) < 0) {
			next, nextSortKey = s, sortKey
		}
	}
	return next
}

// addKey makes key a member, and returns its source. It returns nil if the object is hidden, or has to wait for the next tick.
func (q *liveQuery) addKey(h *Hub, key string) *keySource {
	s := q.sourcesByKey[key]
	if s == nil {
		if !h.queries.canRequest() {
			q.needsSelection = true
			return nil
		}
		s = h.openKeySource(q, key)
		q.sourcesByKey[s.target.text], q.keySources = s, append(q.keySources, s)
		s.requestPage(h)
	}
	if s.selection != q.selection {
		s.selection = q.selection
		if q.memberSources = append(q.memberSources, s); !s.isHidden {
			q.members = append(q.members, &s.objectCopy)
		}
	}
	if s.isHidden { // it stays subscribed, because it may return
		return nil
	}
	return s
}

func (q *liveQuery) dropSpareSources(h *Hub) {
	if len(q.keySources) == len(q.memberSources) {
		return
	}
	hasRoom := q.copyBytes <= maxSpareBytes
	q.keySources = slices.DeleteFunc(q.keySources, func(s *keySource) bool {
		if s.selection == q.selection || hasRoom && h.Process.Now-s.neededAt < spareTimeout {
			return false
		}
		s.close(h)
		delete(q.sourcesByKey, s.target.text)
		return true
	})
}

// dropSpareCopies follows a complete selection.
func (q *liveQuery) dropSpareCopies(h *Hub) {
	q.dropSpareSources(h)
	for _, s := range q.ranges {
		if q.copyBytes > maxSpareBytes {
			s.trimEntries(1 + h.SpareEntries)
		} else {
			s.trimEntries(2 * s.pageSize)
		}
	}
}
