package pebblestore

import (
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/dalmoor-freight/qgraph/internal/storage"
)

const (
	targetFileBytes    = 8 << 20
	ingestedBlockBytes = 16 << 10
	// ingestDirectoryName holds the tables of the batches that are being written.
	ingestDirectoryName = "ingest"
	// writebackBytes is how much of a table is written before the kernel is told to write it back, so
	// that the final sync does not hold up the write-ahead log.
	writebackBytes = 512 << 10
)

// Write implements storage.Store. It writes the batch as tables, beside other calls, and adds them in one manifest edit.
func (s *Store) Write(batch *storage.Batch) error {
	ranges := storage.RangeSet(nil).Add(batch.DeletedRanges...)
	return s.failure.runOperation(func() error {
		unreadable := s.GetUnreadableRanges()
		paths, err := s.writeTables(ranges, unreadable, batch, batch.MayPause)
		if err != nil {
			return err
		}
		s.writeMutex.Lock()
		defer s.writeMutex.Unlock()
		if err := s.ingestDespiteDamage(ranges, unreadable, batch, paths); err != nil {
			return err
		}
		if len(ranges) > 0 {
			s.failure.operations.Go(func() { s.reclaimSpace(ranges) })
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.unreadable.Store(new(s.GetUnreadableRanges().Subtract(ranges...)))
		return nil
	})
}

// reclaimSpace compacts the deleted ranges if they take a quarter of a small store. Otherwise they wait for level 0
// to fill. In a large store they cover whole tables, which Pebble drops by itself, and one compaction would take minutes.
// An error needs no record here: a compaction reports its own to the event listener, and a failed estimate only delays it.
func (s *Store) reclaimSpace(deleted storage.RangeSet) {
	const maxStoreBytes = 2 << 30
	var deletedBytes uint64
	for _, keys := range deleted {
		byteCount, _ := s.db.EstimateDiskUsage(keys.Start, keys.End)
		deletedBytes += byteCount
	}
	if deletedBytes > targetFileBytes && s.db.Metrics().DiskSpaceUsage() < min(4*deletedBytes, maxStoreBytes) {
		_ = s.db.Compact(s.closing, deleted[0].Start, deleted[len(deleted)-1].End, false)
	}
}

// ingestDespiteDamage isolates the damaged blocks that Pebble reads when it looks for overlapping keys. The tables at
// paths remove the marks of unreadable, so it writes them again if ranges have gained a mark since.
func (s *Store) ingestDespiteDamage(ranges, unreadable storage.RangeSet, batch *storage.Batch, paths []string) (err error) {
	for range maxDamageRetries {
		current := s.GetUnreadableRanges()
		if slices.ContainsFunc(ranges, func(r storage.KeyRange) bool { return current.Overlaps(r) && !unreadable.Overlaps(r) }) {
			if err := s.removeTables(paths); err != nil {
				return err
			}
			unreadable = current
			if paths, err = s.writeTables(ranges, unreadable, batch, nil); err != nil {
				return err
			}
		}
		if len(paths) == 0 {
			return nil
		}
		err = s.db.Ingest(context.Background(), paths) // which removes the paths if it succeeds
		path := findDamagedPath(err)
		if path == "" {
			break
		}
		if err := s.isolateDamageLocked(path); err != nil {
			return err
		}
	}
	return err
}

func (s *Store) removeTables(paths []string) (err error) {
	for _, path := range paths {
		err = errors.Join(err, s.options.FS.Remove(path))
	}
	return err
}

func isCopyKey(key []byte) bool { return len(key) > 0 && key[0] >= storage.CopyKeyPrefix }

// splitAtPrefixes is a pebble.SpanPolicyFunc that ends a compaction's output table after storage.ChangeKeyPrefix, and
// at storage.CopyKeyPrefix.
func splitAtPrefixes(startKey []byte) (_ pebble.SpanPolicy, endKey []byte, _ error) {
	if len(startKey) == 0 || startKey[0] <= storage.ChangeKeyPrefix {
		endKey = []byte{storage.ChangeKeyPrefix + 1}
	} else if !isCopyKey(startKey) {
		endKey = []byte{storage.CopyKeyPrefix}
	}
	return pebble.SpanPolicy{}, endKey, nil
}

// resetIngestDirectory drops the tables of a batch that a crash interrupted.
func (s *Store) resetIngestDirectory() error {
	directory := s.options.FS.PathJoin(s.options.Directory, ingestDirectoryName)
	if err := s.options.FS.RemoveAll(directory); err != nil {
		return err
	}
	return s.options.FS.MkdirAll(directory, 0o700)
}
