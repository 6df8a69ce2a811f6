package paxos

import (
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/committime"
)

// A time is closed once a quorum has echoed it in the leader's ballot, and has synced a time limit that
// is no lower (H4). A later leader needs a promise from one of that quorum, whose commit clock is past the
// time even after a restart. So all later votes have higher times.
const (
	// timeLimitLead is how far a batch's time limit lies ahead. A slow disk extends it.
	timeLimitLead = time.Second
	// timeLimitBytes is what a batch with only a time limit counts towards the next checkpoint.
	timeLimitBytes = 64
)

// CloseTime closes as much of proposed as a quorum's time limits allow, and passes that to done, or 0 if the
// leader steps down first. It waits for no sync, but starts those that a later call needs.
func (r *Replica) CloseTime(proposed committime.Time, mayDefer bool, done func(closed committime.Time)) {
	r.executor.Process.CommitClock.Observe(proposed)
	round := r.executor.Links.GetRound()
	r.startConfirmation(0, mayDefer, func(isConfirmed bool) {
		if isConfirmed {
			done(min(proposed, r.findQuorumTimeLimit(round)))
		} else {
			done(0)
		}
	})
}

// findEchoingMembers returns the members that have echoed the flush round in this ballot, and whose synced
// time limit is at least minTimeLimit.
func (r *Replica) findEchoingMembers(round uint64, minTimeLimit committime.Time) (echoing memberSet) {
	links := r.executor.Links
	for i, m := range r.proposer.members {
		hasEchoed := i == 0 || m.isEstablished && links.GetEchoedRound(m.server) >= round
		if hasEchoed && links.GetSyncedTimeLimit(m.server) >= minTimeLimit {
			echoing |= 1 << i
		}
	}
	return echoing
}

// findQuorumTimeLimit returns the highest time limit that a quorum has synced, among the echoes of round.
func (r *Replica) findQuorumTimeLimit(round uint64) (highest committime.Time) {
	for _, m := range r.proposer.members {
		limit := r.executor.Links.GetSyncedTimeLimit(m.server)
		if limit > highest && r.proposer.quorum.isMet(r.findEchoingMembers(round, limit)) {
			highest = limit
		}
	}
	return highest
}

func (h *Host) getTimeLimitLead() time.Duration { return timeLimitLead + 2*h.syncLatency }

// isTimeLimitDue reports whether the log needs a batch even if it has no record. The commit clock of an
// idle cluster stands still, so that needs none.
func (h *Host) isTimeLimitDue() bool {
	return committime.Add(h.process.CommitClock.GetHighestTime(), h.getTimeLimitLead()/2) > h.issuedTimeLimit
}

// raiseTimeLimit returns the time limit of the next batch.
func (h *Host) raiseTimeLimit() committime.Time {
	now := max(h.process.CommitClock.GetHighestTime(), committime.FromMicroseconds(h.process.GetCommitClockBase()))
	h.issuedTimeLimit = max(h.issuedTimeLimit, committime.Add(now, h.getTimeLimitLead()))
	return h.issuedTimeLimit
}

// GetTimeLimit returns the time limit of the last batch taken, which a checkpoint must store.
func (h *Host) GetTimeLimit() committime.Time { return h.issuedTimeLimit }

// RestoreTimeLimit resumes the commit clock at a limit that was read from the disk.
func (h *Host) RestoreTimeLimit(limit committime.Time) {
	h.issuedTimeLimit = max(h.issuedTimeLimit, limit)
	h.links.SetSyncedTimeLimit(h.issuedTimeLimit)
	h.process.CommitClock.Observe(limit)
}
