// Package storage keeps a server's objects: a write-back cache over an ordered key-value store.
package storage

import "errors"

// ErrCorrupt is wrapped by every error that reports a checksum failure.
var ErrCorrupt = errors.New("stored data is corrupt")

// Store is an ordered key-value store. It is safe for concurrent use. Its methods block, except
// OpenSnapshot.
type Store interface {
	// Get returns a copy of the value, or nil if key is absent.
	Get(key []byte) ([]byte, error)
	// Write applies batch atomically, and returns once it is durable.
	Write(batch *Batch) error
	// OpenSnapshot returns the state after every Write that has returned.
	OpenSnapshot() Snapshot
}

// Snapshot is an immutable view of a Store.
type Snapshot interface {
	// Scan calls visit for each key in [start, end) in order, until it returns false. The
	// arguments of visit are valid only during the call.
	Scan(start, end []byte, visit func(key, value []byte) bool) error
	Close() error
}

// Batch is a set of changes. DeletedRanges apply before Mutations, whose keys are distinct and in
// any order.
type Batch struct {
	DeletedRanges []KeyRange
	Mutations     []Mutation
}

// KeyRange is the keys in [Start, End).
type KeyRange struct{ Start, End []byte }

// Mutation sets a key to a non-empty value or, if Value is nil, deletes it.
type Mutation struct{ Key, Value []byte }
