package paxos

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// An install or a retirement discards a replica's log. Its unapplied entries may be one of the F+1 copies of a change,
// which no checkpoint carries, so the replica first applies those that are chosen (H7). It finds them by the ballot
// ends: the positions of the last chosen entries of earlier ballots.

// maxBallotEndCount bounds the ballot ends in a replica's memory and checkpoint.
const maxBallotEndCount = 32

// recordBallotEnd is called when the entry after appliedIndex is chosen and has another ballot. Checkpoints and messages
// share the previous slice.
func (r *Replica) recordBallotEnd() {
	if r.appliedIndex == 0 || !r.executor.Process.Layout.RetainsChanges() {
		r.ballotEnds = nil
		return
	}
	end := &wire.LogPosition{Index: r.appliedIndex, Ballot: r.log.getBallot(r.appliedIndex).Encode()}
	r.ballotEnds = append(slices.Clip(r.ballotEnds[max(len(r.ballotEnds)+1-maxBallotEndCount, 0):]), end)
}

// ApplyEntriesChosenIn applies the entries that state, a leader's checkpoint, shows to be chosen. It precedes BeginInstall.
func (r *Replica) ApplyEntriesChosenIn(state *wire.AcceptorState) {
	r.applyEntriesChosenThrough(position{DecodeBallot(state.AppliedBallot), state.AppliedIndex}, state.BallotEnds)
}

// applyEntriesChosenThrough applies the prefix that a follower's log shares with the chosen log, which has last and
// ballotEnds. Two logs with an entry of the same ballot agree up to the lower of those entries (S1).
func (r *Replica) applyEntriesChosenThrough(last position, ballotEnds []*wire.LogPosition) {
	chosenIndexes := map[Ballot]uint64{last.ballot: last.index}
	for _, end := range ballotEnds {
		chosenIndexes[DecodeBallot(end.Ballot)] = end.Index
	}
	for index := r.log.getLastIndex(); index > max(r.chosenIndex, r.appliedIndex); index-- {
		if index <= chosenIndexes[r.log.getBallot(index)] {
			r.chosenIndex = index
		}
	}
	if r.chosenIndex > r.appliedIndex {
		r.applyChosen(r.chosenIndex)
	}
}
