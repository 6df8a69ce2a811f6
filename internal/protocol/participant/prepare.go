package participant

import (
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/committime"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/vclock"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func getPrepareID(prepare *wire.Prepare) wire.AttemptID {
	return wire.AttemptID{Time: prepare.AttemptTime, Nonce: prepare.AttemptNonce}
}

func countParticipants(prepare *wire.Prepare) int {
	return max(len(prepare.Participants), int(prepare.WideParticipantCount))
}

var alreadyDecided = &wire.Failure{Code: wire.Code_CODE_RETRY, Message: "the attempt was aborted after a timeout, or sent twice"}

func (l *leader) handlePrepare(from uint32, prepare *wire.Prepare) {
	if l.queuedPrepares.get(getPrepareID(prepare)) != nil {
		l.executor.Links.SendVoteReply(from, &wire.VoteReply{Run: prepare.Run, Shard: l.number, Failure: alreadyDecided})
		return
	}
	v := l.executor.pool.takeVote(prepare)
	r := &v.request
	r.from, r.deadline = from, time.Duration(prepare.TimeoutExtensionMs)*time.Millisecond
	r.lockOwner = l.locks.InitializeOwner(&r.ownLockOwner, prepare.Priority, prepare.Transaction)
	if l.startRequest(r); v.index == 0 {
		l.executor.pool.releaseVote(v)
	}
}

// evaluatePrepare votes, refuses or waits. A refusal is not logged (S3).
func (l *leader) evaluatePrepare(r *request) {
	if l.host.barrierParticipant.IsPaused() {
		return // until ResumeVotes (H6)
	}
	part := r.prepare.Part
	if failure := l.checkAttempt(getPrepareID(r.prepare)); failure != nil {
		l.refuse(r, failure)
		return
	}
	if l.executor.Process.Layout.IsRestoring() && !r.prepare.IsMaintenance {
		l.refuse(r, wire.NewFailure(wire.Code_CODE_UNAVAILABLE, wire.UnfinishedRestoreMessage))
		return
	}
	if len(part.Origin) == 0 && l.retainsChanges() {
		l.refuse(r, originMissing)
		return
	}
	if !l.checkCalls(r) || !l.checkCatalogVersion(r) {
		return
	}
	l.loadPart(r, part)
	if !l.checkRewrittenBytes(r) || r.loadCount > 0 {
		return
	}
	if failure := l.validateReads(r, part); failure != nil {
		l.executor.Process.Counters.StaleRefusals++
		r.keepsIntents = true
		l.refuse(r, failure)
		return
	}
	if !l.acquireLocks(r) || !l.checkLocations(r) || !l.checkAdds(r) {
		return
	}
	if l.resolveRefEdits(r) && l.checkEntries(r) {
		l.appendVote(r)
	}
}

// checkAttempt enforces one vote per attempt (S2) and the low watermark (S6), against the end of the log.
func (l *leader) checkAttempt(id wire.AttemptID) *wire.Failure {
	switch {
	case id.Time <= l.garbageCollector.loggedLowWatermark:
		return wire.NewFailure(wire.Code_CODE_ATTEMPT_TIME, "attempt time %d is not above the low watermark %d of shard %d", id.Time, l.garbageCollector.loggedLowWatermark, l.number)
	case l.hasRecord(id) || l.findCallVote(id) != nil:
		return alreadyDecided
	case l.replica.IsBacklogged():
		l.executor.Process.Counters.OverloadRefusals++
		return wire.NewFailure(wire.Code_CODE_OVERLOADED, "the log or storage of shard %d is behind", l.number)
	}
	return nil
}

func (l *leader) hasRecord(id wire.AttemptID) bool {
	_, isDecided := l.records.Find(id)
	return isDecided || l.openVotes.get(id) != nil || l.unchosenAborts.get(id) != 0
}

// loadPart loads what validation needs. A blind write needs only its object's location, unless it is indexed.
func (l *leader) loadPart(r *request, part *wire.Part) {
	reads, writes, adds := r.lockOwner.SplitEntries(part)
	for i, o := range reads {
		l.loadVersion(r, o, part.Reads[i].Counter)
	}
	for i, o := range writes {
		switch {
		case part.Writes[i].Relocation != nil:
		case l.needsEntryCheck(o.Key):
			l.loadReplacedBody(r, part.Writes[i], o)
		case l.mayHaveMoved(o):
			l.loadHeader(r, o)
		}
	}
	for _, o := range adds {
		l.loadHeader(r, o)
	}
}

// refuseAfterRead refuses r because of the state that it found, which makes the refusal a read (S8).
func (l *leader) refuseAfterRead(r *request, failure *wire.Failure) {
	l.finish(r)
	r.isReferenced = true
	l.replica.ConfirmBallot(func(isConfirmed bool) {
		if !isConfirmed {
			failure = notLeader
		}
		l.sendFailure(r, failure)
	})
}

// resolveRefEdits replaces each of r's lists of edits by the resulting content, or refuses r and returns false.
func (l *leader) resolveRefEdits(r *request) bool {
	part := r.prepare.Part
	_, objects, _ := r.lockOwner.SplitEntries(part)
	for i, write := range part.Writes {
		if len(write.RefEdits) == 0 {
			continue
		}
		if objects[i].Data.body.isAbsent() {
			l.refuseAfterRead(r, wire.NewFailure(wire.Code_CODE_NOT_FOUND, "cannot change the references of %q, which does not exist", write.Key))
			return false
		}
		content := wire.EditContent(objects[i].Data.body.Content, write.RefEdits)
		if len(content) > keyspace.MaxObjectBytes {
			l.refuseAfterRead(r, wire.NewEditedSizeFailure(write.Key))
			return false
		}
		write.Content, write.RefEdits = content, nil
	}
	return true
}

// appendVote turns r's lock requests into locks. From here on the leader never refuses r (S3).
func (l *leader) appendVote(r *request) {
	prepare, h := r.prepare, r.lockOwner
	part := prepare.Part
	l.recordUsage(part, len(prepare.Participants) == 1)
	reads, _, _ := h.SplitEntries(part)
	// A version that is not in memory is too old to have entries above the watermarks.
	for i, o := range h.Entries {
		isWrittenLater := i < len(reads) && o.IsWrittenBy(h)
		if !o.Data.body.isAbsent() && !isWrittenLater {
			l.executor.merger.Inherit(o.Data.body.Clock, l.executor.watermarks)
		}
	}
	dependencies := l.collectDependencies(h, reads)
	loggedReads := part.Reads[:0] // a write lock covers the read of the same body
	for i, read := range part.Reads {
		if read.Counter != "" || !reads[i].IsWrittenBy(h) {
			loggedReads = append(loggedReads, read)
		}
	}
	part.Reads, part.MeasuredBytes = loggedReads, nil
	l.keepPlacements(h, part)
	v := r.vote
	v.index = l.replica.GetLastIndex() + 1
	v.Vote = wire.Vote{
		AttemptTime: prepare.AttemptTime, AttemptNonce: prepare.AttemptNonce, Run: prepare.Run, Priority: prepare.Priority,
		Participants: prepare.Participants, RetainingShard: prepare.RetainingShard, WideParticipantCount: prepare.WideParticipantCount,
		Part: part, Coordinator: r.from, Time: l.executor.Process.AdvanceCommitClock(),
		Decided: len(prepare.Participants) == 1 && len(dependencies) == 0,
	}
	for _, dependency := range dependencies {
		v.Dependencies = append(v.Dependencies, dependency.index)
	}
	if v.Decided {
		l.executor.Process.Counters.SingleEntryCommits++
		v.CounterSets = appendCounterSets(nil, h, part, committime.ToVersion(v.Time, v.index))
		l.executor.merger.Add(vclock.Entry{Shard: l.number, Index: v.index}, 0)
		v.Clock = l.executor.finishClock()
	}
	logged, expanded := l.encodeVote(v)
	l.unchosen = append(l.unchosen, ownEntry{index: l.replica.Append(logged), vote: v, expanded: expanded})
	l.dequeue(r)
	l.openVote(v, h, time.Duration(prepare.TimeoutExtensionMs)*time.Millisecond)
	v.isUnreported = true
	v.linkDependencies(dependencies)
	if v.sessionServer, v.inheritedClock = prepare.SessionServer, v.Clock; !v.Decided {
		v.inheritedClock = l.executor.finishClock()
	}
	l.reportPreparedWrites(prepare, h)
	l.wakeWaiters(h)
}
