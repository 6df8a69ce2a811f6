package pebblestore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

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
	mutations := slices.Clone(batch.Mutations)
	slices.SortFunc(mutations, func(a, b storage.Mutation) int { return bytes.Compare(a.Key, b.Key) })
	ranges := mergeRanges(batch.DeletedRanges)
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	return s.failure.runOperation(func() error { return s.ingest(ranges, mutations) })
}

// mergeRanges returns the union of ranges as ascending, disjoint and non-empty ranges.
func mergeRanges(ranges []storage.KeyRange) []storage.KeyRange {
	ranges = slices.Clone(ranges)
	slices.SortFunc(ranges, func(a, b storage.KeyRange) int { return bytes.Compare(a.Start, b.Start) })
	var merged []storage.KeyRange
	for _, next := range ranges {
		switch last := len(merged) - 1; {
		case bytes.Compare(next.Start, next.End) >= 0:
		case last < 0 || bytes.Compare(merged[last].End, next.Start) < 0:
			merged = append(merged, next)
		case bytes.Compare(merged[last].End, next.End) < 0:
			merged[last].End = next.End
		}
	}
	return merged
}

// ingest writes a batch as tables and adds them in one manifest edit. The keys of a table share one
// sequence number, and a range deletion covers only lower ones, so it spares the batch's mutations.
func (s *Store) ingest(ranges []storage.KeyRange, mutations []storage.Mutation) error {
	var paths []string
	for len(ranges) > 0 || len(mutations) > 0 {
		path := s.options.FS.PathJoin(s.options.Directory, ingestDirectoryName, fmt.Sprintf("%06d.sst", len(paths)))
		rangeCount, mutationCount := splitTable(ranges, mutations)
		if err := s.writeTable(path, ranges[:rangeCount], mutations[:mutationCount]); err != nil {
			return err
		}
		paths, ranges, mutations = append(paths, path), ranges[rangeCount:], mutations[mutationCount:]
	}
	if len(paths) == 0 {
		return nil
	}
	return s.db.Ingest(context.Background(), paths) // which also removes the paths
}

// splitTable returns how many ranges and mutations go into the next table. The tables of one
// ingestion must not overlap, so a table never ends inside a range.
func splitTable(ranges []storage.KeyRange, mutations []storage.Mutation) (rangeCount, mutationCount int) {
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

func (s *Store) writeTable(path string, ranges []storage.KeyRange, mutations []storage.Mutation) (err error) {
	file, err := s.options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: writebackBytes})
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), s.pebbleOptions.MakeWriterOptions(0, s.db.TableFormat()))
	defer func() { err = errors.Join(err, writer.Close()) }() // which syncs the file
	for _, deleted := range ranges {
		if err := writer.DeleteRange(deleted.Start, deleted.End); err != nil {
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
