package commit

import (
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/shard"
	"github.com/dalmoor-freight/qgraph/internal/vclock"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

const (
	inquiryInterval = 500 * time.Millisecond
	// A resolver polls, because it leaves sealing to the participants.
	resolveInterval = 10 * time.Millisecond
	// A client whose outcome is still unknown after this long is told to ask again.
	inDoubtTimeout = time.Second
)

var (
	inDoubt = &wire.Failure{Code: wire.Code_CODE_IN_DOUBT, Message: "the attempt's outcome is not known yet"}
	revoked = &wire.Failure{Code: wire.Code_CODE_RETRY, Message: "the attempt was aborted after a failover or timeout"}
)

// Recover finishes the attempt of a vote on this server: Probe every participant and, only if all
// are prepared, Seal them.
func (t *Table) Recover(vote shard.UndecidedVote) {
	t.process.Counters.Recoveries++
	v := vote.GetVote()
	r := t.addRow(t.process.DrawID(), wire.AttemptID{Time: v.AttemptTime, Nonce: v.AttemptNonce}, v.Participants)
	r.role, r.run, r.vote = roleRecoverer, v.Run, vote
	t.startInquiry(r, phaseInquiring, wire.InquiryKind_INQUIRY_KIND_PROBE)
}

// Resolve finds the outcome of an attempt that no client has acknowledged, and calls reply once. It
// never seals, because a client's participant list cannot be trusted.
func (t *Table) Resolve(request *wire.ResolveRequest, reply func(*wire.Response)) {
	t.process.Counters.Resolves++
	r := t.addRow(t.process.DrawID(), wire.AttemptID{Time: request.AttemptTime, Nonce: request.AttemptNonce}, request.Participants)
	r.role, r.reply = roleResolver, reply
	t.startInquiry(r, phaseInquiring, wire.InquiryKind_INQUIRY_KIND_PROBE)
}

// startInquiry sends kind to every participant that has not refused or logged an abort.
func (t *Table) startInquiry(r *row, phase phase, kind wire.InquiryKind) {
	r.phase, r.inquiryKind, r.pendingCount = phase, kind, 0
	for i := range r.participants {
		p := &r.participants[i]
		p.server, p.inherited = 0, nil
		if p.isPending = p.state != wire.AttemptState_ATTEMPT_STATE_ABORTED; p.isPending {
			r.pendingCount++
		}
	}
	if r.pendingCount == 0 {
		t.remove(r)
		return
	}
	t.sendInquiries(r)
}

// sendInquiries sends the row's inquiry wherever it is unsent, may be lost or is overdue.
func (t *Table) sendInquiries(r *row) {
	interval := inquiryInterval
	if r.role == roleResolver {
		interval = max(resolveInterval, (t.process.Now-r.startedAt)/2)
	}
	t.setTimer(r, interval/2)
	for i := range r.participants {
		p := &r.participants[i]
		if !p.isPending || p.server != 0 && p.epoch == t.routes.GetEpoch(p.shard) && t.process.Now-p.sentAt < interval {
			continue
		}
		if p.server, p.epoch, p.sentAt = t.routes.FindLeader(p.shard), t.routes.GetEpoch(p.shard), t.process.Now; p.server == 0 {
			continue
		}
		// The answer to a Decide is deferred, so its absence is no sign of failure at first.
		if r.phase != phaseDeciding || t.process.Now-r.startedAt > inquiryInterval {
			t.links.ExpectReply(p.server)
		}
		t.links.SendInquiry(p.server, &wire.Inquiry{
			Id: r.id, Shard: p.shard, Kind: r.inquiryKind, AttemptTime: r.attempt.Time, AttemptNonce: r.attempt.Nonce, Run: r.run,
			OwnClock: r.ownClock, Clock: r.clock, CommitTime: r.commitTime,
		})
	}
}

// checkInquiry reports whether the row is still needed.
func (t *Table) checkInquiry(r *row) bool {
	if r.reply != nil && t.process.Now-r.startedAt > inDoubtTimeout+r.allowance {
		r.respond(&wire.Response{Failure: inDoubt})
	}
	// A recoverer goes when its own shard has the outcome: every other participant has its own.
	if r.role == roleResolver && r.reply == nil || r.role == roleRecoverer && r.phase == phaseInquiring && !r.vote.NeedsDecision() {
		t.remove(r)
		return false
	}
	return true
}

func (t *Table) handleAnswer(r *row, answer *wire.Answer) {
	p := r.findParticipant(answer.Shard)
	isDecideLogged := answer.State == wire.AttemptState_ATTEMPT_STATE_DECIDE_LOGGED
	switch {
	case r.phase == phaseDeciding && isDecideLogged && p.isPending:
		p.isPending = false
		if r.pendingCount--; r.pendingCount == 0 {
			t.remove(r)
		}
	case r.phase != phaseInquiring || isDecideLogged:
	case r.role == roleResolver:
		t.handleResolverAnswer(r, p, answer)
	default:
		t.handleRecoveryAnswer(r, p, answer)
	}
}

func (t *Table) handleRecoveryAnswer(r *row, p *participant, answer *wire.Answer) {
	switch {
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
		t.commit(r)
	default:
		p.state, p.voteIndex = max(p.state, answer.State), answer.Index
		t.advanceRecovery(r, p)
	}
}

// advanceRecovery follows an answer of prepared or sealed. Prepared everywhere is not enough to
// commit, because the coordinator's Revoke may still arrive; sealed everywhere is.
func (t *Table) advanceRecovery(r *row, p *participant) {
	hasAllReached := func(state wire.AttemptState) bool {
		return !slices.ContainsFunc(r.participants, func(p participant) bool { return p.state < state })
	}
	switch {
	case hasAllReached(wire.AttemptState_ATTEMPT_STATE_SEALED):
		t.commit(r)
	case r.inquiryKind == wire.InquiryKind_INQUIRY_KIND_PROBE && hasAllReached(wire.AttemptState_ATTEMPT_STATE_PREPARED):
		t.startInquiry(r, phaseInquiring, wire.InquiryKind_INQUIRY_KIND_SEAL)
	default:
		// p is asked again later: its coordinator may revoke it while another shard is down.
		p.sentAt = t.process.Now
	}
}

// handleResolverAnswer relies on the first participant keeping the record of a commit until the
// client has acknowledged it or the retention period has ended.
func (t *Table) handleResolverAnswer(r *row, p *participant, answer *wire.Answer) {
	isExpired := answer.State == wire.AttemptState_ATTEMPT_STATE_EXPIRED
	switch {
	case answer.State == wire.AttemptState_ATTEMPT_STATE_COMMITTED:
		r.respond(&wire.Response{Committed: true})
	case answer.State == wire.AttemptState_ATTEMPT_STATE_ABORTED, isExpired && answer.WithinRetention && p == &r.participants[0]:
		r.respond(&wire.Response{})
	case isExpired && p.isPending:
		p.isPending = false
		if r.pendingCount--; r.pendingCount == 0 {
			r.respond(&wire.Response{Failure: wire.NewFailure(wire.Code_CODE_OUTCOME_EXPIRED, "the outcome of attempt %v is no longer stored", r.attempt)})
		}
	}
	if r.reply == nil {
		t.remove(r)
	}
}
