package shard

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/storage"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// maxPendingInquiries bounds the inquiries that wait for one entry. Their senders repeat them.
const maxPendingInquiries = 1024

type pendingInquiry struct {
	from    uint32
	inquiry *wire.Inquiry
}

func getInquiryID(inquiry *wire.Inquiry) wire.AttemptID {
	return wire.AttemptID{Time: inquiry.AttemptTime, Nonce: inquiry.AttemptNonce}
}

func isDecide(inquiry *wire.Inquiry) bool {
	return inquiry.Kind == wire.InquiryKind_INQUIRY_KIND_COMMIT || inquiry.Kind == wire.InquiryKind_INQUIRY_KIND_ABORT
}

// handleInquiry processes Decide, Probe, Seal and Revoke. It appends according to the end of the
// log, and answers once the attempt's last entry is chosen (S4). It does not keep inquiry.
func (l *leader) handleInquiry(from uint32, inquiry *wire.Inquiry) {
	id := getInquiryID(inquiry)
	var lastIndex uint64
	switch v := l.openVotes.get(id); {
	case v != nil:
		if l.deferInquiry(from, inquiry, v) {
			return
		}
		if v.Run == inquiry.Run && !v.isDecideLogged && !l.advanceVote(from, inquiry, v) {
			return
		}
		lastIndex = v.lastIndex
	case l.hasRecord(id):
		lastIndex = l.unchosenAborts.get(id)
	case id.Time <= l.loggedFloor:
		lastIndex = l.floorIndex // logs nothing: the record may have been forgotten (S6)
	case inquiry.Kind == wire.InquiryKind_INQUIRY_KIND_COMMIT:
		return // only a deposed leader can lack the vote of a committed attempt
	case l.exceedsFutureRecordLimit(id):
		return
	default:
		lastIndex = l.abortWithoutVote(id)
	}
	if lastIndex <= l.replica.GetAppliedIndex() {
		l.answerInquiry(from, inquiry)
		return
	}
	if !isDecide(inquiry) {
		l.replica.Expedite()
	}
	for i := len(l.unchosen) - 1; i >= 0; i-- {
		if entry := &l.unchosen[i]; entry.index == lastIndex {
			entry.addInquiry(from, inquiry)
			break
		}
	}
}

func (e *ownEntry) addInquiry(from uint32, inquiry *wire.Inquiry) {
	if isDecide(inquiry) && e.decideSender == 0 {
		e.decideSender, e.decideID = from, inquiry.Id
	} else if len(e.inquiries) < maxPendingInquiries {
		e.inquiries = append(e.inquiries, pendingInquiry{from, inquiry.CloneVT()})
	}
}

// advanceVote applies an inquiry of v's own run to v, which is undecided. It returns false if the
// inquiry has to wait for storage, after which it is handled again.
func (l *leader) advanceVote(from uint32, inquiry *wire.Inquiry, v *vote) bool {
	counters := &l.lane.Process.Counters
	switch inquiry.Kind {
	case wire.InquiryKind_INQUIRY_KIND_COMMIT:
		if !l.areCountersKnown(v) {
			r := &request{from: from, inquiry: inquiry.CloneVT(), holder: l.newHolder(0, 0)}
			for _, add := range v.Part.Adds {
				l.openObject(r.holder, add.Key)
			}
			l.startRequest(r)
			return false
		}
		decision := &l.lane.builtDecision
		*decision = wire.Decision{OwnClock: inquiry.OwnClock, Clock: inquiry.Clock, CounterSets: decision.CounterSets[:0]}
		l.revealCommit(v, decision)
		l.publishCommit(v, inquiry.Clock, inquiry.CommitTime)
		l.logDecision(v, commitEntry, decision)
		l.releaseLocks(v)
		l.releaseDependents(v, inquiry.Clock)
	case wire.InquiryKind_INQUIRY_KIND_ABORT:
		l.logAbort(v, true)
	case wire.InquiryKind_INQUIRY_KIND_SEAL:
		if !v.isSealLogged {
			counters.Seals++
			v.isSealLogged = true
			l.logDecision(v, sealEntry, &wire.Decision{})
		}
	case wire.InquiryKind_INQUIRY_KIND_REVOKE:
		if !v.isSealLogged {
			counters.Revokes++
			l.logAbort(v, false)
		}
	}
	return true
}

func (l *leader) areCountersKnown(v *vote) bool {
	_, _, adds := splitObjects(v.holder, v.Part)
	return !slices.ContainsFunc(adds, func(o *object) bool { return !o.areCountersKnown })
}

// evaluateCommit loads the counters of a vote that an earlier leader appended.
func (l *leader) evaluateCommit(r *request) {
	for _, o := range r.holder.objects {
		l.load(r, o, storage.Counters)
	}
	if r.loadCount == 0 {
		l.handleInquiry(r.from, r.inquiry)
		l.finish(r)
	}
}

func (l *leader) logDecision(v *vote, kind byte, decision *wire.Decision) {
	decision.VoteIndex = v.index
	v.isDecideLogged = kind != sealEntry
	v.lastIndex = l.appendEntry(kind, decision, v)
}

