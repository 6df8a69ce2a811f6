package participant

import (
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/committime"
	"github.com/dalmoor-freight/qgraph/internal/base/fifo"
	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/prefetch"
	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
	"github.com/dalmoor-freight/qgraph/internal/base/vclock"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/affinity"
	"github.com/dalmoor-freight/qgraph/internal/protocol/participant/advisory"
	"github.com/dalmoor-freight/qgraph/internal/protocol/participant/locktable"
	"github.com/dalmoor-freight/qgraph/internal/protocol/participant/readset"
	"github.com/dalmoor-freight/qgraph/internal/protocol/participant/versions"
	"github.com/dalmoor-freight/qgraph/internal/protocol/waits"
)

// leader is the state of a shard at the end of its leader's log.
type leader struct {
	*Shard
	firstIndex uint64
	startEpoch uint64 // the executor has recorded the shard's changes since then (V4)
	// inheritedCommitTime is the highest time of the commits that earlier leaders have decided.
	inheritedCommitTime committime.Time
	// ballotTag tells this leader's unchosen indexes from those of any other.
	ballotTag uint64
	unchosen  []ownEntry // by ascending index
	votes     []*vote    // those of Shard.undecided

	waitedPrefixes  waits.PrefixLengths
	loggedCatalog   *index.Catalog       // chosen or not
	loggedRetention *wire.RetentionEntry // chosen or not
	closedTime      committime.Time      // by the last call of ResolveChanges

	// Each attempt in the log is in exactly one of these, unless its record has left memory.
	openVotes      attemptTable[*vote]  // no chosen decision
	unchosenAborts attemptTable[uint64] // index of an abort without a vote
	// callVotes has the last vote that lists a call, while that has no chosen decision.
	callVotes attemptTable[*vote]

	locks locktable.Table[lockOwnerState, objectState]
	requestQueue
	advisoryLocks advisory.Table[*request]
	hotKeys       advisory.HotKeys
	absence       versions.Absence
	scannedRanges *versions.Ranges // nil until the first scan
	trackers      readset.Table
	// hasPlacedObjects is Shard.hasRelocated, or a relocation has been voted for.
	hasPlacedObjects bool
	accesses         affinity.Meter
	accessCount      uint64
	garbageCollector garbageCollector
}

// ownEntry is an entry that this leader has appended.
type ownEntry struct {
	index            uint64
	vote             *vote                    // that the entry is, decides or seals
	expanded         []byte                   // of a delta entry
	decisionRequests []pendingDecisionRequest // answered when the entry is chosen
	// The first Decide among them needs no more than its sender and ID, and so no allocation.
	decideSender uint32
	decideID     uint64
}

// vote is a Vote entry at the leader. Its locks are held until a decision.
type vote struct {
	wire.Vote
	index            uint64
	isSealed         bool // in the chosen log
	lockOwner        *lockOwner
	lastIndex        uint64 // of the attempt's last entry
	isSealLogged     bool
	isDecideLogged   bool // a commit or abort entry follows, or the vote is its own decision
	areLocksReleased bool
	isAcknowledged   bool
	isRecovering     bool
	isReported       bool // the coordinator knows that others wait

	inheritedClock   vclock.Clock
	sessionServer    uint32
	timeoutExtension time.Duration
	votedAt          time.Duration
	recoverAt        time.Duration

	dependencyState
	request request // unused if an earlier leader has voted
}

func (v *vote) getAttemptID() wire.AttemptID {
	return wire.AttemptID{Time: v.AttemptTime, Nonce: v.AttemptNonce}
}

