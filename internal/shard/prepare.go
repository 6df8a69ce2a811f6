package shard

import (
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/storage"
	"github.com/dalmoor-freight/qgraph/internal/vclock"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

func getPrepareID(prepare *wire.Prepare) wire.AttemptID {
	return wire.AttemptID{Time: prepare.AttemptTime, Nonce: prepare.AttemptNonce}
}

// splitObjects returns the objects that claimPart opened for the reads, writes and adds of part.
func splitObjects(h *holder, part *wire.Part) (reads, writes, adds []*object) {
	addStart := len(part.Reads) + len(part.Writes)
	return h.objects[:len(part.Reads)], h.objects[len(part.Reads):addStart], h.objects[addStart:]
}

var alreadyDecided = &wire.Failure{Code: wire.Code_CODE_RETRY, Message: "the attempt was aborted after a timeout, or sent twice"}

// prepareMemory is everything that a typical Prepare needs, of one object on one of four shards. In
// one allocation it is contiguous, which costs far fewer cache misses than a dozen small ones.
type prepareMemory struct {
	request      request
	holder       holder
	prepare      wire.Prepare
	part         wire.Part
	participants [4]uint32
	reads        [1]*wire.Read
	writes       [1]*wire.Write
	read         wire.Read
	write        wire.Write
}

func decodePrepare(encoded []byte) (*prepareMemory, error) {
	m := new(prepareMemory)
	m.reads[0], m.writes[0] = &m.read, &m.write
	m.part.Reads, m.part.Writes = m.reads[:0], m.writes[:0]
	m.prepare.Part, m.prepare.Participants = &m.part, m.participants[:0]
	return m, m.prepare.UnmarshalVTUnsafe(encoded)
}

func (l *leader) handlePrepare(from uint32, memory *prepareMemory) {
	r, prepare := &memory.request, &memory.prepare
	r.from, r.prepare, r.deadline = from, prepare, time.Duration(prepare.AllowanceMs)*time.Millisecond
	if len(l.queuedPrepares) > 0 && l.queuedPrepares[getPrepareID(prepare)] != nil {
		l.sendFailure(r, alreadyDecided)
		return
	}
	r.holder = l.initializeHolder(&memory.holder, prepare.Priority, prepare.Transaction)
	if reserved := l.reservations[prepare.Transaction]; reserved != nil {
		r.holder.sequence = reserved.sequence // keeps the transaction's place in line
	}
	l.claimPart(r.holder, prepare.Part)
	l.endReservations(prepare.Transaction)
	l.startRequest(r)
}

// evaluatePrepare votes, refuses or waits. A refusal is not logged (S3).
func (l *leader) evaluatePrepare(r *request) {
	part := r.prepare.Part
	if failure := l.checkAttempt(getPrepareID(r.prepare)); failure != nil {
		l.refuse(r, failure)
		return
	}
	if l.loadPart(r, part); r.loadCount > 0 {
		return
	}
	if failure := l.validateReads(r, part); failure != nil {
		l.host.Process.Counters.StaleRefusals++
		l.refuse(r, failure)
		return
	}
	if !l.acquireLocks(r) || !l.checkAdds(r) {
		return
	}
	if writes, ok := l.resolveRefEdits(r); ok {
		l.appendVote(r, writes)
	}
}

// checkAttempt enforces one vote per attempt (S2) and the floor (S6), against the end of the log.
func (l *leader) checkAttempt(id wire.AttemptID) *wire.Failure {
	switch {
	case id.Time <= l.loggedFloor:
		return wire.NewFailure(wire.Code_CODE_ATTEMPT_TIME, "attempt time %d is not above the floor %d of shard %d", id.Time, l.loggedFloor, l.number)
	case l.hasRecord(id):
		return alreadyDecided
	case l.replica.IsBacklogged():
		l.host.Process.Counters.OverloadRefusals++
		return wire.NewFailure(wire.Code_CODE_OVERLOADED, "the log or storage of shard %d is behind", l.number)
	}
	return nil
}

func (l *leader) hasRecord(id wire.AttemptID) bool {
	_, isDecided := l.findRecord(id)
	return isDecided || l.openVotes[id] != nil || l.unchosenAborts[id] != 0
}

// loadPart loads what validation needs. A blind write needs nothing.
func (l *leader) loadPart(r *request, part *wire.Part) {
	reads, writes, adds := splitObjects(r.holder, part)
	for i, o := range reads {
		l.load(r, o, getSpace(part.Reads[i].Counter))
	}
	for i, o := range writes {
		if len(part.Writes[i].RefEdits) > 0 {
			l.load(r, o, storage.Bodies)
		}
	}
	for _, o := range adds {
		l.load(r, o, storage.Bodies)
		l.load(r, o, storage.Counters)
	}
}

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
		if o.body == nil { // whether the object exists may be undecided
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
	if len(o.claims) == 1 && o.claims[0].holder == r.holder {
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
		l.host.Process.Counters.LockRefusals++
		// Without its cached copies the rerun reads, and so waits for the lock without holding any.
		failure = &wire.Failure{Code: wire.Code_CODE_LOCKED, Message: "an older transaction holds a lock", StaleKeys: found.keys}
	}
	l.refuse(r, failure)
}

// refuseAfterRead refuses r because of the state that it found, which makes the refusal a read (S8).
func (l *leader) refuseAfterRead(r *request, failure *wire.Failure) {
	l.finish(r)
	l.replica.ConfirmBallot(func(isConfirmed bool) {
		if !isConfirmed {
			failure = notLeader
		}
		l.sendFailure(r, failure)
	})
}

// resolveRefEdits returns r's writes with each list of edits replaced by the resulting content.
func (l *leader) resolveRefEdits(r *request) (writes []*wire.Write, ok bool) {
	part := r.prepare.Part
	if !slices.ContainsFunc(part.Writes, func(write *wire.Write) bool { return len(write.RefEdits) > 0 }) {
		return part.Writes, true
	}
	writes = slices.Clone(part.Writes)
	_, objects, _ := splitObjects(r.holder, part)
	totalBytes := 0
	for i, write := range writes {
		if len(write.RefEdits) == 0 {
			continue
		}
		if objects[i].body == nil {
			l.refuseAfterRead(r, wire.NewFailure(wire.Code_CODE_NOT_FOUND, "cannot change the references of %q, which does not exist", write.Key))
			return nil, false
		}
		content := applyRefEdits(mustDecodeBody(objects[i].body).Content, write.RefEdits)
		if totalBytes += len(content); len(content) > keyspace.MaxObjectBytes || totalBytes > keyspace.MaxWrittenBytes {
			l.refuse(r, wire.NewFailure(wire.Code_CODE_TOO_LARGE, "the references of %q exceed the limit of %d bytes per object or %d per transaction",
				write.Key, keyspace.MaxObjectBytes, keyspace.MaxWrittenBytes))
			return nil, false
		}
		writes[i] = &wire.Write{Key: write.Key, Content: content}
	}
	return writes, true
}

func applyRefEdits(encoded []byte, edits []*wire.RefEdit) []byte {
	var content wire.Content
	mustUnmarshal(encoded, &content)
	content.Refs = wire.ApplyRefEdits(content.Refs, edits)
	return wire.Encode(&content)
}

// appendVote turns r's claims into locks. From here on the leader never refuses r (S3).
func (l *leader) appendVote(r *request, writes []*wire.Write) {
	prepare, h := r.prepare, r.holder
	part := prepare.Part
	reads, _, _ := splitObjects(h, part)
	// A version that is not in memory is too old to have entries above the watermarks.
	for i, o := range h.objects {
		if o.body != nil && (i == 0 || o != h.objects[i-1]) {
			l.host.merger.Inherit(mustDecodeBody(o.body).Clock, l.host.Watermarks)
		}
	}
	dependencies := l.collectDependencies(part, reads)
	loggedReads := part.Reads[:0] // a write lock covers the read of the same body
	for i, read := range part.Reads {
		if read.Counter != "" || !reads[i].isWrittenBy(h) {
			loggedReads = append(loggedReads, read)
		}
	}
	part.Reads, part.Writes = loggedReads, writes
	v := &vote{index: l.replica.GetLastIndex() + 1, Vote: wire.Vote{
		AttemptTime: prepare.AttemptTime, AttemptNonce: prepare.AttemptNonce, Run: prepare.Run, Priority: prepare.Priority,
		Participants: prepare.Participants, Part: part, Coordinator: r.from,
		// An add's result depends on the order of decisions, so it needs an entry of its own.
		Decided: len(prepare.Participants) == 1 && len(part.Adds) == 0 && len(dependencies) == 0,
	}}
	for _, dependency := range dependencies {
		v.Dependencies = append(v.Dependencies, dependency.index)
	}
	kind := byte(voteEntry)
	if v.Decided {
		kind = decidedVoteEntry
		l.host.merger.Add(vclock.Entry{Shard: l.number, Index: v.index}, 0)
		v.Clock = l.host.merger.Finish()
	}
	l.appendEntry(kind, &v.Vote, v)
	l.replica.Expedite()
	l.dequeue(r)
	l.openVote(v, h, time.Duration(prepare.AllowanceMs)*time.Millisecond)
	v.isUnreported = true
	v.linkDependencies(dependencies)
	if v.homeServer, v.inheritedClock = prepare.HomeServer, v.Clock; !v.Decided {
		v.inheritedClock = l.host.merger.Finish()
	}
	l.wakeWaiters(h)
}
