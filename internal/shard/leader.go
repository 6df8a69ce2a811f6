package shard

import (
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/paxos"
	"github.com/dalmoor-freight/qgraph/internal/prefetch"
	"github.com/dalmoor-freight/qgraph/internal/vclock"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

const (
	// A participant whose vote has been undecided for this long runs recovery.
	recoveryTimeout = 250 * time.Millisecond
	// A vote that others have waited for this long is reported to its coordinator.
	contentionTimeout = 10 * time.Millisecond
	// A request that needs the locks of a vote this old fails fast.
	pendingTimeout = 2 * time.Second
)

// leader is the state of a shard at the end of its leader's log.
type leader struct {
	*Shard
	firstIndex uint64
	// ballotTag tells this leader's unchosen indexes from those of any other.
	ballotTag uint64
	unchosen  []ownEntry // by ascending index
	votes     []*vote    // those of Shard.undecided

	// Each attempt in the log is in exactly one of these, unless its record has left memory.
	openVotes      attemptTable[*vote]  // no chosen decision
	unchosenAborts attemptTable[uint64] // index of an abort without a vote
	recordIndex

	lockTable
	requestQueue
	reservationTable
	changeTracker
	forgetting
}

// ownEntry is an entry that this leader has appended.
type ownEntry struct {
	index     uint64
	vote      *vote            // that the entry is, decides or seals
	inquiries []pendingInquiry // answered when the entry is chosen
	// The first Decide among them needs no more than its sender and ID, and so no allocation.
	decideSender uint32
	decideID     uint64
}

// vote is a Vote entry at the leader. Its locks are held until a decision.
type vote struct {
	wire.Vote
	index            uint64
	isSealed         bool // in the chosen log
	holder           *holder
	lastIndex        uint64 // of the attempt's last entry
	isSealLogged     bool
	isDecideLogged   bool // a commit or abort entry follows, or the vote is its own decision
	isAbortLogged    bool
	areLocksReleased bool
	isAcknowledged   bool
	isRecovering     bool
	isReported       bool // the coordinator knows that others wait

	inheritedClock vclock.Clock
	firstKeyHash   uint64 // for prefetching
	homeServer     uint32
	allowance      time.Duration
	replyTime      uint64 // cluster time of the VoteReply; 0 if an earlier leader sent it
	votedAt        time.Duration
	recoverAt      time.Duration

	dependencyState
	prepareMemory // unused if an earlier leader has voted
	inlineClock   [5 * vclock.MaxStoredEntries]byte
}

func (v *vote) getAttemptID() wire.AttemptID {
	return wire.AttemptID{Time: v.AttemptTime, Nonce: v.AttemptNonce}
}

// StartLeading implements paxos.StateMachine. It rebuilds the locks of the undecided votes (S2).
func (s *Shard) StartLeading() {
	ballot := s.replica.GetPromise()
	l := &leader{
		Shard: s, firstIndex: s.replica.GetFirstIndex(), ballotTag: (ballot.Incarnation + ballot.Round<<1) | 1,
		recordIndex: recordIndex{unacknowledged: map[wire.AttemptID]bool{}},
		lockTable:   lockTable{unusedObjects: &s.lane.unusedObjects},
		forgetting:  forgetting{loggedFloor: s.floor, forgetAt: s.lane.Process.Now + s.lane.Process.AddJitter(s.host.FloorLag/2)},
	}
	for _, r := range allRecords(s.records) {
		if l.newestRecordTime = max(l.newestRecordTime, r.id.Time); r.isFirstParticipant {
			l.unacknowledged[r.id] = true
		}
	}
	for _, logged := range s.undecided {
		v := &vote{index: logged.index, isSealed: logged.isSealed}
		mustUnmarshal(logged.encoded, &v.Vote)
		h := l.newHolder(v.Priority, 0)
		l.claimPart(h, v.Part)
		l.openVote(v, h, 0)
		v.isSealLogged = v.isSealed
		v.linkDependencies(l.votes)
		l.addChosenVote(v)
	}
	s.leader = l
	s.host.leaders[s.number] = l
	s.lane.leaderCount++
}

// StopLeading implements paxos.StateMachine. It refuses only requests for which it has appended no
// vote (S3); the coordinators of the others learn their outcome from the next leader.
func (s *Shard) StopLeading() {
	l := s.leader
	s.leader = nil
	s.lane.RunExclusively(func() { s.host.Watches.HandleStepDown(s.number) })
	s.host.leaders[s.number] = nil
	s.lane.leaderCount--
	for _, r := range l.waiting {
		if !r.isFinished {
			r.isFinished = true
			l.sendFailure(r, notLeader)
		}
	}
}

func (l *leader) isCurrent() bool { return l.leader == l }

func (l *leader) openVote(v *vote, h *holder, allowance time.Duration) {
	now := l.lane.Process.Now
	v.holder, v.lastIndex, v.isDecideLogged = h, v.index, v.Decided
	v.allowance, v.votedAt, v.recoverAt = allowance, now, now+recoveryTimeout+allowance
	if h.vote = v; len(h.objects) > 0 {
		v.firstKeyHash = h.objects[0].keyHash
	}
	l.openVotes.set(v.getAttemptID(), v)
}

// addChosenVote starts the recovery of v at once if its coordinator failed before v was chosen, or
// before this server was elected.
func (l *leader) addChosenVote(v *vote) {
	l.votes = append(l.votes, v)
	if l.lane.Links.IsSuspected(v.Coordinator) {
		v.recoverAt = l.lane.Process.Now
		l.scheduleTicks()
	}
}

// appendEntry logs message. v is the vote that the entry is, decides or seals, or nil.
func (l *leader) appendEntry(kind byte, message wire.Marshaler, v *vote) uint64 {
	index := l.replica.AppendDeferred(paxos.EncodeEntry(kind, message))
	l.unchosen = append(l.unchosen, ownEntry{index: index, vote: v})
	return index
}

// applyOwnEntry executes the next entry, which is chosen, and tells those who wait for that (S4).
func (l *leader) applyOwnEntry(index uint64, data []byte) {
	entry := l.unchosen[0]
	if entry.index != index {
		panic("the leader's unchosen entries do not match its log")
	}
	l.unchosen = removeAt(l.unchosen, 0)
	l.execute(index, data)
	l.FinishBatch()
	switch kind, v := data[0], entry.vote; {
	case kind == voteEntry:
		if l.addChosenVote(v); v.undecidedDependencyCount == 0 {
			l.sendVote(v)
		}
	case kind == decidedVoteEntry:
		l.revealCommit(v, &wire.Decision{Clock: v.Clock})
		l.publishCommit(v, v.Clock, l.lane.Process.GetClusterTime())
		l.sendVote(v)
		l.closeVote(v)
	case kind == floorEntry:
		l.isForgetting = false
	case kind == digestEntry:
	case kind == sealEntry:
		v.isSealed = true
	case v != nil:
		if v.abortReason != nil {
			l.lane.Links.SendVoteReply(v.Coordinator, &wire.VoteReply{Run: v.Run, Shard: l.number, Failure: v.abortReason})
		}
		l.votes = removeAt(l.votes, slices.Index(l.votes, v))
		l.closeVote(v)
	default:
		var decision wire.Decision
		mustUnmarshal(data[1:], &decision)
		l.unchosenAborts.delete(wire.AttemptID{Time: decision.AttemptTime, Nonce: decision.AttemptNonce})
	}
	if entry.decideSender != 0 {
		l.answerDecide(entry.decideSender, entry.decideID)
	}
	for _, pending := range entry.inquiries {
		l.answerInquiry(pending.from, pending.inquiry)
	}
	l.runRequests()
}

// sendVote tells the coordinator that v is chosen.
func (l *leader) sendVote(v *vote) {
	v.replyTime, v.isUnreported = l.lane.Process.GetClusterTime(), false
	l.lane.Links.SendVoteReply(v.Coordinator, &wire.VoteReply{
		Run: v.Run, Shard: l.number, Index: v.index, Clock: v.inheritedClock, Watermark: l.lane.watermarks[l.number], Committed: v.Decided,
		Time: v.replyTime,
	})
}

// closeVote follows a vote's chosen decision. Storage now has what the vote's objects showed.
func (l *leader) closeVote(v *vote) {
	l.openVotes.delete(v.getAttemptID())
	if !v.isAcknowledged && !v.isAbortLogged && v.Participants[0] == l.number {
		l.unacknowledged[v.getAttemptID()] = true
	}
	if !v.areLocksReleased {
		l.releaseClaims(v.holder)
	}
	l.closeHolder(v.holder)
	// Otherwise the queue of requests, a recovery or a dependency may still refer to v.
	if !v.request.isWaiting && !v.isRecovering && len(v.Dependencies) == 0 {
		l.lane.unusedVotes.Release(v)
	}
}

// releaseLocks follows a Decide, which is a fact before it is chosen.
func (l *leader) releaseLocks(v *vote) {
	v.areLocksReleased = true
	l.releaseClaims(v.holder)
}

func (l *leader) handleAcknowledgement(id wire.AttemptID) {
	if v := l.openVotes.get(id); v != nil {
		v.isAcknowledged = true
	} else {
		delete(l.unacknowledged, id)
	}
}

// tickVotes acts on the chosen votes that lack a decision.
func (l *leader) tickVotes() {
	now := l.lane.Process.Now
	for _, v := range l.votes {
		if v != nil { // the compiler's own check would read v, and wait for it
			prefetch.Struct(&v.isDecideLogged)
		}
	}
	for _, v := range l.votes {
		if v.isDecideLogged {
			continue
		}
		if now >= v.recoverAt && !v.isRecovering {
			v.isRecovering = true
			l.host.Recover(recoveringVote{l, v})
		}
		if v.holder.isContended && !v.isReported && now-v.votedAt > contentionTimeout {
			v.isReported = true
			batch := l.lane.Links.Send(v.Coordinator)
			batch.ContendedRuns = append(batch.ContendedRuns, v.Run)
		}
	}
}

// recoveringVote implements UndecidedVote.
type recoveringVote struct {
	leader *leader
	vote   *vote
}

func (r recoveringVote) GetVote() *wire.Vote { return &r.vote.Vote }

// NeedsDecision cannot look at the shard while its lane runs. The next tick asks again.
func (r recoveringVote) NeedsDecision() bool {
	return r.leader.host.LaneSet.IsForked() || r.leader.isCurrent() && !r.vote.isDecideLogged
}

// AbortExpired is safe even for a sealed vote: by S5 no participant has dropped a commit record
// while this vote is undecided in the chosen log, so the abort is right if it is ever chosen.
func (r recoveringVote) AbortExpired() {
	r.leader.host.LaneSet.RunExclusively(func() {
		if r.NeedsDecision() {
			r.leader.lane.Process.Counters.ExpiryAborts++
			r.leader.logAbort(r.vote, false)
			r.leader.replica.Expedite()
		}
	})
}
