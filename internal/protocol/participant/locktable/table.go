// Package locktable has the locks of one shard's leader, and decides who may vote, who waits and who
// is refused. It does no waiting itself, and knows nothing of objects' values.
//
// An owner's locks are queued from its arrival, and granted with its vote. Invariant (S2): if two
// granted locks on one object conflict, the later owner has read the body that the earlier one wrote,
// or a successor of it, and so commits only after the earlier one has.
//
// The type parameters are the caller's state of an owner (O) and of an object (E). They are embedded,
// so that a lock costs no allocation.
package locktable

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/fifo"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/rangeset"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// maxReadLocks is how many reads of one object get their own locks from one owner. Finding the conflicts of a lock
// takes a pass over all locks of its object, so the further reads share one lock on the whole object.
const maxReadLocks = 16

// Owner is a request or a vote.
type Owner[O, E any] struct {
	Sequence    uint64 // order of arrival
	Priority    uint64 // lower is older, as an int64; see wire.NewQueuePriority
	Transaction uint64
	// VoteIndex is the log index of the vote that grants the locks. They are queued while it is 0.
	VoteIndex uint64
	// Version is the version of the bodies that the vote writes.
	Version uint64
	// IsAborting is set once the vote's abort is logged, after which no vote may depend on it.
	IsAborting bool
	// IsOverdue is set once the vote, or one that it depends on, has lacked a decision for longer than a failover takes.
	// No further vote may depend on it.
	IsOverdue bool

	canDepend, canBeDependency bool

	// Entries has one element for each call of Table.Open, so an entry may repeat.
	Entries []*Entry[O, E]
	ranges  *rangeset.Set // locked against writes; nil if there is none
	// coarseEntries have a ReadObject lock in place of the owner's reads beyond maxReadLocks.
	coarseEntries []*Entry[O, E]
	Data          O

	inlineEntries [8]*Entry[O, E]
}

// HasVoted reports whether the owner's locks are granted.
func (o *Owner[O, E]) HasVoted() bool { return o.VoteIndex != 0 }

// IsOlderThan orders transactions for wait-die.
func (o *Owner[O, E]) IsOlderThan(other *Owner[O, E]) bool {
	return int64(o.Priority) < int64(other.Priority) || o.Priority == other.Priority && o.Transaction < other.Transaction
}

// GetFirstEntry returns the first entry that the owner opened, or nil, without reading other memory.
func (o *Owner[O, E]) GetFirstEntry() *Entry[O, E] { return o.inlineEntries[0] }

// SplitEntries returns the entries that Table.Enqueue opened for the reads, writes and adds of part.
// Reads may have been removed from part since then.
func (o *Owner[O, E]) SplitEntries(part *wire.Part) (reads, writes, adds []*Entry[O, E]) {
	addStart := len(o.Entries) - len(part.Adds)
	writeStart := addStart - len(part.Writes)
	return o.Entries[:writeStart], o.Entries[writeStart:addStart], o.Entries[addStart:]
}

// Table has an entry for each key that an owner has opened. It must not be copied once it has one.
type Table[O, E any] struct {
	pool         *Pool[O, E]
	first        *Entry[O, E] // of a list through Entry.next
	count        int
	rangeOwners  []*Owner[O, E]
	lastSequence uint64
}

// NewTable returns an empty table whose entries are in pool.
func NewTable[O, E any](pool *Pool[O, E]) Table[O, E] { return Table[O, E]{pool: pool} }

// Len returns the number of entries.
func (t *Table[O, E]) Len() int { return t.count }

// All iterates over the keys and their entries. The table must not change meanwhile.
func (t *Table[O, E]) All(yield func(string, *Entry[O, E]) bool) {
	for entry := t.first; entry != nil && yield(entry.Key, entry); {
		entry = entry.next
	}
}

// Find returns the entry of key, or nil.
func (t *Table[O, E]) Find(key string) *Entry[O, E] { return t.FindHashed(key, keyspace.HashKey(key)) }

// FindHashed is Find for a caller that has the keyspace.HashKey of key.
func (t *Table[O, E]) FindHashed(key string, keyHash uint64) *Entry[O, E] {
	return t.pool.findEntry(t, key, keyHash)
}

// NewOwner returns an owner that arrives after all others.
func (t *Table[O, E]) NewOwner(priority, transaction uint64) *Owner[O, E] {
	return t.InitializeOwner(new(Owner[O, E]), priority, transaction)
}

// InitializeOwner is NewOwner in the caller's zeroed memory.
func (t *Table[O, E]) InitializeOwner(owner *Owner[O, E], priority, transaction uint64) *Owner[O, E] {
	t.lastSequence++
	owner.Sequence, owner.Priority, owner.Transaction = t.lastSequence, priority, transaction
	owner.Entries = owner.inlineEntries[:0]
	return owner
}

// Open keeps the entry of key in the table until owner is closed. It takes no lock.
func (t *Table[O, E]) Open(owner *Owner[O, E], key string) *Entry[O, E] {
	hash := keyspace.HashKey(key)
	entry := t.FindHashed(key, hash)
	if entry == nil {
		entry = t.pool.addEntry(t, key, hash)
		if entry.next = t.first; t.first != nil {
			t.first.previous = entry
		}
		t.first, t.count = entry, t.count+1
	}
	entry.referenceCount++
	owner.Entries = append(owner.Entries, entry)
	return entry
}

