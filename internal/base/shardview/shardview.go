// Package shardview combines the statuses of a cluster's servers into a view of each shard: its leader,
// its voters, and which of those can take part in a quorum now. The controller and `qgraph status` both
// use it, so they judge a cluster alike.
package shardview

import (
	"cmp"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// Statuses has the status of each server that has answered, by server ID.
type Statuses map[uint32]*wire.NodeStatus

// Shard is what the servers that have answered report about one shard.
type Shard struct {
	Desired  []uint32              // the layout's replica set
	Holders  []uint32              // the servers that report a replica, ascending
	Replicas []*wire.ReplicaStatus // parallel to Holders
	Leader   uint32                // 0 if no server reports that it leads
	// Latest is the leader's replica, or else Newest. Both are nil if Replicas is empty.
	Latest *wire.ReplicaStatus
	// Newest is the replica that would win an election. A deposed leader may still report that it leads.
	Newest *wire.ReplicaStatus

	layout        *wire.Layout
	statuses      Statuses
	relayedVoters []uint32
}

// Collect returns the view of each shard of layout.
func Collect(layout *wire.Layout, statuses Statuses) []Shard {
	shards := make([]Shard, len(layout.Shards))
	for number, set := range layout.Shards {
		shards[number] = Shard{Desired: set.Servers, layout: layout, statuses: statuses}
	}
	for _, server := range layout.Servers {
		for _, replica := range statuses[server.Id].GetReplicas() {
			if int(replica.Shard) < len(shards) {
				shards[replica.Shard].addReplica(server.Id, replica)
			}
		}
	}
	hasRelays := slices.ContainsFunc(layout.Servers, func(server *wire.ServerInfo) bool {
		return len(statuses[server.Id].GetRelayedServers()) > 0
	})
	for number := 0; hasRelays && number < len(shards); number++ {
		shards[number].relayedVoters = shards[number].findRelayedVoters()
	}
	return shards
}

func (s *Shard) addReplica(server uint32, replica *wire.ReplicaStatus) {
	s.Holders = append(s.Holders, server)
	s.Replicas = append(s.Replicas, replica)
	if s.Newest == nil || compareLogs(replica, s.Newest) > 0 {
		s.Newest = replica
	}
	switch {
	// Statuses differ in age, so two servers may report that they lead.
	case replica.IsLeader && (s.Leader == 0 || replica.AppliedIndex >= s.Latest.AppliedIndex):
		s.Leader, s.Latest = server, replica
	case s.Leader == 0:
		s.Latest = s.Newest
	}
}

// compareLogs orders replicas as an election does. A replaced replica may have a long suffix that was never chosen.
func compareLogs(a, b *wire.ReplicaStatus) int {
	ballotOrder := 0
	if a.LastBallot != nil && b.LastBallot != nil {
		ballotOrder = CompareBallots(a.LastBallot, b.LastBallot)
	}
	return cmp.Or(ballotOrder, cmp.Compare(a.LastIndex, b.LastIndex), cmp.Compare(a.AppliedIndex, b.AppliedIndex))
}

// CompareBallots orders ballots by round, and then by incarnation. Either may be nil.
func CompareBallots(a, b *wire.Ballot) int {
	return cmp.Or(cmp.Compare(a.GetRound(), b.GetRound()), cmp.Compare(a.GetIncarnation(), b.GetIncarnation()))
}

// FindReplica returns the replica that server reports, or nil.
func (s Shard) FindReplica(server uint32) *wire.ReplicaStatus {
	if index := slices.Index(s.Holders, server); index >= 0 {
		return s.Replicas[index]
	}
	return nil
}

// ListVoters returns the voters on both sides of the latest configuration. A server may appear twice.
func (s Shard) ListVoters() []*wire.Voter {
	configuration := s.Latest.GetConfiguration()
	return slices.Concat(configuration.GetVoters(), configuration.GetOutgoing())
}

// ListServers returns the server ID of each voter.
func ListServers(voters []*wire.Voter) (servers []uint32) {
	for _, voter := range voters {
		servers = append(servers, voter.Server)
	}
	return servers
}
