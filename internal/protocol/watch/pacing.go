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

// A client can close thousands of watches at once. A hub removes removalsPerTick of their subscriptions per tick, which exceeds
// what watchers and live queries can add.
const removalsPerTick = targetsPerTick + maxPagesPerTick

// subscriptionPacer is a part of a Hub.
type subscriptionPacer struct {
	// spentTargetCount falls by targetsPerTick per tick. A shard or watcher may exceed that, and then delays the next.
	spentTargetCount int
	queuedWatchers   []*watcher // in order of arrival; may include closed ones
	sampledWatchers  []*watcher // have left queuedWatchers for startSampling, and precede them now
	// removedTargetCount is the like of spentTargetCount for the subscriptions of closedOwners.
	removedTargetCount int
	closedOwners       []subscriptionOwner // in order of closing
}

// subscriptionOwner is a watcher or a live query.
type subscriptionOwner interface {
	// unsubscribeAll follows the close, and returns the number of subscriptions that it has removed.
	unsubscribeAll(h *Hub) (targetCount int)
}

func (p *subscriptionPacer) canSubscribe() bool { return p.spentTargetCount < targetsPerTick }

// isShardPaced reports whether a shard is unsubscribed only because other subscriptions come first, here or at its leader.
func (h *Hub) isShardPaced(number uint32) bool {
	shard := &h.shards[number]
	if u := shard.upstream; u != nil && !shard.isAcknowledged(shard.lastSequence) && u.acknowledgedAt != 0 && h.Process.Now-u.acknowledgedAt < maxFrontierLag {
		return true
	}
	return !h.canSubscribe() && !shard.isSubscribed() && h.Routes.FindLeader(number) != 0
}

func (h *Hub) startQueuedWatchers() {
	for len(h.sampledWatchers)+len(h.queuedWatchers) > 0 && h.canSubscribe() {
		queue := &h.sampledWatchers
		if len(*queue) == 0 {
			queue = &h.queuedWatchers
		}
		w := (*queue)[0]
		if *queue = fifo.RemoveAt(*queue, 0); !w.isClosed && (w.isSampled || !h.startSampling(w)) {
			h.subscribeWatcher(w)
		}
	}
}

// subscribeWatcher turns w.queuedTargets into w.parts.
func (h *Hub) subscribeWatcher(w *watcher) {
	targetsByShard := map[uint32][]target{}
	isListed := map[target]bool{}
	for _, t := range w.queuedTargets {
		if shard := h.chooseShard(w, t); !isListed[t] {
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
	spentCount := h.spentTargetCount + len(isListed)
	for _, p := range w.parts {
		h.attachShard(p.shard) // counts the same targets
	}
	h.spentTargetCount = max(h.spentTargetCount, spentCount)
	h.wake(w)
}

func (h *Hub) queueUnsubscription(owner subscriptionOwner) {
	h.closedOwners = append(h.closedOwners, owner)
	h.unsubscribeClosedOwners()
}

func (h *Hub) tickUnsubscriptions() {
	h.removedTargetCount = max(h.removedTargetCount-removalsPerTick, 0)
	h.unsubscribeClosedOwners()
}

func (h *Hub) unsubscribeClosedOwners() {
	for len(h.closedOwners) > 0 && h.removedTargetCount < removalsPerTick {
		owner := h.closedOwners[0]
		h.closedOwners = fifo.RemoveAt(h.closedOwners, 0)
		h.removedTargetCount += owner.unsubscribeAll(h)
	}
}

func (w *watcher) unsubscribeAll(h *Hub) (targetCount int) {
	for _, p := range w.parts {
		for _, t := range p.targets {
			if t.isPrefix {
				h.closeListing(t)
			}
		}
		h.removeTargets(p.shard, p.targets, w)
		targetCount += len(p.targets)
	}
	h.targetBytes -= w.targetBytes
	return targetCount
}
