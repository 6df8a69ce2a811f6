package participant

import (
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/committime"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/vclock"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// maxBacklogSyncs comes from journal/waits-for-slow-disks.md.
const maxBacklogSyncs = 4

// preparer votes for a Prepare, refuses it or makes it wait (S2, S3).
type preparer struct {
	term
	objects  *objectTable
	requests *requestQueue
	loader   *objectLoader
	indexes  *indexChecker
	log      *voteLog
	locker   *advisoryLocker
	reader   *itemReader
}

func getPrepareID(prepare *wire.Prepare) wire.AttemptID {
	return wire.AttemptID{Time: prepare.AttemptTime, Nonce: prepare.AttemptNonce}
}

func countParticipants(prepare *wire.Prepare) int {
	return max(len(prepare.Participants), int(prepare.WideParticipantCount))
}

var alreadyDecided = &wire.Failure{Code: wire.Code_CODE_RETRY, Message: "the attempt was aborted after a timeout, or sent twice"}

func (p *preparer) handlePrepare(from uint32, prepare *wire.Prepare) {
	if p.requests.queuedPrepares.get(getPrepareID(prepare)) != nil {
		p.executor.Links.SendVoteReply(from, &wire.VoteReply{Run: prepare.Run, Shard: p.number, Failure: alreadyDecided})
		return
	}
	v := p.executor.pool.takeVote(prepare)
	r := &v.request
	r.from, r.deadline = from, time.Duration(prepare.TimeoutExtensionMs)*time.Millisecond
	r.lockOwner = p.objects.locks.InitializeOwner(&r.ownLockOwner, prepare.Priority, prepare.Transaction)
	if p.requests.startRequest(r); v.index == 0 {
		p.executor.pool.releaseVote(v)
	}
}

// evaluatePrepare votes, refuses or waits. A refusal is not logged (S3).
func (p *preparer) evaluatePrepare(r *request) {
	if p.host.barrierParticipant.IsPaused() {
		return // until ResumeVotes (H6)
	}
	part := r.prepare.Part
	if failure := p.log.checkAttempt(getPrepareID(r.prepare)); failure != nil {
		p.requests.refuse(r, failure)
		return
	}
	if !p.checkBacklog(r) {
		return
	}
	if layout := p.executor.Process.Layout; layout.RefusesApplications() && !r.prepare.IsMaintenance || layout.IsFrozen() && part.ChangesReplicatedKey() {
		p.requests.refuse(r, wire.NewFailure(wire.Code_CODE_UNAVAILABLE, "%s", layout.DescribeRefusal()))
		return
	}
	if p.log.refusesOrigin(part.Origin) {
		p.requests.refuse(r, originMissing)
		return
	}
	if !p.checkCalls(r) || !p.indexes.checkCatalogVersion(r) {
		return
	}
	p.loadPart(r, part)
	if !p.checkRewrittenBytes(r) || r.loadCount > 0 {
		return
	}
	if failure := p.reader.validateReads(r, part); failure != nil {
		p.executor.Process.Counters.StaleRefusals++
		r.keepsIntents = true
		p.requests.refuse(r, failure)
		return
	}
	if !p.acquireLocks(r) || !p.checkLocations(r) || !p.checkAdds(r) {
		return
	}
	if p.resolveRefEdits(r) && p.indexes.checkEntries(r) {
		addPreviousValues(r)
		p.appendVote(r)
	}
}

// checkAttempt enforces one vote per attempt (S2) and the low watermark (S6), against the end of the log.
func (vl *voteLog) checkAttempt(id wire.AttemptID) *wire.Failure {
	switch {
	case id.Time <= vl.garbageCollector.loggedLowWatermark:
		return wire.NewFailure(wire.Code_CODE_ATTEMPT_TIME, "attempt time %d is not above the low watermark %d of shard %d", id.Time, vl.garbageCollector.loggedLowWatermark, vl.number)
	case vl.hasRecord(id) || vl.findCallVote(id) != nil:
		return alreadyDecided
	}
	return nil
}

// checkBacklog reports whether the log and the storage have room for r. Otherwise r waits for up to maxBacklogSyncs, and
// is then refused. A client's retries would all fall within one sync of a slow disk, and so find the same full buffer.
func (p *preparer) checkBacklog(r *request) bool {
	if r.waitsForStorage = p.replica.IsBacklogged(); !r.waitsForStorage {
		return true
	}
	if process := p.executor.Process; process.Now-r.arrivedAt >= maxBacklogSyncs*process.RecentSyncLatency {
		process.Counters.OverloadRefusals++
		process.Counters.ShardBacklogRefusals++
		p.requests.refuse(r, wire.NewFailure(wire.Code_CODE_OVERLOADED, "the log or storage of shard %d is behind", p.number))
	}
	return false
}

func (vl *voteLog) hasRecord(id wire.AttemptID) bool {
	_, isDecided := vl.records.Find(id)
	return isDecided || vl.openVotes.get(id) != nil || vl.unchosenAborts.get(id) != 0
}

// loadPart loads what validation needs. A blind write needs only its object's location, unless it is indexed.
func (p *preparer) loadPart(r *request, part *wire.Part) {
	reads, writes, adds := r.lockOwner.SplitEntries(part)
	for i, o := range reads {
		p.loader.loadVersion(r, o, part.Reads[i].Counter)
	}
	for i, o := range writes {
		switch {
		case part.Writes[i].Relocation != nil:
		case p.indexes.needsEntryCheck(o.Key):
			p.indexes.loadReplacedBody(r, part.Writes[i], o)
		case p.objects.mayHaveMoved(o):
			p.loader.loadHeader(r, o)
		}
	}
	for _, o := range adds {
		p.loader.loadHeader(r, o)
	}
}

// refuseAfterRead refuses r because of the state that it found, which makes the refusal a read (S8).
func (q *requestQueue) refuseAfterRead(r *request, failure *wire.Failure) {
	q.finish(r)
	r.isReferenced = true
	q.replica.ConfirmBallot(func(isConfirmed bool) {
		if !isConfirmed {
			failure = notLeader
		}
		q.sendFailure(r, failure)
	})
}

// resolveRefEdits replaces each of r's lists of edits by the resulting content, or refuses r and returns false.
func (p *preparer) resolveRefEdits(r *request) bool {
	part := r.prepare.Part
	_, objects, _ := r.lockOwner.SplitEntries(part)
	for i, write := range part.Writes {
		if len(write.RefEdits) == 0 {
			continue
		}
		if objects[i].Data.body.isAbsent() {
			p.requests.refuseAfterRead(r, wire.NewObjectFailure(wire.Code_CODE_NOT_FOUND, write.Key,
				"cannot change the references of %q, which does not exist", write.Key))
			return false
		}
		content := wire.EditContent(objects[i].Data.body.Content, write.RefEdits)
		if len(content) > keyspace.MaxObjectBytes {
			p.requests.refuseAfterRead(r, wire.NewEditedSizeFailure(write.Key))
			return false
		}
		write.Content, write.RefEdits = content, nil
	}
	return true
}

// appendVote turns r's lock requests into locks. From here on the leader never refuses r (S3).
func (p *preparer) appendVote(r *request) {
	prepare, h := r.prepare, r.lockOwner
	part := prepare.Part
	p.objects.recordUsage(part, len(prepare.Participants) == 1)
	if wire.IsQueuePriority(prepare.Priority) {
		p.executor.usage.RecordBatch(part, p.executor.Process.Now)
	}
	reads, _, _ := h.SplitEntries(part)
	// A version that is not in memory is too old to have entries above the watermarks.
	for i, o := range h.Entries {
		isWrittenLater := i < len(reads) && o.IsWrittenBy(h)
		if !o.Data.body.isAbsent() && !isWrittenLater {
			p.executor.merger.Inherit(o.Data.body.Clock, p.executor.watermarks)
		}
	}
	dependencies := p.collectDependencies(h, reads)
	loggedReads := part.Reads[:0] // a write lock covers the read of the same body
	for i, read := range part.Reads {
		if read.Counter != "" || !reads[i].IsWrittenBy(h) {
			loggedReads = append(loggedReads, read)
		}
	}
	part.Reads, part.MeasuredBytes = loggedReads, nil
	p.objects.keepPlacements(h, part)
	v := r.vote
	v.index = p.replica.GetLastIndex() + 1
	v.Vote = wire.Vote{
		AttemptTime: prepare.AttemptTime, AttemptNonce: prepare.AttemptNonce, Run: prepare.Run, Priority: prepare.Priority,
		Participants: prepare.Participants, RetainingShard: prepare.RetainingShard, WideParticipantCount: prepare.WideParticipantCount,
		Part: part, Coordinator: r.from, Time: p.executor.Process.AdvanceCommitClock(),
		Decided: len(prepare.Participants) == 1 && len(dependencies) == 0,
	}
	for _, dependency := range dependencies {
		v.Dependencies = append(v.Dependencies, dependency.index)
	}
	if v.Decided {
		p.executor.Process.Counters.SingleEntryCommits++
		v.CounterSets = appendCounterSets(nil, h, part, committime.ToVersion(v.Time, v.index))
		p.executor.merger.Add(vclock.Entry{Shard: p.number, Index: v.index}, 0)
		v.Clock = p.executor.finishClock()
	}
	logged, expanded := p.log.encodeVote(v)
	p.log.unchosen = append(p.log.unchosen, ownEntry{index: p.replica.Append(logged), vote: v, expanded: expanded})
	p.requests.dequeue(r)
	p.log.openVote(v, h, time.Duration(prepare.TimeoutExtensionMs)*time.Millisecond)
	v.isUnreported = true
	v.linkDependencies(dependencies)
	if v.sessionServer, v.inheritedClock = prepare.SessionServer, v.Clock; !v.Decided {
		v.inheritedClock = p.executor.finishClock()
	}
	p.locker.reportPreparedWrites(prepare, h)
	p.requests.wakeWaiters(h)
}
