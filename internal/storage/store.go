package storage

import (
	"bytes"
	"errors"
	"iter"
	"slices"
)

// ErrCorrupt is wrapped by every error that reports a checksum failure.
var ErrCorrupt = errors.New("stored data is corrupt")

// Store is an ordered key-value store. It is safe for concurrent use. Its methods block, except
// OpenSnapshot and GetUnreadableRanges.
type Store interface {
	// Get returns a copy of the value, or nil if key is absent.
	Get(key []byte) ([]byte, error)
	// Write applies batch atomically, and returns once it is durable. It may reorder batch.Mutations.
	Write(batch *Batch) error
	// OpenSnapshot returns the state after every Write that has returned.
	OpenSnapshot() Snapshot
	// GetUnreadableRanges returns the keys that are known to be lost to damage. Reads of them fail with
	// ErrUnreadable, even after a Mutation, until a Write has them in its DeletedRanges.
	GetUnreadableRanges() RangeSet
	// ListFileChecks returns a check for each file that now has some of keys.
	ListFileChecks(keys KeyRange) ([]FileCheck, error)
	// IsolateDamage returns once GetUnreadableRanges has the damage that readErr, an error of one of the Store's
	// reads, reports. Otherwise that happens later, in the background.
	IsolateDamage(readErr error) error
}

// FileCheck reads a range of keys from one file, bypassing the Store's caches, and returns about how many bytes
// that took. It blocks, and its error wraps ErrUnreadable if it finds damage.
type FileCheck func() (byteCount int, err error)

// Snapshot is an immutable view of a Store.
type Snapshot interface {
	// Scan calls visit for each key in [start, end) in order, until it returns false. The
	// arguments of visit are valid only during the call.
	Scan(start, end []byte, visit func(key, value []byte) bool) error
	// ScanReverse is Scan in descending order. It fails if any key of the range is unreadable.
	ScanReverse(start, end []byte, visit func(key, value []byte) bool) error
	Close() error
}

// Batch is a set of changes. DeletedRanges apply before Mutations, whose keys are distinct and in
// any order.
type Batch struct {
	DeletedRanges []KeyRange
	Mutations     []Mutation
	// Items, unless nil, lists further mutations in key order, all below those of Mutations. Each is valid until the
	// next. It may be run again.
	Items iter.Seq[Mutation]
	// MayPause, unless nil, reports whether the writer is ahead of its schedule, and may leave the CPU to others.
	MayPause func() bool
}

// Mutation sets a key to a non-empty value or, if Value is nil, deletes it.
type Mutation struct{ Key, Value []byte }

func compareMutations(a, b Mutation) int { return bytes.Compare(a.Key, b.Key) }

// AllMutations lists Items, then Mutations in key order.
func (b *Batch) AllMutations(yield func(Mutation) bool) {
	if b.Items != nil {
		for mutation := range b.Items {
			if !yield(mutation) {
				return
			}
		}
	}
	slices.SortFunc(b.Mutations, compareMutations)
	slices.Values(b.Mutations)(yield)
}
