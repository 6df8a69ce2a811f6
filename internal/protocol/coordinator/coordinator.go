package coordinator

import (
	"cmp"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
	"github.com/dalmoor-freight/qgraph/internal/base/vclock"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/base/workcost"
)

const (
	// A coordinator revokes an attempt that lacks a vote after voteTimeout or, if others wait for
	// its locks, after contendedVoteTimeout. The attempt's timeout extension extends both.
	voteTimeout            = 150 * time.Millisecond
	contendedVoteTimeout   = 20 * time.Millisecond
	timeoutExtensionFactor = 4
	// MaxTimeoutExtension bounds the extension.
	MaxTimeoutExtension = 30 * time.Second
)

// Commit coordinates an attempt, and calls reply once: with its outcome, or with CODE_IN_DOUBT.
// sessionServer will cache the writes. The table borrows commit until then. reply borrows its response, and may keep the failure.
func (t *Table) Commit(commit *wire.Commit, sessionServer uint32, reply func(*wire.Response)) {
	if t.isTooFarAhead(commit) {
		reply(&wire.Response{Failure: wire.NewFailure(wire.Code_CODE_ATTEMPT_TIME, "attempt time %d is too far ahead of the cluster time", commit.AttemptTime)})
		return
	}
	r := t.addCoordinatorRow(t.process.DrawID(), commit, sessionServer, reply)
	if failure := t.checkBackpressure(r); failure != nil {
		t.remove(r)
		r.respond(&wire.Response{Failure: failure})
		return
	}
	t.sendPrepares(r)
}

func (t *Table) addCoordinatorRow(run uint64, commit *wire.Commit, sessionServer uint32, reply func(*wire.Response)) *row {
	r := t.addRow(run, wire.AttemptID{Time: commit.AttemptTime, Nonce: commit.AttemptNonce}, t.listShards(commit))
	r.run, r.commit, r.sessionServer, r.reply = run, commit, sessionServer, reply
	r.isQueued = wire.IsQueuePriority(commit.Priority)
	return r
}

func (t *Table) isTooFarAhead(commit *wire.Commit) bool {
	return commit.AttemptTime > t.process.GetClusterTime()+uint64(wire.MaxTimestampOffset.Microseconds())
}

// PrepareLocalParts sends, on behalf of coordinator, the Prepares for the shards that this server
// leads, and returns those shards. A hot object's next transaction then need not wait for the round
// trip to the coordinator. One shard is always left to the coordinator, so that it can still refuse.
func (t *Table) PrepareLocalParts(commit *wire.Commit, run uint64, coordinator uint32) (preparedShards []uint32) {
	if t.isTooFarAhead(commit) {
		return nil
	}
	prepare := t.buildPrepare(commit, run, t.process.Server, t.computeTimeoutExtension(commit))
	prepare.Coordinator = coordinator
	for _, prepare.Part = range commit.Parts {
		if t.routes.FindLeader(prepare.Part.Shard) == t.process.Server && len(preparedShards) < len(commit.Parts)-1 {
			t.links.SendPrepare(t.process.Server, &prepare)
			preparedShards = append(preparedShards, prepare.Part.Shard)
		}
	}
	return preparedShards
}

// CommitPrepared is Commit for an attempt whose session server has called PrepareLocalParts.
func (t *Table) CommitPrepared(forwarded *wire.ForwardedCommit, sessionServer uint32, reply func(*wire.Response)) {
	t.process.Counters.CommitsPreparedAtHome++
	forwarded.Commit.BackgroundCostUs = 0 // spreadPrepares would repeat the session server's Prepares (S3)
	r := t.addCoordinatorRow(forwarded.Id, forwarded.Commit, sessionServer, reply)
	r.isPreparedElsewhere = true
	failure, isRoutable := t.routeParticipants(r)
	for i := range r.participants {
		if p := &r.participants[i]; slices.Contains(forwarded.PreparedShards, p.shard) {
			p.isPending = true
		} else if !isRoutable {
			p.state = wire.AttemptState_ATTEMPT_STATE_ABORTED // it never gets a Prepare
		}
	}
	if isRoutable {
		t.sendPrepares(r)
	} else {
		t.abort(r, cmp.Or(failure, revoked)) // it holds locks, so it cannot wait for an election
	}
}

