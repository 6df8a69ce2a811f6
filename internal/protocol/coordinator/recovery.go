package coordinator

import (
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
	"github.com/dalmoor-freight/qgraph/internal/base/vclock"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/participant"
)

const decisionRequestInterval = 500 * time.Millisecond

var (
	inDoubt = &wire.Failure{Code: wire.Code_CODE_IN_DOUBT, Message: "the attempt's outcome is not known yet"}
	revoked = &wire.Failure{Code: wire.Code_CODE_RETRY, Message: "the attempt was aborted after a failover or timeout"}
)

// Recover finishes the attempt of a vote on this server: Probe every participant and, only if all
// are prepared, Seal them. It returns false, and does nothing, while another vote of an attempt on many shards is being
// recovered here: each recovery sends several messages to every participant, and one usually decides them all.
func (t *Table) Recover(vote participant.UndecidedVote) (hasStarted bool) {
	v := vote.GetVote()
	if t.longRecoveries[v.Run] != nil {
		return false
	}
	t.process.Counters.Recoveries++
	r := t.addRow(t.process.DrawID(), wire.AttemptID{Time: v.AttemptTime, Nonce: v.AttemptNonce}, v.Participants)
	r.role, r.run, r.vote = roleRecoverer, v.Run, vote
	r.retainingShard, r.isWide, r.isPartial = v.FindRetainingShard(), v.WideParticipantCount > 0, int(v.WideParticipantCount) > len(v.Participants)
	if len(v.Participants) > inlineParticipantCount {
		t.longRecoveries[v.Run] = r
	}
	t.startDecisionRequest(r, phaseRequestingDecision, wire.DecisionRequestKind_DECISION_REQUEST_KIND_PROBE)
	return true
}

// Resolve finds the outcome of an attempt that no client has acknowledged, and calls reply once. It
// never seals, because a client's participant list cannot be trusted.
func (t *Table) Resolve(request *wire.ResolveRequest, reply func(*wire.Response)) {
	t.process.Counters.Resolves++
	if request.AttemptTime < t.process.Layout.ClusterRole.GetDiscardedAt() { // its record may have outlasted its effect
		reply(&wire.Response{Failure: wire.NewFailure(wire.Code_CODE_OUTCOME_EXPIRED, "the cluster has been seeded since the attempt, so its outcome is unknown")})
		return
	}
	r := t.addRow(t.process.DrawID(), wire.AttemptID{Time: request.AttemptTime, Nonce: request.AttemptNonce}, slices.Sorted(slices.Values(request.Participants)))
	r.role, r.reply, r.retainingShard = roleResolver, reply, request.Participants[0]
	t.startDecisionRequest(r, phaseRequestingDecision, wire.DecisionRequestKind_DECISION_REQUEST_KIND_PROBE)
}

// startDecisionRequest sends kind to every participant that has not refused or logged an abort.
func (t *Table) startDecisionRequest(r *row, phase phase, kind wire.DecisionRequestKind) {
	r.phase, r.decisionRequestKind, r.pendingCount = phase, kind, 0
	for i := range r.participants {
		p := &r.participants[i]
		p.server, p.inherited = 0, nil
		// The commit entry of the retaining shard needs the indexes of all votes (S18).
		lacksIndexes := r.isPartial && r.isCommitted && r.retainingShard == p.shard
		if p.isPending = p.state != wire.AttemptState_ATTEMPT_STATE_ABORTED && !lacksIndexes; p.isPending {
			r.pendingCount++
		}
	}
	switch {
	case r.pendingCount == 0:
		t.remove(r)
	case r.fanOut != nil && kind == wire.DecisionRequestKind_DECISION_REQUEST_KIND_COMMIT && !r.isContended:
		t.spreadDecides(r)
	default:
		t.sendDecisionRequests(r)
	}
}

