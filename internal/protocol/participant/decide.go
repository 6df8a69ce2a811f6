package participant

import (
	"math"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/vclock"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/participant/outcome"
	"github.com/dalmoor-freight/qgraph/internal/storage"
)

// maxPendingDecisionRequests bounds the decision requests that wait for one entry. Their senders repeat them.
const maxPendingDecisionRequests = 1024

type pendingDecisionRequest struct {
	from            uint32
	decisionRequest *wire.DecisionRequest
}

func getDecisionRequestID(decisionRequest *wire.DecisionRequest) wire.AttemptID {
	return wire.AttemptID{Time: decisionRequest.AttemptTime, Nonce: decisionRequest.AttemptNonce}
}

func isDecide(decisionRequest *wire.DecisionRequest) bool {
	return decisionRequest.Kind == wire.DecisionRequestKind_DECISION_REQUEST_KIND_COMMIT || decisionRequest.Kind == wire.DecisionRequestKind_DECISION_REQUEST_KIND_ABORT
}

// handleDecisionRequest processes Decide, Probe, Seal and Revoke. It appends according to the end of the
// log, and answers once the attempt's last entry is chosen (S4). It does not keep decision request.
func (l *leader) handleDecisionRequest(from uint32, decisionRequest *wire.DecisionRequest) {
	id := getDecisionRequestID(decisionRequest)
	var lastIndex uint64
	switch v := l.openVotes.get(id); {
	case v != nil:
		if l.deferDecisionRequest(from, decisionRequest, v) {
			return
		}
		if v.Run == decisionRequest.Run && !v.isDecideLogged && !l.advanceVote(from, decisionRequest, v) {
			return
		}
		lastIndex = v.lastIndex
	case l.findCallVote(id) != nil && decisionRequest.Run != 0:
		return // a commit has the ID of a call, and its sender asks again
	case l.findCallVote(id) != nil:
		lastIndex = l.findCallVote(id).lastIndex
	case l.hasRecord(id):
		lastIndex = l.unchosenAborts.get(id)
	case id.Time <= l.garbageCollector.loggedLowWatermark:
		lastIndex = l.garbageCollector.lowWatermarkIndex // logs nothing: the record may have been forgotten (S6)
	case decisionRequest.Kind == wire.DecisionRequestKind_DECISION_REQUEST_KIND_COMMIT:
		return // only a deposed leader can lack the vote of a committed attempt
	case l.exceedsFutureRecordLimit(id):
		return
	default:
		lastIndex = l.abortWithoutVote(id)
	}
	if lastIndex <= l.replica.GetAppliedIndex() {
		l.respondToDecisionRequest(from, decisionRequest)
		return
	}
	if !isDecide(decisionRequest) {
		l.replica.Expedite()
	}
	for i := len(l.unchosen) - 1; i >= 0; i-- {
		if entry := &l.unchosen[i]; entry.index == lastIndex {
			entry.addDecisionRequest(from, decisionRequest)
			break
		}
	}
}

func (e *ownEntry) addDecisionRequest(from uint32, decisionRequest *wire.DecisionRequest) {
	if isDecide(decisionRequest) && e.decideSender == 0 {
		e.decideSender, e.decideID = from, decisionRequest.Id
	} else if len(e.decisionRequests) < maxPendingDecisionRequests {
		e.decisionRequests = append(e.decisionRequests, pendingDecisionRequest{from, decisionRequest.CloneVT()})
	}
}

