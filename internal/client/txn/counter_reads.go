package txn

import (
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
	counters := make([]map[string]int64, len(keys))
	for index, key := range keys {
		item, err := t.readCounter(&t.entries[t.findOrAddEntry(key)], wire.WholeObject)
		if err == nil {
			counters[index], err = decodeCounters(item)
		}
		if err != nil {
			return nil, t.endRunOnError(err)
		}
	}
	return counters, t.endRead(nil)
}

// decodeCounters takes a wire.WholeObject.
func decodeCounters(item *wire.Item) (counters map[string]int64, err error) {
	var stored wire.StoredObject
	if err := stored.UnmarshalVTUnsafe(item.Content); err != nil {
		return nil, fmt.Errorf("qgraph: the counters of object %q are malformed: %w", item.Key, err)
	}
	if len(stored.Counters) > 0 {
		counters = make(map[string]int64, len(stored.Counters))
	}
	for _, counter := range stored.Counters {
		counters[counter.Name] = counter.Value
	}
	return counters, nil
}
