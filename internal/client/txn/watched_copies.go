package txn

import (
	"maps"
	"slices"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// watchedCopies merges reads and pushed changes, and computes what the application has not seen.
//
// A pushed change overrides a read of the same key. The read follows the subscription, so it saw
// either a pushed change or a version older than all of them.
type watchedCopies struct {
	shardCount uint32
	// keys are the watched keys, sorted, and keyVersions their delivered versions; 0 if absent. A map
	// would give the garbage collector one object per key and watch to mark.
	keys          []string
	keyVersions   []uint64
	delivered     map[string]uint64     // the versions of the other existing objects that were delivered
	staged        map[string]*wire.Item // not yet delivered
	missingShards []uint32              // sorted; must be read
	loadedShards  []uint32              // sorted; staged has all their objects
	hasDelivered  bool
}

func newWatchedCopies(shardCount uint32, sortedKeys []string) watchedCopies {
	return watchedCopies{
		shardCount: shardCount, keys: sortedKeys, keyVersions: make([]uint64, len(sortedKeys)),
		delivered: map[string]uint64{}, staged: map[string]*wire.Item{},
	}
}

// packStrings replaces texts with parts of one allocation.
func packStrings(texts []string) {
	packed := strings.Clone(strings.Join(texts, ""))
	for i, text := range texts {
		texts[i], packed = packed[:len(text)], packed[len(text):]
	}
}

// recordDelivery stores item's version, and reports whether it differs from the one delivered before.
func (c *watchedCopies) recordDelivery(item *wire.Item) (isChanged bool) {
	previous, version := uint64(0), item.Version
	if item.Absent {
		version = 0
	}
	if index, isListed := slices.BinarySearch(c.keys, item.Key); isListed {
		previous, c.keyVersions[index] = c.keyVersions[index], version
	} else if previous = c.delivered[item.Key]; item.Absent {
		delete(c.delivered, item.Key)
	} else {
		c.delivered[strings.Clone(item.Key)] = version
	}
	return version != previous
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
	for _, item := range c.staged {
		if !c.recordDelivery(item) && !frame.Initial {
			continue
		}
		object, err := DecodeItem(item)
		if err != nil {
			return Frame{}, err
		}
		frame.Objects = append(frame.Objects, object)
	}
	slices.SortFunc(frame.Objects, func(a, b Object) int { return strings.Compare(a.Key, b.Key) })
	if len(c.loadedShards) > 0 {
		c.staged = map[string]*wire.Item{} // a load leaves the map far larger than a frame needs
	}
	clear(c.staged)
	c.loadedShards, c.hasDelivered = nil, true
	return frame, nil
}
