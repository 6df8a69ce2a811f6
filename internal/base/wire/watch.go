package wire

import (
	"cmp"
	"math"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
)

const (
	// MaxWatchTargets is the most keys and prefixes that one watch has, and the most members of a live query.
	MaxWatchTargets = 10_000
	// MaxLiveQueryBytes is the most that the keys and bodies of a live query's members add up to.
	MaxLiveQueryBytes = 16 << 20
	// MaxWatchedEntries is the most entries that a live query counts.
	MaxWatchedEntries = 100_000
	// MaxWatchedCounters is the most counter names that one watch has.
	MaxWatchedCounters = 16
	// WatchWindow is how far a watch's frames may run ahead of the position that its client has
	// reported. A frame advances the position by one, plus one per WatchPositionBytes.
	WatchWindow        = 64
	WatchPositionBytes = 16 << 10
)

func (c *checker) checkWatch(watch *WatchRequest) {
	c.require(watch.Id != 0, "watch has no ID")
	c.checkWatchTargets(watch.Keys, watch.Prefixes)
	if held := watch.Held; held != nil {
		c.require(len(held.Keys) == len(held.Versions), "watch has unequal counts of held keys and versions")
		c.checkLimit("count of a watch's held objects", len(held.Keys), keyspace.MaxReadObjects)
		for _, key := range held.Keys {
			c.checkKey(key)
		}
	}
	if watch.Query != nil {
		c.require(len(watch.Keys)+len(watch.Prefixes) == 0, "watch has both a query and keys or prefixes")
		c.checkLiveQuery(watch.Query)
	}
}

func (c *checker) checkWatchTargets(keys, prefixes []string) {
	c.checkLimit("count of watched keys and prefixes", len(keys)+len(prefixes), MaxWatchTargets)
	for _, key := range slices.Concat(keys, prefixes) {
		c.checkKey(key)
	}
	for _, prefix := range prefixes {
		_, isTagged := keyspace.FindTag(prefix)
		c.require(isTagged, "watched prefix has no whole {tag}")
	}
}

// GetSelectedRange returns the range of q in either role, or nil. q may be nil.
func (q *LiveQuery) GetSelectedRange() *Query { return cmp.Or(q.GetRange(), q.GetRootRange()) }

// GetMaxWatchedResults returns the most results that a watch of the range q, which may be nil, has.
func (q *Query) GetMaxWatchedResults() int {
	if q.GetCountsOnly() {
		return MaxWatchedEntries
	}
	return MaxWatchTargets
}

func (c *checker) checkLiveQuery(query *LiveQuery) {
	selected := query.GetSelectedRange()
	c.require(len(query.Roots)+len(query.Prefixes) > 0 != (selected != nil) && (query.Range == nil || query.RootRange == nil),
		"live query needs exactly one of: roots and prefixes, a range")
	if selected != nil {
		c.checkQuery(selected)
		c.checkLimit("limit of a watched range", int(min(selected.Limit, math.MaxInt32)), selected.GetMaxWatchedResults())
		c.require(query.Limit == 0 || query.RootRange != nil, "live query has a limit besides that of its range")
		c.require(!selected.OmitsObjects, "a watched range cannot have only keys")
		c.require(!selected.CountsOnly || query.RootRange == nil && len(query.Counters) == 0, "a watch of a count or a sum has no traversal and no counters")
	}
	c.checkWatchTargets(query.Roots, query.Prefixes)
	c.checkLimit("limit of a live query", int(query.Limit), MaxWatchTargets)
	c.checkLimit("count of a live query's labels", len(query.Labels), maxPrefetchLabels)
	for _, label := range query.Labels {
		c.checkLimit("size in bytes of a live query's label", len(label), maxPrefetchLabelBytes)
	}
	c.checkLimit("count of watched counters", len(query.Counters), MaxWatchedCounters)
	for i, name := range query.Counters {
		c.checkCounterName(name)
		c.require(name != "" && (i == 0 || name > query.Counters[i-1]), "watched counters are not distinct, ascending names")
	}
}
