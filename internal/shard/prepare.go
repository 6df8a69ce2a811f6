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

// splitObjects returns the objects that claimPart opened for the reads, writes and adds of part. A
// vote's part may have fewer reads.
func splitObjects(h *holder, part *wire.Part) (reads, writes, adds []*object) {
	addStart := len(h.objects) - len(part.Adds)
	writeStart := addStart - len(part.Writes)
	return h.objects[:writeStart], h.objects[writeStart:addStart], h.objects[addStart:]
}

var alreadyDecided = &wire.Failure{Code: wire.Code_CODE_RETRY, Message: "the attempt was aborted after a timeout, or sent twice"}

// prepareMemory is everything that a typical Prepare needs, of one object on one of four shards. As a
// part of its vote it is contiguous, which costs far fewer cache misses than a dozen allocations.
type prepareMemory struct {
	request      request
	ownHolder    holder
	prepare      wire.Prepare
	part         wire.Part
	participants [4]uint32
	reads        [1]*wire.Read
	writes       [1]*wire.Write
	read         wire.Read
	write        wire.Write
}

func (m *prepareMemory) decodePrepare(encoded []byte) error {
	m.reads[0], m.writes[0] = &m.read, &m.write
	m.part.Reads, m.part.Writes = m.reads[:0], m.writes[:0]
	m.prepare.Part, m.prepare.Participants = &m.part, m.participants[:0]
	return m.prepare.UnmarshalVTUnsafe(encoded)
}

// handlePrepare takes a vote that has only its Prepare so far.
func (l *leader) handlePrepare(from uint32, v *vote) {
	r, prepare := &v.request, &v.prepare
	r.from, r.prepare, r.vote, r.deadline = from, prepare, v, time.Duration(prepare.AllowanceMs)*time.Millisecond
	if l.queuedPrepares.get(getPrepareID(prepare)) != nil {
		l.sendFailure(r, alreadyDecided)
		return
	}
	r.holder = l.initializeHolder(&v.ownHolder, prepare.Priority, prepare.Transaction)
	if reserved := l.findReservations(prepare.Transaction); reserved != nil {
		r.holder.sequence = reserved.sequence // keeps the transaction's position in the queue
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
		l.lane.Process.Counters.StaleRefusals++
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
		l.lane.Process.Counters.OverloadRefusals++
		return wire.NewFailure(wire.Code_CODE_OVERLOADED, "the log or storage of shard %d is behind", l.number)
	}
	return nil
}

func (l *leader) hasRecord(id wire.AttemptID) bool {
	_, isDecided := l.findRecord(id)
	return isDecided || l.openVotes.get(id) != nil || l.unchosenAborts.get(id) != 0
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
		if objects[i].body.isAbsent() {
			l.refuseAfterRead(r, wire.NewFailure(wire.Code_CODE_NOT_FOUND, "cannot change the references of %q, which does not exist", write.Key))
			return nil, false
		}
		content := applyRefEdits(objects[i].body.Content, write.RefEdits)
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
		if !o.body.isAbsent() && (i == 0 || o != h.objects[i-1]) {
			l.lane.merger.Inherit(o.body.Clock, l.lane.watermarks)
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
	v := r.vote
	v.index = l.replica.GetLastIndex() + 1
	v.Vote = wire.Vote{
		AttemptTime: prepare.AttemptTime, AttemptNonce: prepare.AttemptNonce, Run: prepare.Run, Priority: prepare.Priority,
		Participants: prepare.Participants, Part: part, Coordinator: r.from,
		// An add's result depends on the order of decisions, so it needs an entry of its own.
		Decided: len(prepare.Participants) == 1 && len(part.Adds) == 0 && len(dependencies) == 0,
	}
	for _, dependency := range dependencies {
		v.Dependencies = append(v.Dependencies, dependency.index)
	}
	kind := byte(voteEntry)
	if v.Decided {
		kind = decidedVoteEntry
		l.lane.merger.Add(vclock.Entry{Shard: l.number, Index: v.index}, 0)
		v.Clock = l.lane.merger.Finish()
	}
	l.appendEntry(kind, &v.Vote, v)
	l.replica.Expedite()
	l.dequeue(r)
	l.openVote(v, h, time.Duration(prepare.AllowanceMs)*time.Millisecond)
	v.isUnreported = true
	v.linkDependencies(dependencies)
	if v.homeServer, v.inheritedClock = prepare.HomeServer, v.Clock; !v.Decided {
		v.inheritedClock = l.lane.merger.FinishInto(v.inlineClock[:0])
	}
	l.wakeWaiters(h)
}
