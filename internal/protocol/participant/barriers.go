package participant

import (
	"github.com/dalmoor-freight/qgraph/internal/base/committime"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// FindLeaderIndex implements barrier.Leaders.
func (h *Host) FindLeaderIndex(shard uint32) uint64 {
	if l := h.findLeader(shard); l != nil {
		return l.firstIndex
	}
	return 0
}

// ResumeVotes implements barrier.Leaders. It evaluates every waiting Prepare again.
func (h *Host) ResumeVotes() {
	for l := range h.allLeaders {
		for _, r := range l.requests.waiting {
			if r.prepare != nil {
				l.requests.wake(r)
			}
		}
		l.requests.runRequests()
	}
}

// requestBarrier runs only at the leader of one shard, so that all snapshots share its barriers.
func (h *Host) requestBarrier(reply snapshotReply) {
	if h.findLeader(wire.BarrierShard) == nil {
		reply(nil, notLeader)
		return
	}
	h.barrierCoordinator.RequestBarrier(func(cut committime.Time, failure *wire.Failure) {
		reply(&wire.SnapshotResponse{Time: cut}, failure)
	})
}

// resolveCut answers with a chosen index through which the shard has applied every commit of cut, or with
// CODE_RETRY while the shard's resolved time is lower (H5). It never closes a time only because a client names it.
// The answer's time precedes the confirmation of the ballot, so it covers the shard's votes that were chosen before the request.
func (h *Host) resolveCut(shard uint32, cut committime.Time, reply snapshotReply) {
	l := h.findLeader(shard)
	if l == nil {
		reply(nil, notLeader)
		return
	}
	proposed := committime.RoundUp(h.process.CommitClock.GetHighestTime())
	h.CloseTime(shard, proposed, false, func(closed committime.Time) {
		switch {
		case closed == 0 || h.findLeader(shard) != l:
			reply(nil, notLeader)
		case l.log.findResolvedTime(closed) < cut:
			l.replica.Expedite() // a decision may be waiting for the next entry
			reply(nil, wire.NewFailure(wire.Code_CODE_RETRY, "shard %d has an undecided vote, or has not closed the time %d", shard, cut))
		default:
			reply(&wire.SnapshotResponse{Index: l.replica.GetAppliedIndex(), Time: proposed}, nil)
		}
	})
}

// findResolvedTime returns the highest time up to closed that is below every vote without a chosen decision.
func (vl *voteLog) findResolvedTime(closed committime.Time) committime.Time {
	resolved := closed
	for v := range vl.allOpenVotes {
		resolved = min(resolved, max(v.Time, 1)-1)
	}
	return resolved
}
