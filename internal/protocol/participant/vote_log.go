package participant

import (
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/committime"
	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
	"github.com/dalmoor-freight/qgraph/internal/base/vclock"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// voteLog has the entries and the votes at the end of a leader's log.
type voteLog struct {
	term
	objects  *objectTable
	requests *requestQueue

	unchosen []ownEntry // by ascending index
	votes    []*vote    // those of Shard.undecided
	// Each attempt in the log is in exactly one of these, unless its record has left memory.
	openVotes      attemptTable[*vote]  // no chosen decision
	unchosenAborts attemptTable[uint64] // index of an abort without a vote
	// callVotes has the last vote that lists a call, while that has no chosen decision.
	callVotes attemptTable[*vote]

	loggedRetention  *wire.RetentionEntry // chosen or not
	closedTime       committime.Time      // by the last call of ResolveChanges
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
	isConfirmed      bool // the coordinator has sent a Decide, and so knows the outcome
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

// needsConfirmation reports whether the coordinator may need the record of v. The answer expired of a shard that knows only
// some participants stands for either outcome, and the coordinator could then not release the other shards' locks (S18).
func (v *vote) needsConfirmation() bool {
	return int(v.WideParticipantCount) > len(v.Participants) && !v.isConfirmed
}

// confirmOutcome follows a Decide from the coordinator of one run of id, which has no open vote. The coordinator of another
// run may still need the record.
func (vl *voteLog) confirmOutcome(id wire.AttemptID, run uint64) {
	r, found := vl.records.Find(id)
	if !r.IsCommitted {
		r.Run = vl.garbageCollector.abortedRuns.get(id)
	}
	if r.Run == run && found && !r.IsRetaining {
		vl.garbageCollector.acknowledge(id)
	}
}

func (vl *voteLog) openVote(v *vote, h *lockOwner, timeoutExtension time.Duration) {
	now := vl.executor.Process.Now
	v.lockOwner, v.lastIndex, v.isDecideLogged = h, v.index, v.Decided
	v.timeoutExtension, v.votedAt, v.recoverAt = timeoutExtension, now, now+timeouts.Stall+timeoutExtension
	h.Data.vote, h.VoteIndex, h.Version = v, v.index, committime.ToVersion(v.Time, v.index)
	vl.objects.hasPlacedObjects = vl.objects.hasPlacedObjects || hasRelocation(v.Part)
	vl.openVotes.set(v.getAttemptID(), v)
	vl.openCalls(v)
	vl.addVotedVersions(v)
}

// addChosenVote starts the recovery of v at once if its coordinator failed before v was chosen, or
// before this server was elected.
func (vl *voteLog) addChosenVote(v *vote) {
	vl.votes = append(vl.votes, v)
	if vl.executor.Links.IsSuspected(v.Coordinator) {
		vl.recoverAtOnce(v)
	}
}

// recoverAtOnce follows the loss of the coordinator of v, which ends the extension of its timeouts.
func (vl *voteLog) recoverAtOnce(v *vote) {
	now := vl.executor.Process.Now
	v.recoverAt, v.timeoutExtension = now, min(v.timeoutExtension, now-v.votedAt)
	vl.scheduleTicks()
}

// appendEntry logs message. v is the vote that the entry decides or seals, or nil.
func (vl *voteLog) appendEntry(kind byte, message wire.Marshaler, v *vote) uint64 {
	index := vl.replica.AppendDeferred(vl.replica.EncodeEntry(kind, message))
	vl.unchosen = append(vl.unchosen, ownEntry{index: index, vote: v})
	return index
}

// sendVote tells the coordinator that v is chosen.
func (vl *voteLog) sendVote(v *vote) {
	v.isUnreported = false
	vl.executor.Links.SendVoteReply(v.Coordinator, &wire.VoteReply{
		Run: v.Run, Shard: vl.number, Index: v.index, Version: v.lockOwner.Version,
		Clock: v.inheritedClock, Watermark: vl.executor.watermarks[vl.number], Committed: v.Decided,
		Time: v.Time,
	})
}

// closeVote follows a vote's chosen decision. Storage now has what the vote's objects showed. It may erase v.
func (vl *voteLog) closeVote(v *vote) {
	vl.openVotes.delete(v.getAttemptID())
	vl.closeCalls(v)
	vl.removeVotedVersions(v)
	if !v.isAcknowledged && !v.lockOwner.IsAborting && v.FindRetainingShard() == vl.number || v.needsConfirmation() {
		vl.garbageCollector.awaitAcknowledgement(v.getAttemptID())
	}
	if v.needsConfirmation() && v.lockOwner.IsAborting {
		vl.garbageCollector.abortedRuns.set(v.getAttemptID(), v.Run)
	}
	if !v.areLocksReleased {
		vl.requests.releaseLockRequests(v.lockOwner)
	}
	vl.objects.locks.Close(v.lockOwner)
	vl.executor.pool.releaseVote(v)
}

// releaseLocks follows a Decide, which is a fact before it is chosen.
func (vl *voteLog) releaseLocks(v *vote) {
	v.areLocksReleased = true
	vl.requests.releaseLockRequests(v.lockOwner)
}

func (vl *voteLog) handleAcknowledgement(id wire.AttemptID) {
	if v := vl.openVotes.get(id); v != nil {
		v.isAcknowledged = true
	} else {
		vl.garbageCollector.acknowledge(id)
	}
}
