package txn

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

const (
	defaultWatchInterval = 25 * time.Millisecond
	maxWatchInterval     = time.Hour
)

// WatchOptions selects what a Watcher observes: Keys and Prefixes, or a Traversal, a Query or both. A watch with a Traversal,
// a Query or Counters is a live query.
type WatchOptions struct {
	// Keys are the objects to watch. They need not exist.
	Keys []string
	// Prefixes selects all objects whose keys start with one. Each must contain a whole {tag}.
	Prefixes []string
	// Traversal selects the objects that Tx.Traverse would return.
	Traversal *Traversal
	// Query selects the objects that Tx.Query would return. They are the roots of any Traversal.
	Query *Query
	// Count watches only the number of results of Query, in Frame.Totals. It has no Traversal and no Counters.
	Count bool
	// Sum, unless it is empty, is Count with the sum of this field, as in Tx.Sum.
	Sum string
	// Counters names the counters to watch on every selected object.
	Counters []string
	// Interval is the least time between frames. Zero means 25 ms.
	Interval time.Duration
}

func sortDistinct(texts []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(texts)))
}

// removeNestedPrefixes removes each of sorted that starts with another. An invalid one stays, so that it is reported.
func removeNestedPrefixes(sorted []string) (outermost []string) {
	for _, prefix := range sorted {
		if len(outermost) == 0 || !strings.HasPrefix(prefix, outermost[len(outermost)-1]) || CheckPrefix(prefix, false) != nil {
			outermost = append(outermost, prefix)
		}
	}
	return outermost
}

func (o *WatchOptions) normalize() {
	o.Keys, o.Prefixes, o.Counters = sortDistinct(o.Keys), removeNestedPrefixes(sortDistinct(o.Prefixes)), sortDistinct(o.Counters)
	o.Interval = cmp.Or(o.Interval, defaultWatchInterval)
}

// encodeQuery checks o. It returns nil unless o describes a live query.
func (o *WatchOptions) encodeQuery() (query *wire.LiveQuery, err error) {
	hasTargets := len(o.Keys)+len(o.Prefixes) > 0
	query = &wire.LiveQuery{Roots: o.Keys, Prefixes: o.Prefixes, Counters: o.Counters}
	switch t := o.Traversal; {
	case o.Interval < 0 || o.Interval > maxWatchInterval:
		return nil, fmt.Errorf("%w: WatchOptions.Interval is %s, expected 0 to %s", ErrInvalid, o.Interval, maxWatchInterval)
	case hasTargets == (t != nil || o.Query != nil) || t != nil && len(t.Roots) > 0 && o.Query != nil:
		return nil, fmt.Errorf("%w: a watch needs exactly one of: keys and prefixes, a traversal with roots, a query", ErrInvalid)
	case (o.Count || o.Sum != "") && (o.Query == nil || t != nil || len(o.Counters) > 0):
		return nil, fmt.Errorf("%w: a watch of a count or a sum needs a query, and has no traversal and no counters", ErrInvalid)
	case t == nil && o.Query != nil:
		query.Range, err = EncodeQuery(*o.Query)
		if err == nil {
			query.Range.CountsOnly, query.Range.SummedField = o.Count || o.Sum != "", o.Sum
		}
	case t != nil && (len(t.Roots) == 0 && o.Query == nil || t.Depth < 0 || t.Limit < 0):
		return nil, fmt.Errorf("%w: the watched traversal has %d roots, depth %d and limit %d", ErrInvalid, len(t.Roots), t.Depth, t.Limit)
	case t != nil:
		if o.Query != nil {
			query.RootRange, err = EncodeQuery(*o.Query)
		}
		query.Roots, query.Labels = slices.Clone(t.Roots), sortDistinct(t.Labels)
		query.Depth, query.Limit = uint32(min(t.Depth, wire.MaxWatchTargets)), uint32(min(t.Limit, math.MaxInt32))
	}
	if err = cmp.Or(err, checkLiveQuery(query)); err != nil || hasTargets && len(o.Counters) == 0 {
		return nil, err
	}
	return query, nil
}

func checkLiveQuery(query *wire.LiveQuery) (err error) {
	if count := len(query.Roots) + len(query.Prefixes); count > wire.MaxWatchTargets {
		return fmt.Errorf("%w: the watch has %d keys and prefixes; the limit is %d", ErrTooLarge, count, wire.MaxWatchTargets)
	}
	for _, key := range query.Roots {
		err = cmp.Or(err, CheckKey(key, false))
	}
	for _, prefix := range query.Prefixes {
		err = cmp.Or(err, CheckPrefix(prefix, false))
	}
	for _, name := range query.Counters {
		err = cmp.Or(err, checkCounterName(name))
	}
	return err
}