func (t *Table) buildPrepare(commit *wire.Commit, run uint64, sessionServer uint32, timeoutExtension time.Duration) wire.Prepare {
	if commit.SkipsCache {
		sessionServer = 0
	}
	return wire.Prepare{
		AttemptTime: commit.AttemptTime, AttemptNonce: commit.AttemptNonce, Run: run, Transaction: commit.Transaction, Priority: commit.Priority,
		Participants: t.listShards(commit), SessionServer: sessionServer, TimeoutExtensionMs: uint32(timeoutExtension.Milliseconds()),
		IsMaintenance:   commit.IsMaintenance,
		RetainingShard:  commit.RetainingShard,
		CatalogVersion:  commit.CatalogVersion,
		HasAdvisoryLock: commit.HasAdvisoryLock, LockPriority: commit.LockPriority, KeepsAdvisoryLock: commit.KeepsAdvisoryLock,
	}
}

// listShards returns a list that is valid until the next call.
func (t *Table) listShards(commit *wire.Commit) []uint32 {
	t.shards = t.shards[:0]
	for _, part := range commit.Parts {
		t.shards = append(t.shards, part.Shard)
	}
	return t.shards
}

// computeTimeoutExtension returns the extension of an attempt's timeouts: a multiple of the time that it should take. That
// doubles with each retry, so that an attempt that is merely slow gets through in the end.
func (t *Table) computeTimeoutExtension(commit *wire.Commit) time.Duration {
	var roundTrip time.Duration
	for _, part := range commit.Parts {
		roundTrip = max(roundTrip, t.links.GetRoundTrip(t.routes.FindLeader(part.Shard)))
	}
	timeoutExtension := timeoutExtensionFactor*(t.voteLatency+workcost.EstimateCommitCost(commit)) + 2*roundTrip
	if commit.RetryCount > 1 {
		timeoutExtension = (timeoutExtension + timeouts.Tick/2) << min(commit.RetryCount-1, 6)
	}
	return min(max(timeoutExtension, t.computeDiskTimeoutExtension()), MaxTimeoutExtension)
}

// computeDiskTimeoutExtension presumes that the participants' disks are as slow as this server's. Revoking
// would then only add syncs, and the retry would be no faster.
func (t *Table) computeDiskTimeoutExtension() time.Duration {
	return min(timeoutExtensionFactor*t.process.RecentSyncLatency, timeouts.Backstop)
}

// sendPrepares sends each shard its one Prepare (S3), or waits until every shard has a leader.
func (t *Table) sendPrepares(r *row) {
	if failure, isRoutable := t.routeParticipants(r); !isRoutable {
		if failure = cmp.Or(failure, t.routes.Park(&r.parking, r.commit.SizeVT())); failure != nil {
			t.remove(r)
			r.respond(&wire.Response{Failure: failure})
		}
		return
	}
	t.routes.Unpark(&r.parking)
	commit := r.commit
	r.phase, r.pendingCount, r.startedAt, r.timeoutExtension = phasePreparing, len(commit.Parts), t.process.Now, t.computeTimeoutExtension(commit)
	t.chooseWidth(r)
	if t.shouldSpread(commit) {
		t.spreadPrepares(r)
		return
	}
	t.prepare = t.buildPrepare(commit, r.run, r.sessionServer, r.timeoutExtension)
	for i := range r.participants {
		if p := &r.participants[i]; p.isPending { // see CommitPrepared
			t.links.ExpectReply(r.sessionServer)
		} else {
			t.prepare.Part = commit.Parts[i]
			t.sendPrepare(r, p, &t.prepare)
		}
	}
	t.setTimer(r, voteTimeout)
	r.commit, t.prepare.Part = nil, nil
}

func (t *Table) routeParticipants(r *row) (failure *wire.Failure, isRoutable bool) {
	isRoutable = true
	for i := range r.participants {
		p := &r.participants[i]
		if p.server, p.epoch = t.routes.FindLeader(p.shard), t.routes.GetEpoch(p.shard); p.server == 0 {
			if isRoutable = false; failure == nil {
				failure = t.routes.CheckAvailability(p.shard)
			}
		}
	}
	return failure, isRoutable
}

