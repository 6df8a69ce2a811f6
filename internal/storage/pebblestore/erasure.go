package pebblestore

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/dalmoor-freight/qgraph/internal/storage"
)

const (
	snapshotPollInterval = 100 * time.Millisecond
	// rewriteMarker is the suffix of a range key that is never set, so unsetting it changes nothing.
	rewriteMarker = "rewrite"
)

// RewriteTables rewrites every table, which drops the values that were overwritten or deleted before the call.
// It first waits for the open snapshots, and calls waitForTurn with the size of each part before it rewrites that.
func (s *Store) RewriteTables(ctx context.Context, waitForTurn func(byteCount int)) error {
	if err := s.waitForOpenSnapshots(ctx); err != nil {
		return err
	}
	levels, err := s.db.SSTables()
	if err != nil {
		return s.classifyReadError(err)
	}
	rest := storage.KeyRange{Start: []byte{0}, End: []byte{0xff, 0xff}}
	for _, info := range levels[len(levels)-1] {
		part := storage.KeyRange{Start: rest.Start, End: storage.NewSingleKeyRange(bytes.Clone(info.Largest.UserKey)).End}
		if waitForTurn(int(info.Size)); ctx.Err() != nil {
			return ctx.Err()
		}
		if err := s.rewriteRange(ctx, part); err != nil {
			return err
		}
		rest.Start = part.End
	}
	return s.rewriteRange(ctx, rest)
}

func (s *Store) waitForOpenSnapshots(ctx context.Context) error {
	s.mutex.Lock()
	open := slices.Collect(maps.Keys(s.snapshots))
	s.mutex.Unlock()
	for len(open) > 0 {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(snapshotPollInterval):
		}
		s.mutex.Lock()
		open = slices.DeleteFunc(open, func(candidate *snapshot) bool {
			_, isOpen := s.snapshots[candidate]
			return !isOpen
		})
		s.mutex.Unlock()
	}
	return nil
}

// rewriteRange pushes a marker that spans keys through all levels. A compaction alone would skip a table of the
// last level that nothing overlaps, although it may have values that a snapshot needed when it was written.
func (s *Store) rewriteRange(ctx context.Context, keys storage.KeyRange) error {
	if keys.IsEmpty() {
		return nil
	}
	// A crash may leave the marker behind, and damage to its file must not affect both a record and its copy.
	if boundary := []byte{storage.CopyKeyPrefix}; !isCopyKey(keys.Start) && bytes.Compare(keys.End, boundary) > 0 {
		if err := s.rewriteRange(ctx, storage.KeyRange{Start: keys.Start, End: boundary}); err != nil {
			return err
		}
		keys.Start = boundary
	}
	if err := s.ingestRewriteMarker(ctx, keys); err != nil {
		return err
	}
	// An error needs no record here: a compaction reports its own to the event listener.
	result := make(chan error, 1)
	s.failure.operations.Go(func() { result <- s.db.Compact(ctx, keys.Start, keys.End, false) })
	select {
	case err := <-result:
		return err
	case <-s.failure.failed:
		return s.Err()
	}
}

func (s *Store) ingestRewriteMarker(ctx context.Context, keys storage.KeyRange) (err error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	var ingestErr error
	err = s.failure.runOperation(func() error {
		path, err := s.writeTable(func(writer *sstable.Writer) error {
			return writer.RangeKeyUnset(keys.Start, keys.End, []byte(rewriteMarker))
		})
		if err == nil { // a damaged block is no failure of the store
			ingestErr = s.classifyReadError(s.db.Ingest(context.WithoutCancel(ctx), []string{path}))
		}
		if ingestErr != nil {
			return s.options.FS.RemoveAll(path)
		}
		return err
	})
	if err != nil {
		return err
	}
	return ingestErr
}