// StartLeading implements paxos.StateMachine. It rebuilds the locks of the undecided votes (S2).
func (s *Shard) StartLeading() {
	ballot := s.replica.GetPromise()
	l := &leader{
		Shard: s, firstIndex: s.replica.GetFirstIndex(), ballotTag: (ballot.Incarnation + ballot.Round<<1) | 1,
		hasPlacedObjects:    s.hasRelocated,
		loggedCatalog:       s.catalog,
		loggedRetention:     s.retention,
		absence:             versions.NewAbsence(s.replica.GetFirstIndex()),
		inheritedCommitTime: s.times.highestCommitTime,
	}
	l.locks, l.advisoryLocks = locktable.NewTable(&s.executor.lockEntries), advisory.NewTable(l.wake)
	s.executor.recordEpoch(&l.startEpoch)
	l.trackers = readset.NewTable(&s.executor.trackerBudget, l.firstIndex)
	l.garbageCollector = newGarbageCollector(s, l)
	for _, logged := range s.undecided {
		v := &vote{index: logged.index, isSealed: logged.isSealed}
		wire.MustDecode(slices.Clone(logged.encoded), &v.Vote)
		h := l.locks.NewOwner(v.Priority, 0)
		l.locks.Enqueue(h, v.Part)
		l.openVote(v, h, 0)
		v.Time = max(v.Time, s.times.findRaisedTime(v.index))
		v.isSealLogged = v.isSealed
		v.linkDependencies(l.votes)
		l.addChosenVote(v)
	}
	s.leader = l
	s.host.leaders[s.number] = l
	s.host.leaderViews[s.number].partition.Store(s.partition)
	s.executor.leaderCount++
}

// StopLeading implements paxos.StateMachine. It refuses only requests for which it has appended no
// vote (S3); the coordinators of the others learn their outcome from the next leader.
func (s *Shard) StopLeading() {
	l := s.leader
	s.leader = nil
	s.executor.RunExclusively(func() { s.host.Watches.HandleStepDown(s.number) })
	s.host.leaders[s.number] = nil
	s.host.leaderViews[s.number].partition.Store(nil)
	s.executor.leaderCount--
	l.trackers.RemoveAll()
	l.removeAllVotedVersions()
	for _, r := range l.waiting {
		if !r.isFinished {
			r.isFinished = true
			l.sendFailure(r, notLeader)
		}
	}
	l.locks.Discard()
}

func (l *leader) isCurrent() bool { return l.leader == l }

func (l *leader) openVote(v *vote, h *lockOwner, timeoutExtension time.Duration) {
	now := l.executor.Process.Now
	v.lockOwner, v.lastIndex, v.isDecideLogged = h, v.index, v.Decided
	v.timeoutExtension, v.votedAt, v.recoverAt = timeoutExtension, now, now+timeouts.Stall+timeoutExtension
	h.Data.vote, h.VoteIndex, h.Version = v, v.index, committime.ToVersion(v.Time, v.index)
	l.hasPlacedObjects = l.hasPlacedObjects || hasRelocation(v.Part)
	l.openVotes.set(v.getAttemptID(), v)
	l.openCalls(v)
	l.addVotedVersions(v)
}

// addChosenVote starts the recovery of v at once if its coordinator failed before v was chosen, or
// before this server was elected.
func (l *leader) addChosenVote(v *vote) {
	l.votes = append(l.votes, v)
	if l.executor.Links.IsSuspected(v.Coordinator) {
		l.recoverAtOnce(v)
	}
}

// recoverAtOnce follows the loss of the coordinator of v, which ends the extension of its timeouts.
func (l *leader) recoverAtOnce(v *vote) {
	now := l.executor.Process.Now
	v.recoverAt, v.timeoutExtension = now, min(v.timeoutExtension, now-v.votedAt)
	l.scheduleTicks()
}

// appendEntry logs message. v is the vote that the entry decides or seals, or nil.
func (l *leader) appendEntry(kind byte, message wire.Marshaler, v *vote) uint64 {
	index := l.replica.AppendDeferred(l.replica.EncodeEntry(kind, message))
	l.unchosen = append(l.unchosen, ownEntry{index: index, vote: v})
	return index
}