func (t *Table) handleVoteReply(r *row, reply *wire.VoteReply) {
	p := r.findParticipant(reply.Shard)
	if reply.Failure != nil {
		t.recordRefusal(reply)
		// The refusal is final, because this was the shard's only Prepare (S3). It needs no Decide.
		p.state = wire.AttemptState_ATTEMPT_STATE_ABORTED
		if r.phase != phaseDeciding {
			t.abort(r, translateRefusal(reply.Failure))
		}
		return
	}
	if r.phase != phasePreparing || !p.isPending {
		return // after a Revoke the coordinator never commits on votes (S4)
	}
	start := len(r.inheritedClocks)
	r.inheritedClocks = append(r.inheritedClocks, reply.Clock...)
	p.isPending, p.voteIndex, p.inherited = false, reply.Index, r.inheritedClocks[start:]
	r.commitTime = max(r.commitTime, reply.Time)
	p.version = cmp.Or(reply.Version, reply.Index)
	if reply.Committed {
		p.state = wire.AttemptState_ATTEMPT_STATE_COMMITTED
	}
	if r.pendingCount--; r.pendingCount == 0 {
		latency := t.process.Now - r.startedAt
		t.process.Counters.CommitMicroseconds += uint64(latency.Microseconds())
		t.process.CommitLatency.Observe(latency)
		t.voteLatency += (min(latency, voteTimeout) - t.voteLatency) / 32
		t.commit(r)
	}
}

func translateRefusal(failure *wire.Failure) *wire.Failure {
	if failure.Code == wire.Code_CODE_NOT_LEADER {
		return &wire.Failure{Code: wire.Code_CODE_RETRY, Message: failure.Message}
	}
	return failure
}

// checkVotes revokes an attempt whose vote may never come, so that a dead shard does not hold locks
// on healthy ones.
func (t *Table) checkVotes(r *row) {
	if r.fanOut.IsActive() {
		if r.isContended {
			r.fanOut.Finish()
		}
		return
	}
	timeout := voteTimeout
	if r.isContended && !t.awaitsOnlySlowVotes(r) {
		timeout = contendedVoteTimeout
	}
	mustRevoke := t.process.Now-r.startedAt > timeout+max(r.timeoutExtension, t.computeDiskTimeoutExtension())
	for i := range r.participants {
		p := &r.participants[i]
		mustRevoke = mustRevoke || p.isPending && p.epoch != t.routes.GetEpoch(p.shard)
	}
	if mustRevoke {
		t.startDecisionRequest(r, phaseRequestingDecision, wire.DecisionRequestKind_DECISION_REQUEST_KIND_REVOKE)
	}
}

// awaitsOnlySlowVotes reports whether the missing votes of r, a batch, are likely to come. It is then not revoked for its
// successors' sake: they vote without waiting for it, and would all abort with it. A blocked one may be in a deadlock.
func (t *Table) awaitsOnlySlowVotes(r *row) bool {
	return r.isQueued && !r.isBlocked && !slices.ContainsFunc(r.participants, func(p participantState) bool {
		return p.isPending && p.server != t.process.Server && !t.links.IsResponsive(p.server)
	})
}

// commit announces the outcome once every vote index is known.
func (t *Table) commit(r *row) {
	versions := t.outcome.Versions[:0]
	r.ownClock = r.inlineOwnClock[:0]
	for i := range r.participants {
		entry := vclock.Entry{Shard: r.participants[i].shard, Index: r.participants[i].voteIndex}
		versions, r.ownClock = append(versions, r.participants[i].version), r.ownClock.Append(entry)
		t.merger.Add(entry, 0)
	}
	for i := range r.participants {
		t.merger.Inherit(r.participants[i].inherited, t.watermarks)
	}
	r.clock = t.merger.FinishInto(r.inlineClocks[:0])
	t.process.CommitClock.ObserveCommit(r.commitTime)
	if r.role == roleCoordinator {
		t.process.Counters.CommitsCoordinated++
	}
	if slices.Contains(versions, 0) {
		versions = versions[:0]
	}
	t.outcome.Versions, t.outcome.Clock = versions, r.clock
	r.respond(&t.outcome)
	if len(r.participants) == 1 && r.participants[0].state == wire.AttemptState_ATTEMPT_STATE_COMMITTED && r.phase == phasePreparing {
		t.remove(r) // the vote was its own decision
		return
	}
	t.startDecisionRequest(r, phaseDeciding, wire.DecisionRequestKind_DECISION_REQUEST_KIND_COMMIT)
}

func (t *Table) abort(r *row, failure *wire.Failure) {
	if r.role == roleCoordinator {
		t.process.Counters.AbortsCoordinated++
	}
	r.cancelPrepares()
	r.respond(&wire.Response{Failure: failure})
	t.startDecisionRequest(r, phaseDeciding, wire.DecisionRequestKind_DECISION_REQUEST_KIND_ABORT)
}
