package shardview

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// This file has the rule behind every check that precedes stopping, erasing or forgetting a server: a majority of
// each side of the shard's newest configuration must answer with a replica. A server that does not answer proves
// nothing, since it may have lost its disk, or have a later configuration.

// ListNewestSides returns the servers on the one or two sides of the last configuration of s.Newest, or the
// desired set if no replica reports one.
func (s Shard) ListNewestSides() [][]uint32 {
	switch configuration := s.Newest.GetConfiguration(); {
	case len(configuration.GetVoters()) == 0:
		return [][]uint32{s.Desired}
	case len(configuration.Outgoing) == 0:
		return [][]uint32{ListServers(configuration.Voters)}
	default:
		return [][]uint32{ListServers(configuration.Voters), ListServers(configuration.Outgoing)}
	}
}

// ListNewestVoters concatenates ListNewestSides. A server may appear twice.
func (s Shard) ListNewestVoters() []uint32 { return slices.Concat(s.ListNewestSides()...) }

// IsSilent reports whether server is a member that has reported no status.
func (s Shard) IsSilent(server uint32) bool {
	return s.statuses[server] == nil && !s.layout.IsRemoved(server)
}

// IsHolder reports whether server reports a replica that does not count as empty (S12), and is not forgotten. A damaged
// replica still votes (S14).
func (s Shard) IsHolder(server uint32) bool {
	replica := s.FindReplica(server)
	if replica == nil || replica.CountsAsEmpty || s.layout.IsForgotten(server) {
		return false
	}
	isLogLost := func(voter *wire.Voter) bool {
		return voter.Server == server && voter.IsLogLost(replica.LogIncarnations)
	}
	return !slices.ContainsFunc(s.Newest.GetConfiguration().GetVoters(), isLogLost) &&
		!slices.ContainsFunc(s.Newest.GetConfiguration().GetOutgoing(), isLogLost)
}

// HasLostMajority reports whether the shard has no leader, and a majority of its voters is known to lack its log. The
// remaining replicas may then lack chosen entries.
func (s Shard) HasLostMajority() bool {
	return s.Leader == 0 && (s.HasDesiredVoters() || s.IsConfigurationKnown()) && slices.ContainsFunc(s.ListNewestSides(), func(servers []uint32) bool {
		mayHaveLog := func(server uint32) bool { return s.IsHolder(server) || s.IsSilent(server) }
		return 2*len(slices.DeleteFunc(slices.Clone(servers), mayHaveLog)) > len(servers)
	})
}

// HasCurrentUndamagedCopy reports whether one of servers is a holder that can read all the shard's items, and needs no
// checkpoint. A damaged replica cannot send one.
func (s Shard) HasCurrentUndamagedCopy(servers []uint32) bool {
	holders := slices.DeleteFunc(slices.Clone(servers), func(server uint32) bool { return !s.IsHolder(server) })
	if len(holders) == 0 {
		return false
	}
	best := s.FindReplica(slices.MaxFunc(holders, func(a, b uint32) int {
		return compareLogs(s.FindReplica(a), s.FindReplica(b))
	}))
	return slices.ContainsFunc(holders, func(server uint32) bool {
		replica := s.FindReplica(server)
		// The statuses of a shard that serves differ in age, so their indexes prove no lag.
		isFollowing := s.Leader != 0 && !slices.Contains(s.Latest.LaggingVoters, server)
		isCurrent := replica.AppliedIndex >= best.AppliedIndex ||
			CompareBallots(replica.LastBallot, best.LastBallot) == 0 && (isFollowing || replica.LastIndex >= best.AppliedIndex)
		return isCurrent && !replica.IsDamaged
	})
}

// IsIntactWithout reports whether the shard provably keeps its data and can elect a leader without the excluded
// servers. That also proves s.Newest current, because a majority of its voters would have any later configuration.
func (s Shard) IsIntactWithout(excluded ...uint32) bool {
	for _, servers := range s.ListNewestSides() {
		holders := slices.DeleteFunc(slices.Clone(servers), func(server uint32) bool {
			return !s.IsHolder(server) || slices.Contains(excluded, server)
		})
		if 2*len(holders) <= len(servers) || !s.HasCurrentUndamagedCopy(holders) {
			return false
		}
	}
	return true
}

// IsAvailableWithout reports whether the shard serves, and would go on serving if the stopped servers stopped.
func (s Shard) IsAvailableWithout(stopped ...uint32) bool {
	// A learner may replace a voter that the layout removes before the learner is stopped.
	voters, learnerCount := ListServers(s.Latest.GetConfiguration().GetVoters()), 0
	for _, server := range s.Desired {
		if slices.Contains(stopped, server) && !slices.Contains(voters, server) && s.statuses[server] != nil {
			learnerCount++
		}
	}
	for side, quorum := range s.ListQuorums() {
		excluded := slices.Clone(stopped)
		for _, server := range quorum.WorkingServers {
			isReplaceable := side == 0 && !slices.Contains(s.Desired, server) && !slices.Contains(stopped, server)
			if isReplaceable && len(excluded) < len(stopped)+learnerCount {
				excluded = append(excluded, server)
			}
		}
		if quorum.CountSpareVoters(excluded...) < 0 {
			return false
		}
	}
	return s.Leader != 0 && s.IsIntactWithout(stopped...)
}

// IsConfigurationKnown reports whether no configuration that could still form a quorum is later than that of
// s.Newest: either a majority of that one answers, or too few servers are silent to hide a majority. absent are
// forgotten servers that count as silent. Beside a silent server, so does each voter that is emptied or removed,
// unless an absent server is a voter too: the caller must then require IsIntactWithout.
func (s Shard) IsConfigurationKnown(absent ...uint32) bool {
	if s.IsIntactWithout() {
		return true
	}
	silentCount := len(absent)
	for _, server := range s.layout.Servers {
		if s.IsSilent(server.Id) {
			silentCount++
		}
	}
	voters := slices.Compact(slices.Sorted(slices.Values(s.ListNewestVoters())))
	isAbsent := func(server uint32) bool { return slices.Contains(absent, server) }
	if silentCount == 0 || s.Newest == nil || slices.ContainsFunc(voters, isAbsent) {
		return silentCount <= int(s.layout.FaultTolerance)
	}
	for _, server := range voters {
		if !s.IsHolder(server) && !s.IsSilent(server) {
			silentCount++
		}
	}
	return silentCount <= int(s.layout.FaultTolerance)
}

// HasDesiredVoters reports whether a replica reports a configuration, and all its voters are in the desired set.
func (s Shard) HasDesiredVoters() bool {
	isUndesired := func(server uint32) bool { return !slices.Contains(s.Desired, server) }
	return s.Newest != nil && !slices.ContainsFunc(s.ListNewestVoters(), isUndesired)
}

// MayAwait reports whether the shard may have a voter on server that the running process has not replaced yet, as
// after a restart or the loss of its disk. The server itself cannot tell if the layout no longer lists it.
func (s Shard) MayAwait(server uint32) bool {
	switch {
	case s.FindReplica(server).GetIsVoter():
		return false
	case slices.Contains(s.ListNewestVoters(), server):
		return true
	case s.Newest != nil && !s.Newest.ConfigurationChosen: // the previous configuration may name it
		return s.Leader != 0 || !s.HasDesiredVoters()
	}
	return !s.IsConfigurationKnown() && !s.HasDesiredVoters()
}
