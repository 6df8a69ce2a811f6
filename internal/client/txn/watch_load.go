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

// A load scans one page of each of several prefixes at once. That number starts at 1, and doubles up to
// maxConcurrentScans while the pages of a round have at most maxScanRoundBytes together.
const (
	maxConcurrentScans = 64
	maxScanRoundBytes  = 1 << 20
)

// ConcurrentRunner calls function with each index below count, and returns once all calls have.
type ConcurrentRunner func(count int, function func(index int))

// SetConcurrentRunner must precede Next. Without it, a load sends one request at a time.
func (w *Watcher) SetConcurrentRunner(runner ConcurrentRunner) { w.runConcurrently = runner }

var errWatchTooLarge = fmt.Errorf("%w: the watch covers more than %d objects", ErrTooLarge, keyspace.MaxReadObjects)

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
	if err := w.scanPrefixes(reader); err != nil {
		return err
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

// scanPrefixes reads the remaining pages of the prefixes of the missing shards.
func (w *Watcher) scanPrefixes(reader *Tx) error {
	isScanned := func(prefix string) bool { return w.load.scanStarts[prefix] >= keyspace.FindPrefixEnd(prefix) }
	remaining := slices.DeleteFunc(slices.Clone(w.options.Prefixes), func(prefix string) bool {
		return !w.copies.missing.containsShardOf(prefix) || isScanned(prefix)
	})
	for scanCount := 1; len(remaining) > 0; {
		round := remaining[:min(scanCount, len(remaining))]
		byteCount, err := w.scanNextPages(reader, round)
		if err = cmp.Or(err, w.pauseIfReportIsDue()); err != nil {
			return err
		}
		unfinished := slices.DeleteFunc(round, isScanned)
		remaining = remaining[len(round)-len(unfinished):]
		copy(remaining, unfinished)
		if byteCount > maxScanRoundBytes {
			scanCount = max(scanCount/2, 1)
		} else if w.runConcurrently != nil {
			scanCount = min(2*scanCount, maxConcurrentScans)
		}
	}
	return nil
}

// scanNextPages adds the next page of each of prefixes to w.load, also if another fails. It omits the keys that loadKeys has read.
func (w *Watcher) scanNextPages(reader *Tx, prefixes []string) (byteCount int, err error) {
	load, responses, scanErrors := &w.load, make([]*wire.Response, len(prefixes)), make([]error, len(prefixes))
	scanPage := func(scanner *Tx, index int) {
		prefix := prefixes[index]
		responses[index], scanErrors[index] = scanner.callScan(&wire.ScanRequest{
			Shard: keyspace.FindShard(prefix, reader.sessionServer.ShardCount), Start: cmp.Or(load.scanStarts[prefix], prefix),
			End: keyspace.FindPrefixEnd(prefix), Limit: keyspace.MaxKeysPerRead, ThroughSessionServer: true,
		})
	}
	if len(prefixes) == 1 {
		scanPage(reader, 0)
	} else {
		w.runConcurrently(len(prefixes), func(index int) {
			scanner := w.newReader(reader.ctx, reader.sessionServer)
			defer scanner.releaseMemory()
			scanPage(scanner, index)
		})
	}
	if load.scanStarts == nil {
		load.scanStarts = map[string]string{}
	}
	for index, response := range responses {
		if scanErrors[index] != nil {
			continue
		}
		for _, item := range response.Items {
			byteCount += len(item.Key) + len(item.Content)
			if _, isListed := slices.BinarySearch(w.options.Keys, item.Key); !isListed {
				load.items = append(load.items, item)
			}
		}
		load.scanStarts[prefixes[index]] = response.Range.End
	}
	if len(load.items) > keyspace.MaxReadObjects {
		*load = watchLoad{}
		return 0, errWatchTooLarge
	}
	return byteCount, cmp.Or(scanErrors...)
}
