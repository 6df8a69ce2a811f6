package pebblestore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/dalmoor-freight/qgraph/internal/storage"
)

// table is a live table. After an excision, several tables with disjoint keys can share one file.
type table struct {
	path      string
	keys      storage.KeyRange
	sizeBytes uint64
}

func (s *Store) listTables(options ...pebble.SSTablesOption) ([]table, error) {
	levels, err := s.db.SSTables(options...)
	var tables []table
	for _, info := range slices.Concat(levels...) {
		keys := storage.KeyRange{Start: info.Smallest.UserKey, End: info.Largest.UserKey}
		if !info.Largest.IsExclusiveSentinel() {
			keys.End = storage.NewSingleKeyRange(keys.End).End
		}
		path := s.options.FS.PathJoin(s.options.Directory, info.BackingSSTNum.String()+tableSuffix)
		tables = append(tables, table{path, keys, info.Size})
	}
	return tables, err
}

// ListFileChecks implements storage.Store.
func (s *Store) ListFileChecks(keys storage.KeyRange) (checks []storage.FileCheck, err error) {
	tables, err := s.listTables(pebble.WithKeyRangeFilter(keys.Start, keys.End))
	if err != nil {
		return nil, s.failure.record(err)
	}
	totalBytes, err := s.EstimateBytes(keys)
	for _, t := range tables {
		if !t.keys.Overlaps(keys) {
			continue
		}
		t.keys.Start = slices.MaxFunc([][]byte{t.keys.Start, keys.Start}, bytes.Compare)
		t.keys.End = slices.MinFunc([][]byte{t.keys.End, keys.End}, bytes.Compare)
		checks = append(checks, func() (int, error) { return int(totalBytes) / len(tables), s.checkTable(t) })
	}
	return checks, err
}

func (s *Store) checkTable(t table) error {
	damaged, err := s.findDamagedKeys(t)
	if err != nil || damaged.IsEmpty() {
		return s.failure.record(err)
	}
	return s.reportDamagedFile(t.path, "a block fails its check")
}

// findDamagedKeys reads t from its file, bypassing Pebble's caches. The result is empty if t is intact
// or no longer live. Otherwise it covers the damaged blocks and the nearest intact key on each side,
// so that a seek to either of its bounds reads no damaged block.
func (s *Store) findDamagedKeys(t table) (storage.KeyRange, error) {
	damaged := t.keys
	err := s.readTable(t.path, func(iterator sstable.Iterator) error { return locateDamage(iterator, &damaged) })
	if pebble.IsCorruptionError(err) {
		return damaged, nil
	}
	if !errors.Is(err, fs.ErrNotExist) {
		return storage.KeyRange{}, err
	}
	live, err := s.listTables() // a compaction deletes a file only after its tables have left this list
	if slices.ContainsFunc(live, func(other table) bool { return other.path == t.path }) {
		return t.keys, err
	}
	return storage.KeyRange{}, err
}

// readTable checks the blocks that all keys of a table depend on, and then calls read.
func (s *Store) readTable(path string, read func(sstable.Iterator) error) error {
	ctx := context.Background()
	file, err := s.pebbleOptions.FS.Open(path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return cmp.Or(err, file.Close())
	}
	reader, err := sstable.NewReader(ctx, readable, s.pebbleOptions.MakeReaderOptions())
	if err != nil {
		return cmp.Or(err, readable.Close())
	}
	defer func() { _ = reader.Close() }() // the file is only read
	if _, err := reader.ReadPropertiesBlock(ctx, nil); err != nil {
		return err
	}
	if err := cmp.Or(
		closeSpanIterator(reader.NewRawRangeDelIter(ctx, sstable.NoFragmentTransforms, sstable.NoReadEnv)),
		closeSpanIterator(reader.NewRawRangeKeyIter(ctx, sstable.NoFragmentTransforms, sstable.NoReadEnv)),
	); err != nil {
		return err
	}
	iterator, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return err
	}
	defer func() { _ = iterator.Close() }() // only repeats the error of the last seek
	return read(iterator)
}

func closeSpanIterator(iterator interface{ Close() }, err error) error {
	if iterator != nil {
		iterator.Close()
	}
	return err
}

// locateDamage reads the filter, and the keys and values in *keys. If it returns an error, it has
// narrowed *keys from both ends as far as they are readable.
func locateDamage(iterator sstable.Iterator, keys *storage.KeyRange) error {
	bounds := *keys
	keys.Start, keys.End = bytes.Clone(keys.Start), bytes.Clone(keys.End)
	var err error
	item := iterator.SeekGE(bounds.Start, 0)
	for ; item != nil && bytes.Compare(item.K.UserKey, bounds.End) < 0; item = iterator.Next() {
		if _, _, err = item.Value(nil); err != nil {
			break
		}
		keys.Start = append(keys.Start[:0], item.K.UserKey...)
	}
	if err = cmp.Or(err, iterator.Error()); err == nil {
		*keys = bounds
		iterator.SeekPrefixGE(bounds.Start, bounds.Start, 0) // reads the filter
		return iterator.Error()
	}
	item = iterator.SeekLT(bounds.End, 0)
	for ; item != nil && bytes.Compare(item.K.UserKey, keys.Start) >= 0; item = iterator.Prev() {
		if _, _, err := item.Value(nil); err != nil {
			break
		}
		keys.End = append(append(keys.End[:0], item.K.UserKey...), 0)
	}
	return err
}
