// Package pebblestore implements storage.Store over Pebble, with Pebble's own write-ahead log off.
//
// Every batch is written as tables and ingested, which is durable after one manifest edit
// (journal/object-store.md). Nothing may write to a memtable: Pebble queues an ingestion that overlaps
// one behind it, and without its log a crash then loses the ingestion.
package pebblestore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"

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
	MemoryBytes  int
	Logger       *slog.Logger // nil discards
	MaxOpenFiles int          // zero means Pebble's default
	// IsReadOnly opens the store without changing or deleting any file. If the store does not exist,
	// the error wraps ErrAbsent.
	IsReadOnly bool
	// PreserveTables, unless nil, receives the paths of the tables that are about to lose keys because
	// of a damaged block.
	PreserveTables func(paths []string) error
}

// Store is a storage.Store. Its first failure, in the foreground or background, is permanent (S14).
// A damaged block of a table is no such failure.
type Store struct {
	db            *pebble.DB
	options       Options
	pebbleOptions *pebble.Options
	failure       *failure
	reads         readMonitor

	scheduler *compactionScheduler

	writeMutex         sync.Mutex // orders ingestions and excisions
	ingestedTableCount atomic.Uint64
	// closing is done once Close has been called.
	closing         context.Context
	startClosing    context.CancelFunc
	isPacingStopped atomic.Bool

	mutex      sync.Mutex // guards snapshots, and changes of unreadable
	snapshots  map[*snapshot]struct{}
	unreadable atomic.Pointer[storage.RangeSet]
	// hasUnknownMarks is set if unreadable may be incomplete, so that any absent key may have been excised.
	hasUnknownMarks bool

	suspectedPaths                                chan string // of tables in which Pebble has found damage
	isolationCount, scrubbedBytes, scrubPassCount atomic.Uint64
}

var _ storage.Store = (*Store)(nil)

// Open opens or creates a store. If its files are damaged, the error wraps storage.ErrCorrupt.
func Open(options Options) (*Store, error) {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	store := &Store{options: options, failure: newFailure(options), snapshots: map[*snapshot]struct{}{}}
	store.closing, store.startClosing = context.WithCancel(context.Background())
	store.suspectedPaths = make(chan string, 1)
	store.pebbleOptions = store.newPebbleOptions()
	store.scheduler = newCompactionScheduler()
	store.pebbleOptions.Experimental.CompactionScheduler = store.scheduler
	err := store.failure.runOperation(func() (err error) {
		if err := checkFormat(options); err != nil {
			return err
		}
		if store.db, err = pebble.Open(options.Directory, store.pebbleOptions); err != nil {
			return classifyOpenError(err)
		}
		store.scheduler.startCompactions()
		if !options.IsReadOnly {
			if err := store.resetIngestDirectory(); err != nil {
				return err
			}
		}
		return store.loadUnreadableRanges()
	})
	if err != nil {
		return nil, errors.Join(err, store.Close())
	}
	return store, nil
}

// ComputeCacheBytes returns the size of the block cache for an Options.MemoryBytes of memoryBytes.
func ComputeCacheBytes(memoryBytes int) int { return memoryBytes / 8 }

func (s *Store) newPebbleOptions() *pebble.Options {
	options := s.options
	result := &pebble.Options{
		FS:                 checksumFS{manifestCopyFS{compactionPacingFS{options.FS, s}}, &s.reads},
		ReadOnly:           options.IsReadOnly,
		DisableWAL:         true,
		FormatMajorVersion: pebble.FormatTableFormatV6,
		CacheSize:          int64(ComputeCacheBytes(options.MemoryBytes)),
		// A checkpoint spans all keys, so each compaction of level 0 rewrites the whole base level. This makes one serve four
		// checkpoints instead of two (journal/checkpoint-cost.md).
		L0CompactionThreshold: 8,
		// A stalled write delays a checkpoint, so allow more sublevels than Pebble's default of 12.
		L0StopWritesThreshold: 24,
		LBaseMaxBytes:         1 << 30,
		// The second compaction starts only when the first falls behind.
		CompactionConcurrencyRange: func() (int, int) { return 1, 2 },
		// A manifest has the first and last key of every table since its start, so RewriteTables must replace it too. With
		// this, Pebble starts another once the edits have named as many tables as the store has.
		MaxManifestFileSize: 1,
		MaxOpenFiles:        options.MaxOpenFiles,
		Logger:              s.failure,
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) { _ = s.classifyReadError(err) },
			// The default ends the process. The operation's own error has the same information.
			DataCorruption: func(pebble.DataCorruptionInfo) {},
		},
	}
	result.Experimental.SpanPolicyFunc = splitAtPrefixes
	result.TargetFileSizes[0] = targetFileBytes
	result.Levels[0].FilterPolicy = bloom.FilterPolicy(10) // the other levels inherit it
	// Each block costs a handoff between goroutines, and each read decompresses one. The lower levels inherit from level 1.
	result.Levels[0].BlockSize, result.Levels[1].BlockSize = ingestedBlockBytes, ingestedBlockBytes/2
	result.Levels[0].IndexBlockSize = 4 << 10
	result.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	result.EnsureDefaults()
	return result
}

