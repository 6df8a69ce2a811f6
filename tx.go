//go:build !wasip1

package qgraph

import (
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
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

// Bound limits the value that Tx.Add may leave in a counter.
type Bound = txn.Bound

// Min returns the Bound "at least limit".
func Min(limit int64) Bound { return txn.Min(limit) }

// Max returns the Bound "at most limit".
func Max(limit int64) Bound { return txn.Max(limit) }

// Traversal is the argument of Tx.Traverse.
type Traversal struct {
	// Roots are the keys to start from.
	Roots []string
	// Labels are the labels of the references to follow. Empty means all.
	Labels []string
	// Depth is the most references between a root and a result. Zero returns only the roots.
	Depth int
	// Limit is the most objects to return. Zero means no limit.
	Limit int
}

// ScanOptions selects a page of Tx.Scan.
type ScanOptions struct {
	// After skips the keys up to and including this one. Pass the last key of the previous page.
	After string
	// Limit is the most objects to return. Zero means no limit.
	Limit int
}

// Tx is a transaction. It reads its own writes, and repeated reads return the same data. It is valid
// only until its function returns, and is not safe for concurrent use: overlapping calls fail the
// transaction with ErrInvalid.
//
// Keys are non-empty UTF-8 and do not start with a NUL byte. A failed read ends the run, and a
// refused write prevents the commit, even if the function ignores the error. A read with a bad
// argument has failed; one that returns ErrNotFound has not.
type Tx txn.Tx

func (tx *Tx) unwrap() *txn.Tx { return (*txn.Tx)(tx) }

func refuseWrite(tx *Tx, key string, cause error) error { return tx.unwrap().RefuseWrite(key, cause) }

// Get returns the object with the given key, or ErrNotFound.
func (tx *Tx) Get(key string) (Object, error) {
	object, err := tx.unwrap().Get(key)
	return txn.Reinterpret[Object](object), err
}

// GetMany returns the objects with the given keys, in order, with one request for those that are not
// cached. An absent object has Exists == false.
func (tx *Tx) GetMany(keys ...string) ([]Object, error) {
	return exportObjects(tx.unwrap().GetMany(keys...))
}

// Put creates an object, or replaces its value and references and keeps its counters. It copies its
// arguments.
func (tx *Tx) Put(key string, value []byte, refs ...Ref) error {
	return tx.unwrap().Put(key, value, txn.Reinterpret[[]txn.Ref](refs)...)
}

// Delete removes an object and its counters, and discards the transaction's earlier changes to them.
// The object need not exist.
func (tx *Tx) Delete(key string) error { return tx.unwrap().Delete(key) }

// Add adds delta to a counter of an object. It reads nothing, so concurrent Adds do not conflict. The
// server evaluates it at commit: Update returns ErrBound if the result is outside bounds, and
// ErrNotFound if the object is absent.
func (tx *Tx) Add(key, counter string, delta int64, bounds ...Bound) error {
	return exportError(tx.unwrap().Add(key, counter, delta, bounds...))
}

// GetCounter returns the value of a counter, which is 0 if it was never added to. Unlike Add, it
// conflicts with concurrent Adds.
func (tx *Tx) GetCounter(key, counter string) (int64, error) {
	value, err := tx.unwrap().GetCounter(key, counter)
	return value, exportError(err)
}

// AddRef appends ref to an object's references unless it is there already. It reads nothing. The
// server evaluates it at commit: Update returns ErrNotFound if the object is absent.
func (tx *Tx) AddRef(key string, ref Ref) error { return tx.unwrap().AddRef(key, txn.Ref(ref)) }

// RemoveRef removes ref from an object's references if it is there. It is evaluated like AddRef.
func (tx *Tx) RemoveRef(key string, ref Ref) error { return tx.unwrap().RemoveRef(key, txn.Ref(ref)) }

// Traverse follows references from traversal.Roots, normally in one request. It returns each object
// that it reaches once, in breadth-first order. The target of a dangling reference has Exists == false.
func (tx *Tx) Traverse(traversal Traversal) ([]Object, error) {
	return exportObjects(tx.unwrap().Traverse(txn.Traversal(traversal)))
}

// Scan returns the objects whose keys start with prefix, in key order. prefix must contain a whole
// {tag}, as in "load/{depot7}/". The transaction conflicts with inserts into the scanned range too. A
// page that is shorter than options.Limit is the last.
func (tx *Tx) Scan(prefix string, options ScanOptions) ([]Object, error) {
	return exportObjects(tx.unwrap().Scan(prefix, txn.ScanOptions(options)))
}

// Wait discards the transaction's writes, and reruns its function once something that it read has
// changed. Use it as "return tx.Wait()".
func (tx *Tx) Wait() error { return tx.unwrap().Wait() }

// Nest runs fn as a nested transaction, and returns its error. If fn fails, its writes are undone and
// the outer function may continue. Its reads stay in the read set.
func (tx *Tx) Nest(fn func(*Tx) error) error {
	return exportError(tx.unwrap().Nest(func(nested *txn.Tx) error { return fn((*Tx)(nested)) }))
}
