package watch

import "github.com/dalmoor-freight/qgraph/internal/base/fifo"

// streamTable is a leader's index of the subscriptions on one shard. A stream leaves it in constant time, and
// purgeTargets frees its entries later. The zero value is empty.
type streamTable struct {
	table    targetTable[*streamTargets]
	byStream map[*stream]*streamTargets
	removed  []*streamTargets // those that still have entries in table
}

// streamTargets is what one stream has subscribed to since it joined a streamTable.
type streamTargets struct {
	stream *stream // nil once it has left
	targetList
}

func (x *streamTable) isEmpty() bool { return x.table.isEmpty() }

func (x *streamTable) contains(t target, s *stream) bool {
	return x.byStream[s] != nil && x.byStream[s].contains(t)
}

// add does nothing if s has t already.
func (x *streamTable) add(t target, s *stream) {
	subscribed := x.byStream[s]
	if subscribed == nil {
		if subscribed = (&streamTargets{stream: s}); x.byStream == nil {
			x.byStream = map[*stream]*streamTargets{}
		}
		x.byStream[s] = subscribed
	}
	if !subscribed.contains(t) {
		subscribed.add(t)
		x.table.add(t, subscribed)
	}
}

func (x *streamTable) remove(t target, s *stream) {
	if subscribed := x.byStream[s]; subscribed != nil {
		subscribed.remove(t)
		x.table.remove(t, subscribed)
	}
}

func (x *streamTable) removeStream(s *stream) {
	if subscribed := x.byStream[s]; subscribed != nil {
		delete(x.byStream, s)
		subscribed.startVisit()
		subscribed.stream, x.removed = nil, append(x.removed, subscribed)
	}
}

// purgeTargets frees up to limit entries of removed streams, and returns their number.
func (x *streamTable) purgeTargets(limit int) (purgedCount int) {
	for len(x.removed) > 0 && purgedCount < limit {
		subscribed := x.removed[0]
		for _, t := range subscribed.takeBatch(limit - purgedCount) {
			x.table.remove(t, subscribed)
			purgedCount++
		}
		if subscribed.unvisitedCount == 0 {
			x.removed = fifo.RemoveAt(x.removed, 0)
		}
	}
	return purgedCount
}

// visitMatches calls visit for each subscription that covers key.
func (x *streamTable) visitMatches(key string, visit func(*stream)) {
	x.table.visitMatches(key, func(subscribed *streamTargets) {
		if subscribed.stream != nil {
			visit(subscribed.stream)
		}
	})
}

// containsPrefix reports whether isMatch returns true for a subscribed prefix.
func (x *streamTable) containsPrefix(isMatch func(prefix string) bool) bool {
	if len(x.table.prefixLengths) == 0 {
		return false
	}
	for _, subscribed := range x.byStream { // the order has no effect
		for _, t := range subscribed.targets {
			if t.isPrefix && isMatch(t.text) {
				return true
			}
		}
	}
	return false
}