// Get implements storage.Store.
func (s *Store) Get(key []byte) ([]byte, error) {
	value, closer, err := s.db.Get(key)
	if err == nil {
		value = bytes.Clone(value)
		err = closer.Close()
	}
	// This check follows the read, because the key may have been excised during it.
	if s.GetUnreadableRanges().Contains(key) || s.hasUnknownMarks && errors.Is(err, pebble.ErrNotFound) {
		return nil, storage.ErrUnreadable
	}
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	return value, s.classifyReadError(err)
}

// Err returns the store's first failure, or nil.
func (s *Store) Err() error { return s.failure.getError() }

// Close closes open snapshots and the store. No other call may be in
// progress. If a failure has left Pebble unable to close, the error is ErrCloseTimeout.
func (s *Store) Close() error {
	s.StopPacing()
	s.startClosing()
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
	s.mutex.Lock()
	defer s.mutex.Unlock()
	result := &snapshot{store: s, view: s.db.NewSnapshot()}
	result.unreadable.Store(s.unreadable.Load())
	s.snapshots[result] = struct{}{}
	return result
}

type snapshot struct {
	store      *Store
	view       *pebble.Snapshot
	unreadable atomic.Pointer[storage.RangeSet]
}

func (s *snapshot) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	return s.scanRange(start, end, false, visit)
}

func (s *snapshot) ScanReverse(start, end []byte, visit func(key, value []byte) bool) error {
	return s.scanRange(start, end, true, visit)
}

func (s *snapshot) scanRange(start, end []byte, isReverse bool, visit func(key, value []byte) bool) error {
	if bytes.Compare(start, end) >= 0 {
		return nil
	}
	if s.store.hasUnknownMarks {
		return storage.ErrUnreadable
	}
	iterator, err := s.view.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return s.store.classifyReadError(err)
	}
	// The iterator is not affected by later excisions, and unreadable has all earlier ones.
	readable, isTruncated := s.unreadable.Load().TruncateRange(storage.KeyRange{Start: start, End: end})
	seekFirst, seekNext := iterator.First, iterator.Next
	if isReverse {
		seekFirst, seekNext = iterator.Last, iterator.Prev
	}
	if !readable.IsEmpty() && (!isReverse || !isTruncated) {
		iterator.SetBounds(readable.Start, readable.End)
		for valid := seekFirst(); valid; valid = seekNext() {
			var value []byte
			if value, err = iterator.ValueAndErr(); err != nil || !visit(iterator.Key(), value) {
				isTruncated = false
				break
			}
		}
	}
	if err = cmp.Or(err, iterator.Close()); err == nil && isTruncated {
		return storage.ErrUnreadable
	}
	return s.store.classifyReadError(err)
}

func (s *snapshot) Close() error {
	s.store.mutex.Lock()
	delete(s.store.snapshots, s)
	s.store.mutex.Unlock()
	return s.view.Close()
}

// EstimateBytes returns about how much disk space the keys take, or 0 if a damaged table prevents that.
func (s *Store) EstimateBytes(keys storage.KeyRange) (uint64, error) {
	size, err := s.db.EstimateDiskUsage(keys.Start, keys.End)
	if err = s.classifyReadError(err); errors.Is(err, storage.ErrUnreadable) {
		return 0, nil
	}
	return size, err
}
