package wire

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/keyspace"
)

const (
	// MaxWatchTargets is the most keys and prefixes that one watch has.
	MaxWatchTargets = 10_000
	// WatchWindow is how far a watch's frames may run ahead of the position that its client has
	// reported. A frame advances the position by one, plus one per WatchPositionBytes.
	WatchWindow        = 64
	WatchPositionBytes = 16 << 10
)

func (c *checker) checkWatch(watch *WatchRequest) {
	c.require(watch.Id != 0, "watch has no ID")
	c.checkLimit("count of watched keys and prefixes", len(watch.Keys)+len(watch.Prefixes), MaxWatchTargets)
	for _, key := range slices.Concat(watch.Keys, watch.Prefixes) {
		c.checkKey(key)
	}
	for _, prefix := range watch.Prefixes {
		_, isTagged := keyspace.FindTag(prefix)
		c.require(isTagged, "watched prefix has no whole {tag}")
	}
}
