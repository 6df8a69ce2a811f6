// Package pebblestore implements storage.Store over Pebble, with Pebble's own write-ahead log off.
//
// Every batch is written as tables and ingested, which is durable after one manifest edit
// (journal/object-store.md). Nothing may write to a memtable: Pebble queues an ingestion that overlaps
// one behind it, and without its log a crash then loses the ingestion.
package pebblestore

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dalmoor-freight/qgraph/internal/storage"
)

// Options configures a Store.
type Options struct {
	FS        vfs.FS
	Directory string // created if absent
	// MemoryBytes is the server's memory limit, of which the caches take an eighth.
	MemoryBytes int
	Logger      *slog.Logger // nil discards
}

// Store is a storage.Store. Its first failure, in the foreground or background, is permanent (S14).
type Store struct {
	db            *pebble.DB
	options       Options
	pebbleOptions *pebble.Options
	failure       *failure

	writeMutex sync.Mutex // guards the ingest directory

	mutex     sync.Mutex
	snapshots map[*snapshot]struct{}
}

var _ storage.Store = (*Store)(nil)

// Open opens or creates a store. If its files are damaged, the error wraps storage.ErrCorrupt.
func Open(options Options) (*Store, error) {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	store := &Store{options: options, failure: newFailure(options), snapshots: map[*snapshot]struct{}{}}
	store.pebbleOptions = newPebbleOptions(options, store.failure)
	err := store.failure.runOperation(func() (err error) {
		if store.db, err = pebble.Open(options.Directory, store.pebbleOptions); err != nil {
			return classifyOpenError(err)
		}
		return store.resetIngestDirectory()
	})
	if err != nil {
		return nil, errors.Join(err, store.Close())
	}
	return store, nil
}

func newPebbleOptions(options Options, failure *failure) *pebble.Options {
	result := &pebble.Options{
		FS:                 checksumFS{options.FS},
		DisableWAL:         true,
		FormatMajorVersion: pebble.FormatTableFormatV6,
		CacheSize:          int64(options.MemoryBytes / 8),
		// A stalled write delays a checkpoint, so allow more sublevels than Pebble's default of 12.
		L0StopWritesThreshold: 24,
		LBaseMaxBytes:         256 << 20,
		// The second compaction starts only when the first falls behind.
		CompactionConcurrencyRange: func() (int, int) { return 1, 2 },
		MaxOpenFiles:               4096,
		Logger:                     failure,
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) { _ = failure.record(err) },
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				_ = failure.record(fmt.Errorf("%w: %s: %w", storage.ErrCorrupt, info.Path, info.Details))
			},
		},
	}
	result.TargetFileSizes[0] = targetFileBytes
	result.Levels[0].FilterPolicy = bloom.FilterPolicy(10) // the other levels inherit it
	result.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	result.EnsureDefaults()
	return result
}

// Get implements storage.Store.
func (s *Store) Get(key []byte) ([]byte, error) {
	value, closer, err := s.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, s.failure.record(err)
	}
	value = bytes.Clone(value)
	return value, s.failure.record(closer.Close())
}

// Failed returns a channel that is closed when the store has failed.
func (s *Store) Failed() <-chan struct{} { return s.failure.failed }

// Err returns the store's first failure, or nil.
func (s *Store) Err() error { return s.failure.getError() }

// Close closes open snapshots and the store. No other call may be in
// progress. If a failure has left Pebble unable to close, the error is ErrCloseTimeout.
func (s *Store) Close() error {
	return s.failure.runShutdown(func() error {
		if s.db == nil {
			return nil
		}
		var errs []error
		for open := range s.snapshots {
			errs = append(errs, open.Close())
		}
		return errors.Join(append(errs, s.db.Close())...)
	})
}

// OpenSnapshot implements storage.Store.
func (s *Store) OpenSnapshot() storage.Snapshot {
	result := &snapshot{store: s, view: s.db.NewSnapshot()}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.snapshots[result] = struct{}{}
	return result
}

type snapshot struct {
	store *Store
	view  *pebble.Snapshot
}

func (s *snapshot) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	if bytes.Compare(start, end) >= 0 {
		return nil
	}
	iterator, err := s.view.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return s.store.failure.record(err)
	}
	for valid := iterator.First(); valid; valid = iterator.Next() {
		var value []byte
		if value, err = iterator.ValueAndErr(); err != nil || !visit(iterator.Key(), value) {
			break
		}
	}
	return s.store.failure.record(cmp.Or(err, iterator.Close()))
}

func (s *snapshot) Close() error {
	s.store.mutex.Lock()
	delete(s.store.snapshots, s)
	s.store.mutex.Unlock()
	return s.view.Close()
}

// EstimateBytes returns about how much disk space the keys take.
func (s *Store) EstimateBytes(keys storage.KeyRange) (uint64, error) {
	size, err := s.db.EstimateDiskUsage(keys.Start, keys.End)
	return size, s.failure.record(err)
}
