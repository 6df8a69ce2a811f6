package pebblestore

// A damaged block would fail every compaction that includes its table. So the store isolates it: one
// manifest edit excises the block's keys from all levels, and marks them as unreadable with a range key.
// Deleting the keys removes the mark (journal/damaged-data.md).

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/dalmoor-freight/qgraph/internal/storage"
)

const (
	// maxIsolationCount fails a store whose disk keeps damaging data.
	maxIsolationCount = 256
	// maxDamageRetries bounds the repetitions of one write that reaches damaged blocks.
	maxDamageRetries = 32
)

// GetUnreadableRanges implements storage.Store.
func (s *Store) GetUnreadableRanges() storage.RangeSet { return *s.unreadable.Load() }

// loadUnreadableRanges reads every table with a range key, and isolates those that are damaged. A read-only
// store cannot, so it sets hasUnknownMarks instead.
func (s *Store) loadUnreadableRanges() (err error) {
	s.unreadable.Store(new(storage.RangeSet))
	for range maxDamageRetries {
		err = s.readUnreadableRanges()
		path := findDamagedPath(err)
		if path == "" {
			break
		}
		if s.hasUnknownMarks = s.options.IsReadOnly; s.hasUnknownMarks {
			return nil
		}
		if err := s.isolateDamageLocked(path); err != nil {
			return err
		}
	}
	return err
}

func (s *Store) readUnreadableRanges() error {
	iterator, err := s.db.NewIter(&pebble.IterOptions{KeyTypes: pebble.IterKeyTypeRangesOnly})
	if err != nil {
		return err
	}
	var ranges []storage.KeyRange
	for valid := iterator.First(); valid; valid = iterator.Next() {
		start, end := iterator.RangeBounds()
		ranges = append(ranges, storage.KeyRange{Start: bytes.Clone(start), End: bytes.Clone(end)})
	}
	s.unreadable.Store(new(storage.RangeSet(nil).Add(ranges...)))
	return iterator.Close()
}

// markUnreadable precedes an excision, which also removes the keys from the open snapshots.
func (s *Store) markUnreadable(keys storage.KeyRange) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unreadable.Store(new(s.GetUnreadableRanges().Add(keys)))
	for open := range s.snapshots {
		open.unreadable.Store(new(open.unreadable.Load().Add(keys)))
	}
}

// classifyReadError returns an error that wraps storage.ErrUnreadable if err is due to a damaged table.
// Any other error fails the store.
func (s *Store) classifyReadError(err error) error {
	if err == nil {
		return nil
	}
	if path := findDamagedPath(err); path != "" {
		return s.reportDamagedFile(path, err.Error())
	}
	return s.failure.record(err)
}

// findDamagedPath returns the path of the table whose damage has caused err, or "".
func findDamagedPath(err error) string {
	if damage, isDamage := errors.AsType[*tableDamageError](err); isDamage {
		return damage.path
	}
	if info := pebble.ExtractDataCorruptionInfo(err); info != nil {
		return info.Path
	}
	return ""
}

// reportDamagedFile asks the scrubber to isolate the damage in the file at path, and returns the error of the read.
func (s *Store) reportDamagedFile(path, details string) error {
	select {
	case s.suspectedPaths <- path:
	default: // a later read, compaction or scrub finds the table again
	}
	return fmt.Errorf("%w: %w", storage.ErrUnreadable, &tableDamageError{path, details})
}

// IsolateDamage implements storage.Store.
func (s *Store) IsolateDamage(readErr error) error {
	if path := findDamagedPath(readErr); path != "" {
		s.isolateDamage(path)
	}
	return s.Err()
}

// findDamageInFile returns the first non-empty result of findDamagedKeys for the tables in the file at path.
func (s *Store) findDamageInFile(path string) (damaged storage.KeyRange, err error) {
	tables, err := s.listTables()
	for _, t := range tables {
		if t.path == path && err == nil && damaged.IsEmpty() {
			damaged, err = s.findDamagedKeys(t)
		}
	}
	return damaged, err
}

// isolateDamageLocked isolates all damaged blocks of the file at path. The caller holds writeMutex.
func (s *Store) isolateDamageLocked(path string) error {
	for {
		damaged, err := s.findDamageInFile(path)
		if err != nil || damaged.IsEmpty() {
			return err
		}
		if s.isolationCount.Add(1) > maxIsolationCount {
			return fmt.Errorf("%w: more than %d blocks were damaged, the last in %s", storage.ErrCorrupt, maxIsolationCount, path)
		}
		s.options.Logger.Error("found a damaged block; its replicas will be repaired from the other servers", "path", path)
		if err := s.isolateKeys(damaged); err != nil {
			return err
		}
	}
}

// extendPastDamage extends keys until no table is damaged at one of their bounds, and returns the paths
// of the tables that overlap the result. Pebble's excision ignores the error of its seek to a bound, and
// would drop the rest of that table without marking it.
func (s *Store) extendPastDamage(keys storage.KeyRange) (extended storage.KeyRange, paths []string, err error) {
	tables, err := s.listTables(pebble.WithKeyRangeFilter(keys.Start, keys.End))
	for _, t := range tables {
		if paths = append(paths, t.path); keys.Covers(t.keys) {
			continue
		}
		damaged, err := s.findDamagedKeys(t)
		if err != nil {
			return keys, nil, err
		}
		if damaged.Overlaps(keys) && !keys.Covers(damaged) {
			return s.extendPastDamage(storage.RangeSet{keys}.Add(damaged)[0])
		}
	}
	return keys, paths, err
}

func (s *Store) isolateKeys(damaged storage.KeyRange) error {
	keys, paths, err := s.extendPastDamage(damaged)
	if err == nil && s.options.PreserveTables != nil {
		err = s.options.PreserveTables(paths)
	}
	if err != nil {
		return err
	}
	path, err := s.writeTable(func(writer *sstable.Writer) error {
		return writer.RangeKeySet(keys.Start, keys.End, nil, nil)
	})
	if err != nil {
		return err
	}
	s.markUnreadable(keys)
	span := pebble.KeyRange{Start: keys.Start, End: keys.End}
	_, err = s.db.IngestAndExcise(context.Background(), []string{path}, nil, nil, span)
	return err
}
