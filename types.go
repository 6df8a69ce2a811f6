//go:build !wasip1

package qgraph

import (
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// Object is a copy of an object. The caller may modify Value and Refs.
type Object struct {
	Key string
	// Exists is false for an absent object, which has only a Key.
	Exists bool
	Value  []byte
	// Refs are the references, in the order in which they were written.
	Refs []Ref

	version     uint64                  //nolint:unused // package txn reads and writes it
	clock       []byte                  //nolint:unused // package txn reads and writes it
	provisional *txn.ProvisionalVersion //nolint:unused // package txn reads and writes it
}

// Version returns a number that grows with each committed write of the key, also across a promotion. It is 0 for an absent
// object, and for one that the reading transaction has written. For a hot object, a first call after the
// transaction has ended also returns 0 if the version is unknown, because the reply to the commit was lost.
func (o Object) Version() uint64 { return txn.Reinterpret[txn.Object](o).Version() }

// Clock returns the vector clock of the transaction that wrote this version in this cluster. Clocks of two clusters are unrelated.
func (o Object) Clock() Clock { return txn.Reinterpret[Clock](txn.Reinterpret[txn.Object](o).Clock()) }

// Ref is a labelled reference to another object, which need not exist.
type Ref struct{ Label, Key string }

// Clock is a vector clock, newest entry first.
type Clock []ClockEntry

// ClockEntry is a position in the log of one shard.
type ClockEntry struct {
	Shard uint32
	Index uint64
}

// exportObjects converts the results of a read.
func exportObjects(objects []txn.Object, err error) ([]Object, error) {
	return txn.Reinterpret[[]Object](objects), err
}
