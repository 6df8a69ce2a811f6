package watch

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// The keys of a watch often share a group, and thus a shard, while each has another directory. So a hub first locates a
// sample of those for which it has no hint. If two are on one shard, it subscribes to the others there too. That
// shard redirects any key that it lacks (P2), so a wrong guess costs only a round trip.
const (
	// sampledKeyCount keys have directories with different leaders, so that a slow one delays nothing.
	sampledKeyCount = 4
	// maxUnsampledKeys without a hint go straight to their directories.
	maxUnsampledKeys = 2 * sampledKeyCount
	// hintsPerTarget lookups of hints cost as much as the subscription to one target.
	hintsPerTarget = 8
)

// locationGuess is a part of a watcher.
type locationGuess struct {
	isSampled       bool
	guessedLocation uint32 // encoded as wire.Item.Location; 0 stands for each key's directory
}

// chooseShard returns the shard on which w subscribes to t.
func (h *Hub) chooseShard(w *watcher, t target) uint32 {
	if t.isPrefix || h.keys[t.text] != nil {
		return h.findShard(t.text)
	}
	return h.ChooseShard(t.text, w.guessedLocation)
}

// selectSample returns keys from all over targets, or nil if few of those lack a hint.
func (h *Hub) selectSample(targets []target) (sample []string) {
	var unhintedKeys []string
	for _, t := range targets {
		if !t.isPrefix && keyspace.IsMovable(t.text) && h.keys[t.text] == nil && h.ChooseShard(t.text, 0) == h.findDirectory(t.text) {
			unhintedKeys = append(unhintedKeys, t.text)
		}
	}
	if len(unhintedKeys) <= maxUnsampledKeys {
		return nil
	}
	leaders := []uint32{0} // a directory without a leader is of no use either
	for keys := range slices.Chunk(unhintedKeys, (len(unhintedKeys)+sampledKeyCount-1)/sampledKeyCount) {
		for _, key := range keys {
			if leader := h.Routes.FindLeader(h.findDirectory(key)); !slices.Contains(leaders, leader) {
				sample, leaders = append(sample, key), append(leaders, leader)
				break
			}
		}
	}
	return sample
}

// startSampling reports whether w waits for a sample. It then joins sampledWatchers once two locations agree, or all
// but one of more than two have arrived.
func (h *Hub) startSampling(w *watcher) bool {
	sample := h.selectSample(w.queuedTargets)
	if len(sample) == 0 {
		return false
	}
	h.spentTargetCount += len(sample) + len(w.queuedTargets)/hintsPerTarget
	var locations []uint32
	answerCount, neededCount := 0, max(len(sample)-1, min(len(sample), 2))
	for _, key := range sample {
		h.LocateKey(key, func(response *wire.Response) {
			if w.isSampled {
				return
			}
			answerCount++
			for _, item := range response.Items {
				if w.isSampled = len(sample) == 1 || slices.Contains(locations, item.Location); w.isSampled {
					w.guessedLocation = item.Location
				}
				locations = append(locations, item.Location)
			}
			if w.isSampled = w.isSampled || len(locations) == neededCount || answerCount == len(sample); w.isSampled {
				h.sampledWatchers = append(h.sampledWatchers, w)
				h.startQueuedWatchers()
			}
		})
	}
	return true
}

// checkGuessedKeys takes those of a shard without a leader to their directories, because their watches may not need it.
func (h *Hub) checkGuessedKeys(number uint32) {
	shard := &h.shards[number]
	shard.guessedKeys = slices.DeleteFunc(shard.guessedKeys, func(k *watchedKey) bool { return !k.isGuessed })
	for len(shard.guessedKeys) > 0 && h.Routes.FindLeader(number) == 0 && h.canSubscribe() {
		k := shard.guessedKeys[0]
		shard.guessedKeys, k.isGuessed = shard.guessedKeys[1:], false
		h.spentTargetCount++
		h.moveKey(k, h.findDirectory(k.text), keyUnlocated)
	}
}
