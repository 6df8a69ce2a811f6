package shard

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// conflict collects what blocks a Prepare.
type conflict struct {
	blocker *holder
	mustDie bool
	keys    []string
}

// acquireLocks reports whether nothing blocks r. Otherwise r waits or is refused, by wait-die: a
// Prepare that may hold locks on other shards waits only for younger transactions.
func (l *leader) acquireLocks(r *request) bool {
	var found conflict
	h, part := r.holder, r.prepare.Part
	reads, writes, adds := splitObjects(h, part)
	for i, o := range reads {
		if part.Reads[i].Counter != "" || !o.isWrittenBy(h) {
			l.findConflict(r, &found, o, getReadMode(part.Reads[i].Counter), part.Reads[i].Counter)
		}
	}
	for i, o := range writes {
		mode := writeBody
		if part.Writes[i].Delete || part.Writes[i].ClearCounters {
			mode = deleteObject
		}
		l.findConflict(r, &found, o, mode, "")
		for _, c := range l.ranges {
			if containsKey(c.start, c.end, o.key) && isAhead(c.holder, h) {
				found.addBlocker(r, c.holder)
			}
		}
		if o.reservedBy != nil && o.reservedBy.isOlderThan(h) && len(part.Reads) > 0 && !o.isAwaitedBy(r) {
			found.blocker, found.mustDie, found.keys = o.reservedBy, true, append(found.keys, o.key) // join the queue
		}
	}
	for i, o := range adds {
		l.findConflict(r, &found, o, addToCounter, part.Adds[i].Counter)
		if o.body.isAbsent() { // whether the object exists may be undecided
			l.findConflict(r, &found, o, readBody, "")
		}
	}
	for _, scanned := range part.Ranges {
		l.findRangeWriter(scanned.Start, scanned.End, func(other *holder) bool {
			if isAhead(other, h) {
				found.addBlocker(r, other)
			}
			return false
		})
	}
	if found.blocker != nil {
		l.waitOrDie(r, &found)
	}
	return found.blocker == nil
}

func (o *object) isWrittenBy(h *holder) bool {
	return slices.ContainsFunc(o.claims, func(c claim) bool { return c.holder == h && (c.mode == writeBody || c.mode == deleteObject) })
}

// isAwaitedBy reports whether r has already queued for o, before o's current reservation.
func (o *object) isAwaitedBy(r *request) bool { return r.holder.sequence < o.reservedBy.sequence }

// isAhead reports whether other's claims take precedence over those of the Prepare h.
func isAhead(other, h *holder) bool {
	switch {
	case other == h:
		return false
	case other.vote != nil:
		return true
	case other.isAdvisory:
		return other.sequence < h.sequence && other.isOlderThan(h)
	}
	return other.sequence < h.sequence
}

func (c *conflict) addBlocker(r *request, other *holder) {
	if c.blocker == nil || other.sequence < c.blocker.sequence {
		c.blocker = other
	}
	c.mustDie = c.mustDie || len(r.prepare.Participants) > 1 && !r.holder.isOlderThan(other)
}

func (l *leader) findConflict(r *request, found *conflict, o *object, mode lockMode, counter string) {
	if len(o.claims) == 1 && o.claims[0].holder == r.holder || mode == addToCounter && len(o.claims) == o.adds.count {
		return
	}
	isBlocked, isBehindQueue := false, false
	preparedVersion, hasDependency := findPreparedVersion(r.prepare.Part, o), findDependency(r.prepare.Part, o) != nil
	for i := range o.claims {
		c := &o.claims[i]
		if !c.conflictsWith(mode, counter) || !isAhead(c.holder, r.holder) {
			continue
		}
		if v := c.holder.vote; v != nil && v.index <= preparedVersion {
			// r has read this vote's write or a later one, so it comes after the vote whatever their ages.
			if found.blocker == nil && !hasDependency {
				found.blocker = c.holder
			}
			continue
		}
		found.addBlocker(r, c.holder)
		isBlocked, isBehindQueue = true, isBehindQueue || c.holder.vote == nil && !c.holder.isAdvisory
	}
	if isBehindQueue { // r also waits for whatever the queued Prepare waits for
		for i := range o.claims {
			if other := o.claims[i].holder; isAhead(other, r.holder) {
				found.addBlocker(r, other)
			}
		}
	}
	if isBlocked && counter == "" {
		found.keys = append(found.keys, o.key)
	}
}

// findPreparedVersion returns the index of the last undecided write of o that part has read, or 0.
func findPreparedVersion(part *wire.Part, o *object) (version uint64) {
	for writer := range o.listWriters {
		if hasReadVersion(part, o.key, writer.index) {
			version = writer.index
		}
	}
	return version
}

func hasReadVersion(part *wire.Part, key string, version uint64) bool {
	return slices.ContainsFunc(part.Reads, func(read *wire.Read) bool {
		return read.Version == version && !read.Absent && read.Counter == "" && read.Key == key
	})
}

func (l *leader) waitOrDie(r *request, found *conflict) {
	if !r.isWaiting && len(r.prepare.Part.Reads) > 0 {
		for _, key := range found.keys {
			l.recordConflict(key)
		}
	}
	if !found.mustDie {
		l.waitFor(r, found.blocker)
		return
	}
	found.blocker.isContended = true
	l.scheduleTicks()
	failure := l.checkPending(found.blocker)
	if failure == nil {
		l.lane.Process.Counters.LockRefusals++
		// Without its cached copies the rerun reads, and so waits for the lock without holding any.
		failure = &wire.Failure{Code: wire.Code_CODE_LOCKED, Message: "an older transaction holds a lock", StaleKeys: found.keys}
	}
	l.refuse(r, failure)
}
