package pebblestore

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dalmoor-freight/qgraph/internal/storage"
)

// tableWriter writes a batch as tables that do not overlap, which an ingestion requires. The keys of a table share one
// sequence number, and a range deletion covers only lower ones, so it spares the batch's mutations.
type tableWriter struct {
	store      *Store
	mayPause   func() bool
	unreadable storage.RangeSet
	ranges     []storage.KeyRange // not written yet
	paths      []string

	table       *sstable.Writer // nil between tables
	tableBytes  int
	hasCopyKeys bool
	rangeEnd    []byte // of the last range
}

// writeTables returns the paths of the tables. It removes the marks of those of ranges that overlap unreadable.
func (s *Store) writeTables(ranges, unreadable storage.RangeSet, batch *storage.Batch, mayPause func() bool) (paths []string, err error) {
	w := &tableWriter{store: s, mayPause: mayPause, unreadable: unreadable, ranges: ranges}
	for mutation := range batch.AllMutations {
		if err = w.addMutation(mutation); err != nil {
			break
		}
	}
	for err == nil && len(w.ranges) > 0 {
		err = w.addNextRange()
	}
	return w.paths, errors.Join(err, w.closeTable())
}

func (w *tableWriter) addMutation(mutation storage.Mutation) error {
	for len(w.ranges) > 0 && bytes.Compare(w.ranges[0].Start, mutation.Key) <= 0 {
		if err := w.addNextRange(); err != nil {
			return err
		}
	}
	if err := w.selectTable(mutation.Key); err != nil {
		return err
	}
	if w.tableBytes += len(mutation.Key) + len(mutation.Value); mutation.Value == nil {
		return w.table.Delete(mutation.Key)
	}
	return w.table.Set(mutation.Key, mutation.Value)
}

func (w *tableWriter) addNextRange() error {
	deleted := w.ranges[0]
	if err := w.selectTable(deleted.Start); err != nil {
		return err
	}
	w.ranges, w.rangeEnd = w.ranges[1:], deleted.End
	err := w.table.DeleteRange(deleted.Start, deleted.End)
	if err == nil && w.unreadable.Overlaps(deleted) {
		err = w.table.RangeKeyDelete(deleted.Start, deleted.End)
	}
	return err
}

// selectTable starts a table for key, unless it belongs in the current one. A table never ends inside a range.
func (w *tableWriter) selectTable(key []byte) error {
	isFull := w.tableBytes >= targetFileBytes && bytes.Compare(key, w.rangeEnd) >= 0
	if w.table != nil && !isFull && isCopyKey(key) == w.hasCopyKeys {
		return nil
	}
	if err := w.closeTable(); err != nil {
		return err
	}
	table, path, err := w.store.createTable(w.mayPause)
	w.table, w.paths, w.tableBytes, w.hasCopyKeys = table, append(w.paths, path), 0, isCopyKey(key)
	return err
}

func (w *tableWriter) closeTable() error {
	table := w.table
	if w.table = nil; table == nil {
		return nil
	}
	return table.Close() // which syncs the file
}

// createTable returns a new table in the ingest directory. mayPause is nil or as in storage.Batch.
func (s *Store) createTable(mayPause func() bool) (table *sstable.Writer, path string, err error) {
	path = s.options.FS.PathJoin(s.options.Directory, ingestDirectoryName, fmt.Sprintf("%06d%s", s.ingestedTableCount.Add(1), tableSuffix))
	file, err := s.options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, path, err
	}
	file = s.paceFile(vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: writebackBytes}), checkpointPause, mayPause)
	return sstable.NewWriter(objstorageprovider.NewFileWritable(file), s.pebbleOptions.MakeWriterOptions(0, s.db.TableFormat())), path, nil
}

// writeTable returns the path of a new table in the ingest directory.
func (s *Store) writeTable(fill func(*sstable.Writer) error) (path string, err error) {
	table, path, err := s.createTable(nil)
	if err != nil {
		return "", err
	}
	return path, errors.Join(fill(table), table.Close())
}
