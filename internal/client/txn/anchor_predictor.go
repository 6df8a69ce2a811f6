package txn

import (
	"slices"
	"sync/atomic"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

const (
	maxAnchoredKeys = 8
	// A wrong guess costs twice what a right one saves. A score is between 0 and maxAnchorScore.
	anchorMissPenalty, minAnchorScore, maxAnchorScore = 2, 4, 16
)

// anchorPredictor learns which key of a transaction's first read is its group's anchor: the object whose directory shard has
// the group. A client then finds a group that it has never read (journal/location-hints.md). It is safe for concurrent use.
type anchorPredictor struct {
	scores [maxAnchoredKeys + 1][maxAnchoredKeys]atomic.Int32 // by the number of keys, and a key's index
}

// guessLocation returns the location of the group of keys, or 0.
func (p *anchorPredictor) guessLocation(keys []string, shardCount uint32) uint32 {
	if len(keys) < 2 || len(keys) > maxAnchoredKeys {
		return 0
	}
	for index, key := range keys {
		if p.scores[len(keys)][index].Load() >= minAnchorScore {
			return wire.EncodeLocation(keyspace.FindShard(key, shardCount))
		}
	}
	return 0
}

// recordRead takes the keys and the items of a first read that had no hint. A concurrent update of a score may be lost.
func (p *anchorPredictor) recordRead(keys []string, items []*wire.Item, shardCount uint32) {
	if len(keys) > maxAnchoredKeys {
		return
	}
	for _, item := range items {
		index := slices.Index(keys, item.Key)
		if index < 0 {
			continue
		}
		change := int32(-anchorMissPenalty)
		sharesLocation := func(other *wire.Item) bool { return other != item && other.Location == item.Location }
		if item.Location == wire.EncodeLocation(keyspace.FindShard(item.Key, shardCount)) && slices.ContainsFunc(items, sharesLocation) {
			change = 1
		}
		score := &p.scores[len(keys)][index]
		score.Store(min(max(score.Load()+change, 0), maxAnchorScore))
	}
}