// exceedsFutureRecordLimit bounds the records that the floor will not pass soon. A correct client has
// such an attempt if it took its time from a server whose clock jumped and which then crashed.
func (l *leader) exceedsFutureRecordLimit(id wire.AttemptID) bool {
	const maxFutureRecords = 4096
	horizon := l.lane.Process.GetClusterTime() + 2*uint64(wire.MaxAttemptLead.Microseconds())
	if id.Time <= horizon {
		return false
	}
	count := l.unchosenAborts.Len()
	for _, r := range allRecords(l.records) {
		if r.id.Time > horizon {
			count++
		}
	}
	return count >= maxFutureRecords
}

// abortWithoutVote keeps a Prepare that is late, or still queued, from being voted on.
func (l *leader) abortWithoutVote(id wire.AttemptID) (index uint64) {
	l.lane.Process.Counters.ProbeAborts++
	decision := &wire.Decision{AttemptTime: id.Time, AttemptNonce: id.Nonce}
	index = l.appendEntry(abortEntry, decision, nil)
	l.unchosenAborts.set(id, index)
	if r := l.queuedPrepares.get(id); r != nil {
		l.refuse(r, alreadyDecided)
	}
	return index
}

// revealCommit shows v's writes to readers at once, before the decision is chosen: the outcome is
// a fact, and a new leader that lacks it still has the locks. It adds the counters to decision.
func (l *leader) revealCommit(v *vote, decision *wire.Decision) {
	_, writes, adds := splitObjects(v.holder, v.Part)
	for i, write := range v.Part.Writes {
		o, hash := writes[i], writes[i].keyHash
		o.body, o.isBodyKnown = buildBody(write, v.index, decision.Clock), true
		if write.Delete || write.ClearCounters {
			o.counters, o.areCountersKnown = nil, true
			l.recordDeletion(hash, v.index)
		}
		l.recordChange(write.Key)
		l.recordWrite(hash, l.lane.Links.GetRound())
		l.lane.interest.Invalidate(hash, v.index)
		if v.homeServer != 0 && len(v.Part.Writes) <= keyspace.MaxSubscribedWrites {
			l.lane.interest.Subscribe(v.homeServer, hash, v.index)
		}
	}
	for i, add := range v.Part.Adds {
		o := adds[i]
		o.counters = applyAdd(o.counters, add, v.index)
		if i+1 == len(v.Part.Adds) || adds[i+1] != o {
			decision.CounterSets = append(decision.CounterSets, wire.Encode(&wire.CounterSet{Key: add.Key, Counters: o.counters}))
		}
	}
}

// answerInquiry reports the attempt's state in the chosen log.
func (l *leader) answerInquiry(from uint32, inquiry *wire.Inquiry) {
	if isDecide(inquiry) {
		l.answerDecide(from, inquiry.Id)
		return
	}
	id := getInquiryID(inquiry)
	v := l.openVotes.get(id)
	switch r, isDecided := l.findRecord(id); {
	case v != nil && v.index <= l.replica.GetAppliedIndex():
		state := wire.AttemptState_ATTEMPT_STATE_PREPARED
		if v.isSealed {
			state = wire.AttemptState_ATTEMPT_STATE_SEALED
		}
		l.lane.sendAnswer(from, inquiry, &wire.Answer{State: state, Run: v.Run, Index: v.index})
	case isDecided:
		l.answerFromRecord(from, inquiry, r)
	case v == nil && l.unchosenAborts.get(id) == 0 && id.Time <= l.floor:
		l.answerFromStorage(from, inquiry.CloneVT())
	}
}

// answerDecide relies on handleInquiry: no undecided vote of the Decide's run exists or can follow.
func (l *leader) answerDecide(server uint32, inquiryID uint64) {
	l.lane.Links.SendAnswer(server, &wire.Answer{Id: inquiryID, Shard: l.number, State: wire.AttemptState_ATTEMPT_STATE_DECIDE_LOGGED})
}

func (l *leader) answerFromRecord(from uint32, inquiry *wire.Inquiry, r record) {
	answer := &wire.Answer{State: wire.AttemptState_ATTEMPT_STATE_ABORTED}
	if r.isCommitted {
		answer = &wire.Answer{State: wire.AttemptState_ATTEMPT_STATE_COMMITTED, Run: r.run, OwnClock: r.ownClock}
	}
	l.lane.sendAnswer(from, inquiry, answer)
}

// answerFromStorage answers for an attempt at or below the chosen floor with no record in memory.
func (l *leader) answerFromStorage(from uint32, inquiry *wire.Inquiry) {
	id := getInquiryID(inquiry)
	answer := func(stored []byte) {
		if !l.isCurrent() {
			return
		}
		if stored != nil {
			r, _ := mustDecodeRecord(stored)
			l.answerFromRecord(from, inquiry, r)
			return
		}
		l.lane.Process.Counters.ExpiredAnswers++
		l.lane.sendAnswer(from, inquiry, &wire.Answer{State: wire.AttemptState_ATTEMPT_STATE_EXPIRED, WithinRetention: id.Time > l.retentionFloor})
	}
	key := string(appendRecordKey(nil, id))
	if stored, isCached := l.partition.Get(storage.Records, key); isCached {
		answer(stored)
	} else {
		l.partition.Load(storage.Records, key, answer)
	}
}
