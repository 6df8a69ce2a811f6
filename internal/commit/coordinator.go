package commit

import (
	"cmp"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/prefetch"
	"github.com/dalmoor-freight/qgraph/internal/vclock"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

const (
	// A coordinator revokes an attempt that lacks a vote after voteTimeout or, if others wait for
	// its locks, after contendedVoteTimeout. The attempt's allowance extends both.
	voteTimeout          = 150 * time.Millisecond
	contendedVoteTimeout = 20 * time.Millisecond
	maxAllowance         = 30 * time.Second
	// A sync that is faster than slowSyncLatency fits into the other allowances.
	slowSyncLatency  = 50 * time.Millisecond
	maxDiskAllowance = 3 * time.Second
)

// Commit coordinates an attempt, and calls reply once: with its outcome, or with CODE_IN_DOUBT.
// homeServer will cache the writes. The table owns commit from then on, and returns it to its pool.
func (t *Table) Commit(commit *wire.Commit, homeServer uint32, reply func(*wire.Response)) {
	if t.isTooFarAhead(commit) {
		reply(&wire.Response{Failure: wire.NewFailure(wire.Code_CODE_ATTEMPT_TIME, "attempt time %d is too far ahead of the cluster time", commit.AttemptTime)})
		return
	}
	t.sendPrepares(t.addCoordinatorRow(t.process.DrawID(), commit, homeServer, reply))
}

func (t *Table) addCoordinatorRow(run uint64, commit *wire.Commit, homeServer uint32, reply func(*wire.Response)) *row {
	r := t.addRow(run, wire.AttemptID{Time: commit.AttemptTime, Nonce: commit.AttemptNonce}, t.listShards(commit))
	r.run, r.commit, r.homeServer, r.reply = run, commit, homeServer, reply
	return r
}

func (t *Table) isTooFarAhead(commit *wire.Commit) bool {
	return commit.AttemptTime > t.process.GetClusterTime()+uint64(wire.MaxAttemptLead.Microseconds())
}

// PrepareLocalParts sends, on behalf of coordinator, the Prepares for the shards that this server
// leads, and returns those shards. A hot object's next transaction then need not wait for the round
// trip to the coordinator. One shard is always left to the coordinator, so that it can still refuse.
func (t *Table) PrepareLocalParts(commit *wire.Commit, run uint64, coordinator uint32) (preparedShards []uint32) {
	if t.isTooFarAhead(commit) {
		return nil
	}
	prepare := t.buildPrepare(commit, run, t.process.Server, t.computeAllowance(commit))
	prepare.Coordinator = coordinator
	for _, prepare.Part = range commit.Parts {
		if t.routes.FindLeader(prepare.Part.Shard) == t.process.Server && len(preparedShards) < len(commit.Parts)-1 {
			t.links.SendPrepare(t.process.Server, &prepare)
			preparedShards = append(preparedShards, prepare.Part.Shard)
		}
	}
	return preparedShards
}

// CommitPrepared is Commit for an attempt whose home server has called PrepareLocalParts.
func (t *Table) CommitPrepared(forwarded *wire.ForwardedCommit, homeServer uint32, reply func(*wire.Response)) {
	t.process.Counters.CommitsPreparedAtHome++
	r := t.addCoordinatorRow(forwarded.Id, forwarded.Commit, homeServer, reply)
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

func (t *Table) buildPrepare(commit *wire.Commit, run uint64, homeServer uint32, allowance time.Duration) wire.Prepare {
	if commit.SkipsCache {
		homeServer = 0
	}
	return wire.Prepare{
		AttemptTime: commit.AttemptTime, AttemptNonce: commit.AttemptNonce, Run: run, Transaction: commit.Transaction, Priority: commit.Priority,
		Participants: t.listShards(commit), HomeServer: homeServer, AllowanceMs: uint32(allowance.Milliseconds()),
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

// computeAllowance scales with the current latency and the attempt's size, and doubles with each
// retry, so that an attempt that is merely slow gets through in the end.
func (t *Table) computeAllowance(commit *wire.Commit) time.Duration {
	allowance, roundTrip := 4*t.voteLatency, time.Duration(0)
	for _, part := range commit.Parts {
		roundTrip = max(roundTrip, t.links.GetRoundTrip(t.routes.FindLeader(part.Shard)))
		allowance += 200*time.Microsecond + time.Duration(len(part.Reads)+len(part.Writes)+len(part.Adds))*20*time.Microsecond
		for _, write := range part.Writes {
			allowance += time.Duration(len(write.Content)) * 50 * time.Nanosecond
		}
	}
	if allowance += 2 * roundTrip; commit.RetryCount > 1 {
		allowance = (allowance + 5*time.Millisecond) << min(commit.RetryCount-1, 6)
	}
	return min(max(allowance, t.computeDiskAllowance()), maxAllowance)
}

// computeDiskAllowance presumes that the participants' disks are as slow as this server's. Revoking
// would then only add syncs, and the retry would be no faster.
func (t *Table) computeDiskAllowance() time.Duration {
	if t.process.RecentSyncLatency < slowSyncLatency {
		return 0
	}
	return min(4*t.process.RecentSyncLatency, maxDiskAllowance)
}

// sendPrepares sends each shard its one Prepare (S3), or waits until every shard has a leader.
func (t *Table) sendPrepares(r *row) {
	if failure, isRoutable := t.routeParticipants(r); !isRoutable {
		if failure = cmp.Or(failure, t.routes.Park(&r.parking)); failure != nil {
			t.remove(r)
			r.respond(&wire.Response{Failure: failure})
		}
		return
	}
	t.routes.Unpark(&r.parking)
	commit := r.commit
	r.phase, r.pendingCount, r.startedAt, r.allowance = phasePreparing, len(commit.Parts), t.process.Now, t.computeAllowance(commit)
	prepare := t.buildPrepare(commit, r.run, r.homeServer, r.allowance)
	for i := range r.participants {
		if p := &r.participants[i]; p.isPending { // see CommitPrepared
			t.links.ExpectReply(r.homeServer)
		} else {
			p.isPending, prepare.Part = true, commit.Parts[i]
			t.links.SendPrepare(p.server, &prepare)
		}
	}
	t.setTimer(r, voteTimeout)
	r.commit = nil
	commit.ReturnToVTPool()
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
	p.isPending, p.voteIndex, p.inherited = false, reply.Index, reply.Clock
	r.commitTime = max(r.commitTime, reply.Time)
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
	timeout := voteTimeout
	if r.isContended {
		timeout = contendedVoteTimeout
	}
	mustRevoke := t.process.Now-r.startedAt > timeout+max(r.allowance, t.computeDiskAllowance())
	for i := range r.participants {
		p := &r.participants[i]
		mustRevoke = mustRevoke || p.isPending && p.epoch != t.routes.GetEpoch(p.shard)
	}
	if mustRevoke {
		t.startInquiry(r, phaseInquiring, wire.InquiryKind_INQUIRY_KIND_REVOKE)
	}
}

// commit announces the outcome once every vote index is known.
func (t *Table) commit(r *row) {
	voteIndexes := make([]uint64, len(r.participants))
	r.ownClock = r.inlineOwnClock[:0]
	for i := range r.participants {
		prefetch.Head(r.participants[i].inherited, 64)
		entry := vclock.Entry{Shard: r.participants[i].shard, Index: r.participants[i].voteIndex}
		voteIndexes[i], r.ownClock = entry.Index, r.ownClock.Append(entry)
		t.merger.Add(entry, 0)
	}
	for i := range r.participants {
		t.merger.Inherit(r.participants[i].inherited, t.watermarks)
	}
	r.clock = t.merger.Finish()
	if r.phase != phasePreparing {
		r.commitTime = 0
	}
	if r.role == roleCoordinator {
		t.process.Counters.CommitsCoordinated++
	}
	r.respond(&wire.Response{VoteIndexes: voteIndexes, Clock: r.clock})
	if len(r.participants) == 1 && r.participants[0].state == wire.AttemptState_ATTEMPT_STATE_COMMITTED && r.phase == phasePreparing {
		t.remove(r) // the vote was its own decision
		return
	}
	t.startInquiry(r, phaseDeciding, wire.InquiryKind_INQUIRY_KIND_COMMIT)
}

func (t *Table) abort(r *row, failure *wire.Failure) {
	if r.role == roleCoordinator {
		t.process.Counters.AbortsCoordinated++
	}
	r.respond(&wire.Response{Failure: failure})
	t.startInquiry(r, phaseDeciding, wire.InquiryKind_INQUIRY_KIND_ABORT)
}