// sendDecisionRequests sends the row's decision request wherever it is unsent, may be lost or is overdue.
func (t *Table) sendDecisionRequests(r *row) {
	interval := decisionRequestInterval
	if r.role == roleResolver { // it polls, because it leaves sealing to the participants
		interval = max(timeouts.Tick, (t.process.Now-r.startedAt)/2)
	}
	t.setTimer(r, interval/2)
	for i := range r.participants {
		p := &r.participants[i]
		if !p.isPending || r.awaitsRetainingShard(p) || p.server != 0 && p.epoch == t.routes.GetEpoch(p.shard) && t.process.Now-p.sentAt < interval {
			continue
		}
		t.sendDecisionRequest(r, p)
	}
}

func (t *Table) sendDecisionRequest(r *row, p *participantState) {
	p.server, p.epoch, p.sentAt = t.routes.FindLeader(p.shard), t.routes.GetEpoch(p.shard), t.process.Now
	if p.server == 0 {
		return
	}
	// The answer to a Decide is deferred, so its absence is no sign of failure at first.
	if r.phase != phaseDeciding || t.process.Now-r.startedAt > decisionRequestInterval {
		t.links.ExpectReply(p.server)
	}
	t.links.SendDecisionRequest(p.server, &wire.DecisionRequest{
		Id: r.id, Shard: p.shard, Kind: r.decisionRequestKind, AttemptTime: r.attempt.Time, AttemptNonce: r.attempt.Nonce, Run: r.run,
		OwnClock: t.selectOwnClock(r, p), Clock: r.clock, CommitTime: r.commitTime, OmitsOtherVotes: r.isPartial,
	})
}

// checkDecisionRequest reports whether the row is still needed.
func (t *Table) checkDecisionRequest(r *row) bool {
	if r.reply != nil && t.process.Now-r.startedAt > timeouts.Settling+r.timeoutExtension { // the client asks again
		r.respond(&wire.Response{Failure: t.explainDoubt(r)})
	}
	// A recoverer goes when its own shard has the outcome: every other participant has its own.
	if r.role == roleResolver && r.reply == nil || r.role == roleRecoverer && r.phase == phaseRequestingDecision && !r.vote.NeedsDecision() {
		t.remove(r)
		return false
	}
	return true
}

// explainDoubt returns inDoubt, with the replicas of a participant that a client may reach although this server cannot.
func (t *Table) explainDoubt(r *row) *wire.Failure {
	failure := inDoubt.CloneVT()
	for i := 0; i < len(r.participants) && failure.UnreachableReplicas == nil; i++ {
		failure.UnreachableReplicas = t.routes.ListUnreachableMajority(r.participants[i].shard)
	}
	return failure
}

func (t *Table) handleAnswer(r *row, answer *wire.Answer) {
	p := r.findParticipant(answer.Shard)
	isDecideLogged := answer.State == wire.AttemptState_ATTEMPT_STATE_DECIDE_LOGGED
	switch {
	case r.phase == phaseDeciding && isDecideLogged && p.isPending:
		p.isPending = false
		if r.pendingCount--; r.pendingCount == 0 {
			t.remove(r)
		} else if r.isRetainingFirst && answer.Shard == r.retainingShard {
			t.sendDecisionRequests(r)
		}
	case r.phase != phaseRequestingDecision || isDecideLogged:
	case r.role == roleResolver:
		t.handleResolverAnswer(r, p, answer)
	default:
		t.handleRecoveryAnswer(r, p, answer)
	}
}

func (t *Table) handleRecoveryAnswer(r *row, p *participantState, answer *wire.Answer) {
	switch {
	case answer.State == wire.AttemptState_ATTEMPT_STATE_EXPIRED && r.role == roleCoordinator && r.isWide:
		t.skipExpiredParticipant(r, p)
	case answer.State == wire.AttemptState_ATTEMPT_STATE_EXPIRED:
		// Expired never becomes a Decide (S6). Each participant that still has a vote finds out itself.
		if r.role == roleRecoverer {
			r.vote.AbortExpired()
		}
		r.respond(&wire.Response{Failure: inDoubt})
		t.remove(r)
	case answer.State == wire.AttemptState_ATTEMPT_STATE_ABORTED:
		p.state = answer.State
		t.abort(r, revoked)
	case answer.Run != r.run:
		t.abort(r, inDoubt) // this run cannot commit (S2), but the client sent the attempt twice
	case answer.State == wire.AttemptState_ATTEMPT_STATE_COMMITTED:
		for entry := range vclock.Clock(answer.OwnClock).All() {
			r.findParticipant(entry.Shard).voteIndex = entry.Index
		}
		r.isCommitted, r.commitTime = true, answer.Time
		t.advanceRecovery(r, p)
	default:
		if p.state, p.voteIndex = max(p.state, answer.State), answer.Index; !r.isCommitted {
			r.commitTime = max(r.commitTime, answer.Time)
		}
		t.advanceRecovery(r, p)
	}
}

