package participant

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/vclock"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/participant/outcome"
	"github.com/dalmoor-freight/qgraph/internal/storage"
)

// decider logs the decisions of votes, and acts on the entries that are chosen (S4).
type decider struct {
	term
	objects   *objectTable
	requests  *requestQueue
	loader    *objectLoader
	publisher *changePublisher
	log       *voteLog
}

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

// isFromCoordinator relies on the ID of a coordinator's row being its run.
func isFromCoordinator(decisionRequest *wire.DecisionRequest) bool {
	return decisionRequest.Id == decisionRequest.Run
}

// handleDecisionRequest processes Decide, Probe, Seal and Revoke. It appends according to the end of the
// log, and answers once the attempt's last entry is chosen (S4). It does not keep decision request.
func (d *decider) handleDecisionRequest(from uint32, decisionRequest *wire.DecisionRequest) {
	id := getDecisionRequestID(decisionRequest)
	var lastIndex uint64
	isConfirmation := isDecide(decisionRequest) && isFromCoordinator(decisionRequest)
	switch v := d.log.openVotes.get(id); {
	case v != nil:
		v.isConfirmed = v.isConfirmed || isConfirmation && v.Run == decisionRequest.Run
		if d.deferDecisionRequest(from, decisionRequest, v) {
			return
		}
		if v.Run == decisionRequest.Run && !v.isDecideLogged && !d.advanceVote(from, decisionRequest, v) {
			return
		}
		lastIndex = v.lastIndex
	case d.log.findCallVote(id) != nil && decisionRequest.Run != 0:
		return // a commit has the ID of a call, and its sender asks again
	case d.log.findCallVote(id) != nil:
		lastIndex = d.log.findCallVote(id).lastIndex
	case d.log.hasRecord(id):
		if lastIndex = d.log.unchosenAborts.get(id); isConfirmation {
			d.log.confirmOutcome(id, decisionRequest.Run)
		}
	case id.Time <= d.log.garbageCollector.loggedLowWatermark:
		lastIndex = d.log.garbageCollector.lowWatermarkIndex // logs nothing: the record may have been forgotten (S6)
	case decisionRequest.Kind == wire.DecisionRequestKind_DECISION_REQUEST_KIND_COMMIT:
		return // only a deposed leader can lack the vote of a committed attempt
	case d.exceedsFutureRecordLimit(id):
		return
	default:
		lastIndex = d.abortWithoutVote(id)
	}
	if lastIndex <= d.replica.GetAppliedIndex() {
		d.respondToDecisionRequest(from, decisionRequest)
		return
	}
	if !isDecide(decisionRequest) {
		d.replica.Expedite()
	}
	for i := len(d.log.unchosen) - 1; i >= 0; i-- {
		if entry := &d.log.unchosen[i]; entry.index == lastIndex {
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
func (d *decider) advanceVote(from uint32, decisionRequest *wire.DecisionRequest, v *vote) bool {
	counters := &d.executor.Process.Counters
	switch decisionRequest.Kind {
	case wire.DecisionRequestKind_DECISION_REQUEST_KIND_COMMIT:
		if !d.areCountersKnown(v) {
			r := &request{from: from, decisionRequest: decisionRequest.CloneVT(), lockOwner: d.objects.locks.NewOwner(0, 0)}
			for _, add := range v.Part.Adds {
				d.objects.locks.Open(r.lockOwner, add.Key)
			}
			d.requests.startRequest(r)
			return false
		}
		decision := &d.executor.builtDecision
		*decision = wire.Decision{OwnClock: decisionRequest.OwnClock, Clock: decisionRequest.Clock, CounterSets: decision.CounterSets[:0]}
		decision.CommitTime = decisionRequest.CommitTime
		decision.CounterSets = appendCounterSets(decision.CounterSets, v.lockOwner, v.Part, v.lockOwner.Version)
		clock := d.executor.keptBytes.Clone(decisionRequest.Clock)
		d.publisher.makeCommitVisible(v, clock)
		d.publisher.publishCommit(v, clock, decisionRequest.CommitTime)
		d.log.logDecision(v, commitEntry, decision)
		d.log.releaseLocks(v)
		d.releaseDependents(v, decisionRequest.Clock, decisionRequest.CommitTime)
		if v.isSealLogged && len(v.Participants) == int(v.WideParticipantCount) { // the other shards wait for this entry (S18)
			d.replica.Expedite()
		}
	case wire.DecisionRequestKind_DECISION_REQUEST_KIND_ABORT:
		d.logAbort(v, true)
	case wire.DecisionRequestKind_DECISION_REQUEST_KIND_SEAL:
		if !v.isSealLogged {
			counters.Seals++
			v.isSealLogged = true
			d.log.logDecision(v, sealEntry, &wire.Decision{})
		}
	case wire.DecisionRequestKind_DECISION_REQUEST_KIND_REVOKE:
		if !v.isSealLogged {
			counters.Revokes++
			d.logAbort(v, false)
		}
	}
	return true
}

func (d *decider) areCountersKnown(v *vote) bool {
	_, _, adds := v.lockOwner.SplitEntries(v.Part)
	return !slices.ContainsFunc(adds, func(o *object) bool { return !o.Data.areCountersKnown })
}

// evaluateCommit loads the counters of a vote that an earlier leader appended.
func (d *decider) evaluateCommit(r *request) {
	for _, o := range r.lockOwner.Entries {
		d.loader.load(r, o, storage.Counters)
	}
	if r.loadCount == 0 {
		d.handleDecisionRequest(r.from, r.decisionRequest)
		d.requests.finish(r)
	}
}

func (vl *voteLog) logDecision(v *vote, kind byte, decision *wire.Decision) {
	decision.VoteIndex = v.index
	v.isDecideLogged = kind != sealEntry
	v.lastIndex = vl.appendEntry(kind, decision, v)
}

// exceedsFutureRecordLimit bounds the records that the low watermark will not pass soon. A correct client has
// such an attempt if it took its time from a server whose clock jumped and which then crashed.
func (d *decider) exceedsFutureRecordLimit(id wire.AttemptID) bool {
	const maxFutureRecords = 4096
	horizon := d.executor.Process.GetClusterTime() + 2*uint64(wire.MaxTimestampOffset.Microseconds())
	if id.Time <= horizon {
		return false
	}
	count := d.log.unchosenAborts.Len()
	for _, recorded := range d.records.AllIDs() {
		if recorded.Time > horizon {
			count++
		}
	}
	return count >= maxFutureRecords
}

// abortWithoutVote keeps a Prepare that is late, or still queued, from being voted on.
func (d *decider) abortWithoutVote(id wire.AttemptID) (index uint64) {
	d.executor.Process.Counters.ProbeAborts++
	decision := &wire.Decision{AttemptTime: id.Time, AttemptNonce: id.Nonce}
	index = d.log.appendEntry(abortEntry, decision, nil)
	d.log.unchosenAborts.set(id, index)
	d.host.recentAborts.findSlot(id.Nonce).Store(id.Nonce)
	if r := d.requests.queuedPrepares.get(id); r != nil {
		d.requests.refuse(r, alreadyDecided)
	}
	return index
}

// respondToDecisionRequest reports the attempt's state in the chosen log.
func (d *decider) respondToDecisionRequest(from uint32, decisionRequest *wire.DecisionRequest) {
	if isDecide(decisionRequest) {
		d.respondToDecide(from, decisionRequest.Id)
		return
	}
	id := getDecisionRequestID(decisionRequest)
	v := d.log.openVotes.get(id)
	if v == nil && decisionRequest.Run == 0 {
		v = d.log.callVotes.get(id) // until its abort is chosen too (S4)
	}
	switch r, isDecided := d.records.Find(id); {
	case v != nil && v.index <= d.replica.GetAppliedIndex():
		state := wire.AttemptState_ATTEMPT_STATE_PREPARED
		if v.isSealed {
			state = wire.AttemptState_ATTEMPT_STATE_SEALED
		}
		d.executor.sendAnswer(from, decisionRequest, &wire.Answer{State: state, Run: v.Run, Index: v.index, Time: v.Time})
	case isDecided:
		d.answerFromRecord(from, decisionRequest, r)
	case v == nil && d.log.unchosenAborts.get(id) == 0 && id.Time <= d.lowWatermark:
		d.answerFromStorage(from, decisionRequest.CloneVT())
	}
}

// respondToDecide relies on handleDecisionRequest: no undecided vote of the Decide's run exists or can follow.
func (d *decider) respondToDecide(server uint32, decisionRequestID uint64) {
	d.executor.Links.SendAnswer(server, &wire.Answer{Id: decisionRequestID, Shard: d.number, State: wire.AttemptState_ATTEMPT_STATE_DECIDE_LOGGED})
}

func (d *decider) answerFromRecord(from uint32, decisionRequest *wire.DecisionRequest, r outcome.Record) {
	answer := &wire.Answer{State: wire.AttemptState_ATTEMPT_STATE_ABORTED}
	if r.IsCommitted {
		answer = &wire.Answer{State: wire.AttemptState_ATTEMPT_STATE_COMMITTED, Run: r.Run, OwnClock: r.OwnClock, Time: r.CommitTime}
		if answer.CallResult, answer.CallerHash = r.CallResult, r.CallerHash; decisionRequest.OmitsOtherVotes {
			answer.OwnClock = vclock.Clock(nil).Append(vclock.Entry{Shard: d.number, Index: r.OwnClock.FindIndex(d.number)})
		}
	}
	d.executor.sendAnswer(from, decisionRequest, answer)
}

// answerFromStorage answers for an attempt at or below the chosen low watermark with no record in memory.
func (d *decider) answerFromStorage(from uint32, decisionRequest *wire.DecisionRequest) {
	id := getDecisionRequestID(decisionRequest)
	answer := func(stored []byte) {
		if !d.isCurrent() {
			return
		}
		if stored != nil {
			r, _ := outcome.MustDecodeRecord(stored)
			d.answerFromRecord(from, decisionRequest, r)
			return
		}
		d.executor.Process.Counters.ExpiredAnswers++
		d.executor.sendAnswer(from, decisionRequest, &wire.Answer{State: wire.AttemptState_ATTEMPT_STATE_EXPIRED, WithinRetention: id.Time > d.retentionLowWatermark})
	}
	key := string(outcome.AppendKey(nil, id))
	if stored, isCached := d.partition.Get(storage.Records, key); isCached {
		answer(stored)
	} else {
		d.partition.Load(storage.Records, key, func(stored []byte, err error) {
			if err == nil { // otherwise the sender asks again after its timeout
				answer(stored)
			}
		})
	}
}
