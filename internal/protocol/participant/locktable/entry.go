package locktable

import (
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/participant/escrow"
)

// Lock is one owner's access to one object.
type Lock[O, E any] struct {
	Owner *Owner[O, E]
	Access
	Write *wire.Write // if Mode.WritesBody
	Add   *wire.Add   // if Mode is AddToCounter
	// readVersion is the version of the body that the owner has read, or 0.
	readVersion uint64
}

// Entry has the locks of one object. Only Data may be changed by the caller.
type Entry[O, E any] struct {
	Key            string
	KeyHash        uint64
	referenceCount int
	Locks          []Lock[O, E]   // in order of arrival
	Adds           escrow.Summary // of the locks with AddToCounter
	Data           E

	table                        *Table[O, E]
	previous, next, nextInBucket *Entry[O, E]
	inlineLocks                  [1]Lock[O, E]
}

// findBodyLock returns the lock of owner on the body, or nil.
func (e *Entry[O, E]) findBodyLock(owner *Owner[O, E]) *Lock[O, E] {
	for index := len(e.Locks) - 1; index >= 0; index-- {
		if lock := &e.Locks[index]; lock.Owner == owner && lock.Counter == "" {
			return lock
		}
	}
	return nil
}

// IsWrittenBy reports whether owner has a lock that writes the body.
func (e *Entry[O, E]) IsWrittenBy(owner *Owner[O, E]) bool {
	lock := e.findBodyLock(owner)
	return lock != nil && lock.Mode.WritesBody()
}

// IsRelocatedBy reports whether owner has a lock that installs the object or removes it from this shard.
func (e *Entry[O, E]) IsRelocatedBy(owner *Owner[O, E]) bool {
	lock := e.findBodyLock(owner)
	return lock != nil && lock.Write.GetRelocation() != nil
}

// allGrantedWrites iterates over the granted locks that write the body, by ascending vote index. Each
// owner has read the write of the one before it.
func (e *Entry[O, E]) allGrantedWrites(yield func(*Lock[O, E]) bool) {
	for index := range e.Locks {
		if lock := &e.Locks[index]; lock.Mode.WritesBody() && lock.Owner.HasVoted() && !yield(lock) {
			return
		}
	}
}

// FindFirstWriter returns the first undecided vote that writes the body, or nil.
func (e *Entry[O, E]) FindFirstWriter() *Owner[O, E] {
	for lock := range e.allGrantedWrites {
		return lock.Owner
	}
	return nil
}

// FindWriterOf returns the undecided vote that writes version of the body, or nil.
func (e *Entry[O, E]) FindWriterOf(version uint64) *Owner[O, E] {
	for lock := range e.allGrantedWrites {
		if lock.Owner.Version == version {
			return lock.Owner
		}
	}
	return nil
}

// FindLastWrite returns the last granted lock that writes the body, or nil, and the number of such locks.
func (e *Entry[O, E]) FindLastWrite() (last *Lock[O, E], writeCount int) {
	for last = range e.allGrantedWrites {
		writeCount++
	}
	return last, writeCount
}

// FindUndecidedWrite returns a vote at or before lastIndex that may change counter, or the body if
// counter is "" (S7). It returns nil if there is none.
func (e *Entry[O, E]) FindUndecidedWrite(counter string, lastIndex uint64) *Owner[O, E] {
	for index := range e.Locks {
		lock := &e.Locks[index]
		if lock.ConflictsWith(NewReadAccess(counter)) && lock.Owner.HasVoted() && lock.Owner.VoteIndex <= lastIndex {
			return lock.Owner
		}
	}
	return nil
}

// FindQueuedWriter returns an owner without a vote that waits to change counter, or the body if counter is "".
// It returns nil if there is none.
func (e *Entry[O, E]) FindQueuedWriter(counter string) *Owner[O, E] {
	for index := range e.Locks {
		if lock := &e.Locks[index]; !lock.Owner.HasVoted() && lock.ConflictsWith(NewReadAccess(counter)) {
			return lock.Owner
		}
	}
	return nil
}