// advanceVote applies a decision request of v's own run to v, which is undecided. It returns false if the
// decision request has to wait for storage, after which it is handled again.
func (l *leader) advanceVote(from uint32, decisionRequest *wire.DecisionRequest, v *vote) bool {
	counters := &l.executor.Process.Counters
	switch decisionRequest.Kind {
	case wire.DecisionRequestKind_DECISION_REQUEST_KIND_COMMIT:
		if !l.areCountersKnown(v) {
			r := &request{from: from, decisionRequest: decisionRequest.CloneVT(), lockOwner: l.locks.NewOwner(0, 0)}
			for _, add := range v.Part.Adds {
				l.locks.Open(r.lockOwner, add.Key)
			}
			l.startRequest(r)
			return false
		}
		decision := &l.executor.builtDecision
		*decision = wire.Decision{OwnClock: decisionRequest.OwnClock, Clock: decisionRequest.Clock, CounterSets: decision.CounterSets[:0]}
		decision.CommitTime = decisionRequest.CommitTime
		decision.CounterSets = appendCounterSets(decision.CounterSets, v.lockOwner, v.Part, v.lockOwner.Version)
		clock := l.executor.keptBytes.Clone(decisionRequest.Clock)
		l.makeCommitVisible(v, clock)
		l.publishCommit(v, clock, decisionRequest.CommitTime)
		l.logDecision(v, commitEntry, decision)
		l.releaseLocks(v)
		l.releaseDependents(v, decisionRequest.Clock, decisionRequest.CommitTime)
	case wire.DecisionRequestKind_DECISION_REQUEST_KIND_ABORT:
		l.logAbort(v, true)
	case wire.DecisionRequestKind_DECISION_REQUEST_KIND_SEAL:
		if !v.isSealLogged {
			counters.Seals++
			v.isSealLogged = true
			l.logDecision(v, sealEntry, &wire.Decision{})
		}
	case wire.DecisionRequestKind_DECISION_REQUEST_KIND_REVOKE:
		if !v.isSealLogged {
			counters.Revokes++
			l.logAbort(v, false)
		}
	}
	return true
}

func (l *leader) areCountersKnown(v *vote) bool {
	_, _, adds := v.lockOwner.SplitEntries(v.Part)
	return !slices.ContainsFunc(adds, func(o *object) bool { return !o.Data.areCountersKnown })
}

// evaluateCommit loads the counters of a vote that an earlier leader appended.
func (l *leader) evaluateCommit(r *request) {
	for _, o := range r.lockOwner.Entries {
		l.load(r, o, storage.Counters)
	}
	if r.loadCount == 0 {
		l.handleDecisionRequest(r.from, r.decisionRequest)
		l.finish(r)
	}
}

func (l *leader) logDecision(v *vote, kind byte, decision *wire.Decision) {
	decision.VoteIndex = v.index
	v.isDecideLogged = kind != sealEntry
	v.lastIndex = l.appendEntry(kind, decision, v)
}

// exceedsFutureRecordLimit bounds the records that the low watermark will not pass soon. A correct client has
// such an attempt if it took its time from a server whose clock jumped and which then crashed.
func (l *leader) exceedsFutureRecordLimit(id wire.AttemptID) bool {
	const maxFutureRecords = 4096
	horizon := l.executor.Process.GetClusterTime() + 2*uint64(wire.MaxTimestampOffset.Microseconds())
	if id.Time <= horizon {
		return false
	}
	count := l.unchosenAborts.Len()
	for _, recorded := range l.records.AllIDs() {
		if recorded.Time > horizon {
			count++
		}
	}
	return count >= maxFutureRecords
}

// abortWithoutVote keeps a Prepare that is late, or still queued, from being voted on.
func (l *leader) abortWithoutVote(id wire.AttemptID) (index uint64) {
	l.executor.Process.Counters.ProbeAborts++
	decision := &wire.Decision{AttemptTime: id.Time, AttemptNonce: id.Nonce}
	index = l.appendEntry(abortEntry, decision, nil)
	l.unchosenAborts.set(id, index)
	l.host.recentAborts.findSlot(id.Nonce).Store(id.Nonce)
	if r := l.queuedPrepares.get(id); r != nil {
		l.refuse(r, alreadyDecided)
	}
	return index
}

// makeCommitVisible shows v's writes to readers at once, before the decision is chosen: the outcome is
// a fact, and a new leader that lacks it still has the locks.
func (l *leader) makeCommitVisible(v *vote, clock vclock.Clock) {
	_, writes, adds := v.lockOwner.SplitEntries(v.Part)
	version := v.lockOwner.Version
	l.trackers.RecordCommit(v.Part)
	for i, write := range v.Part.Writes {
		o, hash := writes[i], writes[i].KeyHash
		hadBody := !o.Data.body.isAbsent()
		o.Data.body, o.Data.isBodyKnown = l.buildBody(write, version, clock), true
		if write.Delete || write.ClearCounters {
			o.Data.counters, o.Data.areCountersKnown = write.Relocation.GetCounters(), true
			if l.countsAsDeletion(write, hadBody) {
				l.absence.RecordDeletion(hash, v.index)
			}
		}
		l.scannedRanges.RecordChange(write.Key, hadBody && !write.Delete)
		l.recordChangeEpoch(o)
		l.invalidatePrefixes(write.Key)
		if write.Relocation.GetVersion() != 0 && !write.Delete {
			l.executor.Process.Counters.ObjectsMoved++
		}
		if write.Relocation != nil {
			l.executor.interest.Invalidate(hash, math.MaxUint64) // the copies may be current, but lose their subscriptions
			continue
		}
		l.executor.interest.Invalidate(hash, version)
		if v.sessionServer != 0 && len(v.Part.Writes) <= keyspace.MaxSubscribedWrites {
			l.executor.interest.Subscribe(v.sessionServer, hash, version)
		}
	}
	for i, add := range v.Part.Adds {
		adds[i].Data.counters = applyAdd(adds[i].Data.counters, add, version)
		l.recordChangeEpoch(adds[i])
		l.invalidatePrefixes(add.Key)
	}
	for i, write := range v.Part.Writes {
		if write.Delete || write.ClearCounters { // v has the only lock, and a load may have overtaken its entry
			writes[i].Data.loggedCounters = writes[i].Data.counters
		}
	}
}

