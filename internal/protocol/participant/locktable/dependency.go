package locktable

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// maxDependencyDepth bounds the votes that one abort can take with it along one object.
const maxDependencyDepth = 32

// classifyPart returns whether a vote on part may depend on an undecided vote, because evaluating
// part needs no body's content or existence, and whether a vote may depend on it, because it only
// replaces bodies.
func classifyPart(part *wire.Part) (canDepend, canBeDependency bool) {
	if len(part.Adds) > 0 || len(part.Ranges) > 0 {
		return false, false
	}
	canDepend = true
	for _, write := range part.Writes {
		if NewWriteAccess(write).Mode == DeleteObject {
			return false, false
		}
		canDepend = canDepend && len(write.RefEdits) == 0
	}
	return canDepend, true
}

// findPreparedIndex returns the index of the undecided write of the body that owner has read, or 0.
func (e *Entry[O, E]) findPreparedIndex(owner *Owner[O, E]) uint64 {
	if lock := e.findBodyLock(owner); lock != nil {
		if writer := e.FindWriterOf(lock.readVersion); writer != nil {
			return writer.VoteIndex
		}
	}
	return 0
}

// FindDependency returns the last undecided writer of the body, if owner has read its write and may
// vote before its decision. Otherwise it returns nil.
func (e *Entry[O, E]) FindDependency(owner *Owner[O, E]) *Owner[O, E] {
	last, writeCount := e.FindLastWrite()
	if last == nil || writeCount >= maxDependencyDepth || !owner.canDepend {
		return nil
	}
	writer := last.Owner
	if !writer.canBeDependency || writer.IsAborting || writer.IsOverdue || e.findPreparedIndex(owner) != writer.VoteIndex {
		return nil
	}
	return writer
}

// HasOverdueLock reports whether the lock of an overdue vote conflicts with access.
func (e *Entry[O, E]) HasOverdueLock(access Access) bool {
	return slices.ContainsFunc(e.Locks, func(lock Lock[O, E]) bool { return lock.Owner.IsOverdue && lock.ConflictsWith(access) })
}

// followsVote reports whether the requester's vote will depend on that of other, directly or through a chain. It then
// commits only after other has, so it may overwrite what other has read.
func (c *Conflict[O, E]) followsVote(other *Owner[O, E]) bool {
	if c.predecessors == nil {
		c.predecessors = []*Owner[O, E]{}
		for _, entry := range c.Requester.Entries {
			if entry.FindDependency(c.Requester) == nil {
				continue
			}
			for lock := range entry.allGrantedWrites {
				if !slices.Contains(c.predecessors, lock.Owner) {
					c.predecessors = append(c.predecessors, lock.Owner)
				}
			}
		}
	}
	return slices.Contains(c.predecessors, other)
}
