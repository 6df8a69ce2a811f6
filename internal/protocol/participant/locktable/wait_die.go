package locktable

import "github.com/dalmoor-freight/qgraph/internal/base/wire"

// Conflict collects what keeps a requester from voting. The caller sets the first two fields.
//
// The policy is wait-die: a requester that may hold locks on other shards waits only for younger
// transactions, and for those whose writes it has read.
type Conflict[O, E any] struct {
	Requester      *Owner[O, E]
	HasOtherShards bool

	Blocker *Owner[O, E] // nil if the requester may vote
	MustDie bool         // the requester must be refused, instead of waiting for Blocker
	// Keys has the bodies that are locked against the requester.
	Keys []string

	predecessors []*Owner[O, E] // of Requester; nil until followsVote needs them
}

// AddBlocker records that the requester cannot vote before other has released its locks.
func (c *Conflict[O, E]) AddBlocker(other *Owner[O, E]) {
	if c.Blocker == nil || other.Sequence < c.Blocker.Sequence {
		c.Blocker = other
	}
	c.MustDie = c.MustDie || c.HasOtherShards && !c.Requester.IsOlderThan(other)
}

// isAheadOf reports whether the locks of o take precedence over those of requester.
func (o *Owner[O, E]) isAheadOf(requester *Owner[O, E]) bool {
	switch {
	case o == requester:
		return false
	case o.HasVoted():
		return true
	}
	return o.Sequence < requester.Sequence
}

// FindConflicts adds the conflicts of all the locks that found.Requester has queued for part.
func (t *Table[O, E]) FindConflicts(found *Conflict[O, E], part *wire.Part) {
	requester := found.Requester
	reads, writes, adds := requester.SplitEntries(part)
	var isCoarse map[*Entry[O, E]]bool
	if len(requester.coarseEntries) > 0 {
		isCoarse = make(map[*Entry[O, E]]bool, len(requester.coarseEntries))
	}
	for _, entry := range requester.coarseEntries {
		isCoarse[entry] = true
		entry.FindConflicts(found, NewReadAccess(wire.WholeObject))
	}
	for index, entry := range reads {
		if counter := part.Reads[index].Counter; !isCoarse[entry] && (counter != "" || !entry.IsWrittenBy(requester)) {
			entry.FindConflicts(found, NewReadAccess(counter))
		}
	}
	for index, entry := range writes {
		entry.FindConflicts(found, NewWriteAccess(part.Writes[index]))
		for _, scanner := range t.rangeOwners {
			if scanner.isAheadOf(requester) && scanner.ranges.Contains(entry.Key) {
				found.AddBlocker(scanner)
			}
		}
	}
	for index, entry := range adds {
		entry.FindConflicts(found, NewAddAccess(part.Adds[index]))
	}
	t.visitRangeWriters(requester.ranges, func(writer *Owner[O, E]) {
		if writer.isAheadOf(requester) {
			found.AddBlocker(writer)
		}
	})
}

// FindConflicts adds the conflicts of one access by found.Requester, which has a lock on the object.
func (e *Entry[O, E]) FindConflicts(found *Conflict[O, E], access Access) {
	if len(e.Locks) == 1 || len(e.Locks) == e.Adds.Len() {
		return
	}
	requester := found.Requester
	preparedIndex, hasDependency := e.findPreparedIndex(requester), e.FindDependency(requester) != nil
	var isBlocked, isBehindQueue bool
	for index := range e.Locks {
		lock := &e.Locks[index]
		if !lock.ConflictsWith(access) || !lock.Owner.isAheadOf(requester) {
			continue
		}
		// Reading a prepared body orders the requester after the writes of the body up to that one, whatever
		// their ages. It says nothing of the other locks, which those writes did not wait for.
		if lock.Mode.WritesBody() && lock.Owner.HasVoted() && lock.Owner.VoteIndex <= preparedIndex {
			if found.Blocker == nil && !hasDependency {
				found.Blocker = lock.Owner
			}
			continue
		}
		if lock.Mode == ReadBody && found.followsVote(lock.Owner) {
			continue
		}
		found.AddBlocker(lock.Owner)
		isBlocked = true
		isBehindQueue = isBehindQueue || !lock.Owner.HasVoted()
	}
	if isBehindQueue { // the requester also waits for whatever the queued owner waits for
		for index := range e.Locks {
			if other := e.Locks[index].Owner; other.isAheadOf(requester) {
				found.AddBlocker(other)
			}
		}
	}
	if isBlocked && access.Counter == "" {
		found.Keys = append(found.Keys, e.Key)
	}
}