// advanceRecovery follows an answer of prepared, sealed or committed. Prepared everywhere is not enough to
// commit, because the coordinator's Revoke may still arrive; sealed everywhere is. A row that knows only some
// participants can tell neither (S18).
func (t *Table) advanceRecovery(r *row, p *participantState) {
	hasAllReached := func(state wire.AttemptState) bool {
		return !r.isPartial && !slices.ContainsFunc(r.participants, func(p participantState) bool { return p.state < state })
	}
	switch {
	case r.isCommitted && !slices.ContainsFunc(r.participants, func(p participantState) bool { return p.voteIndex == 0 }):
		t.commit(r)
	case hasAllReached(wire.AttemptState_ATTEMPT_STATE_SEALED):
		r.isRetainingFirst = r.isWide && r.role == roleRecoverer
		t.commit(r)
	case r.decisionRequestKind == wire.DecisionRequestKind_DECISION_REQUEST_KIND_PROBE && hasAllReached(wire.AttemptState_ATTEMPT_STATE_PREPARED):
		t.startDecisionRequest(r, phaseRequestingDecision, wire.DecisionRequestKind_DECISION_REQUEST_KIND_SEAL)
	default:
		// p is asked again later: its coordinator may revoke it while another shard is down.
		p.sentAt = t.process.Now
	}
}

// handleResolverAnswer relies on the first participant keeping the record of a commit until the
// client has acknowledged it or the retention period has ended.
func (t *Table) handleResolverAnswer(r *row, p *participantState, answer *wire.Answer) {
	isExpired, isCommitted := answer.State == wire.AttemptState_ATTEMPT_STATE_EXPIRED, answer.State == wire.AttemptState_ATTEMPT_STATE_COMMITTED
	// The record of a wide attempt may lack the other votes, and then only the retaining shard's is conclusive (S18).
	isInconclusive := isCommitted && p.shard != r.retainingShard && vclock.Clock(answer.OwnClock).FindIndex(r.retainingShard) != 0
	switch {
	case isCommitted && r.isOwnCommit(answer):
		r.respond(&wire.Response{Committed: true, Call: &wire.CallResult{Value: slices.Clone(answer.CallResult), CallerHash: answer.CallerHash}})
	case isCommitted && !isInconclusive:
		r.respond(&wire.Response{}) // the shard's one vote under this ID was for another commit (S2)
	case answer.State == wire.AttemptState_ATTEMPT_STATE_ABORTED, isExpired && answer.WithinRetention && p.shard == r.retainingShard:
		r.respond(&wire.Response{})
	case (isExpired || isInconclusive) && p.isPending:
		p.isPending = false
		if r.pendingCount--; r.pendingCount == 0 {
			r.respond(&wire.Response{Failure: wire.NewFailure(wire.Code_CODE_OUTCOME_EXPIRED, "the outcome of attempt %v is no longer stored", r.attempt)})
		}
	}
	if r.reply == nil {
		t.remove(r)
	}
}

// isOwnCommit reports whether the commit in answer has a vote of each participant of the resolver r. A commit that reuses
// the attempt's ID cannot have one of the retaining shard (S16). The record of a call lists no votes (C1).
func (r *row) isOwnCommit(answer *wire.Answer) bool {
	if len(answer.OwnClock) == 0 {
		return len(r.participants) == 1
	}
	votedCount := 0
	for entry := range vclock.Clock(answer.OwnClock).All() {
		if r.findParticipant(entry.Shard) != nil {
			votedCount++
		}
	}
	return votedCount == len(r.participants)
}
