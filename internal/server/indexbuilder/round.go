package indexbuilder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

const (
	// A cursor stops once it has collected maxMovedKeyBytes of the keys of moved objects.
	maxMovedKeyBytes = 512 << 10
	// A transaction writes or deletes at most maxEntriesPerObject entries for each object of a page.
	maxEntriesPerObject = 8
	// A transaction writes unique entries without reading them in its first maxBlindRuns runs.
	maxBlindRuns = 6
	// overloadRetryDelay precedes each retry of a batch of moved objects that has failed with txn.ErrOverloaded.
	overloadRetryDelay = 100 * time.Millisecond
)

// round is the work on one index between two updates of its record.
type round struct {
	Builder
	index   *index.Index
	catalog *index.Catalog
	record  *wire.IndexRecord // a copy, which takes the progress
	endsAt  time.Duration
}

// advanceCursor passes the pages at cursor to visit, until the round's time is up or visit sets isFull.
// locateRange returns the shard and the key prefix of each range.
func (r *round) advanceCursor(
	ctx context.Context, cursor *wire.IndexCursor, pageSize int, locateRange func(number uint32) (shard uint32, prefix string),
	visit func(shard uint32, items []*wire.Item) (isFull bool, err error),
) error {
	for isLast := false; cursor.Range < cursor.EndRange && !isLast; {
		shard, prefix := locateRange(cursor.Range)
		scan := &wire.ScanRequest{
			Shard: shard, Start: cmp.Or(cursor.Start, prefix, keyspace.FirstApplicationKey), End: keyspace.FindPrefixEnd(prefix),
			Limit: uint32(pageSize), ListsDirectory: true, CatalogVersion: r.record.ChangedVersion,
		}
		page, err := r.sendRequest(ctx, true, &wire.Request{Operation: &wire.Request_Scan{Scan: scan}})
		if err == nil && len(page.Items) > 0 {
			isLast, err = visit(shard, page.Items)
		}
		if err != nil {
			return fmt.Errorf("shard %d: %w", shard, err)
		}
		if cursor.Start = page.Range.End; !page.Truncated {
			cursor.Range, cursor.Start = cursor.Range+1, ""
		}
		isLast = isLast || r.Runtime.GetMonotonicTime() > r.endsAt
	}
	return nil
}

// deleteEntries follows the catalog that has ended the maintenance, so no entry can be added afterwards.
func (r *round) deleteEntries(ctx context.Context) error {
	prefixes := r.index.ListPartitionPrefixes()
	locatePartition := func(number uint32) (uint32, string) {
		return keyspace.FindShard(prefixes[number], r.ShardCount), prefixes[number]
	}
	return r.runTasks(ctx, len(r.record.Cursors), func(ctx context.Context, number int) error {
		return r.advanceCursor(ctx, r.record.Cursors[number], maxEntriesPerObject*r.PageSize, locatePartition, func(_ uint32, items []*wire.Item) (bool, error) {
			return false, r.runTransaction(ctx, backgroundOptions, func(tx *txn.Tx) (err error) {
				for _, item := range items {
					err = cmp.Or(err, tx.Delete(item.Key))
				}
				return err
			})
		})
	})
}

// backfill lists directories, not bodies, so that it misses no object that moves meanwhile (H10). An object at its
// directory is indexed at once. The others are collected, because a transaction costs far less on one shard.
func (r *round) backfill(ctx context.Context) error {
	started := r.record.CloneVT()
	moved, objectCounts := make([][]*wire.Item, len(started.Cursors)), make([]int, len(started.Cursors))
	locateDirectory := func(shard uint32) (uint32, string) { return shard, r.index.Definition.Prefix }
	err := r.runTasks(ctx, len(started.Cursors), func(ctx context.Context, number int) error {
		movedKeyBytes := 0
		return r.advanceCursor(ctx, r.record.Cursors[number], r.PageSize, locateDirectory, func(shard uint32, items []*wire.Item) (bool, error) {
			local := batch{shard: shard}
			for _, item := range items {
				if item.Location == 0 {
					local.keys = append(local.keys, item.Key)
				} else {
					moved[number], movedKeyBytes = append(moved[number], item), movedKeyBytes+len(item.Key)
				}
			}
			err := r.indexBatch(ctx, local)
			if err == nil {
				objectCounts[number] += len(items)
			}
			return movedKeyBytes > maxMovedKeyBytes, err
		})
	})
	if r.recordFailure(err) {
		return nil
	}
	batches := groupByShard(slices.Concat(moved...), r.PageSize)
	if err := r.runTasks(ctx, len(batches), func(ctx context.Context, number int) error { return r.indexMovedBatch(ctx, batches[number]) }); err != nil {
		if r.record = started; r.recordFailure(err) {
			return nil
		}
		return err
	}
	for _, count := range objectCounts {
		r.record.ObjectCount += uint64(count)
	}
	return err
}

