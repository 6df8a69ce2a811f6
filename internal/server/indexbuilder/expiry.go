package indexbuilder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// A sweep reads up to sweptPagesPerPartition pages of each partition, so that its batches have few shards.
const sweptPagesPerPartition = keyspace.MaxKeysPerRead / DefaultPageSize

// A shard answers a scan of a dropped index with a retry, until its timeout, unless the scan has a catalog version. A sweep may
// read such entries, because deleteObjects checks the registry.
const firstCatalogVersion = 1

// WaitForExpiringIndexes returns the ready indexes that delete their objects, once there is one.
func (b Builder) WaitForExpiringIndexes(ctx context.Context) (expiring []*index.Index, err error) {
	_, err = updateRegistry(ctx, b.Engine, func(tx *txn.Tx, registry index.Registry) error {
		expiring = slices.DeleteFunc(index.MustCompileCatalog(registry.Catalog).ListIndexes(), func(x *index.Index) bool {
			return !x.IsReadable() || !index.AllowsExpiry(registry.FindRecord(x.ID))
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
	var scans []*wire.ScanRequest
	for _, prefix := range x.ListPartitionPrefixes() {
		scans = append(scans, &wire.ScanRequest{
			Shard: keyspace.FindShard(prefix, s.ShardCount), Start: prefix + s.start, End: prefix + s.end, CatalogVersion: firstCatalogVersion,
		})
	}
	// The entries that stay after an error may fill the first pages of every sweep, so it goes on while pages have errors.
	for hasError := true; hasError && len(scans) > 0; {
		pagesErr := s.sweepNextPages(ctx, scans)
		err, hasError = cmp.Or(err, pagesErr), pagesErr != nil
		scans = slices.DeleteFunc(scans, func(scan *wire.ScanRequest) bool { return scan.Start >= scan.End })
	}
	if err != nil {
		err = fmt.Errorf("index %q: %w", x.Definition.Name, err)
	}
	return int(s.deletedCount.Load()), err
}

// sweep is one call of DeleteExpired.
type sweep struct {
	Builder
	index             *index.Index
	start, end        string // the sort keys of expired objects
	deletedCount      atomic.Int64
	unavailableShards sync.Map // has uint32 keys
}

// sweepNextPages advances scans, and returns the first error.
func (s *sweep) sweepNextPages(ctx context.Context, scans []*wire.ScanRequest) error {
	pages, scanErrors := make([][]string, len(scans)), make([]error, len(scans))
	_ = s.runTasks(ctx, len(scans), func(ctx context.Context, number int) error { // no task fails
		pages[number], scanErrors[number] = s.listExpiredKeys(ctx, scans[number])
		return nil
	})
	batches := s.formBatches(slices.Concat(pages...))
	batchErrors := make([]error, len(batches))
	_ = s.runTasks(ctx, len(batches), func(ctx context.Context, number int) error { // no task fails
		batchErrors[number] = s.deleteAvailableObjects(ctx, batches[number])
		return nil
	})
	return cmp.Or(slices.Concat(scanErrors, batchErrors)...)
}

// listExpiredKeys moves remaining.Start past the result, or to remaining.End on an error.
func (s *sweep) listExpiredKeys(ctx context.Context, remaining *wire.ScanRequest) (keys []string, err error) {
	for limit := sweptPagesPerPartition * s.PageSize; remaining.Start < remaining.End && len(keys) < limit; {
		remaining.Limit = uint32(limit - len(keys))
		page, err := s.sendRequest(ctx, true, &wire.Request{Operation: &wire.Request_Scan{Scan: remaining}})
		if err != nil {
			remaining.Start = remaining.End
			return keys, err
		}
		for _, item := range page.Items {
			keys = append(keys, index.DecodeEntryContent(item.Content))
		}
		remaining.Start = page.Range.End
	}
	return keys, nil
}

// deleteAvailableObjects halves a batch that needs an unavailable shard other than its own: that of a moved object, or
// of an entry in another index.
func (s *sweep) deleteAvailableObjects(ctx context.Context, objects batch) (unavailableErr error) {
	err := runBatch(objects, func(part batch) error {
		if _, isUnavailable := s.unavailableShards.Load(part.shard); isUnavailable {
			unavailableErr = cmp.Or(unavailableErr, txn.ErrUnavailable)
			return nil
		}
		err := s.deleteObjects(ctx, part)
		if !errors.Is(err, txn.ErrUnavailable) {
			return err
		}
		if unavailableErr == nil && !s.isDirectoryAvailable(ctx, part) {
			s.unavailableShards.Store(part.shard, true)
		}
		if unavailableErr = err; len(part.keys) > 1 {
			return errSplitBatch
		}
		return nil
	})
	return cmp.Or(err, unavailableErr)
}

func (s *sweep) isDirectoryAvailable(ctx context.Context, objects batch) bool {
	scan := &wire.ScanRequest{Shard: objects.shard, Start: objects.keys[0], End: objects.keys[0] + "\x00", Limit: 1, ListsDirectory: true}
	_, err := s.sendRequest(ctx, true, &wire.Request{Operation: &wire.Request_Scan{Scan: scan}})
	return err == nil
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

// deleteObjects reads the objects again, because a writer may have renewed one since the scan. The cluster may have
// become a standby too.
func (s *sweep) deleteObjects(ctx context.Context, objects batch) error {
	deletedCount := 0
	err := s.runBatchTransaction(txn.WaiveMaintenance(ctx), objects, func(tx *txn.Tx) error {
		deletedCount = 0
		read, err := tx.GetMany(append([]string{index.RegistryKey}, objects.keys...)...)
		if err != nil {
			return err
		}
		// No deletion follows the request to drop the index, or to pause its expiry.
		registry, err := index.DecodeRegistry(read[0].Value)
		if err != nil || !index.AllowsExpiry(registry.FindRecord(s.index.ID)) {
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
