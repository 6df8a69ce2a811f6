package txn

import (
	"cmp"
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
	// keys are the watched keys, sorted, and keyVersions their delivered versions; 0 if absent. A map
	// would give the garbage collector one object per key and watch to mark.
	keys         []string
	keyVersions  []uint64
	delivered    map[string]uint64     // the versions of the other existing objects that were delivered
	staged       map[string]*wire.Item // not yet delivered
	missing      selectedObjects       // must be read
	loaded       selectedObjects       // staged has all those that exist
	hasDelivered bool
	sizes        *objectSizes // nil without a limit on bytes
}

// selectedObjects are all watched objects of some directory shards, and those with some keys. Both lists are sorted.
type selectedObjects struct {
	shardCount uint32
	shards     []uint32
	keys       []string
}

func (s *selectedObjects) isEmpty() bool { return len(s.shards)+len(s.keys) == 0 }

func (s *selectedObjects) clear() { s.shards, s.keys = nil, nil }

func (s *selectedObjects) add(other *selectedObjects) {
	s.shards, s.keys = unite(s.shards, other.shards), unite(s.keys, other.keys)
}

func (s *selectedObjects) containsShardOf(key string) bool {
	_, found := slices.BinarySearch(s.shards, keyspace.FindShard(key, s.shardCount))
	return found
}

func (s *selectedObjects) contains(key string) bool {
	_, found := slices.BinarySearch(s.keys, key)
	return found || s.containsShardOf(key)
}

// unite returns the distinct elements of a and b, sorted.
func unite[E cmp.Ordered](a, b []E) []E {
	united := slices.Concat(a, b)
	slices.Sort(united)
	return slices.Compact(united)
}

func newWatchedCopies(shardCount uint32, sortedKeys []string) watchedCopies {
	return watchedCopies{
		keys: sortedKeys, keyVersions: make([]uint64, len(sortedKeys)),
		missing: selectedObjects{shardCount: shardCount}, loaded: selectedObjects{shardCount: shardCount},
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

// revertToDelivered forgets what the application has not seen, and returns what it has, for another subscription.
func (c *watchedCopies) revertToDelivered() *wire.HeldObjects {
	clear(c.staged)
	c.missing.clear()
	c.loaded.clear()
	if !c.hasDelivered {
		return nil
	}
	return listHeldObjects(slices.Concat(c.keys, slices.Sorted(maps.Keys(c.delivered))), func(index int, key string) uint64 {
		if index < len(c.keys) {
			return c.keyVersions[index]
		}
		return c.delivered[key]
	})
}

// listHeldObjects omits the keys whose version is 0. It returns nil if the others exceed a limit, which makes the client load them again.
func listHeldObjects(keys []string, findVersion func(index int, key string) uint64) *wire.HeldObjects {
	const maxKeyBytes = 4 << 20
	held, keyBytes := new(wire.HeldObjects), 0
	for i, key := range keys {
		if version := findVersion(i, key); version != 0 {
			held.Keys, held.Versions, keyBytes = append(held.Keys, key), append(held.Versions, version), keyBytes+len(key)
		}
	}
	if keyBytes > maxKeyBytes || len(held.Keys) > keyspace.MaxReadObjects {
		return nil
	}
	return held
}

// addMissing discards the objects that frame asks to read again, and returns them.
func (c *watchedCopies) addMissing(frame *wire.WatchFrame) *selectedObjects {
	reloaded := &selectedObjects{shardCount: c.missing.shardCount, keys: unite(frame.ReloadKeys, nil)}
	narrowedShards := map[uint32]bool{}
	for _, key := range reloaded.keys {
		narrowedShards[keyspace.FindShard(key, reloaded.shardCount)] = true
	}
	reloaded.shards = slices.DeleteFunc(unite(frame.ReloadShards, nil), func(shard uint32) bool { return narrowedShards[shard] })
	maps.DeleteFunc(c.staged, func(key string, _ *wire.Item) bool { return reloaded.contains(key) })
	c.missing.add(reloaded)
	return reloaded
}

func (c *watchedCopies) applyFrame(frame *wire.WatchFrame) {
	for _, item := range frame.Items {
		c.staged[item.Key] = item
	}
}

// addLoaded records all missing objects.
func (c *watchedCopies) addLoaded(items []*wire.Item) {
	for _, item := range items {
		if c.staged[item.Key] == nil {
			c.staged[item.Key] = item
		}
	}
	c.loaded.add(&c.missing)
	c.missing.clear()
}

// takeChanges returns the difference between the delivered state and the staged one.
func (c *watchedCopies) takeChanges() (Frame, error) {
	frame := Frame{Initial: !c.hasDelivered, Objects: make([]Object, 0, len(c.staged))}
	if !c.loaded.isEmpty() {
		for key := range c.delivered {
			if c.staged[key] == nil && c.loaded.contains(key) {
				c.staged[key] = &wire.Item{Key: key, Absent: true}
			}
		}
	}
	for _, item := range c.staged {
		if c.sizes.recordItem(item); !c.recordDelivery(item) && !frame.Initial {
			continue
		}
		object, err := DecodeItem(item)
		if err != nil {
			return Frame{}, err
		}
		frame.Objects = append(frame.Objects, object)
	}
	slices.SortFunc(frame.Objects, func(a, b Object) int { return strings.Compare(a.Key, b.Key) })
	if !c.loaded.isEmpty() {
		c.staged = map[string]*wire.Item{} // a load leaves the map far larger than a frame needs
	}
	clear(c.staged)
	c.loaded.clear()
	c.hasDelivered = true
	return frame, nil
}
