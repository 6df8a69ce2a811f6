package txn

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// errLoadPaused interrupts a load between two responses, so that the watcher consumes its frames. The session server
// would otherwise drop the backlog, and request the same load again.
var errLoadPaused = errors.New("qgraph: the watch must report its position before its load continues")

// watchLoad is what a watcher has read of its missing objects so far. It outlives a pause and an error.
type watchLoad struct {
	items []*wire.Item // with distinct keys
	// scanStarts has the start of the next page, or the prefix's end, for each prefix whose scan has begun.
	scanStarts map[string]string
}

// discardReads forgets the keys and prefixes that must be read again.
func (l *watchLoad) discardReads(isReloaded func(key string) bool) {
	l.items = slices.DeleteFunc(l.items, func(item *wire.Item) bool { return isReloaded(item.Key) })
	maps.DeleteFunc(l.scanStarts, func(prefix, _ string) bool { return isReloaded(prefix) })
}

// loadMissingObjects needs no validation: the session server marks a frame consistent only once its
// changes cover everything that these reads can have seen.
func (w *Watcher) loadMissingObjects(reader *Tx) error {
	if err := w.loadKeys(reader); err != nil {
		return err
	}
	for _, prefix := range w.options.Prefixes {
		if w.copies.missing.containsShardOf(prefix) {
			if err := w.scanPrefix(reader, prefix); err != nil {
				return err
			}
		}
	}
	w.copies.addLoaded(w.load.items)
	if len(w.options.Prefixes) > 0 { // a read caches its items itself, but a scan does not
		w.cacheItems(w.load.items)
	}
	w.load = watchLoad{}
	return nil
}

// pauseIfReportIsDue returns errLoadPaused if consuming the received frames would make a report due.
func (w *Watcher) pauseIfReportIsDue() error {
	if w.getReceivedPosition()-w.reportedPosition >= reportedPositions {
		return errLoadPaused
	}
	return nil
}

// loadKeys reads the missing keys, and the watched keys of the missing shards, that w.load lacks.
func (w *Watcher) loadKeys(reader *Tx) error {
	var loaded itemSet
	loaded.addAll(w.load.items)
	var names []itemName
	for _, key := range unite(w.options.Keys, w.copies.missing.keys) {
		if name := (itemName{key: key}); loaded[name] == nil && w.copies.missing.contains(key) {
			names = append(names, name)
		}
	}
	if len(names) == 0 {
		return nil
	}
	return reader.fetchItems(names, readOptions{throughSessionServer: true, afterResponse: w.pauseIfReportIsDue}, func(item *wire.Item) {
		w.load.items = append(w.load.items, item)
	})
}

// scanPrefix reads the remaining pages of prefix. It omits the keys that loadKeys has read.
func (w *Watcher) scanPrefix(reader *Tx, prefix string) error {
	load := &w.load
	if load.scanStarts == nil {
		load.scanStarts = map[string]string{}
	}
	shard, end := keyspace.FindShard(prefix, reader.sessionServer.ShardCount), keyspace.FindPrefixEnd(prefix)
	for start := cmp.Or(load.scanStarts[prefix], prefix); start < end; start = load.scanStarts[prefix] {
		request := &wire.ScanRequest{Shard: shard, Start: start, End: end, Limit: keyspace.MaxKeysPerRead, ThroughSessionServer: true}
		response, err := reader.callScan(request)
		if err != nil {
			return err
		}
		for _, item := range response.Items {
			if _, isListed := slices.BinarySearch(w.options.Keys, item.Key); !isListed {
				load.items = append(load.items, item)
			}
		}
		if load.scanStarts[prefix] = response.Range.End; len(load.items) > keyspace.MaxReadObjects {
			*load = watchLoad{}
			return fmt.Errorf("%w: the watch covers more than %d objects", ErrTooLarge, keyspace.MaxReadObjects)
		}
		if err := w.pauseIfReportIsDue(); err != nil {
			return err
		}
	}
	return nil
}
