package txn

import (
	"cmp"
	"fmt"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// watchLoad is what a watcher has read of its missing shards so far. It outlives an error, so that a load also
// finishes if it takes longer than the timeout of each call of Next.
type watchLoad struct {
	items []*wire.Item
	// prefixIndex is the index in WatchOptions.Prefixes of the first prefix that is not completely scanned.
	prefixIndex int
	// scanStart is the start of that prefix's next page, or "" for its first.
	scanStart string
}

// loadMissingShards needs no validation: the session server marks a frame consistent only once its
// changes cover everything that these reads can have seen.
func (w *Watcher) loadMissingShards(reader *Tx) error {
	if err := w.loadKeys(reader); err != nil {
		return err
	}
	for load := &w.load; load.prefixIndex < len(w.options.Prefixes); load.prefixIndex++ {
		if prefix := w.options.Prefixes[load.prefixIndex]; w.copies.isOnShards(prefix, w.copies.missingShards) {
			if err := load.scanPrefix(reader, prefix); err != nil {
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

// loadKeys reads the watched keys of the missing shards that w.load lacks.
func (w *Watcher) loadKeys(reader *Tx) error {
	var loaded itemSet
	loaded.addAll(w.load.items)
	var names []itemName
	for _, key := range w.options.Keys {
		if name := (itemName{key: key}); loaded[name] == nil && w.copies.isOnShards(key, w.copies.missingShards) {
			names = append(names, name)
		}
	}
	return reader.fetchItems(names, readOptions{throughSessionServer: true}, func(item *wire.Item) {
		w.load.items = append(w.load.items, item)
	})
}

// scanPrefix reads the remaining pages of prefix.
func (l *watchLoad) scanPrefix(reader *Tx, prefix string) error {
	shard, end := keyspace.FindShard(prefix, reader.sessionServer.ShardCount), keyspace.FindPrefixEnd(prefix)
	for l.scanStart = cmp.Or(l.scanStart, prefix); l.scanStart < end; {
		request := &wire.ScanRequest{Shard: shard, Start: l.scanStart, End: end, Limit: keyspace.MaxKeysPerRead, ThroughSessionServer: true}
		response, err := reader.callScan(request)
		if err != nil {
			return err
		}
		if len(l.items)+len(response.Items) > keyspace.MaxReadObjects {
			*l = watchLoad{}
			return fmt.Errorf("%w: the watch covers more than %d objects", ErrTooLarge, keyspace.MaxReadObjects)
		}
		l.items, l.scanStart = append(l.items, response.Items...), response.Range.End
	}
	l.scanStart = ""
	return nil
}
