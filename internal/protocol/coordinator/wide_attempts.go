package coordinator

import (
	"github.com/dalmoor-freight/qgraph/internal/base/vclock"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// A vote lists the participants, and a commit entry the indexes of their votes, so an attempt's bytes would grow with the
// square of its shards. In a wide attempt only the retaining shard gets both lists. Each other participant knows itself and
// the retaining shard, from which it learns the outcome if the coordinator fails (S18, spec/commit/wide.go).

// DefaultMaxListedParticipants is the most participants of an attempt that is not wide. The lists of so many cost about as
// much as the rest of a small vote.
const DefaultMaxListedParticipants = 32

// chooseWidth precedes the first Prepare of r. All votes of an attempt must agree, so it is not wide if another server has sent some.
func (t *Table) chooseWidth(r *row) {
	r.isWide = len(r.participants) > t.MaxListedParticipants && !r.isPreparedElsewhere && t.process.Layout.HasVersion(wire.Version3)
	if r.retainingShard = r.participants[0].shard; r.commit.RetainingShard != nil {
		r.retainingShard = *r.commit.RetainingShard
	}
}

// sendPrepare sends prepare, which lists all participants and has the part of p.
func (t *Table) sendPrepare(r *row, p *participantState, prepare *wire.Prepare) {
	p.isPending = true
	if !r.isWide {
		t.links.SendPrepare(p.server, prepare)
		return
	}
	all := prepare.Participants
	if prepare.RetainingShard == nil {
		prepare.RetainingShard = new(r.retainingShard)
	}
	if prepare.WideParticipantCount = uint32(len(all)); p.shard != r.retainingShard {
		t.shardPair = [2]uint32{min(p.shard, r.retainingShard), max(p.shard, r.retainingShard)}
		prepare.Participants = t.shardPair[:]
	}
	t.links.SendPrepare(p.server, prepare)
	prepare.Participants = all
}

// selectOwnClock returns the entries of r.ownClock that p's vote lists. The result is valid until the next call.
func (t *Table) selectOwnClock(r *row, p *participantState) vclock.Clock {
	if !r.isWide || p.shard == r.retainingShard || len(r.ownClock) == 0 {
		return r.ownClock
	}
	retaining := vclock.Entry{Shard: r.retainingShard, Index: r.findParticipant(r.retainingShard).voteIndex}
	t.clockPair = t.clockPair[:0].Append(retaining).Append(vclock.Entry{Shard: p.shard, Index: p.voteIndex})
	return t.clockPair
}

// awaitsRetainingShard reports whether the Decide for p has to wait. Recovery commits the retaining shard first. The other
// shards' records lack the indexes for its commit entry, so it could otherwise stay locked by any shard that fails later.
func (r *row) awaitsRetainingShard(p *participantState) bool {
	return r.isRetainingFirst && p.shard != r.retainingShard && r.findParticipant(r.retainingShard).isPending
}

// skipExpiredParticipant lets the coordinator r go on revoking the other participants. They do not ask p, so they would
// not find out by themselves while the retaining shard is down.
func (t *Table) skipExpiredParticipant(r *row, p *participantState) {
	if p.isPending {
		p.isPending = false
		r.pendingCount--
	}
	if r.respond(&wire.Response{Failure: inDoubt}); r.pendingCount == 0 {
		t.remove(r)
	}
}