// respondToDecisionRequest reports the attempt's state in the chosen log.
func (l *leader) respondToDecisionRequest(from uint32, decisionRequest *wire.DecisionRequest) {
	if isDecide(decisionRequest) {
		l.respondToDecide(from, decisionRequest.Id)
		return
	}
	id := getDecisionRequestID(decisionRequest)
	v := l.openVotes.get(id)
	if v == nil && decisionRequest.Run == 0 {
		v = l.callVotes.get(id) // until its abort is chosen too (S4)
	}
	switch r, isDecided := l.records.Find(id); {
	case v != nil && v.index <= l.replica.GetAppliedIndex():
		state := wire.AttemptState_ATTEMPT_STATE_PREPARED
		if v.isSealed {
			state = wire.AttemptState_ATTEMPT_STATE_SEALED
		}
		l.executor.sendAnswer(from, decisionRequest, &wire.Answer{State: state, Run: v.Run, Index: v.index, Time: v.Time})
	case isDecided:
		l.answerFromRecord(from, decisionRequest, r)
	case v == nil && l.unchosenAborts.get(id) == 0 && id.Time <= l.lowWatermark:
		l.answerFromStorage(from, decisionRequest.CloneVT())
	}
}

// respondToDecide relies on handleDecisionRequest: no undecided vote of the Decide's run exists or can follow.
func (l *leader) respondToDecide(server uint32, decisionRequestID uint64) {
	l.executor.Links.SendAnswer(server, &wire.Answer{Id: decisionRequestID, Shard: l.number, State: wire.AttemptState_ATTEMPT_STATE_DECIDE_LOGGED})
}

func (l *leader) answerFromRecord(from uint32, decisionRequest *wire.DecisionRequest, r outcome.Record) {
	answer := &wire.Answer{State: wire.AttemptState_ATTEMPT_STATE_ABORTED}
	if r.IsCommitted {
		answer = &wire.Answer{State: wire.AttemptState_ATTEMPT_STATE_COMMITTED, Run: r.Run, OwnClock: r.OwnClock, Time: r.CommitTime}
		if answer.CallResult = r.CallResult; decisionRequest.OmitsOtherVotes {
			answer.OwnClock = vclock.Clock(nil).Append(vclock.Entry{Shard: l.number, Index: r.OwnClock.FindIndex(l.number)})
		}
	}
	l.executor.sendAnswer(from, decisionRequest, answer)
}

// answerFromStorage answers for an attempt at or below the chosen low watermark with no record in memory.
func (l *leader) answerFromStorage(from uint32, decisionRequest *wire.DecisionRequest) {
	id := getDecisionRequestID(decisionRequest)
	answer := func(stored []byte) {
		if !l.isCurrent() {
			return
		}
		if stored != nil {
			r, _ := outcome.MustDecodeRecord(stored)
			l.answerFromRecord(from, decisionRequest, r)
			return
		}
		l.executor.Process.Counters.ExpiredAnswers++
		l.executor.sendAnswer(from, decisionRequest, &wire.Answer{State: wire.AttemptState_ATTEMPT_STATE_EXPIRED, WithinRetention: id.Time > l.retentionLowWatermark})
	}
	key := string(outcome.AppendKey(nil, id))
	if stored, isCached := l.partition.Get(storage.Records, key); isCached {
		answer(stored)
	} else {
		l.partition.Load(storage.Records, key, func(stored []byte, err error) {
			if err == nil { // otherwise the sender asks again after its timeout
				answer(stored)
			}
		})
	}
}
