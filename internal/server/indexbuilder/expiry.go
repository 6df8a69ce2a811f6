package indexbuilder

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// A sweep reads up to sweptPagesPerPartition pages of each partition, so that its batches have few shards.
const sweptPagesPerPartition = keyspace.MaxKeysPerRead / DefaultPageSize

// WaitForExpiringIndexes returns the ready indexes that delete their objects, once there is one.
func (b Builder) WaitForExpiringIndexes(ctx context.Context) (expiring []*index.Index, err error) {
	_, err = updateRegistry(ctx, b.Engine, func(tx *txn.Tx, registry index.Registry) error {
		expiring = slices.DeleteFunc(index.MustCompileCatalog(registry.Catalog).ListIndexes(), func(x *index.Index) bool {
			return x.Definition.ExpireAfterSeconds == nil || !x.IsReadable() || registry.FindRecord(x.ID).IsDropped
		})
		if len(expiring) == 0 {
			return tx.Wait()
		}
		return nil
	})
	return expiring, err
}

// DeleteExpired deletes some of the objects that have expired in x by now, the oldest first, and returns their number.
// A partition or an object whose shard is unavailable does not stop the others.
func (b Builder) DeleteExpired(ctx context.Context, x *index.Index, now time.Time) (deletedCount int, err error) {
	s := &sweep{Builder: b, index: x}
	s.start, s.end = x.EncodeExpiredRange(now)
	prefixes := x.ListPartitionPrefixes()
	pages, scanErrors := make([][]string, len(prefixes)), make([]error, len(prefixes))
	_ = b.runTasks(len(prefixes), func(number int) error { // no task fails
		pages[number], scanErrors[number] = s.listExpiredKeys(ctx, prefixes[number])
		return nil
	})
	batches := s.formBatches(slices.Concat(pages...))
	batchErrors := make([]error, len(batches))
	_ = b.runTasks(len(batches), func(number int) error { // no task fails
		batchErrors[number] = runBatch(batches[number], func(objects batch) error { return s.deleteObjects(ctx, objects) })
		return nil
	})
	if err = cmp.Or(slices.Concat(scanErrors, batchErrors)...); err != nil {
		err = fmt.Errorf("index %q: %w", x.Definition.Name, err)
	}
	return int(s.deletedCount.Load()), err
}

// sweep is one call of DeleteExpired.
type sweep struct {
	Builder
	index        *index.Index
	start, end   string // the sort keys of expired objects
	deletedCount atomic.Int64
}

func (s *sweep) listExpiredKeys(ctx context.Context, prefix string) (keys []string, err error) {
	scan := &wire.ScanRequest{Shard: keyspace.FindShard(prefix, s.ShardCount), Start: prefix + s.start, End: prefix + s.end}
	for limit := sweptPagesPerPartition * s.PageSize; scan.Start < scan.End && len(keys) < limit; {
		scan.Limit = uint32(limit - len(keys))
		page, err := s.sendRequest(ctx, true, &wire.Request{Operation: &wire.Request_Scan{Scan: scan}})
		if err != nil {
			return keys, err
		}
		for _, item := range page.Items {
			keys = append(keys, index.DecodeEntryContent(item.Content))
		}
		scan.Start = page.Range.End
	}
	return keys, nil
}

// formBatches gives each directory shard its own transactions.
func (s *sweep) formBatches(keys []string) []batch {
	slices.Sort(keys)
	var items []*wire.Item
	for _, key := range slices.Compact(keys) {
		items = append(items, &wire.Item{Key: key, Location: wire.EncodeLocation(keyspace.FindShard(key, s.ShardCount))})
	}
	return groupByShard(items, s.PageSize)
}

// deleteObjects reads the objects again, because a writer may have renewed one since the scan.
func (s *sweep) deleteObjects(ctx context.Context, objects batch) error {
	deletedCount := 0
	err := s.runBatchTransaction(ctx, objects, func(tx *txn.Tx) error {
		deletedCount = 0
		read, err := tx.GetMany(append([]string{index.RegistryKey}, objects.keys...)...)
		if err != nil {
			return err
		}
		// No deletion follows the request to drop the index.
		registry, err := index.DecodeRegistry(read[0].Value)
		if record := registry.FindRecord(s.index.ID); err != nil || record == nil || record.IsDropped {
			return err
		}
		for _, object := range read[1:] {
			if object.Exists && s.isExpired(object) {
				deletedCount, err = deletedCount+1, cmp.Or(err, tx.Delete(object.Key))
			}
		}
		return err
	})
	if err == nil {
		s.deletedCount.Add(int64(deletedCount))
	}
	return err
}

func (s *sweep) isExpired(object txn.Object) bool {
	entryKeys, _ := s.index.ListEntryKeys(object.Key, txn.EncodeContent(object.Value, object.Refs)) // a ready index fits every object
	return slices.ContainsFunc(entryKeys, func(entryKey string) bool {
		_, sortKey, _ := index.ParseEntryKey(entryKey)
		return s.start <= sortKey && sortKey < s.end
	})
}
