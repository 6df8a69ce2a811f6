package txn

import (
	"maps"
	"slices"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// watchedCopies merges reads and pushed changes, and computes what the application has not seen.
//
// A pushed change overrides a read of the same key. The read follows the subscription, so it saw
// either a pushed change or a version older than all of them.
type watchedCopies struct {
	shardCount    uint32
	delivered     map[string]uint64     // the versions of the existing objects that were delivered
	staged        map[string]*wire.Item // not yet delivered
	missingShards []uint32              // sorted; must be read
	loadedShards  []uint32              // sorted; staged has all their objects
	isConsistent  bool
	hasDelivered  bool
}

func newWatchedCopies(shardCount uint32) watchedCopies {
	return watchedCopies{shardCount: shardCount, delivered: map[string]uint64{}, staged: map[string]*wire.Item{}}
}

func (c *watchedCopies) isOnShards(key string, sortedShards []uint32) bool {
	_, found := slices.BinarySearch(sortedShards, keyspace.FindShard(key, c.shardCount))
	return found
}

func uniteShards(a, b []uint32) []uint32 {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

func (c *watchedCopies) applyFrame(frame *wire.WatchFrame) {
	if len(frame.ReloadShards) > 0 {
		reloaded := uniteShards(frame.ReloadShards, nil)
		maps.DeleteFunc(c.staged, func(key string, _ *wire.Item) bool { return c.isOnShards(key, reloaded) })
		c.missingShards = uniteShards(c.missingShards, reloaded)
	}
	for _, item := range frame.Items {
		c.staged[item.Key] = item
	}
	c.isConsistent = frame.Consistent
}

// addLoaded records all objects of missingShards.
func (c *watchedCopies) addLoaded(items []*wire.Item) {
	for _, item := range items {
		if c.staged[item.Key] == nil {
			c.staged[item.Key] = item
		}
	}
	c.loadedShards, c.missingShards = uniteShards(c.loadedShards, c.missingShards), nil
}

// takeChanges returns the difference between the delivered state and the staged one.
func (c *watchedCopies) takeChanges() (Frame, error) {
	frame := Frame{Initial: !c.hasDelivered, Objects: make([]Object, 0, len(c.staged))}
	if len(c.loadedShards) > 0 {
		for key := range c.delivered {
			if c.staged[key] == nil && c.isOnShards(key, c.loadedShards) {
				c.staged[key] = &wire.Item{Key: key, Absent: true}
			}
		}
	}
	for key, item := range c.staged {
		version, existed := c.delivered[key]
		if !frame.Initial && existed != item.Absent && (item.Absent || version == item.Version) {
			continue
		}
		object, err := DecodeItem(item)
		if err != nil {
			return Frame{}, err
		}
		if frame.Objects = append(frame.Objects, object); item.Absent {
			delete(c.delivered, key)
		} else {
			c.delivered[object.Key] = item.Version
		}
	}
	slices.SortFunc(frame.Objects, func(a, b Object) int { return strings.Compare(a.Key, b.Key) })
	if len(c.loadedShards) > 0 {
		c.staged = map[string]*wire.Item{} // a load leaves the map far larger than a frame needs
	}
	clear(c.staged)
	c.loadedShards, c.hasDelivered = nil, true
	return frame, nil
}
