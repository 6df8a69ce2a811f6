package txn

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// CounterName identifies one counter of one object.
type CounterName struct{ Key, Counter string }

// PrefetchCounters reads counters in parallel, so that Tx.GetCounter needs no request for them.
func PrefetchCounters(t *Tx, counters []CounterName) error {
	if err := t.beginRead(); err != nil {
		return err
	}
	defer t.endCall()
	names := make([]itemName, 0, len(counters))
	for _, name := range counters {
		// GetCounter reports a bad name, in the order of its caller's other errors.
		if cmp.Or(t.checkKey(name.Key), t.checkReadRight(name.Key), checkCounterName(name.Counter)) == nil {
			names = append(names, itemName{name.Key, name.Counter})
		}
	}
	return t.endRunOnError(t.prefetchCounters(names))
}

// prefetchCounters fetches those of names that the run lacks.
func (t *Tx) prefetchCounters(names []itemName) error {
	missing, isListed := make([]itemName, 0, len(names)), make(map[itemName]bool, len(names))
	for _, name := range names {
		index, found := t.findEntry(name.key)
		isRead := found && t.entries[index].findCounter(name.counter) != nil
		if !isRead && !isListed[name] && t.findConsistentItem(name) == nil && t.prefetched[name] == nil {
			missing, isListed[name] = append(missing, name), true
		}
	}
	if len(missing) > keyspace.MaxReadObjects {
		return fmt.Errorf("%w: the transaction reads %d counters; the limit is %d", ErrTooLarge, len(missing), keyspace.MaxReadObjects)
	}
	return t.fetchItems(missing, readOptions{}, func(item *wire.Item) { t.prefetched.addAll([]*wire.Item{item}) })
}

// ListCounters returns all counters of each of keys, by name, in a read-only transaction. The result is nil for an
// object that has none. The read set then has the whole objects, so the creation of a counter is a conflict too.
func ListCounters(t *Tx, keys []string) ([]map[string]int64, error) {
	objects, err := ReadWholeObjects(t, keys)
	if err != nil {
		return nil, err
	}
	counters := make([]map[string]int64, len(keys))
	for index, object := range objects {
		if len(object.GetCounters()) > 0 {
			counters[index] = make(map[string]int64, len(object.Counters))
		}
		for _, counter := range object.GetCounters() {
			counters[index][counter.Name] = counter.Value
		}
	}
	return counters, nil
}

// ReadWholeObjects returns the content, counters and placement of each of keys, in a read-only transaction. The result is
// nil for an absent object.
func ReadWholeObjects(t *Tx, keys []string) ([]*wire.SnapshotObject, error) {
	if err := t.beginRead(); err != nil {
		return nil, err
	}
	defer t.endCall()
	names := make([]itemName, len(keys))
	for index, key := range keys {
		if err := cmp.Or(t.checkKey(key), t.checkReadRight(key)); err != nil {
			return nil, t.endRunOnError(err)
		}
		names[index] = itemName{key, wire.WholeObject}
	}
	if err := t.prefetchCounters(names); err != nil {
		return nil, t.endRunOnError(err)
	}
	objects := make([]*wire.SnapshotObject, len(keys))
	for index, key := range keys {
		item, err := t.readCounter(&t.entries[t.findOrAddEntry(key)], wire.WholeObject)
		if err == nil && !item.Absent {
			objects[index], err = decodeWholeObject(key, item)
		}
		if err != nil {
			return nil, t.endRunOnError(err)
		}
	}
	return objects, t.endRead(nil)
}

// decodeWholeObject shares no memory with item, which is a wire.WholeObject.
func decodeWholeObject(key string, item *wire.Item) (*wire.SnapshotObject, error) {
	var stored wire.StoredObject
	if err := stored.UnmarshalVTUnsafe(bytes.Clone(item.Content)); err != nil {
		return nil, fmt.Errorf("qgraph: the counters of object %q are malformed: %w", key, err)
	}
	object := &wire.SnapshotObject{Key: key, Content: stored.Content}
	if stored.Placement.GetGroup() != 0 {
		object.Placement = stored.Placement
	}
	for _, counter := range stored.Counters {
		object.Counters = append(object.Counters, &wire.SnapshotCounter{Name: counter.Name, Value: counter.Value})
	}
	return object, nil
}
