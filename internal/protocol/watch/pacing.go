package watch

import (
	"maps"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/fifo"
)

// After a failure, thousands of watchers arrive at once, and whole shards have new leaders. A hub therefore subscribes to
// only targetsPerTick keys and prefixes per tick, and a leader answers as many, so that commits run in between.
// Shards with a new leader go first, because their watchers are open already.
const targetsPerTick = 512

// subscriptionPacer is a part of a Hub.
type subscriptionPacer struct {
	// spentTargetCount falls by targetsPerTick per tick. A shard or watcher may exceed that, and then delays the next.
	spentTargetCount int
	queuedWatchers   []*watcher // in order of arrival; may include closed ones
}

func (p *subscriptionPacer) canSubscribe() bool { return p.spentTargetCount < targetsPerTick }

// isShardPaced reports whether a shard is unsubscribed only because others come first.
func (h *Hub) isShardPaced(number uint32) bool {
	return !h.canSubscribe() && h.shards[number].upstream == nil && h.Routes.FindLeader(number) != 0
}

func (h *Hub) startQueuedWatchers() {
	for len(h.queuedWatchers) > 0 && h.canSubscribe() {
		w := h.queuedWatchers[0]
		if h.queuedWatchers = fifo.RemoveAt(h.queuedWatchers, 0); !w.isClosed {
			h.subscribeWatcher(w)
		}
	}
}

// subscribeWatcher turns w.queuedTargets into w.parts.
func (h *Hub) subscribeWatcher(w *watcher) {
	targetsByShard := map[uint32][]target{}
	isListed := map[target]bool{}
	for _, t := range w.queuedTargets {
		if shard := h.findShard(t.text); !isListed[t] {
			targetsByShard[shard], isListed[t] = append(targetsByShard[shard], t), true
		}
	}
	w.parts, w.queuedTargets = make([]part, 0, len(targetsByShard)), nil
	for _, shard := range slices.Sorted(maps.Keys(targetsByShard)) {
		targets := targetsByShard[shard]
		w.parts = append(w.parts, part{shard: shard, targets: targets, sequence: h.addTargets(shard, targets, w)})
		for _, t := range targets {
			if t.isPrefix {
				h.openListing(t)
			}
		}
	}
	h.spentTargetCount += len(isListed)
	h.schedule(w)
}
