package shardview

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// VoterState says whether a voter can take part in its shard's quorum now.
type VoterState int

// The values of VoterState.
const (
	Working     VoterState = iota
	Relayed                // accepts entries, but reaches some voters only through servers that may fail
	Damaged                // accepts entries, but has no complete copy of the shard
	CatchingUp             // has restarted, or needs a checkpoint
	Stalled                // answers, but its disk delays every acknowledgement for seconds
	Partitioned            // answers, but exchanges no messages with the leader
	Down                   // does not answer
)

// GetVoterState returns the state of one of ListVoters. The shard must have a leader.
func (s Shard) GetVoterState(voter *wire.Voter) VoterState {
	leader, status := s.statuses[s.Leader], s.statuses[voter.Server]
	switch {
	case status == nil:
		return Down
	case slices.Contains(leader.SuspectedServers, voter.Server) || slices.Contains(status.SuspectedServers, s.Leader):
		return Partitioned
	case status.GetDiskStallTime() != 0:
		return Stalled
	case status.Incarnation != voter.Incarnation || s.FindReplica(voter.Server) == nil ||
		slices.Contains(s.Latest.LaggingVoters, voter.Server):
		return CatchingUp
	case s.FindReplica(voter.Server).IsDamaged:
		return Damaged
	case slices.Contains(s.relayedVoters, voter.Server):
		return Relayed
	}
	return Working
}

// findRelayedVoters returns voters without which all links between the others are direct. It repeatedly takes the
// one with the most relayed links, and among equals one that does not lead.
func (s Shard) findRelayedVoters() (relayed []uint32) {
	remaining := ListServers(s.ListVoters())
	for {
		worst, worstCount := uint32(0), 0
		for _, server := range remaining {
			count := s.countRelayedLinks(server, remaining)
			if count > worstCount || count == worstCount && server != s.Leader {
				worst, worstCount = server, count
			}
		}
		if worstCount == 0 {
			return relayed
		}
		relayed = append(relayed, worst)
		remaining = slices.DeleteFunc(remaining, func(server uint32) bool { return server == worst })
	}
}

func (s Shard) countRelayedLinks(server uint32, others []uint32) (count int) {
	for _, other := range others {
		if slices.Contains(s.statuses[server].GetRelayedServers(), other) ||
			slices.Contains(s.statuses[other].GetRelayedServers(), server) {
			count++
		}
	}
	return count
}

// IsServing reports whether s has a leader that can choose entries. A voter counts unless the leader or the voter itself
// reports that it acknowledges none, because a server that the caller cannot reach may still do so.
func (s Shard) IsServing() bool {
	hasMajority := func(voters []*wire.Voter) bool {
		absentCount := 0
		for _, voter := range voters {
			if slices.Contains(s.statuses[s.Leader].SuspectedServers, voter.Server) || slices.Contains(s.Latest.LaggingVoters, voter.Server) ||
				s.statuses[voter.Server].GetDiskStallTime() != 0 {
				absentCount++
			}
		}
		return absentCount == 0 || 2*absentCount < len(voters)
	}
	configuration := s.Latest.GetConfiguration()
	return s.Leader != 0 && hasMajority(configuration.GetVoters()) && hasMajority(configuration.GetOutgoing())
}

// IsElecting reports whether s has no leader, although a majority of its voters run, sync their disks and reach each other.
// That is the state during a handover, and just after a leader has failed.
func (s Shard) IsElecting() bool {
	hasMajority := func(voters []*wire.Voter) bool {
		presentCount := 0
		for _, voter := range voters {
			isAwaited := func(replica *wire.ReplicaStatus) bool { return slices.Contains(replica.WaitingFor, voter.Server) }
			if status := s.statuses[voter.Server]; s.FindReplica(voter.Server) != nil && status.Incarnation == voter.Incarnation &&
				status.GetDiskStallTime() == 0 && !slices.ContainsFunc(s.Replicas, isAwaited) {
				presentCount++
			}
		}
		return presentCount > len(voters)/2
	}
	configuration := s.Latest.GetConfiguration()
	return s.Leader == 0 && hasMajority(configuration.GetVoters()) && (len(configuration.GetOutgoing()) == 0 || hasMajority(configuration.Outgoing))
}

// Quorum is one side of a shard's configuration. The shard needs a majority of each side.
type Quorum struct {
	VoterCount     int
	WorkingServers []uint32
}

// ListQuorums returns the one or two sides of the leader's configuration, or nil if the shard has no leader.
func (s Shard) ListQuorums() (quorums []Quorum) {
	configuration := s.Latest.GetConfiguration()
	for _, voters := range [][]*wire.Voter{configuration.GetVoters(), configuration.GetOutgoing()} {
		if s.Leader == 0 || len(voters) == 0 {
			continue
		}
		quorum := Quorum{VoterCount: len(voters)}
		for _, voter := range voters {
			if s.GetVoterState(voter) == Working {
				quorum.WorkingServers = append(quorum.WorkingServers, voter.Server)
			}
		}
		quorums = append(quorums, quorum)
	}
	return quorums
}

// CountSpareVoters returns by how many the working servers that are not in stopped exceed a majority.
func (q Quorum) CountSpareVoters(stopped ...uint32) int {
	spareCount := -(q.VoterCount/2 + 1)
	for _, server := range q.WorkingServers {
		if !slices.Contains(stopped, server) {
			spareCount++
		}
	}
	return spareCount
}

// FindPartitionedServers returns the servers that answer, but that the leaders of most of their shards
// cannot reach. A server without a shard that has a leader is partitioned if any leader cannot reach it.
func FindPartitionedServers(shards []Shard) map[uint32]bool {
	suspicionScores := map[uint32]int{} // its shards whose leader suspects the server, minus its other shards
	leaders := Statuses{}
	for _, shard := range shards {
		if shard.Leader == 0 {
			continue
		}
		leaders[shard.Leader] = shard.statuses[shard.Leader]
		for _, server := range slices.Concat(ListServers(shard.ListVoters()), shard.Desired) {
			if slices.Contains(leaders[shard.Leader].SuspectedServers, server) {
				suspicionScores[server]++
			} else {
				suspicionScores[server]--
			}
		}
	}
	partitioned := map[uint32]bool{}
	for _, leader := range leaders {
		for _, server := range leader.SuspectedServers {
			if shards[0].statuses[server] != nil && suspicionScores[server] >= 0 {
				partitioned[server] = true
			}
		}
	}
	return partitioned
}
