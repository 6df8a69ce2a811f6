package shardview

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// HasCompleteChangeLogWithout reports whether a current voter other than excluded has saved all the shard's retained
// changes. That is trivially true unless a replica has lost some. The shard must have a leader.
func (s Shard) HasCompleteChangeLogWithout(excluded ...uint32) bool {
	lacksChanges := func(voter *wire.Voter) bool { return s.FindReplica(voter.Server).GetLacksChanges() }
	return !slices.ContainsFunc(s.ListVoters(), lacksChanges) || slices.ContainsFunc(s.ListVoters(), func(voter *wire.Voter) bool {
		state := s.GetVoterState(voter)
		return state != Down && state != CatchingUp && state != Stalled && s.IsHolder(voter.Server) &&
			!slices.Contains(excluded, voter.Server) && !lacksChanges(voter)
	})
}