// applyOwnEntry executes the next entry, which is chosen, and tells those who wait for that (S4).
func (l *leader) applyOwnEntry(index uint64, data []byte) {
	entry := l.unchosen[0]
	if entry.index != index {
		panic("the leader's unchosen entries do not match its log")
	}
	l.unchosen = fifo.RemoveAt(l.unchosen, 0)
	if data[0] == deltaEntry {
		data = entry.expanded
	}
	l.execute(index, data, entry.vote)
	switch kind, v := data[0], entry.vote; {
	case kind == voteEntry:
		if l.addChosenVote(v); v.undecidedDependencyCount == 0 {
			l.sendVote(v)
		}
	case kind == decidedVoteEntry:
		l.makeCommitVisible(v, v.Clock)
		l.publishCommit(v, v.Clock, v.Time)
		l.sendVote(v)
		l.closeVote(v)
	case kind == lowWatermarkEntry:
		l.garbageCollector.isCollecting = false
	case kind == catalogEntry:
		l.wakeCatalogRequests()
	case kind == digestEntry, kind == retentionEntry:
	case kind == sealEntry:
		v.isSealed = true
	case v != nil:
		if v.abortReason != nil {
			l.executor.Links.SendVoteReply(v.Coordinator, &wire.VoteReply{Run: v.Run, Shard: l.number, Failure: v.abortReason})
		}
		l.votes = fifo.RemoveAt(l.votes, slices.Index(l.votes, v))
		l.closeVote(v)
	default:
		var decision wire.Decision
		wire.MustDecode(data[1:], &decision)
		l.unchosenAborts.delete(wire.AttemptID{Time: decision.AttemptTime, Nonce: decision.AttemptNonce})
	}
	if entry.decideSender != 0 {
		l.respondToDecide(entry.decideSender, entry.decideID)
	}
	for _, pending := range entry.decisionRequests {
		l.respondToDecisionRequest(pending.from, pending.decisionRequest)
	}
	l.runRequests()
}

// sendVote tells the coordinator that v is chosen.
func (l *leader) sendVote(v *vote) {
	v.isUnreported = false
	l.executor.Links.SendVoteReply(v.Coordinator, &wire.VoteReply{
		Run: v.Run, Shard: l.number, Index: v.index, Version: v.lockOwner.Version,
		Clock: v.inheritedClock, Watermark: l.executor.watermarks[l.number], Committed: v.Decided,
		Time: v.Time,
	})
}

// closeVote follows a vote's chosen decision. Storage now has what the vote's objects showed. It may erase v.
func (l *leader) closeVote(v *vote) {
	l.openVotes.delete(v.getAttemptID())
	l.closeCalls(v)
	l.removeVotedVersions(v)
	if !v.isAcknowledged && !v.lockOwner.IsAborting && v.FindRetainingShard() == l.number {
		l.garbageCollector.awaitAcknowledgement(v.getAttemptID())
	}
	if !v.areLocksReleased {
		l.releaseLockRequests(v.lockOwner)
	}
	l.locks.Close(v.lockOwner)
	l.executor.pool.releaseVote(v)
}

// releaseLocks follows a Decide, which is a fact before it is chosen.
func (l *leader) releaseLocks(v *vote) {
	v.areLocksReleased = true
	l.releaseLockRequests(v.lockOwner)
}

func (l *leader) handleAcknowledgement(id wire.AttemptID) {
	if v := l.openVotes.get(id); v != nil {
		v.isAcknowledged = true
	} else {
		l.garbageCollector.acknowledge(id)
	}
}

// tickVotes acts on the chosen votes that lack a decision. It reports one to its coordinator if others have waited for
// a tick, and recovers it after timeouts.Stall and its timeout extension.
func (l *leader) tickVotes() {
	now := l.executor.Process.Now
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
			v.isRecovering = l.host.Recover(recoveringVote{l, v})
		}
		if v.lockOwner.Data.isContended && !v.isReported && now-v.votedAt > timeouts.Tick {
			v.isReported = true
			batch := l.executor.Links.Send(v.Coordinator)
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

// NeedsDecision cannot look at the shard while its executor runs. The next tick asks again.
func (r recoveringVote) NeedsDecision() bool {
	return r.leader.host.ExecutorSet.IsForked() || r.leader.isCurrent() && !r.vote.isDecideLogged
}

// AbortExpired is safe even for a sealed vote: by S5 no participant has dropped a commit record
// while this vote is undecided in the chosen log, so the abort is right if it is ever chosen.
func (r recoveringVote) AbortExpired() {
	r.leader.host.ExecutorSet.RunExclusively(func() {
		if r.NeedsDecision() {
			r.leader.executor.Process.Counters.ExpiryAborts++
			r.leader.logAbort(r.vote, false)
			r.leader.replica.Expedite()
		}
	})
}