// Close drops the references of owner, which has no locks. Entries without a reference are erased.
func (t *Table[O, E]) Close(owner *Owner[O, E]) {
	for _, entry := range owner.Entries {
		entry.referenceCount--
		if entry.referenceCount > 0 {
			continue
		}
		if len(entry.Locks) > 0 {
			panic("locktable: an owner was closed before its locks were released")
		}
		t.removeEntry(entry)
	}
	owner.Entries = nil
}

func (t *Table[O, E]) removeEntry(entry *Entry[O, E]) {
	if entry.next != nil {
		entry.next.previous = entry.previous
	}
	if entry.previous != nil {
		entry.previous.next = entry.next
	} else {
		t.first = entry.next
	}
	t.count--
	t.pool.removeEntry(entry)
}

// Discard returns all entries to the pool. The table and the entries of its owners must not be used afterwards.
func (t *Table[O, E]) Discard() {
	for t.first != nil {
		t.removeEntry(t.first)
	}
	t.pool = nil
}

// Enqueue queues the locks of part for owner, which has opened no entry yet.
func (t *Table[O, E]) Enqueue(owner *Owner[O, E], part *wire.Part) {
	owner.canDepend, owner.canBeDependency = classifyPart(part)
	for _, read := range part.Reads {
		lock := Lock[O, E]{Owner: owner, Access: NewReadAccess(read.Counter)}
		if read.Counter == "" && !read.Absent {
			lock.readVersion = read.Version
		}
		switch entry := t.Open(owner, read.Key); {
		case entry.hasLastLocks(owner, maxReadLocks+1):
		case entry.hasLastLocks(owner, maxReadLocks):
			entry.Locks = append(entry.Locks, Lock[O, E]{Owner: owner, Access: NewReadAccess(wire.WholeObject)})
			owner.coarseEntries = append(owner.coarseEntries, entry)
		default:
			entry.Locks = append(entry.Locks, lock)
		}
	}
	for _, write := range part.Writes {
		entry := t.Open(owner, write.Key)
		if lock := entry.findBodyLock(owner); lock != nil {
			lock.Access, lock.Write = NewWriteAccess(write), write
		} else {
			entry.Locks = append(entry.Locks, Lock[O, E]{Owner: owner, Access: NewWriteAccess(write), Write: write})
		}
	}
	for _, add := range part.Adds {
		entry := t.Open(owner, add.Key)
		entry.Locks = append(entry.Locks, Lock[O, E]{Owner: owner, Access: NewAddAccess(add), Add: add})
		entry.Adds.Include(add)
	}
	if owner.ranges = CollectRanges(part); owner.ranges != nil {
		t.rangeOwners = append(t.rangeOwners, owner)
	}
}

// hasLastLocks reports whether the last lockCount locks are those of owner, which is being enqueued.
func (e *Entry[O, E]) hasLastLocks(owner *Owner[O, E], lockCount int) bool {
	return len(e.Locks) >= lockCount && e.Locks[len(e.Locks)-lockCount].Owner == owner
}

// CollectRanges returns the union of the scanned ranges of part, or nil if it has none.
func CollectRanges(part *wire.Part) *rangeset.Set {
	if len(part.Ranges) == 0 {
		return nil
	}
	ranges := rangeset.New()
	for _, scanned := range part.Ranges {
		ranges.Add(scanned.Start, scanned.End)
	}
	return ranges
}

// Release drops the locks of owner, and leaves its entries open.
func (t *Table[O, E]) Release(owner *Owner[O, E]) {
	for _, entry := range owner.Entries { // owner has at most one lock per reference
		for index := range entry.Locks {
			if lock := &entry.Locks[index]; lock.Owner == owner {
				if lock.Add != nil {
					entry.Adds.Exclude(lock.Add)
				}
				entry.Locks = fifo.RemoveAt(entry.Locks, index)
				break
			}
		}
	}
	if owner.coarseEntries = nil; owner.ranges != nil {
		owner.ranges = nil
		t.rangeOwners = fifo.RemoveAt(t.rangeOwners, slices.Index(t.rangeOwners, owner))
	}
}

// visitRangeWriters calls visit with the owner of each lock that writes a body in ranges.
func (t *Table[O, E]) visitRangeWriters(ranges *rangeset.Set, visit func(*Owner[O, E])) {
	if ranges == nil {
		return
	}
	for key, entry := range t.All {
		if len(entry.Locks) == 0 || !ranges.Contains(key) {
			continue
		}
		for index := range entry.Locks {
			if lock := &entry.Locks[index]; lock.Mode.WritesBody() {
				visit(lock.Owner)
			}
		}
	}
}

// FindUndecidedRangeWrite returns the first vote at or before lastIndex that writes a body in ranges,
// or nil. ranges may be nil. Its time is linear in Len.
func (t *Table[O, E]) FindUndecidedRangeWrite(ranges *rangeset.Set, lastIndex uint64) (first *Owner[O, E]) {
	t.visitRangeWriters(ranges, func(writer *Owner[O, E]) {
		if writer.HasVoted() && writer.VoteIndex <= lastIndex {
			first, lastIndex = writer, writer.VoteIndex
		}
	})
	return first
}