// indexMovedBatch is indexBatch, retried after txn.ErrOverloaded for up to transactionTimeout. The cursors have passed
// these objects, so an error discards the whole round, and one refusal per round would stall the build.
func (r *round) indexMovedBatch(ctx context.Context, objects batch) error {
	deadline := r.Runtime.GetMonotonicTime() + transactionTimeout
	for {
		err := r.indexBatch(ctx, objects)
		if !errors.Is(err, txn.ErrOverloaded) || r.Runtime.GetMonotonicTime() >= deadline {
			return err
		}
		if err := r.Runtime.Sleep(ctx, overloadRetryDelay, nil); err != nil {
			return err
		}
	}
}

// recordFailure reports whether err means that the existing objects do not allow the index.
func (r *round) recordFailure(err error) bool {
	if errors.Is(err, index.ErrUnfitValue) {
		r.record.Error, r.record.HasUnfitValue = err.Error(), true
		return true
	}
	failure := txn.ConvertError(err)
	if code := failure.GetCode(); code != wire.Code_CODE_UNIQUE_VIOLATION && code != wire.Code_CODE_TOO_LARGE {
		return false
	}
	r.record.Error, r.record.Violation = failure.Message, failure.UniqueViolation
	return true
}

// indexBatch writes the entries of the batch's objects, in transactions that validate them.
func (r *round) indexBatch(ctx context.Context, objects batch) error {
	return runBatch(objects, func(objects batch) error {
		// One object with many entries takes several transactions. A writer that changes it between two of them adds
		// the new entries itself.
		lastKey, err := r.writeEntries(ctx, objects, "")
		for err == nil && lastKey != "" {
			lastKey, err = r.writeEntries(ctx, objects, lastKey)
		}
		return err
	})
}

type entry struct{ key, objectKey string }

// writeEntries writes the first entries above afterKey. lastKey is empty unless more follow.
func (r *round) writeEntries(ctx context.Context, objects batch, afterKey string) (lastKey string, err error) {
	maxEntryCount, runCount := maxEntriesPerObject*r.PageSize, 0
	err = r.runBatchTransaction(ctx, objects, func(tx *txn.Tx) error {
		entries, err := r.readEntries(tx, objects, maxEntryCount)
		entries = slices.DeleteFunc(entries, func(e entry) bool { return e.key <= afterKey })
		if lastKey = ""; len(entries) > maxEntryCount {
			entries, lastKey = entries[:maxEntryCount], entries[maxEntryCount-1].key
		}
		runCount++
		if err == nil && runCount > maxBlindRuns && r.index.Definition.IsUnique {
			err = r.checkUniqueness(tx, entries)
		}
		for _, e := range entries {
			err = cmp.Or(err, tx.Put(e.key, []byte(e.objectKey)))
		}
		return err
	})
	return lastKey, err
}

// checkUniqueness finds the violation for which a leader would refuse entries. A leader's refusal is final only if the
// object has not changed by the next round trip (S8), which may never hold for a hot one. The error of a function is
// validated under its advisory lock.
func (r *round) checkUniqueness(tx *txn.Tx, entries []entry) error {
	keys := make([]string, len(entries))
	for i, e := range entries {
		keys[i] = e.key
	}
	storedEntries, err := tx.GetMany(keys...)
	for i, stored := range storedEntries {
		if stored.Exists && string(stored.Value) != entries[i].objectKey {
			return txn.ConvertFailure(wire.NewUniqueViolation(r.index.Definition.Name, entries[i].objectKey, string(stored.Value)))
		}
	}
	return err
}

// readEntries returns the entries of objects in ascending order. Only those of a single object exceed maxEntryCount.
func (r *round) readEntries(tx *txn.Tx, objects batch, maxEntryCount int) (entries []entry, err error) {
	read, err := tx.GetMany(objects.keys...)
	if err != nil {
		return nil, err
	}
	for _, object := range slices.DeleteFunc(read, func(object txn.Object) bool { return !object.Exists }) {
		content := txn.EncodeContent(object.Value, object.Refs)
		entryKeys, err := r.index.ListEntryKeys(object.Key, content)
		if err == nil && len(entryKeys) > 0 {
			err = r.catalog.CheckDeletable(object.Key, content)
		}
		if errors.Is(err, index.ErrUnfitValue) {
			return nil, err
		} else if err != nil {
			return nil, fmt.Errorf("%w: %w", txn.ErrTooLarge, err)
		}
		for _, key := range entryKeys {
			entries = append(entries, entry{key, object.Key})
		}
		if len(entries) > maxEntryCount && len(objects.keys) > 1 {
			return nil, errSplitBatch
		}
	}
	slices.SortStableFunc(entries, func(a, b entry) int { return strings.Compare(a.key, b.key) })
	for i := 1; i < len(entries); i++ {
		if entries[i].key == entries[i-1].key {
			return nil, txn.ConvertFailure(wire.NewUniqueViolation(r.index.Definition.Name, entries[i].objectKey, entries[i-1].objectKey))
		}
	}
	return entries, nil
}
