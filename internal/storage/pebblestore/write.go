package pebblestore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sort"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dalmoor-freight/qgraph/internal/storage"
)

const (
	targetFileBytes = 8 << 20
	// ingestDirectoryName holds the tables of the batch that is being written.
	ingestDirectoryName = "ingest"
	// writebackBytes is how much of a table is written before the kernel is told to write it back, so
	// that the final sync does not hold up the write-ahead log.
	writebackBytes = 512 << 10
)

// Write implements storage.Store.
func (s *Store) Write(batch *storage.Batch) error {
	batch.SortMutations()
	ranges := storage.RangeSet(nil).Add(batch.DeletedRanges...)
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	err := s.failure.runOperation(func() error { return s.ingestDespiteDamage(ranges, batch.Mutations) })
	if err == nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.unreadable.Store(new(s.GetUnreadableRanges().Subtract(ranges...)))
	}
	return err
}

// ingestDespiteDamage isolates the damaged blocks that Pebble reads when it looks for overlapping keys.
func (s *Store) ingestDespiteDamage(ranges []storage.KeyRange, mutations []storage.Mutation) (err error) {
	for range maxDamageRetries {
		err = s.ingest(ranges, mutations)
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

func (s *Store) getIngestPath(index int) string {
	return s.options.FS.PathJoin(s.options.Directory, ingestDirectoryName, fmt.Sprintf("%06d%s", index, tableSuffix))
}

// ingest writes a batch as tables and adds them in one manifest edit. The keys of a table share one
// sequence number, and a range deletion covers only lower ones, so it spares the batch's mutations.
func (s *Store) ingest(ranges []storage.KeyRange, mutations []storage.Mutation) error {
	var paths []string
	for len(ranges) > 0 || len(mutations) > 0 {
		path := s.getIngestPath(len(paths))
		rangeCount, mutationCount := splitTable(ranges, mutations)
		err := s.writeTable(path, func(writer *sstable.Writer) error {
			return s.writeChanges(writer, ranges[:rangeCount], mutations[:mutationCount])
		})
		if err != nil {
			return err
		}
		paths, ranges, mutations = append(paths, path), ranges[rangeCount:], mutations[mutationCount:]
	}
	if len(paths) == 0 {
		return nil
	}
	return s.db.Ingest(context.Background(), paths) // which also removes the paths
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

// splitTable returns how many ranges and mutations go into the next table. The tables of one
// ingestion must not overlap, so a table never ends inside a range.
func splitTable(ranges []storage.KeyRange, mutations []storage.Mutation) (rangeCount, mutationCount int) {
	firstCopyRange := sort.Search(len(ranges), func(i int) bool { return isCopyKey(ranges[i].Start) })
	firstCopy := sort.Search(len(mutations), func(i int) bool { return isCopyKey(mutations[i].Key) })
	if firstCopyRange+firstCopy > 0 {
		ranges, mutations = ranges[:firstCopyRange], mutations[:firstCopy]
	}
	tableBytes := 0
	for index, mutation := range mutations {
		for rangeCount < len(ranges) && bytes.Compare(ranges[rangeCount].Start, mutation.Key) < 0 {
			rangeCount++
		}
		isInsideRange := rangeCount > 0 && bytes.Compare(mutation.Key, ranges[rangeCount-1].End) < 0
		if tableBytes >= targetFileBytes && !isInsideRange {
			return rangeCount, index
		}
		tableBytes += len(mutation.Key) + len(mutation.Value)
	}
	return len(ranges), len(mutations)
}

func (s *Store) writeTable(path string, fill func(*sstable.Writer) error) error {
	file, err := s.options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: writebackBytes})
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), s.pebbleOptions.MakeWriterOptions(0, s.db.TableFormat()))
	return errors.Join(fill(writer), writer.Close()) // which syncs the file
}

func (s *Store) writeChanges(writer *sstable.Writer, ranges []storage.KeyRange, mutations []storage.Mutation) (err error) {
	for _, deleted := range ranges {
		if err = writer.DeleteRange(deleted.Start, deleted.End); err == nil && s.GetUnreadableRanges().Overlaps(deleted) {
			err = writer.RangeKeyDelete(deleted.Start, deleted.End)
		}
		if err != nil {
			return err
		}
	}
	for _, mutation := range mutations {
		if mutation.Value == nil {
			err = writer.Delete(mutation.Key)
		} else {
			err = writer.Set(mutation.Key, mutation.Value)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// resetIngestDirectory drops the tables of a batch that a crash interrupted.
func (s *Store) resetIngestDirectory() error {
	directory := s.options.FS.PathJoin(s.options.Directory, ingestDirectoryName)
	if err := s.options.FS.RemoveAll(directory); err != nil {
		return err
	}
	return s.options.FS.MkdirAll(directory, 0o700)
}
