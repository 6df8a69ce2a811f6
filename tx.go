package qgraph

import (
	"github.com/dalmoor-freight/qgraph/internal/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/txn"
)

// Limits. Exceeding one fails with ErrTooLarge.
const (
	// MaxKeyBytes limits a key, and a reference's label.
	MaxKeyBytes = keyspace.MaxKeyBytes
	// MaxObjectBytes limits the encoded value and references of one object.
	MaxObjectBytes = keyspace.MaxObjectBytes
	// MaxWrittenObjects and MaxWrittenBytes limit the writes of one transaction.
	MaxWrittenObjects = keyspace.MaxWrittenObjects
	MaxWrittenBytes   = keyspace.MaxWrittenBytes
	// MaxReadObjects limits the distinct objects and counters that one transaction reads.
	MaxReadObjects = keyspace.MaxReadObjects
)

// Object is a copy of an object, with the fields Key, Exists, Value and Refs, and the methods
// Version and Clock. The caller may modify Value and Refs.
type Object = txn.Object

// Ref is a reference to another object, with the fields Label and Key. The object need not exist.
type Ref = txn.Ref

// Clock is a vector clock: a list of entries with the fields Shard and Index, newest first.
type Clock = txn.Clock

// Bound limits the value that Tx.Add may leave in a counter.
type Bound = txn.Bound

// Min returns the Bound "at least limit".
func Min(limit int64) Bound { return txn.Min(limit) }

// Max returns the Bound "at most limit".
func Max(limit int64) Bound { return txn.Max(limit) }

// Traversal is the argument of Tx.Traverse: the keys to start from (Roots), the labels to follow
// (Labels; empty means all), the most references to follow from a root (Depth), and the most objects
// to return (Limit; zero means no limit).
type Traversal = txn.Traversal

// ScanOptions selects a page of Tx.Scan: at most Limit objects (zero means no limit) with keys
// greater than After.
type ScanOptions = txn.ScanOptions

// Tx is a transaction. It reads its own writes, and repeated reads return the same data. It is valid
// only until its function returns, and is not safe for concurrent use.
//
// Keys are non-empty UTF-8 and do not start with a NUL byte. A failed read ends the run, and a
// refused write prevents the commit, even if the function ignores the error.
type Tx txn.Tx

func (tx *Tx) unwrap() *txn.Tx { return (*txn.Tx)(tx) }

// Get returns the object with the given key, or ErrNotFound.
func (tx *Tx) Get(key string) (Object, error) { return tx.unwrap().Get(key) }

// GetMany returns the objects with the given keys, in order, with one request for those that are not
// cached. An absent object has Exists == false.
func (tx *Tx) GetMany(keys ...string) ([]Object, error) { return tx.unwrap().GetMany(keys...) }

// Put creates an object, or replaces its value and references and keeps its counters. It copies its
// arguments.
func (tx *Tx) Put(key string, value []byte, refs ...Ref) error {
	return tx.unwrap().Put(key, value, refs...)
}

// Delete removes an object and its counters, and discards the transaction's earlier changes to them.
// The object need not exist.
func (tx *Tx) Delete(key string) error { return tx.unwrap().Delete(key) }

// Add adds delta to a counter of an object. It reads nothing, so concurrent Adds do not conflict. The
// server evaluates it at commit: Update returns ErrBound if the result is outside bounds, and
// ErrNotFound if the object is absent.
func (tx *Tx) Add(key, counter string, delta int64, bounds ...Bound) error {
	return tx.unwrap().Add(key, counter, delta, bounds...)
}

// GetCounter returns the value of a counter, which is 0 if it was never added to. Unlike Add, it
// conflicts with concurrent Adds.
func (tx *Tx) GetCounter(key, counter string) (int64, error) {
	return tx.unwrap().GetCounter(key, counter)
}

// AddRef appends ref to an object's references unless it is there already. It reads nothing. The
// server evaluates it at commit: Update returns ErrNotFound if the object is absent.
func (tx *Tx) AddRef(key string, ref Ref) error { return tx.unwrap().AddRef(key, ref) }

// RemoveRef removes ref from an object's references if it is there. It is evaluated like AddRef.
func (tx *Tx) RemoveRef(key string, ref Ref) error { return tx.unwrap().RemoveRef(key, ref) }

// Traverse follows references from traversal.Roots, normally in one request. It returns each object
// that it reaches once, in breadth-first order. The target of a dangling reference has Exists == false.
func (tx *Tx) Traverse(traversal Traversal) ([]Object, error) { return tx.unwrap().Traverse(traversal) }

// Scan returns the objects whose keys start with prefix, in key order. prefix must contain a whole
// {tag}, as in "load/{depot7}/". The transaction conflicts with inserts into the scanned range too. A
// page that is shorter than options.Limit is the last.
func (tx *Tx) Scan(prefix string, options ScanOptions) ([]Object, error) {
	return tx.unwrap().Scan(prefix, options)
}

// Wait discards the transaction's writes, and reruns its function once something that it read has
// changed. Use it as "return tx.Wait()".
func (tx *Tx) Wait() error { return tx.unwrap().Wait() }

// Nest runs fn as a nested transaction, and returns its error. If fn fails, its writes are undone and
// the outer function may continue. Its reads stay in the read set.
func (tx *Tx) Nest(fn func(*Tx) error) error {
	return tx.unwrap().Nest(func(nested *txn.Tx) error { return fn((*Tx)(nested)) })
}
